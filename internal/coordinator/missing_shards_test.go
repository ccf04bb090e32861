package coordinator

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// outdatedCluster learns of leaderState only through Refresh, which fails if that is nil.
type outdatedCluster struct {
	fakeCluster
	leaderState *metadata.State
}

func (c outdatedCluster) Refresh(context.Context) (*metadata.State, error) {
	if c.leaderState == nil {
		return nil, apierror.New(apierror.Unavailable, "the metadata leader is unreachable")
	}
	c.state.Store(c.leaderState)
	return c.leaderState, nil
}

// countWithoutShards returns the missing shards of a partial count.
func (f *fixture) countWithoutShards(leaderState *metadata.State, unavailableIDs ...uint64) ([]uint64, error) {
	f.retryTimeout, f.cluster = time.Millisecond, outdatedCluster{fakeCluster{f.metadata, f.data, 1}, leaderState}
	f.change(func(data *fakeData) {
		data.refuse = func(_ transport.NodeID, shard *fakeShard) *apierror.Error {
			if slices.Contains(unavailableIDs, shard.id) {
				return apierror.New(apierror.Unavailable, "no leader")
			}
			return nil
		}
	})
	response, err := f.Count(f.t.Context(), &lagboundv1.CountRequest{AllowPartial: true})
	return response.GetMissingShards(), err
}

func TestMissingShardsIncludeTheChildOfAnUnknownSplit(t *testing.T) {
	for name, splitShard := range map[string]func(*metadata.State){
		"reserved": func(state *metadata.State) { state.Shards[2].SplitID = 4 },
		"recorded": func(state *metadata.State) {
			child, halves := state.Shards[2], state.Shards[2].Range.Divide(2)
			state.Shards[2].Range, child.Range, child.ID = halves[0], halves[1], 4
			state.Shards = append(state.Shards, child)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, 3)
				state := f.metadata.state.Load().Clone()
				state.Version++
				splitShard(state)
				missingShards, err := f.countWithoutShards(state, 3)
				require.NoError(t, err)
				require.Equal(t, []uint64{3, 4}, missingShards)
			})
		})
	}
}

func TestPartialRequestFailsWithoutAnyShardOrTheMetadata(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		_, err := newFixture(t, 3).countWithoutShards(nil, 1, 2, 3)
		require.Contains(t, requireCode(t, apierror.Unavailable, err).Message, "could not confirm which shards exist")
	})
}

func TestAvailableShardsAnswerWithoutTheMetadata(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		missingShards, err := newFixture(t, 3).countWithoutShards(nil, 3)
		require.NoError(t, err)
		require.Equal(t, []uint64{3}, missingShards)
	})
}

func TestMissingRangesCoverTheChildOfAnUnknownSplit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		parent := f.router.GetTable().Shards[2].Range
		requireParentRange := func(missingRanges []*lagboundv1.HashRange) {
			require.Len(t, missingRanges, 1)
			require.Equal(t, parent, record.Range{First: missingRanges[0].FirstHash, Last: missingRanges[0].LastHash})
		}
		f.change(func(data *fakeData) {
			// The shard has split, and both halves have moved to nodes beyond the partition.
			data.shards[2].members = nil
			data.splitShard(2)
		})
		f.retryTimeout, f.cluster = time.Millisecond, outdatedCluster{fakeCluster{f.metadata, f.data, 1}, nil}
		count, err := f.Count(t.Context(), &lagboundv1.CountRequest{AllowPartial: true})
		require.NoError(t, err)
		require.Equal(t, []uint64{3}, count.MissingShards)
		require.True(t, count.MissingShardsUnconfirmed)
		requireParentRange(count.MissingRanges)
		page, err := f.Query(t.Context(), &lagboundv1.QueryRequest{AllowPartial: true})
		require.NoError(t, err)
		require.True(t, page.MissingShardsUnconfirmed)
		requireParentRange(page.MissingRanges)
		hits, err := f.Search(t.Context(), &lagboundv1.SearchRequest{AllowPartial: true, Embedding: []float32{1, 0, 0, 0}})
		require.NoError(t, err)
		require.True(t, hits.MissingShardsUnconfirmed)
		requireParentRange(hits.MissingRanges)
	})
}

func TestFeedNamesTheChildOfAnUnknownSplitOrMarksItsList(t *testing.T) {
	for name, expectedIDs := range map[string][]uint64{"confirmed": {1, 4}, "unconfirmed": {1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, 3)
				var state *metadata.State
				if name == "confirmed" {
					state = f.metadata.state.Load().Clone()
					state.Version, state.Shards[0].SplitID = state.Version+1, 4
				}
				f.cluster = outdatedCluster{fakeCluster{f.metadata, f.data, 1}, state}
				request := f.openFeed(func(_ context.Context, scan *peerpb.ScanChangesRequest) bool { return scan.Range.First == 0 })
				f.changeLog.lastSequence.Add(1)
				page, err := f.ReadChanges(t.Context(), request)
				require.NoError(t, err)
				require.Equal(t, expectedIDs, page.MissingShards)
				require.Equal(t, state == nil, page.MissingShardsUnconfirmed)
				require.Len(t, page.MissingRanges, 1)
				require.Equal(t, f.router.GetTable().Shards[0].Range.Last, page.MissingRanges[0].LastHash)
			})
		})
	}
}
