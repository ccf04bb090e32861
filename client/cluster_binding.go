package client

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// clusterBinding ties a client to the first cluster that a configured endpoint reports,
// because any address may later belong to another cluster, or to a copy of this one.
type clusterBinding struct {
	// configuredAddresses is Config.Endpoints.
	configuredAddresses []string
	// clusterID is a value of lagboundv1.ClusterHeader, or nil.
	clusterID atomic.Pointer[string]

	// hasOtherIDs reports whether otherIDs has an element.
	hasOtherIDs atomic.Bool

	mutex sync.Mutex
	// otherIDs holds, by configured address, the last reported ID if it differs from clusterID.
	otherIDs map[string]string
	// confirmedIDs holds the elements of otherIDs that were reported at or after its last change.
	confirmedIDs map[string]string
}

// GetClusterID returns the value of lagboundv1.ClusterHeader that the client sends, or "" until a node has reported one.
func (c *Client) GetClusterID() string { return c.pool.binding.getClusterID() }

func (b *clusterBinding) getClusterID() string {
	if id := b.clusterID.Load(); id != nil {
		return *id
	}
	return ""
}

// acceptClusterID reports whether a response from address with actualID is from the client's cluster.
func (b *clusterBinding) acceptClusterID(address, actualID string) bool {
	if actualID != "" && actualID == b.getClusterID() {
		if b.hasOtherIDs.Load() {
			b.removeOtherID(address)
		}
		return true
	}
	// Nodes before release 0.5.0 report no ID, so only the configuration can vouch for them.
	if isConfigured := slices.Contains(b.configuredAddresses, address); !isConfigured || actualID == "" {
		return isConfigured
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if boundID := b.getClusterID(); boundID != "" && boundID != actualID {
		if b.otherIDs[address] != actualID {
			clear(b.confirmedIDs) // The other addresses may have changed owners since their last responses.
		}
		b.otherIDs[address], b.confirmedIDs[address] = actualID, actualID
		b.hasOtherIDs.Store(true)
		if !b.hasClusterMovedLocked(actualID) {
			return false
		}
	}
	b.clusterID.Store(new(actualID))
	b.otherIDs, b.confirmedIDs = map[string]string{}, map[string]string{}
	return true
}

func (b *clusterBinding) removeOtherID(address string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delete(b.otherIDs, address)
	delete(b.confirmedIDs, address)
	b.hasOtherIDs.Store(len(b.otherIDs) > 0)
}

// hasClusterMovedLocked reports whether every configured endpoint is in actualID, another incarnation of the cluster.
func (b *clusterBinding) hasClusterMovedLocked(actualID string) bool {
	origin, _, _ := strings.Cut(b.getClusterID(), "-")
	return strings.HasPrefix(actualID, origin+"-") &&
		!slices.ContainsFunc(b.configuredAddresses, func(address string) bool { return b.confirmedIDs[address] != actualID })
}

// explainFailure adds to the error of an unreachable endpoint why the client uses no other.
func (b *clusterBinding) explainFailure(err error) error {
	if status.Code(err) != codes.Unavailable || !b.hasOtherIDs.Load() {
		return err
	}
	return status.Errorf(codes.Unavailable, "%s; another endpoint is not in cluster %q: if that has moved, "+
		"start the node of this endpoint, or create a new client", status.Convert(err).Message(), b.getClusterID())
}

// newInterceptor names the cluster in each call to target, and turns a response from elsewhere into a failure.
func (b *clusterBinding) newInterceptor(target *endpoint) grpc.UnaryClientInterceptor {
	return func(
		ctx context.Context, method string, request, reply any,
		connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		if expectedID := b.getClusterID(); expectedID != "" {
			ctx = metadata.AppendToOutgoingContext(ctx, lagboundv1.ClusterHeader, expectedID)
		}
		var trailer metadata.MD
		err := invoke(ctx, method, request, reply, connection, append(slices.Clip(options), grpc.Trailer(&trailer))...)
		var refusal *Error
		if err != nil {
			if refusal = findServerError(err); refusal == nil {
				return b.explainFailure(err)
			}
		}
		actualID := strings.Join(trailer[lagboundv1.ClusterHeader], ",")
		if b.acceptClusterID(target.address, actualID) {
			return err
		}
		target.markDown()
		if refusal != nil && refusal.Code == Unavailable {
			return err
		}
		return status.Errorf(codes.Unavailable, "the node is in cluster %q, expected %q", actualID, b.getClusterID())
	}
}
