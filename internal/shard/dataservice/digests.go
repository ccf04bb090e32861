package dataservice

import (
	"context"

	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

// DigestsServer implements peerpb.DigestsServer.
type DigestsServer struct {
	peerpb.UnimplementedDigestsServer
	service *Service
}

// NewDigestsServer returns a server for the replicas of service.
func NewDigestsServer(service *Service) *DigestsServer { return &DigestsServer{service: service} }

// GetDigests implements peerpb.DigestsServer.
func (s *DigestsServer) GetDigests(ctx context.Context, request *peerpb.GetDigestsRequest) (*peerpb.GetDigestsResponse, error) {
	data := s.service.data.Load()
	if data == nil {
		return nil, errNoReplicas
	}
	release, err := s.service.descriptions.waitForRoom(ctx, len(request.GetShardIds()))
	if err != nil {
		return nil, err
	}
	defer release()
	response := &peerpb.GetDigestsResponse{}
	for _, id := range request.GetShardIds() {
		if replica := data.Replicas.Get(id); replica != nil {
			if digests := replica.GetDigests(); digests != nil {
				response.Replicas = append(response.Replicas, digests)
			}
		}
	}
	return response, nil
}
