package cluster

import (
	"context"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

// service is the Manager's peer service.
type service struct {
	peerpb.UnimplementedClusterServer
	manager *Manager
}

// CheckRunning refuses peer calls before Start, when the node would misreport that it is in no cluster, and after Close.
func (m *Manager) CheckRunning() error {
	if !m.isStarted.Load() || m.lifetime.Err() != nil {
		return apierror.New(apierror.Unavailable, "node %s is starting or stopping", m.config.Self.Name)
	}
	return nil
}

func serveIfRunning[Request, Response any](
	ctx context.Context, m *Manager, request *Request, handler func(context.Context, *Request) (*Response, error),
) (*Response, error) {
	if err := m.CheckRunning(); err != nil {
		return nil, err
	}
	return handler(ctx, request)
}

func (s *service) Discover(ctx context.Context, request *peerpb.DiscoverRequest) (*peerpb.DiscoverResponse, error) {
	return serveIfRunning(ctx, s.manager, request, s.manager.discoverer.ServeDiscover)
}

func (s *service) Identify(ctx context.Context, request *peerpb.IdentifyRequest) (*peerpb.IdentifyResponse, error) {
	return serveIfRunning(ctx, s.manager, request, s.manager.discoverer.ServeIdentify)
}

func (s *service) Vote(ctx context.Context, request *peerpb.VoteRequest) (*peerpb.VoteResponse, error) {
	return serveIfRunning(ctx, s.manager, request, s.manager.serveVote)
}

func (s *service) Join(ctx context.Context, request *peerpb.JoinRequest) (*peerpb.JoinResponse, error) {
	return serveIfRunning(ctx, s.manager, request, s.manager.serveJoin)
}

func (s *service) Publish(ctx context.Context, request *peerpb.PublishRequest) (*peerpb.PublishResponse, error) {
	return serveIfRunning(ctx, s.manager, request, s.manager.servePublish)
}

func (s *service) Poll(ctx context.Context, request *peerpb.PollRequest) (*peerpb.PollResponse, error) {
	return serveIfRunning(ctx, s.manager, request, s.manager.servePoll)
}

func (s *service) Exchange(ctx context.Context, request *peerpb.ExchangeRequest) (*peerpb.ExchangeResponse, error) {
	return serveIfRunning(ctx, s.manager, request, s.manager.serveExchange)
}

func (s *service) PrepareFinalization(
	ctx context.Context, request *peerpb.PrepareFinalizationRequest,
) (*peerpb.PrepareFinalizationResponse, error) {
	return serveIfRunning(ctx, s.manager, request, s.manager.servePrepareFinalization)
}
