package coordinator

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/combining"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/routing"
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
				queue = d.joinQueue(t.Context(), []shardBatch{{shard: remote, operations: []*operation{{}}}})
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

// R924
func TestPacedDeletesHaveTheirOwnQueue(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		joinQueue := func(deleteCount, putCount int) *writeQueue {
			messages := slices.Concat(slices.Repeat([]*lagboundv1.Operation{newDelete("a")}, deleteCount),
				slices.Repeat([]*lagboundv1.Operation{newPut("a", 0)}, putCount))
			d := dispatcher{combiner: &f.writeCombiner, parts: []writePart{{operationCount: len(messages)}}}
			batch := shardBatch{shard: &routing.Shard{Leader: f.self}}
			operations := d.encodeOperations(f.cluster.GetState().Schema, messages, 0)
			for i := range operations {
				batch.operations = append(batch.operations, &operations[i])
			}
			return d.joinQueue(t.Context(), []shardBatch{batch})
		}
		require.NotSame(t, joinQueue(8, 0), joinQueue(0, 1))
		require.NotSame(t, joinQueue(8, 0), joinQueue(7, 0))
		require.Same(t, joinQueue(7, 0), joinQueue(1, 0))
		require.Same(t, joinQueue(8, 1), joinQueue(0, 1))
	})
}

// W1124
func TestWritesWithDifferentTimeoutsHaveTheirOwnQueues(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		joinQueue := func(timeout time.Duration) *writeQueue {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			d := dispatcher{combiner: &f.writeCombiner, self: f.self, parts: make([]writePart, 1)}
			return d.joinQueue(ctx, []shardBatch{{shard: &f.router.GetTable().Shards[1], operations: []*operation{{}}}})
		}
		require.Same(t, joinQueue(time.Second), joinQueue(time.Second))
		require.NotSame(t, joinQueue(time.Second), joinQueue(1100*time.Millisecond))
	})
}

func TestPartIsNotRetriedAfterItsTimeout(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1)
		f.change(func(data *fakeData) { data.refuse = refuseAll(apierror.Unavailable) })
		time.AfterFunc(time.Second, func() { f.change(func(data *fakeData) { data.refuse = nil }) })
		response, err := f.Write(t.Context(), &lagboundv1.WriteRequest{
			Operations: []*lagboundv1.Operation{newPut("m0", 0), newPut("m1", 0), newPut("m2", 0)},
			Parts: []*lagboundv1.WritePart{
				{IdempotencyKey: "a", OperationCount: 1, TimeoutMs: 500}, {IdempotencyKey: "b", OperationCount: 1, TimeoutMs: 5000},
				{IdempotencyKey: "c", OperationCount: 1},
			},
		})
		require.NoError(t, err)
		require.Equal(t, []apierror.Code{apierror.Unavailable, noError, noError}, listCodes(response.Results))
		f.change(func(data *fakeData) { require.NotContains(t, data.rows, record.NewKey("m0")) })
	})
}
