package grpcapi

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

const healthPollInterval = 250 * time.Millisecond

// healthServer reports the node's readiness, for the empty service name and for
// the public service's.
type healthServer struct {
	grpc_health_v1.UnimplementedHealthServer
	checkReady func() error
}

func (s *healthServer) getStatus(serviceName string) grpc_health_v1.HealthCheckResponse_ServingStatus {
	switch {
	case serviceName != "" && serviceName != lagboundv1.Lagbound_ServiceDesc.ServiceName:
		return grpc_health_v1.HealthCheckResponse_SERVICE_UNKNOWN
	case s.checkReady != nil && s.checkReady() != nil:
		return grpc_health_v1.HealthCheckResponse_NOT_SERVING
	default:
		return grpc_health_v1.HealthCheckResponse_SERVING
	}
}

func (s *healthServer) Check(
	_ context.Context, request *grpc_health_v1.HealthCheckRequest,
) (*grpc_health_v1.HealthCheckResponse, error) {
	servingStatus := s.getStatus(request.GetService())
	if servingStatus == grpc_health_v1.HealthCheckResponse_SERVICE_UNKNOWN {
		return nil, status.Errorf(codes.NotFound, "service %.100q is unknown", request.GetService())
	}
	return &grpc_health_v1.HealthCheckResponse{Status: servingStatus}, nil
}

func (s *healthServer) Watch(request *grpc_health_v1.HealthCheckRequest, stream grpc_health_v1.Health_WatchServer) error {
	ticker := time.NewTicker(healthPollInterval)
	defer ticker.Stop()
	sentStatus := grpc_health_v1.HealthCheckResponse_UNKNOWN
	for {
		if servingStatus := s.getStatus(request.GetService()); servingStatus != sentStatus {
			if err := stream.Send(&grpc_health_v1.HealthCheckResponse{Status: servingStatus}); err != nil {
				return err
			}
			sentStatus = servingStatus
		}
		select {
		case <-stream.Context().Done():
			return status.FromContextError(stream.Context().Err()).Err()
		case <-ticker.C:
		}
	}
}
