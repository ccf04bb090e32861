package componenttest

import (
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/component"
)

// withFreeBytes calls run while the budget has only freeBytes left.
func (f *fixture) withFreeBytes(freeBytes int64, run func()) {
	budget := f.config.Budget
	withheldBytes := budget.Limit() - budget.Used() - freeBytes
	require.NoError(f.t, budget.TryReserve(withheldBytes))
	defer budget.Release(withheldBytes)
	run()
}

// checkExhaustion repeats each batch with one more page of memory, so that each of its allocations fails once.
func checkExhaustion(t *testing.T, subject Subject) {
	f, failureCount := newFixture(t, subject, 9, defaultBudgetBytes), 0
	for round, workerCount := range []int{1, 4, 2} {
		require.NoError(t, f.index.SetWorkerCount(workerCount))
		previous := maps.Clone(f.records)
		changes := f.generateChanges(300, 30)
		for number := range 1500 {
			// Long new keywords make the columns fail within a slice.
			put := f.generatePut(getKey(round*1500+number), 0)
			put.Fields = record.Fields{}.Append(sellerField, record.NewKeyword(fmt.Sprintf("%100d", len(f.log))))
			changes = append(changes, f.commitChange(put))
		}
		err := memory.ErrExhausted
		for freeBytes := int64(0); err != nil; freeBytes += memory.EstimateArrayBytes(1) {
			f.withFreeBytes(freeBytes, func() { err = f.index.Apply(changes) })
			if err != nil {
				require.ErrorIs(t, err, memory.ErrExhausted)
				f.requireOldOrNewState(previous, changes)
				sweepTombstones(f.index)
				failureCount++
			}
		}
		f.requireExact()
	}
	require.Greater(t, failureCount, 3)
	// A full node must be able to recover.
	f.withFreeBytes(0, func() {
		f.deleteRecords(60)
		sweepTombstones(f.index)
	})
	f.requireExact()
}

// requireOldOrNewState checks that no key of changes has its new value in one component and its old one in another.
func (f *fixture) requireOldOrNewState(previous map[record.Key]index.Change, changes []index.Change) {
	hasState := func(records map[record.Key]index.Change, key record.Key) bool {
		if stored, exists := records[key]; exists {
			return f.compareRecord(stored) == index.Equal
		}
		return f.compareRecord(index.Change{Key: key}) == index.Missing
	}
	for _, change := range changes {
		require.True(f.t, hasState(f.records, change.Key) || hasState(previous, change.Key), "key %x", change.Key)
	}
	f.requireValidStructure()
}

// checkCompaction requires that an index has about the size of a new one after a purge.
func checkCompaction(t *testing.T, subject Subject) {
	f := newFixture(t, subject, 10, defaultBudgetBytes)
	f.putRecords(0, 8000)
	peakBytes := f.config.Budget.Used()
	f.deleteRecords(90)
	f.runMaintenance()
	f.requireExact()

	rebuilt := newFixture(t, subject, 10, defaultBudgetBytes)
	require.NoError(t, rebuilt.index.Apply(f.listRecords()))
	// A new index of this size may have no cache yet.
	for hasDropped := true; hasDropped; {
		var err error
		hasDropped, err = f.index.RunTask(component.DropCache)
		require.NoError(t, err)
	}
	rebuiltBytes := rebuilt.config.Budget.Used()
	require.LessOrEqual(t, f.config.Budget.Used()-rebuiltBytes, (peakBytes-rebuiltBytes)/10)
	f.applyRandomChanges(1000, 10)
	f.requireExact()
}

// checkFootprint compares a component's estimate with the memory that its drop releases.
func checkFootprint(t *testing.T, subject Subject) {
	const maxFixedExcessBytes = 1 << 20
	for _, rowCount := range []int{10, 5000} {
		f := newFixture(t, subject, 11, defaultBudgetBytes)
		f.setInstanceCount(1)
		f.putRecords(0, rowCount)
		f.putRecords(0, rowCount/10)
		var estimatedBytes int64
		f.useSubject(0, func(c component.Component) {
			footprint := c.GetFootprint()
			require.LessOrEqual(t, footprint.FreeValueBytes+footprint.LiveValueBytes, footprint.ValueBytes)
			estimatedBytes = footprint.EstimateArrayBytes(rowCount, footprint.EntryLimit) + footprint.ValueBytes
			if footprint.Cache.IsPresent {
				estimatedBytes += footprint.Cache.EstimateBytes(rowCount)
			}
		})
		usedBytes := f.config.Budget.Used()
		f.setInstanceCount(0)
		usedBytes -= f.config.Budget.Used()
		require.GreaterOrEqual(t, estimatedBytes, usedBytes, "%d rows", rowCount)
		require.LessOrEqual(t, estimatedBytes, usedBytes*5/4+maxFixedExcessBytes, "%d rows", rowCount)
	}
}

// checkCapacity fills an index as far as its limits allow, which must not exhaust it.
func checkCapacity(t *testing.T, subject Subject) {
	const budgetBytes, batchSize = 10 << 20, 100
	f := newFixture(t, subject, 12, budgetBytes)
	stats := f.index.GetStats()
	for ; stats.RowCount+batchSize <= stats.RecordCapacity; stats = f.index.GetStats() {
		f.putRecords(stats.RowCount, stats.RowCount+batchSize)
	}
	require.Greater(t, f.config.Budget.Used(), int64(budgetBytes*3/4), "at a capacity of %d", stats.RecordCapacity)
	peer := f.index.EstimatePeerStats(index.PeerLoad{BudgetBytes: budgetBytes, RecordCount: stats.RowCount, RowRatio: 1})
	require.InEpsilon(t, stats.RecordCapacity, peer.RecordCapacity, 0.1)
	f.requireExact()
}
