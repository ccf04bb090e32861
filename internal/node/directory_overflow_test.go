package node

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/storage/keydir"
	"github.com/lagbound/lagbound/internal/storage/store"
)

func TestDirectoryBeyondItsBudgetTakesIndexMemoryOrIsRefused(t *testing.T) {
	const recordCount = 10_000
	config := store.Config{
		FS: vfs.NewMem(), Directory: "/store", MemtableBytes: 1 << 20, CacheBytes: 1 << 20,
		Budget: memory.NewBudget("store", recordCount*keydir.BytesPerEntry/2),
		Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { t.Error(err) },
	}
	opened, err := store.Open(config)
	require.NoError(t, err)
	setRecords := func(value *record.Record) {
		batch := opened.NewBatch()
		for i := range recordCount {
			batch.SetRecord(record.NewKey(fmt.Sprint(i)), value)
		}
		require.NoError(t, batch.Commit())
		require.NoError(t, opened.Flush())
	}
	setRecords(&record.Record{})
	require.NoError(t, opened.Close())

	config.MaxRecordCount = recordCount - 1
	_, err = store.Open(config)
	require.ErrorContains(t, err, "raise the limit")
	require.NotErrorIs(t, err, store.ErrCorrupt)

	config.MaxRecordCount = recordCount
	opened, err = store.Open(config)
	require.NoError(t, err)
	defer opened.Close()
	n := &node{store: opened, plan: memory.Plan{Records: 1 << 20}, indexBudget: memory.NewBudget("index", 1<<20)}
	require.NoError(t, n.reserveDirectoryOverflow())
	defer n.closers[0]()
	require.EqualValues(t, recordCount*keydir.BytesPerEntry, n.indexBudget.Used())
	setRecords(nil)
	require.Eventually(t, func() bool { return n.indexBudget.Used() == 0 }, time.Minute, 10*time.Millisecond)
}
