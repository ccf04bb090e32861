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
	collectionCount atomic.Int32
}

func (c *countingCluster) CollectReports(ctx context.Context) nodeReports {
	c.collectionCount.Add(1)
	defer c.collectionCount.Add(-1)
	time.Sleep(10 * time.Millisecond)
	return c.fakeCluster.CollectReports(ctx)
}

func TestBudgetBoundsConcurrentCollectionsOfReports(t *testing.T) {
	t.Parallel()
	const requestCount = 20
	for budgetBytes, expectedCount := range map[int64]int32{1 << 10: 1, 32 << 20: requestCount} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, 3)
			slow := &countingCluster{fakeCluster: fakeCluster{f.metadata, f.data, 2}}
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
