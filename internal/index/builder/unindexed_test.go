package builder_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/builder"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// pauseBuilder blocks every batch until the returned function is called.
func pauseBuilder() (resume func()) {
	resumed := make(chan struct{})
	removeHook := failpoint.SetHook(func(name string) {
		if name == "builder/before-apply" {
			<-resumed
		}
	})
	return func() {
		close(resumed)
		removeHook()
	}
}

// requireMergedQueryIsComplete checks that every matching record is proposed no
// later than at its current position, and that no other key range is proposed.
func (n *testNode) requireMergedQueryIsComplete(cache *builder.UnindexedCache, filter record.Filter) {
	changes := cache.NewChanges()
	defer changes.Release()
	isIncluded, err := changes.Include(n.feeds[0], n.state.Sequence)
	require.NoError(n.t, err)
	require.True(n.t, isIncluded)
	current, err := n.builder.GetIndex()
	require.NoError(n.t, err)
	keyRange, order := record.Range{Last: 1 << 63}, record.Order{HasField: true}
	positions, err := current.Query(n.t.Context(), index.QueryRequest{
		Scope: index.Scope{Ranges: []record.Range{keyRange}, Filter: filter},
		Order: order, Limit: 1000, Unindexed: changes.IterateCandidates(filter),
	})
	require.NoError(n.t, err)
	require.True(n.t, slices.IsSortedFunc(positions, order.Compare))
	proposed := map[record.Key]record.Position{}
	for _, position := range positions {
		require.True(n.t, keyRange.Contains(position.Key.Hash()))
		proposed[position.Key] = position
	}
	require.Len(n.t, proposed, len(positions))
	require.NoError(n.t, n.store.WithView(func(view *store.View) error {
		return view.ScanRecords(keyRange, record.Key{},
			func(key record.Key, stored *record.Record, _ record.Embedding) (bool, error) {
				if filter.MatchesFields(key, stored.Fields) {
					require.Contains(n.t, proposed, key)
					require.LessOrEqual(n.t, order.Compare(proposed[key], order.GetPosition(key, stored.Fields)), 0)
				}
				return true, nil
			})
	}))
}

func TestQueryMergesUnindexedChanges(t *testing.T) {
	node := startNode(t, vfs.NewMem())
	defer node.close()
	// The cache holds one round's changes, so each round must evict the previous one's.
	cache := builder.NewUnindexedCache(32 << 10)
	filters := []record.Filter{
		{{Upper: record.Bound{Value: record.NewInt64(50)}}},
		{{HasIn: true, In: []record.Value{record.NewInt64(7), record.NewInt64(8), record.NewInt64(90)}}},
		{{Field: 1, HasIn: true, In: []record.Value{record.NewKeyword("s1"), record.NewKeyword("s2")}}},
		{{Field: 1, NotIn: []record.Value{record.NewKeyword("s1")}}},
	}
	for round := range slices.Chunk(machinetest.GenerateLog(t, 1, 400, 500), 40) {
		node.waitUntilIndexed()
		func() {
			defer pauseBuilder()()
			for entries := range slices.Chunk(round, 10) {
				node.apply(entries)
				for _, filter := range filters {
					node.requireMergedQueryIsComplete(cache, filter)
				}
			}
		}()
	}
}

func TestUnindexedChangesAreRefusedIfIncomplete(t *testing.T) {
	node := startNode(t, vfs.NewMem())
	defer node.close()
	node.waitUntilIndexed()
	defer pauseBuilder()()
	for i := range 10_000 {
		node.applyOperations(machinetest.NewOperation(record.Put, fmt.Sprint("id-", i)))
	}
	for _, test := range []struct {
		maxBytes int
		sequence uint64
		expected bool
	}{{1 << 20, node.state.Sequence, true}, {1 << 20, node.state.Sequence + 1, false}, {64 << 10, node.state.Sequence, false}} {
		isIncluded, err := builder.NewUnindexedCache(test.maxBytes).NewChanges().Include(node.feeds[0], test.sequence)
		require.NoError(t, err)
		require.Equal(t, test.expected, isIncluded, "%+v", test)
	}
}

func TestEvictedChunksCountUntilTheirQueryEnds(t *testing.T) {
	node := startNode(t, vfs.NewMem())
	defer node.close()
	cache := builder.NewUnindexedCache(1)
	include := func(changes *builder.UnindexedChanges) bool {
		node.waitUntilIndexed()
		defer pauseBuilder()()
		node.applyOperations(machinetest.NewOperation(record.Put, "id"))
		isIncluded, err := changes.Include(node.feeds[0], node.state.Sequence)
		require.NoError(t, err)
		return isIncluded
	}
	waiting := cache.NewChanges()
	require.True(t, include(waiting))
	require.False(t, include(cache.NewChanges()), "the waiting query holds all of maxBytes")
	waiting.Release()
	require.True(t, include(cache.NewChanges()))
}
