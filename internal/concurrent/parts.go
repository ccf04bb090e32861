package concurrent

// CountParts returns how many parts of at least minLength items there are in length
// items, but at least 1 and at most maxCount.
func CountParts(length, minLength, maxCount int) int { return max(1, min(maxCount, length/minLength)) }

// RunParts divides the indexes below length evenly into partCount consecutive parts,
// and calls task for each as RunParallelForwardingPanic does. end is exclusive.
func RunParts(length, partCount int, task func(part, start, end int)) {
	RunParallelForwardingPanic(partCount, func(part int) { task(part, part*length/partCount, (part+1)*length/partCount) })
}
