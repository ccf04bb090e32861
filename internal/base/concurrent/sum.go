package concurrent

import "sync/atomic"

// SumInParallel divides [0, length) into items of itemLength for all workers, and adds the results of count.
func (p *WorkerPool) SumInParallel(length, itemLength int, count func(workerIndex, start, end int) int) int {
	var sum atomic.Int64
	p.Run(Loop{Length: length, ItemLength: itemLength, MaxWorkers: p.GetWorkerCount()}, func(workerIndex, start, end int) {
		sum.Add(int64(count(workerIndex, start, end)))
	})
	return int(sum.Load())
}
