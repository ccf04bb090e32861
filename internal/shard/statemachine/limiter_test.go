package statemachine_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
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
