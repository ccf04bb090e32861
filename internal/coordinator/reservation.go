package coordinator

import (
	"time"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/coordinator/inflight"
	"github.com/lagbound/lagbound/internal/coordinator/spill"
)

const (
	// reservationStep keeps a request from touching the shared budget per record.
	reservationStep    = 16 << 10
	overloadRetryDelay = 50 * time.Millisecond
	// shardBytes is what a request holds for each shard that it asks: its range, barrier or proposal, and refusals.
	shardBytes = 1 << 10
	// fanOutBytes is what an index query holds in the stacks and timers of its calls, hedges and isolation check.
	fanOutBytes = 48 << 10
)

// reservation is one request's share of the budget. It is not safe for
// concurrent use.
type reservation struct {
	budget *memory.Budget
	// class is memory.Reads by default.
	class memory.Class
	// usedBytes is what the request holds. Up to getLimit, it is at most reservedBytes.
	usedBytes, reservedBytes int64
	// exemptBytes is the part of usedBytes that does not count toward getLimit. The limits on fields and records bound it.
	exemptBytes int64
	// wasRefused means that other requests held memory that this one needed.
	wasRefused bool
}

// getLimit returns what one request may hold. It leaves room for the responses that the request is waiting for.
func (r *reservation) getLimit() int64 { return r.budget.Limit() / 4 * 3 }

// getAccountedBytes returns the part of usedBytes that needs a reservation.
func (r *reservation) getAccountedBytes() int64 { return min(r.usedBytes, r.getLimit()) }

func (r *reservation) getChargeableBytes() int64 { return r.getLimit() - r.getAccountedBytes() }

// charge accounts for size more bytes.
func (r *reservation) charge(size int) error {
	r.usedBytes += int64(size)
	if r.usedBytes-r.exemptBytes > r.getLimit() {
		return apierror.NewTooLarge("the response needs more than %d bytes, the limit for one request at "+
			"this node's --memory-limit: ask for fewer records (ids, limit or k), omit with_embedding, or use HTTP", r.getLimit())
	}
	return r.reserveHeadroom(0)
}

// memoryUsage is what a request holds at some moment.
type memoryUsage struct{ usedBytes, exemptBytes int64 }

func (r *reservation) getUsage() memoryUsage { return memoryUsage{r.usedBytes, r.exemptBytes} }

// restoreUsage reverses the charges since getUsage returned usage.
func (r *reservation) restoreUsage(usage memoryUsage) {
	r.usedBytes, r.exemptBytes = usage.usedBytes, usage.exemptBytes
}

// uncharge reverses charge. The bytes stay reserved for later charges.
func (r *reservation) uncharge(size int) { r.usedBytes -= int64(size) }

// reserveHeadroom makes sure that size bytes are reserved beyond those in use.
func (r *reservation) reserveHeadroom(size int) error {
	shortfall := r.getAccountedBytes() + int64(size) - r.reservedBytes
	if shortfall <= 0 {
		return nil
	}
	if r.reservedBytes > 0 {
		shortfall = max(shortfall, reservationStep)
	}
	if err := r.budget.GetShare(r.class).TryReserve(shortfall); err != nil {
		r.wasRefused = true
		return apierror.NewOverloaded(overloadRetryDelay, "%v", err)
	}
	r.reservedBytes += shortfall
	return nil
}

// checkRoomForResponse refuses a read early if its response of about size bytes would
// be refused at the end. Otherwise retried reads keep the budget above the ceiling
// for responses, and none completes. The read that holds the most is refused last.
func (r *reservation) checkRoomForResponse(size int64) error {
	// The rest of a larger response may be spilled.
	size = min(size, r.budget.Limit()/spillDivisor+spill.LoadBytes)
	if inflight.HasRoomForResponse(r.budget, size, r.reservedBytes) {
		return nil
	}
	r.wasRefused = true
	return apierror.NewOverloaded(overloadRetryDelay,
		"the response needs at least %d bytes of request memory, and other requests use %d of %d",
		size, r.budget.Used()-r.reservedBytes, r.budget.Limit())
}

func (r *reservation) release() {
	r.budget.GetShare(r.class).Release(r.reservedBytes)
	r.usedBytes, r.reservedBytes, r.exemptBytes = 0, 0, 0
}
