package client

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// Status reports the nodes, shards and schema. Without request.Linearizable, the
// metadata is the answering node's copy, which may be out of date.
func (c *Client) Status(ctx context.Context, request *lagboundv1.StatusRequest) (*lagboundv1.StatusResponse, error) {
	return call(ctx, c, readPolicy, fetchStatus, request)
}

// fetchStatus honors request.Linearizable also at a node of a release before 0.5.0. That node ignores
// the option, but brings its metadata up to date before it reports a purge as unknown. No purge has the ID 0.
//
//nolint:revive // The signature is that of a method expression.
func fetchStatus(
	service lagboundv1.LagboundClient, ctx context.Context, request *lagboundv1.StatusRequest, options ...grpc.CallOption,
) (*lagboundv1.StatusResponse, error) {
	response, err := service.Status(ctx, request, options...)
	if err != nil || !request.GetLinearizable() || response.GetLinearizable() {
		return response, err
	}
	_, err = service.GetPurge(ctx, &lagboundv1.GetPurgeRequest{PurgeId: "0"}, options...)
	if err != nil && status.Code(err) != codes.NotFound {
		return nil, err
	}
	return service.Status(ctx, request, options...)
}
