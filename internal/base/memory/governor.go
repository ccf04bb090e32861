package memory

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
)

const (
	// gcPercent is high because the memory limit is what bounds the heap.
	gcPercent = 400

	// The governor looks every nearInterval while RSS is within four margins of the
	// limit or the heap is short of room.
	nearInterval = 20 * time.Millisecond
	farInterval  = 250 * time.Millisecond

	// Requests are withheld from a live heap of minPressureShare of the runtime's
	// limit, and up to maxWithheldShare of their budget when it reaches the limit.
	minPressureShare = 0.8
	maxWithheldShare = 0.85
	withholdingStep  = 256 << 10
	// The live heap is known only from a collection, and refused requests allocate too
	// little to start one. So the governor starts one after maxLiveAge of withholding.
	maxLiveAge = 500 * time.Millisecond

	// replicaBytes is about what a replica that takes writes holds in the heap.
	replicaBytes = 24 << 10

	// A reservation of largeReservationBytes or more waits for a collection if the
	// runtime is more than maxExcessBytes above its limit.
	largeReservationBytes = 2 * withholdingStep
	maxExcessBytes        = 4 * mebibyte
)

// collectionMutex lets concurrent reservations share one collection.
var collectionMutex sync.Mutex

// reading is the process's memory at one moment, in bytes.
type reading struct {
	resident int64
	// runtime is what the Go runtime holds, of which live survived the last
	// collection or is not heap.
	runtime, live   int64
	runtimeLimit    int64
	collectionCount int64
}

func (r reading) hasExcess() bool { return r.runtime-r.runtimeLimit > maxExcessBytes }

// getMargin is the part of the limit that is kept free for sudden growth.
func (p Plan) getMargin() int64 { return max(p.Limit/25, 10*mebibyte) }

// computeRuntimeCapacity returns what the memory outside the Go runtime and the margin leave of the limit.
func (p Plan) computeRuntimeCapacity(current reading) int64 {
	return p.Limit - p.getMargin() - max(current.resident-current.runtime, 0)
}

// computeSpareBytes returns how far the Go runtime can exceed its planned size.
func (p Plan) computeSpareBytes(current reading) int64 {
	return max(p.computeRuntimeCapacity(current)-p.GoRuntime, 0)
}

// computeLimits returns the Go runtime's limit, and the request memory to withhold.
func (p Plan) computeLimits(current reading, replicaCount int) (runtimeLimit, withheld int64) {
	runtimeLimit = min(max(p.computeRuntimeCapacity(current), p.GoRuntime*3/4), p.GoRuntime)
	runtimeLimit += p.computeReplicaLoan(current, replicaCount)
	pressure := (float64(current.live)/float64(runtimeLimit) - minPressureShare) / (1 - minPressureShare)
	return runtimeLimit, int64(min(max(pressure, 0), 1) * maxWithheldShare * float64(p.Requests))
}

// computeReplicaLoan returns the memory that the Go runtime borrows from the records while they do not use it.
// No budget covers the replicas, and hundreds of them leave a small runtime no room for garbage, so that it
// collects without a pause. Refusing requests would free none of their memory.
// It leaves a second margin, because requests to many shards exceed the runtime's limit by more than one.
func (p Plan) computeReplicaLoan(current reading, replicaCount int) int64 {
	unusedBytes := executableBytes + p.Records - max(current.resident-current.runtime, 0)
	return max(min(int64(replicaCount)*replicaBytes, unusedBytes, p.computeSpareBytes(current)-p.getMargin()), 0)
}

// RunGovernor keeps the process under the plan's limit where the budgets' estimates
// fall short, until ctx ends. It lowers the Go runtime's limit when other memory
// leaves less than planned. When live objects approach that limit, it withholds
// memory from requests, so that they are refused and the collector keeps up.
func (p Plan) RunGovernor(ctx context.Context, requests *Budget, getResidentBytes func() int64, countReplicas func() int) {
	debug.SetGCPercent(gcPercent)
	requests.isGoverned.Store(true)
	defer requests.isGoverned.Store(false)
	var appliedLimit, held, collectionCount int64
	var collectedAt time.Time
	defer func() { requests.Release(held) }()
	for {
		current := readRuntime()
		current.resident = getResidentBytes()
		runtimeLimit, withheld := p.computeLimits(current, countReplicas())
		requests.spareBytes.Store(p.computeSpareBytes(current))
		// Setting the limit stops the world, so small changes are skipped.
		if max(runtimeLimit-appliedLimit, appliedLimit-runtimeLimit) >= 2*mebibyte {
			debug.SetMemoryLimit(runtimeLimit)
			appliedLimit = runtimeLimit
		}
		for held+withholdingStep <= withheld && requests.TryReserve(withholdingStep) == nil {
			held += withholdingStep
		}
		for ; held > withheld; held -= withholdingStep {
			requests.Release(withholdingStep)
		}
		if current.collectionCount != collectionCount {
			collectionCount, collectedAt = current.collectionCount, time.Now()
		} else if held > 0 && time.Since(collectedAt) > maxLiveAge {
			runtime.GC()
		}
		interval, isNearLimit := farInterval, current.resident > p.Limit-4*p.getMargin()
		requests.input.runtimeCapacity.Store(p.computeRuntimeCapacity(current))
		requests.input.isActive.Store(isNearLimit)
		if withheld > 0 || isNearLimit {
			interval = nearInterval
		}
		if !concurrent.Sleep(ctx, interval) {
			return
		}
	}
}

// CollectExcessGarbage is backpressure on allocation. Released request memory stays
// resident until it is collected, and the runtime's limit is soft: a collector that
// is short of CPU lets the heap grow past it.
func CollectExcessGarbage() {
	collectionMutex.Lock()
	defer collectionMutex.Unlock()
	if readRuntime().hasExcess() {
		debug.FreeOSMemory()
	}
}

func readRuntime() reading {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/unused:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/gomemlimit:bytes"},
		{Name: "/gc/cycles/total:gc-cycles"},
	}
	metrics.Read(samples)
	get := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	held := get(0) - get(1)
	return reading{runtime: held, live: held - get(2) - get(3) - get(4) + get(5), runtimeLimit: get(6), collectionCount: get(7)}
}
