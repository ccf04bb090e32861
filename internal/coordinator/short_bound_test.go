package coordinator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

func TestShortLagBoundDividesEmbeddingsAndKeepsTheirKeys(t *testing.T) {
	t.Parallel()
	const operationCount, dimensions = 100, 768
	for lagBound, expectedCallCount := range map[time.Duration]int{200 * time.Millisecond: 3, 5 * time.Second: 1} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, 1)
			state := f.metadata.state.Load().Clone()
			schema := *state.Schema
			schema.Dimensions = dimensions
			state.Version, state.LagBound, state.Schema = state.Version+1, lagBound, &schema
			f.metadata.state.Store(state)
			var operations []*lagboundv1.Operation
			var ordinals, expectedOrdinals []uint32
			for i := range operationCount {
				operations = append(operations, newPut("a", int64(i), make([]float32, dimensions)...))
				expectedOrdinals = append(expectedOrdinals, uint32(i))
			}
			for i, result := range f.writeBatch("key", operations...) {
				require.EqualValues(t, i+1, result.Version, result.Error)
			}
			calls := takeCalls[*peerpb.WriteRequest](f)[1]
			require.Equal(t, expectedCallCount, len(calls))
			for _, call := range calls {
				require.Equal(t, calls[0].Writes[0].IdempotencyKey, call.Writes[0].IdempotencyKey)
				ordinals = append(ordinals, call.Writes[0].Ordinals...)
			}
			require.Equal(t, expectedOrdinals, ordinals)
		})
	}
}
