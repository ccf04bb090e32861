package inflight

import (
	"context"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/memory"
)

// MarkElastic gives the request of ctx the class ElasticWrite, if no header has done so before it was read.
// It returns an Overloaded error if other elastic writes fill the share of that class.
func MarkElastic(ctx context.Context) error {
	r, exists := ctx.Value(reservationKey{}).(*Reservation)
	if !exists || r.class != Write {
		return nil
	}
	elastic := r.limiter.budget.GetShare(memory.ElasticWrites)
	if elastic.Used() > r.limiter.getShare(writeBacklogShare) || !r.share.TryTransfer(elastic, r.reservedBytes) {
		return apierror.NewOverloaded(maxWait,
			"elastic writes hold %d bytes of request memory, and leave the rest to other requests",
			elastic.Used())
	}
	r.class, r.share = ElasticWrite, elastic
	return nil
}
