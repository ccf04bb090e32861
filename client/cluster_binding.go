package client

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// clusterBinding ties a client to the first cluster that a configured endpoint reports,
// because any address may later belong to another cluster, or to a fork of this one.
// It follows that cluster through recoveries, and never back.
type clusterBinding struct {
	// configuredAddresses is Config.Endpoints.
	configuredAddresses []string
	// clusterID is a value of lagboundv1.ClusterHeader, or nil.
	clusterID atomic.Pointer[string]
	// acceptsPackedEmbeddings is set once the cluster has sent lagboundv1.PackedEmbeddingsHeader.
	acceptsPackedEmbeddings atomic.Bool
	// acceptsWriteParts is set once a node has sent lagboundv1.WritePartsHeader.
	acceptsWriteParts atomic.Bool
	// hasIdempotentJobs is set once the cluster has sent lagboundv1.IdempotentJobsHeader.
	hasIdempotentJobs atomic.Bool
}

// GetClusterID returns the value of lagboundv1.ClusterHeader that the client sends, or "" until a node has reported one.
func (c *Client) GetClusterID() string { return c.pool.binding.getClusterID() }

func (b *clusterBinding) getClusterID() string {
	if id := b.clusterID.Load(); id != nil {
		return *id
	}
	return ""
}

// acceptClusterID reports whether a response from address is from the client's cluster.
// actualID and successorID are its lagboundv1.ClusterHeader and lagboundv1.SuccessorHeader.
func (b *clusterBinding) acceptClusterID(address, actualID, successorID string) bool {
	isConfigured := slices.Contains(b.configuredAddresses, address)
	// A node outside a cluster reports no ID, so only the configuration can vouch for it.
	if actualID == "" {
		return isConfigured
	}
	currentID := cmp.Or(successorID, actualID)
	if bound := b.clusterID.Load(); bound == nil && isConfigured || bound != nil && *bound == actualID && successorID != "" {
		b.clusterID.CompareAndSwap(bound, new(currentID))
	}
	return b.getClusterID() == currentID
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
				return err
			}
		}
		actualID := strings.Join(trailer[lagboundv1.ClusterHeader], ",")
		if b.acceptClusterID(target.address, actualID, strings.Join(trailer[lagboundv1.SuccessorHeader], ",")) {
			if len(trailer[lagboundv1.PackedEmbeddingsHeader]) > 0 {
				b.acceptsPackedEmbeddings.Store(true)
			}
			if len(trailer[lagboundv1.WritePartsHeader]) > 0 {
				b.acceptsWriteParts.Store(true)
			}
			if len(trailer[lagboundv1.IdempotentJobsHeader]) > 0 {
				b.hasIdempotentJobs.Store(true)
			}
			return err
		}
		target.markDown()
		if refusal != nil && refusal.Code == Unavailable {
			return err
		}
		return status.Errorf(codes.Unavailable, "the node is in cluster %q, expected %q", actualID, b.getClusterID())
	}
}
