package inflight

import (
	"context"

	"github.com/lagbound/lagbound/internal/base/memory"
)

type reservationKey struct{}

// WithReservation returns the context in which the service handles the request of reservation.
func WithReservation(ctx context.Context, reservation *Reservation) context.Context {
	return context.WithValue(ctx, reservationKey{}, reservation)
}

// ChargeRequest is Reservation.Charge for the request of ctx, if it has a reservation.
func ChargeRequest(ctx context.Context, size int64) error {
	if request, exists := ctx.Value(reservationKey{}).(*Reservation); exists {
		return request.Charge(size)
	}
	return nil
}

// ReserveFanOut reserves size bytes of budget for the peer calls of the admitted read of ctx, with that read's priority.
func ReserveFanOut(ctx context.Context, budget *memory.Budget, size int64) (release func(), err error) {
	fanOut := &Reservation{ctx: ctx, class: Read, share: budget.GetShare(memory.Reads), isFanOut: true}
	if request, exists := ctx.Value(reservationKey{}).(*Reservation); exists {
		fanOut.limiter, fanOut.isSecondary = request.limiter, request.isSecondary
	} else {
		fanOut.limiter = NewLimiter(budget, nil, 0)
	}
	return fanOut.Release, fanOut.growTo(size)
}
