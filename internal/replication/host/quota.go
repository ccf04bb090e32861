package host

import (
	"sync/atomic"

	"github.com/lagbound/lagbound/internal/base/memory"
)

// quota is the share of a budget that one kind of buffer may take.
type quota struct {
	budget *memory.Budget
	limit  int64
	used   atomic.Int64
}

// tryReserve reserves size bytes if the use then stays within limit. An unused
// quota admits any size that the budget has room for.
func (q *quota) tryReserve(size, limit int64) bool {
	if used := q.used.Add(size); (used > limit && used != size) || q.budget.TryReserve(size) != nil {
		q.used.Add(-size)
		return false
	}
	return true
}

func (q *quota) release(size int64) {
	if size > 0 {
		q.budget.Release(size)
		q.used.Add(-size)
	}
}
