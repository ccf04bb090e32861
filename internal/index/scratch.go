package index

import (
	"context"
	"time"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
)

const (
	defaultScanBudgetBytes = 32 << 20
	// scratchTimeout is how long a read waits for room in Config.ScanBudget.
	scratchTimeout = 500 * time.Millisecond
	// Reads of up to maxSmallScratchBytes have one in smallScratchDivisor bytes of that budget to themselves.
	maxSmallScratchBytes, smallScratchDivisor = 2 << 20, 4
)

// These are upper estimates of the Go heap that one goroutine of a read holds.
const (
	// readerBytes covers the rows, slots and distances of one slice.
	readerBytes = 128 << 10
	// traversalBytes covers a graph traversal of planner.MaxBeamWidth.
	traversalBytes = 640 << 10
	// conditionBytes covers a compiled condition with its term.
	conditionBytes = 4 << 10
	// valueListBytes covers the bitmap of a condition that lists several values, and
	// listedValueBytes one value with its code, its interval and its segments of walks.
	valueListBytes   = 64 << 10
	listedValueBytes = 640
	// candidateBytes and positionBytes cover one unit of a topN's limit: two items,
	// their ranks and a key.
	candidateBytes = 128
	positionBytes  = 224
)

func (s *Scope) estimateScratchBytes() int {
	size := readerBytes
	if len(s.Filter) > 1 {
		size += sieveBits / 8
	}
	s.Filter.VisitConditions(func(condition *record.Condition) {
		size += conditionBytes
		if valueCount := condition.CountValues(); valueCount > 1 {
			size += valueListBytes + valueCount*listedValueBytes
		}
	})
	return size
}

// estimateScanBytes returns the scratch memory of each goroutine that scans for r.
func (r *SearchRequest) estimateScanBytes() int {
	return r.estimateScratchBytes() + r.Limit*candidateBytes + r.estimateGroupingBytes()
}

func (x *Index) estimateSearchBytes(r *SearchRequest) int {
	if r.Exact {
		return r.estimateScanBytes()
	}
	config := x.getCellConfig()
	return r.estimateScanBytes() + traversalBytes + config.EstimateCursorBytes(x.getMaxSlots())
}

func (r *QueryRequest) estimateScratchBytes() int {
	if r.IsMaintenance {
		return 0
	}
	resultBytes := positionBytes
	if r.Order.HasField {
		resultBytes += 2 * record.MaxKeywordBytes
	}
	return r.Scope.estimateScratchBytes() + r.Limit*resultBytes
}

// newLargeScratchBudget returns the part of scans that reads above maxSmallScratchBytes may hold. They may be long,
// so the rest is left to small reads.
func newLargeScratchBudget(scans *memory.Budget) *memory.Budget {
	smallReadCount := scans.Limit() / smallScratchDivisor / readerBytes
	return memory.NewBudget(scans.Name()+" (large reads)", scans.Limit()-smallReadCount*readerBytes)
}

// scratchReservation is what a read holds of Config.ScanBudget, and of Index.largeScratch.
type scratchReservation struct{ totalBytes, largeBytes int64 }

// reserveScratch returns what the caller must pass to releaseScratch.
// A read whose size exceeds a budget reserves all of it, and so runs without another of its kind.
func (x *Index) reserveScratch(ctx context.Context, size int) (reserved scratchReservation, err error) {
	// Even an empty reservation would wait behind earlier ones.
	if size == 0 {
		return reserved, nil
	}
	reserved.totalBytes = min(int64(size), x.config.ScanBudget.Limit())
	if size > maxSmallScratchBytes {
		reserved.largeBytes = min(int64(size), x.largeScratch.Limit())
		reserved.totalBytes = reserved.largeBytes
		if err := x.largeScratch.Reserve(ctx, reserved.largeBytes, scratchTimeout); err != nil {
			return scratchReservation{}, err
		}
	}
	if err := x.config.ScanBudget.Reserve(ctx, reserved.totalBytes, scratchTimeout); err != nil {
		x.largeScratch.Release(reserved.largeBytes)
		return scratchReservation{}, err
	}
	return reserved, nil
}

func (x *Index) releaseScratch(reserved scratchReservation) {
	x.config.ScanBudget.Release(reserved.totalBytes)
	if reserved.largeBytes > 0 {
		x.largeScratch.Release(reserved.largeBytes)
	}
}
