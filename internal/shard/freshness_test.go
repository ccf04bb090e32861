package shard

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/concurrent/clocktest"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/builder"
	"github.com/lagbound/lagbound/internal/storage/store"
)

func TestBarrierAgesDuringASuspend(t *testing.T) {
	const lagBound = time.Hour
	var f freshness
	isServing := func(watermark uint64, now time.Time) bool {
		coveredAt, _ := f.getTimes(watermark)
		return isWithinBound(coveredAt, now, lagBound)
	}
	beforeSuspend := time.Now()
	f.add(barrier{beforeSuspend, 1}, time.Minute)
	require.True(t, isServing(1, beforeSuspend))
	require.False(t, isServing(1, clocktest.ShiftWallClock(t, beforeSuspend.Add(lagBound), -lagBound)))

	afterSuspend := clocktest.ShiftWallClock(t, beforeSuspend.Add(time.Second), lagBound)
	require.False(t, isServing(1, afterSuspend))
	f.add(barrier{afterSuspend, 2}, time.Minute)
	require.False(t, isServing(1, afterSuspend))
	require.True(t, isServing(2, afterSuspend))
}

// startReadyFeed returns the feed of an empty shard, once its index is ready.
func startReadyFeed(t *testing.T) *builder.Feed {
	filesystem, logger := vfs.NewMem(), slog.New(slog.DiscardHandler)
	base, err := store.Open(store.Config{
		FS: filesystem, Directory: "/store", MemtableBytes: 1 << 20, CacheBytes: 1 << 20, Logger: logger,
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, base.Close()) })
	schema, err := record.NewSchema(2, vector.Cosine, record.DefaultFieldTypes)
	require.NoError(t, err)
	indexBuilder := builder.New(builder.Config{
		FS: filesystem, CheckpointPath: "/checkpoint", Store: base, Logger: logger,
		Index: index.Config{Schema: schema, Budget: memory.NewBudget("index", 32<<20), Workers: 1},
	})
	feed := indexBuilder.Attach(&store.ShardState{ID: 1, Range: record.FullRange})
	indexBuilder.Start()
	t.Cleanup(indexBuilder.Close)
	require.Eventually(t, func() bool { return feed.GetProgress().Ready }, time.Minute, time.Millisecond)
	return feed
}

func TestReplicaServesOnlyAfterABarrierThatFollowsASuspend(t *testing.T) {
	const lagBound = time.Hour
	replica := &Replica{feed: startReadyFeed(t), set: &Set{config: Config{LagBound: lagBound}}}
	replica.freshness.add(barrier{sentAt: clocktest.ShiftWallClock(t, time.Now(), -lagBound)}, 0)
	require.False(t, replica.GetIndexStatus().Serving)
	replica.freshness.add(barrier{sentAt: time.Now()}, time.Minute)
	require.True(t, replica.GetIndexStatus().Serving)
}

func TestReplicaResumesServingOnceItsCatchUpHasEnded(t *testing.T) {
	const lagBound, interval = 5 * time.Second, 500 * time.Millisecond
	// Each sample follows its predecessor by interval. The replica must serve from the last one on.
	for name, lagsMs := range map[string][]int{
		"without a backlog":            {0},
		"a lag that falls":             {6000, 4000, 2000, 1700, 1400, 1100, 800, 500, 200},
		"a lag that stops falling":     {2000, 1500, 1400, 1600},
		"a lag that stays high":        {4000, 4000, 4000, 4000, 0},
		"a relapse restarts the count": {1500, 1500, 2500, 1500, 1500, 1500},
	} {
		t.Run(name, func(t *testing.T) {
			var f freshness
			now := time.Now()
			for i, lagMs := range lagsMs {
				lag := time.Duration(lagMs) * time.Millisecond
				now = now.Add(interval)
				require.Equal(t, i == len(lagsMs)-1, f.updateServing(now, lag < lagBound, lag, lag, lagBound), "sample %d", i)
			}
			require.True(t, f.updateServing(now, true, 4*time.Second, 4*time.Second, lagBound))
			require.False(t, f.updateServing(now, false, 6*time.Second, 6*time.Second, lagBound))
			require.False(t, f.updateServing(now, true, 4*time.Second, 4*time.Second, lagBound))
		})
	}
}

func TestSlowBarriersOnlyDelayTheReturnToService(t *testing.T) {
	var f freshness
	now := time.Now()
	require.False(t, f.updateServing(now, true, 0, 3*time.Second, 5*time.Second))
	require.True(t, f.updateServing(now.Add(time.Second), true, 0, 3*time.Second, 5*time.Second))
}
