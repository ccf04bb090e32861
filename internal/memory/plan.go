package memory

import "fmt"

const (
	mebibyte = 1 << 20

	// MinLimit is the smallest memory limit that a node accepts.
	MinLimit = 128 * mebibyte

	// executableBytes covers the mapped executable, which counts toward RSS, and
	// the amount by which the Go runtime may pass its soft limit.
	executableBytes = 36 * mebibyte
)

// Plan divides a node's memory limit. All sizes are in bytes.
type Plan struct {
	Limit int64
	// Index is the off-heap memory of the graph, rows and field indexes.
	Index int64
	// GoRuntime is the Go runtime's memory limit. It contains the remaining
	// fields, which leave about a third of it for garbage.
	GoRuntime int64
	// Memtable is the size of each of the base store's two write buffers.
	Memtable   int64
	BlockCache int64
	Raft       int64
	// Requests holds clients' requests and responses.
	Requests int64
	// Proposals holds admitted writes until they are applied.
	Proposals int64
}

// NewPlan divides limit. The index gets all that the fixed parts leave: two
// thirds of 512 MiB, and nearly 90% of a large limit.
func NewPlan(limit int64) (Plan, error) {
	if limit < MinLimit {
		return Plan{}, fmt.Errorf("memory limit is %d MiB, expected at least %d MiB", limit/mebibyte, MinLimit/mebibyte)
	}
	const referenceLimit = 512 * mebibyte
	runtime := 56*mebibyte + (min(limit, referenceLimit)-MinLimit)*5/32 + max(limit-referenceLimit, 0)/10
	plan := Plan{
		Limit:      limit,
		Index:      limit - runtime - executableBytes,
		GoRuntime:  runtime,
		Memtable:   min(runtime*3/32, 256*mebibyte),
		BlockCache: runtime * 3 / 32,
		Raft:       min(runtime/8, 256*mebibyte),
		Requests:   runtime / 4,
		Proposals:  min(runtime/16, 64*mebibyte),
	}
	if isPebbleOffHeap {
		// A third memtable is kept for reuse, and covers the allocator's overhead.
		plan.GoRuntime -= 3*plan.Memtable + plan.BlockCache
	}
	return plan, nil
}
