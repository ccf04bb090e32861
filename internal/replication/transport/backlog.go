package transport

import (
	"fmt"

	"github.com/lagbound/lagbound/internal/base/memory"
)

// backlogReserveDivisor sizes backlogBudgets.reserve as a fraction of Config.Budget.
const backlogReserveDivisor = 4

// backlogBudgets bounds the unsent requests and responses of all connections
// together. A frame that fits neither budget is refused, so a sender never waits for memory.
type backlogBudgets struct {
	// shared is Config.Budget, so that backlogs slow the admission of requests.
	shared *memory.Budget
	// reserve keeps frames flowing while an overload exhausts shared.
	reserve *memory.Budget
}

// reservation is memory that was taken from a budget. Its zero value is none.
type reservation struct {
	budget *memory.Budget
	size   int64
}

func (r reservation) release() {
	if r.budget != nil {
		r.budget.Release(r.size)
	}
}

func newBacklogBudgets(shared *memory.Budget) *backlogBudgets {
	return &backlogBudgets{shared, memory.NewBudget("peer backlog reserve", shared.Limit()/backlogReserveDivisor)}
}

// tryReserve caps the charge, so that any valid message fits an unused budget.
func (b *backlogBudgets) tryReserve(size int) (_ reservation, err error) {
	for _, budget := range []*memory.Budget{b.shared, b.reserve} {
		charge := min(int64(size), budget.Limit())
		if err = budget.TryReserve(charge); err == nil {
			return reservation{budget, charge}, nil
		}
	}
	return reservation{}, fmt.Errorf("queue %d bytes for a slow peer: %w", size, err)
}
