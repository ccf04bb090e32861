package faults

import (
	"context"
	"errors"
	"net"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
)

// dataClient is the part of *client.Client whose calls the history checks.
type dataClient interface {
	Write(context.Context, *lagboundv1.WriteRequest) (*lagboundv1.WriteResponse, error)
	Read(context.Context, *lagboundv1.ReadRequest) (*lagboundv1.ReadResponse, error)
	Query(context.Context, *lagboundv1.QueryRequest) (*lagboundv1.QueryResponse, error)
	Count(context.Context, *lagboundv1.CountRequest) (*lagboundv1.CountResponse, error)
	Facets(context.Context, *lagboundv1.FacetsRequest) (*lagboundv1.FacetsResponse, error)
	Search(context.Context, *lagboundv1.SearchRequest) (*lagboundv1.SearchResponse, error)
	ReadChanges(context.Context, *lagboundv1.ReadChangesRequest) (*lagboundv1.ReadChangesResponse, error)
	ReadBackup(context.Context, *lagboundv1.ReadBackupRequest) (*lagboundv1.ReadBackupResponse, error)
	CreatePurge(context.Context, *lagboundv1.CreatePurgeRequest) (*lagboundv1.CreatePurgeResponse, error)
	GetPurge(context.Context, *lagboundv1.GetPurgeRequest) (*lagboundv1.GetPurgeResponse, error)
}

// rotatingService replaces the gRPC stub of a checker.Client. It sends the calls of
// dataClient through each of clients in turn, so retries and cursors change protocols.
// The history has one attempt for a call of the Go client, with all its retries and hedges.
// Payloads are padded on their way to the cluster, and the history has them without padding.
type rotatingService struct {
	lagboundv1.LagboundClient
	clients   []dataClient
	callCount atomic.Uint32
}

func callNextClient[Request, Response proto.Message](
	ctx context.Context, s *rotatingService, method func(dataClient, context.Context, Request) (Response, error),
	request Request, options []grpc.CallOption,
) (Response, error) {
	for _, option := range options {
		if receiver, isPeer := option.(grpc.PeerCallOption); isPeer {
			// Without an address, the history would record a lost response as not sent.
			receiver.PeerAddr.Addr = &net.TCPAddr{}
		}
	}
	replacePayloads(request.ProtoReflect(), padPayload)
	response, err := method(s.clients[int(s.callCount.Add(1))%len(s.clients)], ctx, request)
	replacePayloads(response.ProtoReflect(), unpadPayload)
	failure, isAPIError := errors.AsType[*client.Error](err)
	if !isAPIError {
		return response, err
	}
	detailed, err := status.New(codes.Unknown, failure.Message).WithDetails(
		&lagboundv1.Error{Code: failure.Code, Message: failure.Message, RetryAfterMs: uint32(failure.RetryAfter.Milliseconds())})
	if err != nil {
		return response, err
	}
	return response, detailed.Err()
}

func (s *rotatingService) Write(
	ctx context.Context, request *lagboundv1.WriteRequest, options ...grpc.CallOption,
) (*lagboundv1.WriteResponse, error) {
	return callNextClient(ctx, s, dataClient.Write, request, options)
}

func (s *rotatingService) Read(
	ctx context.Context, request *lagboundv1.ReadRequest, options ...grpc.CallOption,
) (*lagboundv1.ReadResponse, error) {
	return callNextClient(ctx, s, dataClient.Read, request, options)
}

func (s *rotatingService) Query(
	ctx context.Context, request *lagboundv1.QueryRequest, options ...grpc.CallOption,
) (*lagboundv1.QueryResponse, error) {
	return callNextClient(ctx, s, dataClient.Query, request, options)
}

func (s *rotatingService) Count(
	ctx context.Context, request *lagboundv1.CountRequest, options ...grpc.CallOption,
) (*lagboundv1.CountResponse, error) {
	return callNextClient(ctx, s, dataClient.Count, request, options)
}

func (s *rotatingService) Facets(
	ctx context.Context, request *lagboundv1.FacetsRequest, options ...grpc.CallOption,
) (*lagboundv1.FacetsResponse, error) {
	return callNextClient(ctx, s, dataClient.Facets, request, options)
}

func (s *rotatingService) Search(
	ctx context.Context, request *lagboundv1.SearchRequest, options ...grpc.CallOption,
) (*lagboundv1.SearchResponse, error) {
	return callNextClient(ctx, s, dataClient.Search, request, options)
}

func (s *rotatingService) ReadChanges(
	ctx context.Context, request *lagboundv1.ReadChangesRequest, options ...grpc.CallOption,
) (*lagboundv1.ReadChangesResponse, error) {
	return callNextClient(ctx, s, dataClient.ReadChanges, request, options)
}

func (s *rotatingService) ReadBackup(
	ctx context.Context, request *lagboundv1.ReadBackupRequest, options ...grpc.CallOption,
) (*lagboundv1.ReadBackupResponse, error) {
	return callNextClient(ctx, s, dataClient.ReadBackup, request, options)
}

func (s *rotatingService) CreatePurge(
	ctx context.Context, request *lagboundv1.CreatePurgeRequest, options ...grpc.CallOption,
) (*lagboundv1.CreatePurgeResponse, error) {
	return callNextClient(ctx, s, dataClient.CreatePurge, request, options)
}

func (s *rotatingService) GetPurge(
	ctx context.Context, request *lagboundv1.GetPurgeRequest, options ...grpc.CallOption,
) (*lagboundv1.GetPurgeResponse, error) {
	return callNextClient(ctx, s, dataClient.GetPurge, request, options)
}
