package client

import (
	"context"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// ReadChanges returns the changes after request.Cursor, in order for each id, and
// the cursor for the next call. An empty cursor gives a cursor for the present.
// It fails with CursorExpired once those changes are past retention.
func (c *Client) ReadChanges(
	ctx context.Context, request *lagboundv1.ReadChangesRequest,
) (*lagboundv1.ReadChangesResponse, error) {
	response, err := call(ctx, c, callPolicy{isLongRunning: true}, lagboundv1.LagboundClient.ReadChanges, request)
	if c.config.DisableChangeMarks {
		return response, err
	}
	for _, change := range response.GetChanges() {
		markUnreadParts(request, change)
	}
	return response, err
}
