package coordinator

import (
	"context"
	"math/rand/v2"

	"google.golang.org/protobuf/proto"

	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/coordinator/inflight"
	"github.com/lagbound/lagbound/internal/coordinator/request"
)

// newAdminContext returns the context of a request that makes one update of subject in the metadata.
// All attempts with one idempotency key and message make it once.
func (c *Coordinator) newAdminContext(ctx context.Context, subject string, message proto.Message) (context.Context, error) {
	table, err := c.getTable()
	if err != nil {
		return nil, err
	}
	id, err := request.ComputeAdminID(ctx, message)
	if err != nil {
		return nil, err
	}
	if id == 0 {
		id = rand.Uint64()
	}
	ctx = metadata.WithRequestID(ctx, metadata.NewRequestID(subject, id), table.State)
	return metadata.WithPause(ctx, inflight.FindRecentPause(ctx)), nil
}
