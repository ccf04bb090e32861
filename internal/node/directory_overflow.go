package node

import (
	"context"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/storage/keydir"
)

// After a restart with a much lower memory limit, the store's directory exceeds its budget, and takes Go heap.

const (
	// The index keeps a part in minIndexDivisor of its budget, with which it can report that it is full.
	minIndexDivisor       = 8
	overflowCheckInterval = time.Second
)

func getMaxReservedBytes(plan memory.Plan) int64 { return plan.Records - plan.Records/minIndexDivisor }

// getMaxRecordCount returns the most records whose directory fits in what the index can give up, and half of
// the Go runtime's memory.
func getMaxRecordCount(plan memory.Plan) int {
	return int((getMaxReservedBytes(plan) + plan.GoRuntime/2) / keydir.BytesPerEntry)
}

// getOverflowReservation returns the index memory that the directory replaces.
func (n *node) getOverflowReservation() int64 {
	if recordCount := n.store.GetRecordCount(); recordCount > n.store.GetRecordCapacity() {
		return min(int64(recordCount)*keydir.BytesPerEntry, getMaxReservedBytes(n.plan))
	}
	return 0
}

// reserveDirectoryOverflow keeps the index from filling the memory of such a directory, until deletes have shrunk it.
func (n *node) reserveDirectoryOverflow() error {
	reservedBytes := n.getOverflowReservation()
	if reservedBytes == 0 {
		return nil
	}
	if n.preload != nil {
		n.preload.Close()
		n.preload = nil
	}
	if err := n.indexBudget.TryReserve(reservedBytes); err != nil {
		return err
	}
	tasks := concurrent.NewGroup()
	n.closers = append(n.closers, tasks.Stop)
	tasks.Start(func(ctx context.Context) {
		for reservedBytes > 0 && concurrent.WaitForTick(ctx, overflowCheckInterval) {
			remainingBytes := min(reservedBytes, n.getOverflowReservation())
			n.indexBudget.Release(reservedBytes - remainingBytes)
			reservedBytes = remainingBytes
		}
	})
	return nil
}
