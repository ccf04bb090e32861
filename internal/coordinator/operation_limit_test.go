package coordinator

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
)

func TestBatchIsDividedOnlyWhileEntriesCannotEndEarly(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1)
		countWriteCalls := func() (callCount int) {
			f.change(func(data *fakeData) { data.calls = nil })
			f.loadListings(1000)
			f.change(func(data *fakeData) {
				for _, call := range data.calls {
					if _, isWrite := call.message.(*peerpb.WriteRequest); isWrite {
						callCount++
					}
				}
			})
			return callCount
		}
		require.Equal(t, 2, countWriteCalls())
		state := f.metadata.state.Load().Clone()
		state.Version++
		state.Nodes[0].EntryVersion = statemachine.ListsVersion
		f.metadata.state.Store(state)
		require.Equal(t, 1, countWriteCalls())
	})
}
