package concurrent

import "sync"

// RunParallel calls task with each index below count, and waits for all calls.
// One of them runs on the calling goroutine.
func RunParallel(count int, task func(index int)) {
	if count <= 1 {
		if count == 1 {
			task(0)
		}
		return
	}
	var running sync.WaitGroup
	for i := 1; i < count; i++ {
		running.Go(func() { task(i) })
	}
	task(0)
	running.Wait()
}

// CountParts returns how many parts of at least minLength items there are in length
// items, but at least 1 and at most maxCount.
func CountParts(length, minLength, maxCount int) int { return max(1, min(maxCount, length/minLength)) }

// RunParts divides the indexes below length evenly into partCount consecutive parts,
// and calls task for each as RunParallelForwardingPanic does. end is exclusive.
func RunParts(length, partCount int, task func(part, start, end int)) {
	RunParallelForwardingPanic(partCount, func(part int) { task(part, part*length/partCount, (part+1)*length/partCount) })
}
