package coordinator

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/memory"
)

// countingCluster counts the collections of reports that are in progress.
type countingCluster struct {
	fakeCluster
	collectionCount, startedCount atomic.Int32
	delay                         time.Duration
}

func (c *countingCluster) CollectReports(ctx context.Context) nodeReports {
	c.collectionCount.Add(1)
	c.startedCount.Add(1)
	defer c.collectionCount.Add(-1)
	time.Sleep(c.delay)
	return c.fakeCluster.CollectReports(ctx)
}

func TestBudgetBoundsConcurrentCollectionsOfReports(t *testing.T) {
	t.Parallel()
	const requestCount = 20
	for budgetBytes, expectedCount := range map[int64]int32{1 << 10: 1, 32 << 20: requestCount} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, 3)
			slow := &countingCluster{fakeCluster: fakeCluster{f.metadata, f.data, 2}, delay: 10 * time.Millisecond}
			coordinator := New(Config{
				Cluster: slow, Transport: connectedTransport{f.transports[2]}, LocalData: &fakeServer{data: f.data, node: 2},
				Budget: memory.NewBudget("requests", budgetBytes), Logger: slog.New(slog.DiscardHandler),
			})
			defer coordinator.Close()
			var requests sync.WaitGroup
			defer requests.Wait()
			for range requestCount - 1 {
				requests.Go(func() {
					_, err := coordinator.Status(t.Context(), &lagboundv1.StatusRequest{})
					assert.NoError(t, err)
				})
			}
			requests.Go(func() {
				_, err := coordinator.SetExpiry(t.Context(),
					&lagboundv1.SetExpiryRequest{Field: "price", IntervalSeconds: 3600, AllowExpiredMajority: true})
				assert.NoError(t, err)
			})
			synctest.Wait()
			require.Equal(t, expectedCount, slow.collectionCount.Load())
		})
	}
}

func TestWaitingStatusRequestsShareTheNextCollection(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const requestCount, delay = 150, 500 * time.Millisecond
		f := newFixture(t, 3)
		slow := &countingCluster{fakeCluster: fakeCluster{f.metadata, f.data, 2}, delay: delay}
		coordinator := New(Config{
			Cluster: slow, Transport: connectedTransport{f.transports[2]}, LocalData: &fakeServer{data: f.data, node: 2},
			Budget: memory.NewBudget("requests", 1<<10), Logger: slog.New(slog.DiscardHandler),
		})
		defer coordinator.Close()
		var requests sync.WaitGroup
		for i := range requestCount {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			requests.Go(func() {
				start, isLinearizable := time.Now(), i%3 == 2
				response, err := coordinator.Status(ctx, &lagboundv1.StatusRequest{Linearizable: isLinearizable})
				assert.NoError(t, err)
				assert.Len(t, response.GetShards(), 3)
				assert.Equal(t, isLinearizable, response.GetLinearizable())
				assert.GreaterOrEqual(t, time.Since(start), delay, "the collection must begin after the request")
			})
			time.Sleep(time.Millisecond) // The clock is simulated.
			if i == 1 {
				cancel() // This request runs the next collection, which the others still need.
			}
		}
		requests.Wait()
		require.EqualValues(t, 3, slow.startedCount.Load())
	})
}
