package statemachine_test

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
	"github.com/lagbound/lagbound/internal/storage/store"
)

func TestMachinesShareALimitOnTransactions(t *testing.T) {
	const transactionLimit = 2
	var activeCount, commitCount atomic.Int32
	config := statemachine.Config{Store: newEmptyStore(t), Limiter: statemachine.NewLimiter(transactionLimit)}
	config.OnCommit = func(statemachine.Commit) error {
		assert.LessOrEqual(t, int(activeCount.Add(1)), transactionLimit)
		time.Sleep(20 * time.Millisecond)
		activeCount.Add(-1)
		commitCount.Add(1)
		return nil
	}
	var machines sync.WaitGroup
	ranges := record.FullRange.Divide(16)
	for i, keyRange := range ranges {
		machines.Go(func() {
			_, err := statemachine.New(config, store.NewShardState(uint64(i+1), keyRange)).Apply(nil, nil)
			assert.NoError(t, err)
		})
	}
	machines.Wait()
	assert.Len(t, ranges, int(commitCount.Load()))
}

// H980
func TestPurgeThatMayCommitInPartsWaitsForTheGroupFirst(t *testing.T) {
	replica, err := store.Open(store.Config{
		FS: vfs.NewMem(), Directory: "/store", MemtableBytes: 1 << 20, CacheBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler),
		GetMaxFrameBytes: func() int { return 4 }, OnFailure: func(err error) { t.Errorf("the store failed: %v", err) },
	})
	require.NoError(t, err)
	config := statemachine.Config{
		Store: replica, Limiter: statemachine.NewLimiter(2), OnCommit: func(statemachine.Commit) error { return nil },
	}
	// This filter takes all the memory that the limiter has for filters.
	condition := record.Condition{Field: 1}
	for i := range 1000 {
		condition.NotIn = append(condition.NotIn, record.NewKeyword(fmt.Sprintf("%256d", i)))
	}
	largeFilter := newPurgeFilter(t, record.Filter{condition})
	var applyEntries [2][2]func()
	for shardIndex, keyRange := range record.FullRange.Divide(2) {
		purge := &statemachine.Purge{ID: 1, Filter: largeFilter}
		machine := statemachine.New(config, store.NewShardState(uint64(shardIndex+1), keyRange))
		var puts []record.Operation
		for i := 0; len(puts) < 3; i++ {
			if put := machinetest.NewOperation(record.Put, fmt.Sprint(i)); keyRange.Contains(put.Key.Hash()) {
				puts, purge.Keys = append(puts, put), append(purge.Keys, put.Key)
			}
		}
		slices.SortFunc(purge.Keys, record.Key.Compare)
		write := machinetest.NewWrite(t, "", puts...)
		for i, commands := range [][]statemachine.Command{{write}, []statemachine.Command{write, purge}[shardIndex:]} {
			entry := statemachine.Entry{Index: uint64(i + 1), Data: statemachine.EncodeEntry(machinetest.Unlimited, commands)}
			applyEntries[shardIndex][i] = func() {
				_, err := machine.Apply([]statemachine.Entry{entry}, nil)
				assert.NoError(t, err)
			}
		}
		applyEntries[shardIndex][0]()
	}
	// The first shard holds the group for its write when the purge of the second begins.
	var machines sync.WaitGroup
	var hasStarted atomic.Bool
	defer failpoint.SetHook(func(name string) {
		if name == "apply/after-part" && !hasStarted.Swap(true) {
			machines.Go(applyEntries[1][1])
			time.Sleep(100 * time.Millisecond) // A purge that does not wait for the group can take its filter's memory.
		}
	})()
	applyEntries[0][1]()
	machines.Wait()
	require.True(t, hasStarted.Load())
	require.NoError(t, replica.Close())
}
