package coordinator

import (
	"context"
	"strings"

	"google.golang.org/grpc"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// forwardVerification runs a verification on the first voter of the first shard that completes the call, or else on
// this node. All coordinators choose alike, so the cluster runs one at a time.
func (c *Coordinator) forwardVerification(ctx context.Context) (*lagboundv1.VerifyResponse, error) {
	state := c.router.GetTable().State
	for _, node := range state.Shards[0].Members {
		if node == c.self {
			break
		}
		if state.FindNode(node) == nil {
			continue
		}
		switch response, err := c.requestVerification(ctx, node); {
		case err == nil && response.Error != nil:
			return c.retryVerificationLocally(ctx, apierror.FromProto(response.Error))
		case err == nil:
			return response.Result, nil
		case ctx.Err() != nil:
			return nil, apierror.New(apierror.Unavailable,
				"wait for the verification on node %s: %v", state.FindNode(node).Name, ctx.Err())
		}
	}
	return c.verifications.waitForResult(ctx, c.verifyWithRetries)
}

// retryVerificationLocally follows a voter's failure, whose cause may be that voter's links. It makes one attempt,
// because the voter has used the time for retries. Either error may name the faulty node, so it reports both.
func (c *Coordinator) retryVerificationLocally(
	ctx context.Context, voterError *apierror.Error,
) (*lagboundv1.VerifyResponse, error) {
	verify := func(ctx context.Context) (*lagboundv1.VerifyResponse, error) {
		response, err := c.verifyOnce(ctx)
		if err != nil {
			// Other calls in the queue may share this error, and expect Unavailable.
			return nil, apierror.New(apierror.Unavailable, "%s", apierror.From(err, apierror.Unavailable).Message)
		}
		return response, nil
	}
	response, err := c.verifications.waitForResult(ctx, verify)
	if err == nil {
		return response, nil
	}
	cause := apierror.From(err, apierror.Unavailable).Message
	if strings.HasSuffix(voterError.Message, cause) {
		return nil, voterError
	}
	return nil, apierror.New(voterError.Code, "%s; a further attempt on this node failed: %s", voterError.Message, cause)
}

func (c *Coordinator) requestVerification(
	ctx context.Context, node transport.NodeID,
) (response *peerpb.VerifyClusterResponse, err error) {
	send := func(ctx context.Context, connection grpc.ClientConnInterface) (err error) {
		response, err = peerpb.NewVerificationClient(connection).VerifyCluster(ctx, &peerpb.VerifyClusterRequest{})
		return err
	}
	err = c.router.CallPeerWhileResponsive(ctx, node, maxProbeFailures, send)
	return response, err
}

// verificationServer runs the verifications that other coordinators forward.
type verificationServer struct {
	peerpb.UnimplementedVerificationServer
	coordinator *Coordinator
}

// NewVerificationServer returns the peer service of coordinator.
func NewVerificationServer(coordinator *Coordinator) peerpb.VerificationServer {
	return &verificationServer{coordinator: coordinator}
}

func (s *verificationServer) VerifyCluster(
	ctx context.Context, _ *peerpb.VerifyClusterRequest,
) (*peerpb.VerifyClusterResponse, error) {
	c := s.coordinator
	if _, err := c.getTable(); err != nil {
		return nil, err
	}
	response := &peerpb.VerifyClusterResponse{}
	err := c.servePeerCall(ctx, func(ctx context.Context) (err error) {
		if response.Result, err = c.verifications.waitForResult(ctx, c.verifyWithRetries); err != nil {
			response.Error = apierror.From(err, apierror.Unavailable).ToProto()
		}
		return ctx.Err()
	})
	return response, err
}
