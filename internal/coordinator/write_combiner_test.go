package coordinator

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/combining"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

func TestConcurrentWritesShareTheCallToTheirLeader(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name                     string
		hasKey                   bool
		lostCount, expectedCalls int
		expectedCode             apierror.Code
	}{
		{"with keys", true, 0, 1, noError},
		{"without keys", false, 0, 1, noError},
		{"a lost response with keys", true, 1, 1 + 5, noError},
		{"a lost response without keys", false, 1, 1, apierror.OutcomeUnknown},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, 3)
			f.writeBatch("reads the clocks", newPut("a", 0))
			remote := &f.router.GetTable().Shards[1]
			var ids []string
			for _, id := range listIDs(0, 100) {
				if remote.Range.Contains(record.NewKey(id).Hash()) && len(ids) < 5 {
					ids = append(ids, id)
				}
			}
			// This leaves the queue as many slow writes would.
			d := dispatcher{combiner: &f.writeCombiner, self: f.self, parts: make([]writePart, 1)}
			if d.setSchema(f.cluster.GetState().Schema); test.hasKey {
				d.parts[0].idempotencyKey = []byte("key")
			}
			var queue *writeQueue
			for range combining.ConcurrentCallCount + 1 {
				queue = d.joinQueue([]shardBatch{{shard: remote}})
			}
			f.writeCombiner.Leave([]*writeQueue{queue}, time.Hour)
			require.False(t, queue.MustWait(t.Context(), combining.Size{}))
			takeCalls[*peerpb.WriteRequest](f)
			f.change(func(data *fakeData) { data.afterCall = loseWriteResponses(test.lostCount, func() {}) })

			results := make([]*lagboundv1.OperationResult, len(ids))
			var writes sync.WaitGroup
			for i, id := range ids {
				writes.Go(func() { results[i] = f.writeBatch(map[bool]string{true: id}[test.hasKey], newPut(id, 1))[0] })
			}
			writes.Wait()
			require.Len(t, takeCalls[*peerpb.WriteRequest](f)[remote.Leader], test.expectedCalls, test.name)
			f.change(func(data *fakeData) {
				require.EqualValues(t, 1+len(ids), data.version, test.name)
				for i, id := range ids {
					require.Equal(t, test.expectedCode, results[i].GetError().GetCode(), test.name)
					if test.expectedCode == noError {
						require.Equal(t, data.rows[record.NewKey(id)].base.Version, results[i].Version, test.name)
					}
				}
			})
		})
	}
}
