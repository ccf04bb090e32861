package componenttest

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/component"
	"github.com/lagbound/lagbound/internal/index/itemlog/itemlogtest"
)

// checkBackfill adds the components to an index with rows. Each slice reads records that are ahead of the index.
func checkBackfill(t *testing.T, subject Subject) {
	f := newFixture(t, subject, 6, defaultBudgetBytes)
	f.setInstanceCount(0)
	f.putRecords(0, keyCount)
	f.setInstanceCount(2)
	for _, keyRange := range record.FullRange.Divide(8) {
		pending := f.generateChanges(300, 20)
		isOutside := func(stored index.Change) bool { return !keyRange.Contains(stored.Key.Hash()) }
		f.fillRows(slices.DeleteFunc(f.listRecords(), isOutside))
		require.NoError(t, f.index.Apply(pending))
	}
	require.ErrorIs(t, f.index.UseComponent(componentIDs[0], nil), index.ErrNoComponent)
	f.index.CompleteBackfill()
	f.requireExact()
}

// checkDropDuringRead requires that a dropped component stays correct until its last read ends.
func checkDropDuringRead(t *testing.T, subject Subject) {
	f := newFixture(t, subject, 7, defaultBudgetBytes)
	f.applyRandomChanges(1000, 0)
	f.useSubject(1, func(c component.Component) {
		f.setInstanceCount(1)
		require.ErrorIs(t, f.index.UseComponent(componentIDs[1], nil), index.ErrNoComponent)
		f.applyRandomChanges(1000, 50)
		f.runMaintenance()
		scope := newPriceScope(0, priceLimit)
		subject.CheckReads(t, c, scope, f.listParts(scope, partIDs[1]))
	})
	usedBytes := f.config.Budget.Used()
	hasReleased, err := f.index.RunTask(component.ReleaseDropped)
	require.NoError(t, err)
	require.True(t, hasReleased)
	require.Less(t, f.config.Budget.Used(), usedBytes)
}

// checkDropDuringCheckpoint drops the components before each slice of a checkpoint in turn, and at last before its
// commit. Their files must then be removed.
func checkDropDuringCheckpoint(t *testing.T, subject Subject) {
	for dropTurn, isComplete := 1, false; !isComplete; dropTurn++ {
		f, d, turn := newFixture(t, subject, 8, defaultBudgetBytes), newDisk(), 0
		f.putRecords(0, 100)
		checkpoint, err := f.writeCheckpoint(d, func() error {
			if turn++; turn == dropTurn {
				f.setInstanceCount(0)
			}
			return nil
		})
		if isComplete = turn < dropTurn; isComplete {
			require.NoError(t, err)
			f.setInstanceCount(0)
			checkpoint.Commit()
		} else {
			require.ErrorIs(t, err, index.ErrCheckpointAborted)
		}
		f.saveCheckpoint(d, 0)

		expected, expectedDisk := newFixture(t, subject, 8, defaultBudgetBytes), newDisk()
		expected.setInstanceCount(0)
		expected.putRecords(0, 100)
		expected.saveCheckpoint(expectedDisk, 0)
		expectedSizes, _ := itemlogtest.MeasureFiles(t, expectedDisk.getDirectory())
		sizes, _ := itemlogtest.MeasureFiles(t, d.getDirectory())
		require.Len(t, sizes, len(expectedSizes))
		require.Equal(t, expected.config.Budget.Used(), f.config.Budget.Used())
		require.Equal(t, expected.index.GetStats(), f.index.GetStats())
	}
}
