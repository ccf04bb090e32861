package inflight

import (
	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/memory"
)

const (
	// A filter is encoded once. A call to a peer copies that into its message, and into the socket's backlog.
	encodedFilterCopies = 3
	// These are the sizes of a value without the text of its keyword.
	parsedValueBytes, encodedValueBytes = 40, 8
)

// ReserveBody is ReserveHeadroom for a body of length bytes that decodes to decodedBytes. A large read is a filter,
// so this includes its copies. Otherwise two such reads would each hold what the other needs in ChargeFilter.
func (r *Reservation) ReserveBody(length, decodedBytes int64) error {
	if r.class == Read && length > largeBytes {
		decodedBytes += encodedFilterCopies * length
	}
	return r.ReserveHeadroom(decodedBytes)
}

// ChargeFilter charges the copies that the coordinator makes of the filter of a decoded message, if it has one.
// They can be several times the largest reservation, so a request for which the node has no room is refused.
func (r *Reservation) ChargeFilter(message any) error {
	selection, hasFilter := message.(interface {
		GetFilter() map[string]*lagboundv1.Condition
	})
	if !hasFilter {
		return nil
	}
	size := estimateFilterCopies(selection.GetFilter())
	if search, isSearch := message.(*lagboundv1.SearchRequest); isSearch {
		for _, boost := range search.Boosts {
			size += estimateFilterCopies(boost.GetFilter().GetConditions())
		}
	}
	if total, limit := r.chargedBytes+size, r.limiter.budget.GetMaxRequestBytes(); total > limit {
		return apierror.NewTooLarge("filter needs %d bytes of memory, and this node has room for %d: "+
			"send fewer or shorter values, or raise --memory-limit", total, limit)
	}
	if err := r.Charge(size); err != nil {
		return err
	}
	if r.chargedBytes > r.reservedBytes {
		memory.CollectExcessGarbage()
	}
	return nil
}

func estimateFilterCopies(conditions map[string]*lagboundv1.Condition) (size int64) {
	for _, condition := range conditions {
		for _, list := range [...]*lagboundv1.ValueList{condition.GetIn(), condition.GetNotIn(), condition.GetAll()} {
			for _, value := range list.GetValues() {
				size += parsedValueBytes + encodedFilterCopies*int64(encodedValueBytes+len(value.GetKeyword()))
			}
		}
		for _, alternative := range condition.GetAnyOf() {
			size += estimateFilterCopies(alternative.GetConditions())
		}
	}
	return size
}
