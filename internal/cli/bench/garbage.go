package bench

import (
	"os"
	"runtime"
	"runtime/debug"
)

// maxGarbageBytes bounds the growth of the driver's heap between two collections.
const maxGarbageBytes = 256 << 20

// computeGCPercent returns the GOGC under which a heap of liveBytes grows by at most about maxGarbageBytes.
func computeGCPercent(liveBytes uint64) int {
	const minPercent, defaultPercent = 5, 100
	return int(min(max(100*maxGarbageBytes/max(liveBytes, 1), minPercent), defaultPercent))
}

// limitGarbage keeps a large model from doubling the heap during the first seconds of a measurement. A virtual machine
// may stall at its first access to each page, whereas collecting costs little, because the model has no pointers.
func limitGarbage() {
	var stats runtime.MemStats
	if runtime.ReadMemStats(&stats); stats.HeapAlloc > maxGarbageBytes && os.Getenv("GOGC") == "" {
		runtime.GC()
		runtime.ReadMemStats(&stats)
		debug.SetGCPercent(computeGCPercent(stats.HeapAlloc))
	}
}
