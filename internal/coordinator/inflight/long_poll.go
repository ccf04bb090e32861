package inflight

import "context"

// BeginLongPoll marks the reservation of ctx as held for a long time, until end is called.
func BeginLongPoll(ctx context.Context) (end func()) {
	request, exists := ctx.Value(reservationKey{}).(*Reservation)
	if !exists {
		return func() {}
	}
	longPollBytes, size := &request.limiter.budget.LongPollBytes, request.reservedBytes
	longPollBytes.Add(size)
	return func() { longPollBytes.Add(-size) }
}

// getMaxReservation returns the cap on one reservation. Long polls count toward it,
// because a request that needed their memory would be refused in every attempt.
func (l *Limiter) getMaxReservation() int64 {
	return l.getShare(maxReservationShare) - min(l.budget.LongPollBytes.Load(), l.getShare(maxLongPollShare))
}
