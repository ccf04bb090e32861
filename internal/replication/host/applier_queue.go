package host

import (
	"sync"

	"github.com/lagbound/lagbound/internal/base/concurrent"
)

// applierSlotCount bounds the goroutines of the appliers, because one request or tick may wake those of all groups.
const applierSlotCount = 64

// applierQueue runs tasks in order of arrival. A waiting task has no goroutine.
type applierQueue struct {
	pool *concurrent.Pool

	mutex         sync.Mutex
	waiting       []func()
	usedSlotCount int
}

// addTask starts task once it has a slot. The task must call releaseSlot once.
func (q *applierQueue) addTask(task func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.usedSlotCount == applierSlotCount {
		q.waiting = append(q.waiting, task)
		return
	}
	q.usedSlotCount++
	q.pool.Go(task)
}

func (q *applierQueue) releaseSlot() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.waiting) == 0 {
		q.usedSlotCount--
		return
	}
	q.pool.Go(q.waiting[0])
	q.waiting[0], q.waiting = nil, q.waiting[1:]
}

func (q *applierQueue) hasWaitingTask() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.waiting) > 0
}
