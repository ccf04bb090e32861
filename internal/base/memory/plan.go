package memory

import "fmt"

const (
	mebibyte = 1 << 20

	// MinLimit is the smallest memory limit that a node accepts.
	MinLimit = 128 * mebibyte

	referenceLimit = 512 * mebibyte

	// executableBytes covers the mapped executable, which counts toward RSS.
	executableBytes = 36 * mebibyte
	// A processor takes about 0.45 MiB of the runtime's memory outside any budget. See journal/memory-overshoot.md.
	limitPerProcessor = 16 * mebibyte
	// A transaction that applies log entries holds up to about 3 MiB, so all together take about a fifth of
	// the runtime's memory.
	runtimePerTransaction = 14 * mebibyte
)

// Plan divides a node's memory limit. All sizes are in bytes.
type Plan struct {
	Limit int64
	// Records is the off-heap memory that grows with the records: the index, and
	// the base store's directory. The index's record capacity allows for both.
	Records int64
	// Directory is the most that the directory may take of Records.
	Directory int64
	// GoRuntime is the Go runtime's memory limit. It contains the remaining
	// fields, which leave over a fifth of it for garbage.
	GoRuntime int64
	// Memtable is the size of each of the two write buffers for saved results.
	Memtable   int64
	BlockCache int64
	Raft       int64
	// Requests holds clients' requests and responses.
	Requests int64
	// Connections holds the buffers and goroutines of clients' connections. It overlaps
	// Requests, from which the governor withholds memory while both are in use.
	Connections int64
	// Proposals holds admitted writes until they are applied.
	Proposals int64
	// Unindexed holds the fields of changes that the index does not have yet.
	Unindexed int64
	// Scans holds the scratch memory of searches, queries and counts in the index.
	Scans int64
	// MaxProcessors is a count, and bounds GOMAXPROCS.
	MaxProcessors int
	// MaxTransactions is the number of shards that may apply log entries at once.
	MaxTransactions int
}

// NewPlan divides limit. The records get all that the fixed parts leave: three
// quarters of 512 MiB, and over 90% of a large limit.
func NewPlan(limit int64) (Plan, error) {
	if limit < MinLimit {
		return Plan{}, fmt.Errorf("memory limit is %d MiB, expected at least %d MiB", limit/mebibyte, MinLimit/mebibyte)
	}
	runtime := interpolateBytes(limit, 44, 87) + max(limit-referenceLimit, 0)/14
	records := limit - runtime - executableBytes - computeOvershootBytes(limit)
	plan := Plan{
		Limit:       limit,
		Records:     records,
		Directory:   records / 6,
		GoRuntime:   runtime,
		Memtable:    min(runtime/80, 64*mebibyte),
		BlockCache:  runtime / 40,
		Raft:        min(runtime/6, 256*mebibyte),
		Requests:    runtime / 3,
		Connections: runtime / 3,
		Proposals:   min(runtime/12, 64*mebibyte),
		Unindexed:   min(runtime/20, 16*mebibyte),
		Scans:       runtime / 10,

		MaxProcessors:   int(limit / limitPerProcessor),
		MaxTransactions: int(runtime / runtimePerTransaction),
	}
	if isPebbleOffHeap {
		// A third memtable is kept for reuse, and covers the allocator's overhead.
		plan.GoRuntime -= 3*plan.Memtable + plan.BlockCache
	}
	return plan, nil
}

// computeOvershootBytes returns the allowance for large allocations, which exceed the runtime's soft limit until
// a collection ends. A small heap has the least room for them. See journal/memory-overshoot.md.
func computeOvershootBytes(limit int64) int64 { return interpolateBytes(limit, 20, 6) }

// ComputeReplicaBytes returns the part of Plan.Records that writes must leave to replicaCount replicas, for the
// governor to lend. The Go runtime has room for 512 replicas at MinLimit, and for 1,024 from referenceLimit on.
// See journal/replica-memory.md.
func ComputeReplicaBytes(limit int64, replicaCount int) int64 {
	return max(int64(replicaCount)*replicaBytes-interpolateBytes(max(limit, MinLimit), 12, 24), 0)
}

// interpolateBytes is linear in limit from minMebibytes at MinLimit to
// referenceMebibytes at referenceLimit, and constant above that.
func interpolateBytes(limit, minMebibytes, referenceMebibytes int64) int64 {
	const spanMebibytes = (referenceLimit - MinLimit) / mebibyte
	return minMebibytes*mebibyte + (min(limit, referenceLimit)-MinLimit)*(referenceMebibytes-minMebibytes)/spanMebibytes
}

// ComputeRecordBytes returns Plan.Records for limit, or for MinLimit if that is higher.
func ComputeRecordBytes(limit int64) int64 {
	// NewPlan fails only below MinLimit.
	plan, _ := NewPlan(max(limit, MinLimit))
	return plan.Records
}
