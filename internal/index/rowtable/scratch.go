package rowtable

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
	// ReaderBytes covers the rows, slots and distances of one slice.
	ReaderBytes = 128 << 10
	// conditionBytes covers a compiled condition with its term.
	conditionBytes = 4 << 10
	// valueListBytes covers the bitmap of a condition that lists several values, and
	// listedValueBytes one value with its code, its interval and its segments of walks.
	valueListBytes   = 64 << 10
	listedValueBytes = 640
)

// EstimateScratchBytes returns the memory that one Reader of the scope needs.
func (s *Scope) EstimateScratchBytes() int {
	size := ReaderBytes
	if len(s.Filter) > 1 {
		size += sieveBits / 8
	}
	for _, restriction := range s.Restrictions {
		size += restriction.EstimateScratchBytes()
	}
	s.Filter.VisitConditions(func(condition *record.Condition) {
		size += conditionBytes
		if valueCount := condition.CountValues(); valueCount > 1 {
			size += valueListBytes + valueCount*listedValueBytes
		}
	})
	return size
}

// newLongScratchBudget returns the part of scans that long reads and those above maxSmallScratchBytes may hold.
// The rest is left to cheap reads.
func newLongScratchBudget(scans *memory.Budget) *memory.Budget {
	smallReadCount := scans.Limit() / smallScratchDivisor / ReaderBytes
	return memory.NewBudget(scans.Name()+" (long reads)", scans.Limit()-smallReadCount*ReaderBytes)
}

// ScratchReservation is what a read holds of Config.ScanBudget, and of Table.longScratch.
type ScratchReservation struct{ totalBytes, longBytes int64 }

// ReserveScratch returns what the caller must pass to ReleaseScratch.
// A read whose size exceeds a budget reserves all of it, and so runs without another of its kind.
func (t *Table) ReserveScratch(ctx context.Context, scope *Scope, size int) (reserved ScratchReservation, err error) {
	// Even an empty reservation would wait behind earlier ones.
	if size == 0 {
		return reserved, nil
	}
	scans := t.config.ScanBudget
	reserved.totalBytes = min(int64(size), scans.Limit())
	// The budget is a FIFO queue, so a read that fits only after a long one has ended must not wait in it.
	if scope.IsLong || size > maxSmallScratchBytes || t.longScratch.Used()+reserved.totalBytes > scans.Limit() {
		reserved.totalBytes = min(reserved.totalBytes, t.longScratch.Limit())
		if scope.OnLongRead != nil {
			err = t.tryReserveLongScratch(&reserved)
		} else {
			reserved.longBytes = reserved.totalBytes
			err = t.longScratch.Reserve(ctx, reserved.longBytes, scratchTimeout)
		}
		if err != nil {
			return ScratchReservation{}, err
		}
	}
	if err := scans.Reserve(ctx, reserved.totalBytes, scratchTimeout); err != nil {
		t.longScratch.Release(reserved.longBytes)
		return ScratchReservation{}, err
	}
	return reserved, nil
}

// tryReserveLongScratch charges reserved to Table.longScratch, unless it already is, or returns ErrRepeatAsLong.
func (t *Table) tryReserveLongScratch(reserved *ScratchReservation) error {
	if size := min(reserved.totalBytes, t.longScratch.Limit()); size > reserved.longBytes {
		if t.longScratch.TryReserve(size) != nil {
			return ErrRepeatAsLong
		}
		reserved.longBytes = size
	}
	return nil
}

// ReleaseScratch returns a result of ReserveScratch.
func (t *Table) ReleaseScratch(reserved ScratchReservation) {
	t.config.ScanBudget.Release(reserved.totalBytes)
	if reserved.longBytes > 0 {
		t.longScratch.Release(reserved.longBytes)
	}
}
