package client

import (
	"context"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// CreateUpdate starts a durable job that patches each record matching a filter once.
// It is retried like CreatePurge.
func (c *Client) CreateUpdate(
	ctx context.Context, request *lagboundv1.CreateUpdateRequest,
) (*lagboundv1.CreateUpdateResponse, error) {
	return createJob(ctx, c, lagboundv1.LagboundClient.CreateUpdate, request)
}

// GetUpdate reports the progress of an update.
func (c *Client) GetUpdate(ctx context.Context, request *lagboundv1.GetUpdateRequest) (*lagboundv1.GetUpdateResponse, error) {
	return call(ctx, c, readPolicy, lagboundv1.LagboundClient.GetUpdate, request)
}

// CancelUpdate stops an update. Records that it has patched stay patched.
func (c *Client) CancelUpdate(
	ctx context.Context, request *lagboundv1.CancelUpdateRequest,
) (*lagboundv1.CancelUpdateResponse, error) {
	return call(ctx, c, callPolicy{kind: mutationCall}, lagboundv1.LagboundClient.CancelUpdate, request)
}
