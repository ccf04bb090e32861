package dataservice

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/index"
)

func TestCheapReadDoesNotWaitForLongScans(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const scanDuration = 150 * time.Millisecond
		q, start := newScanQueue(4), time.Now()
		scan := func(scope index.Scope) error {
			if !scope.IsLong {
				if err := scope.OnLongRead(); err != nil {
					return err
				}
			}
			time.Sleep(scanDuration)
			return nil
		}
		var scans sync.WaitGroup
		for range 8 {
			scans.Go(func() { assert.NoError(t, q.runRead(t.Context(), scan)) })
		}
		synctest.Wait()
		require.NoError(t, q.runRead(t.Context(), func(index.Scope) error { return nil }))
		require.Zero(t, time.Since(start))

		require.ErrorContains(t, q.runRead(t.Context(), scan), "long index scans have waited more than 500ms")
		scans.Wait()
		require.Equal(t, 4*scanDuration, time.Since(start), "two scans run at a time")
		require.True(t, q.short.TryAcquire(3) && q.long.TryAcquire(2))
	})
}

func TestReadWithoutScratchMemoryIsRepeatedInALongSlot(t *testing.T) {
	q := newScanQueue(4)
	require.NoError(t, q.runRead(t.Context(), func(scope index.Scope) error {
		if !scope.IsLong {
			return index.ErrRepeatAsLong
		}
		assert.Nil(t, scope.OnLongRead)
		assert.True(t, q.short.TryAcquire(3), "the read holds a short slot")
		assert.False(t, q.long.TryAcquire(2), "the read holds no long slot")
		return nil
	}))
}
