package store

import (
	"errors"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/invariant"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/storage/keydir"
	"github.com/lagbound/lagbound/test/testtier"
)

// stopBackgroundTasks leaves the checkpoints and the flushes to the test.
func (s *Store) stopBackgroundTasks(t *testing.T) {
	s.cancel()
	s.tasks.Wait()
	s.ctx = t.Context()
}

func TestCheckpointShrinksAfterManyDeletes(t *testing.T) {
	testtier.RequireIntegration(t)
	if invariant.Expensive {
		t.Skip("checkUsage rejects entries without records")
	}
	const entryCount = maxSmallEntryCount + 8
	config := newTestConfig(t, vfs.NewMem())
	config.Budget = memory.NewBudget("store", 64<<20)
	opened, err := Open(config)
	require.NoError(t, err)
	defer opened.Close()
	opened.stopBackgroundTasks(t)
	// The entries have no records, which would take long to write.
	getEntry := func(index int) keydir.Entry { return keydir.Entry{Hash: uint64(index), Location: 1} }
	for index := range entryCount {
		opened.directory.Insert(getEntry(index))
	}
	require.NoError(t, opened.saveCheckpoint())

	for index := range entryCount / shrinkDivisor {
		opened.directory.Remove(getEntry(index))
	}
	require.False(t, opened.isCheckpointDue())
	opened.directory.Remove(getEntry(entryCount - 1))
	require.True(t, opened.isCheckpointDue())
	require.NoError(t, opened.saveCheckpoint())
	require.False(t, opened.isCheckpointDue())
}

func TestRecordLimitAllowsForDeletesSinceTheCheckpoint(t *testing.T) {
	const recordCount, remainingCount = 4000, 3700
	config := newTestConfig(t, vfs.NewMem())
	opened, err := Open(config)
	require.NoError(t, err)
	opened.stopBackgroundTasks(t)
	state := newShardHistory(1, 1, record.FullRange).shards[0].state
	setRecords := func(first, end int, value *record.Record) {
		batch := opened.NewBatch()
		for index := first; index < end; index++ {
			batch.SetRecord(record.NewKey(strconv.Itoa(index)), value)
		}
		batch.SetState(state)
		require.NoError(t, batch.Commit())
	}
	setRecords(0, recordCount, &record.Record{Version: 1, ID: []byte("a")})
	require.NoError(t, opened.saveCheckpoint())
	setRecords(remainingCount, recordCount, nil)
	require.NoError(t, errors.Join(opened.Flush(), opened.Close()))

	config.MaxRecordCount = remainingCount - 1
	_, err = Open(config)
	require.ErrorContains(t, err, "about 3700 records")
	config.MaxRecordCount = remainingCount
	opened, err = Open(config)
	require.NoError(t, err)
	require.NoError(t, opened.Close())
}
