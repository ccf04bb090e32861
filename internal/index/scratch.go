package index

import (
	"context"
	"errors"
	"time"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
)

const (
	defaultScanBudgetBytes = 32 << 20
	// scratchTimeout is how long a read waits for room in Config.ScanBudget.
	scratchTimeout = 500 * time.Millisecond
	// Short reads of up to maxSmallScratchBytes have one in smallScratchDivisor bytes of that budget to themselves.
	maxSmallScratchBytes, smallScratchDivisor = 2 << 20, 4
)

// ErrRepeatAsLong ends a read that would wait for long ones. The caller repeats it with Scope.IsLong.
var ErrRepeatAsLong = errors.New("the read must wait for long reads")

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

// newLongScratchBudget returns the part of scans that long reads and those above maxSmallScratchBytes may hold.
// The rest is left to cheap reads.
func newLongScratchBudget(scans *memory.Budget) *memory.Budget {
	smallReadCount := scans.Limit() / smallScratchDivisor / readerBytes
	return memory.NewBudget(scans.Name()+" (long reads)", scans.Limit()-smallReadCount*readerBytes)
}

// scratchReservation is what a read holds of Config.ScanBudget, and of Index.longScratch.
type scratchReservation struct{ totalBytes, longBytes int64 }

// reserveScratch returns what the caller must pass to releaseScratch.
// A read whose size exceeds a budget reserves all of it, and so runs without another of its kind.
func (x *Index) reserveScratch(ctx context.Context, scope *Scope, size int) (reserved scratchReservation, err error) {
	// Even an empty reservation would wait behind earlier ones.
	if size == 0 {
		return reserved, nil
	}
	scans := x.config.ScanBudget
	reserved.totalBytes = min(int64(size), scans.Limit())
	// The budget is a FIFO queue, so a read that fits only after a long one has ended must not wait in it.
	if scope.IsLong || size > maxSmallScratchBytes || x.longScratch.Used()+reserved.totalBytes > scans.Limit() {
		reserved.totalBytes = min(reserved.totalBytes, x.longScratch.Limit())
		if scope.OnLongRead != nil {
			err = x.tryReserveLongScratch(&reserved)
		} else {
			reserved.longBytes = reserved.totalBytes
			err = x.longScratch.Reserve(ctx, reserved.longBytes, scratchTimeout)
		}
		if err != nil {
			return scratchReservation{}, err
		}
	}
	if err := scans.Reserve(ctx, reserved.totalBytes, scratchTimeout); err != nil {
		x.longScratch.Release(reserved.longBytes)
		return scratchReservation{}, err
	}
	return reserved, nil
}

// tryReserveLongScratch charges reserved to Index.longScratch, unless it already is, or returns ErrRepeatAsLong.
func (x *Index) tryReserveLongScratch(reserved *scratchReservation) error {
	if size := min(reserved.totalBytes, x.longScratch.Limit()); size > reserved.longBytes {
		if x.longScratch.TryReserve(size) != nil {
			return ErrRepeatAsLong
		}
		reserved.longBytes = size
	}
	return nil
}

func (x *Index) releaseScratch(reserved scratchReservation) {
	x.config.ScanBudget.Release(reserved.totalBytes)
	if reserved.longBytes > 0 {
		x.longScratch.Release(reserved.longBytes)
	}
}
