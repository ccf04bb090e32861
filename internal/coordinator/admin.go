package coordinator

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/lagbound/lagbound/internal/control/cluster"
	"github.com/lagbound/lagbound/internal/coordinator/request"
)

// newAdminContext returns the context of a request that makes one update of the metadata.
// All attempts with one idempotency key and message make it once.
func (c *Coordinator) newAdminContext(ctx context.Context, message proto.Message) (context.Context, error) {
	table, err := c.getTable()
	if err != nil {
		return nil, err
	}
	id, err := request.ComputeAdminID(ctx, message)
	if id == 0 {
		return ctx, err
	}
	return cluster.WithRequestID(ctx, id, table.State), nil
}
