package dataservice

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCheapReadDoesNotWaitForLongScans(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const scanDuration = 150 * time.Millisecond
		q, start := newScanQueue(4), time.Now()
		scan := func(onLongRead func() error) error {
			if err := onLongRead(); err != nil {
				return err
			}
			time.Sleep(scanDuration)
			return nil
		}
		var scans sync.WaitGroup
		for range 8 {
			scans.Go(func() { assert.NoError(t, q.runRead(t.Context(), scan)) })
		}
		synctest.Wait()
		require.NoError(t, q.runRead(t.Context(), func(func() error) error { return nil }))
		require.Zero(t, time.Since(start))

		require.ErrorContains(t, q.runRead(t.Context(), scan), "long index scans have waited more than 500ms")
		scans.Wait()
		require.Equal(t, 4*scanDuration, time.Since(start), "two scans run at a time")
		require.True(t, q.short.TryAcquire(3) && q.long.TryAcquire(2))
	})
}
