package routing

import "sync/atomic"

const (
	// A hedge costs callsPerHedge calls, and at most maxHedgeCount are saved up.
	callsPerHedge = 10
	maxHedgeCount = 100
)

// hedgeBudget limits hedges to a share of all calls. When an overload makes every
// call slow, unlimited hedges would double the load and keep the cluster
// overloaded. Its zero value is a full budget.
type hedgeBudget struct{ debt atomic.Int64 }

func (b *hedgeBudget) recordCall() {
	if b.debt.Load() > 0 {
		b.debt.Add(-1)
	}
}

func (b *hedgeBudget) trySpend() bool {
	if b.debt.Load() >= maxHedgeCount*callsPerHedge {
		return false
	}
	b.debt.Add(callsPerHedge)
	return true
}
