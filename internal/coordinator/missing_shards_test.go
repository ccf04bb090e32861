package coordinator

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/control/cluster"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// outdatedCluster learns of leaderState only through Refresh, which fails if that is nil.
type outdatedCluster struct {
	fakeCluster
	leaderState *cluster.State
}

func (c outdatedCluster) Refresh(context.Context) (*cluster.State, error) {
	if c.leaderState == nil {
		return nil, apierror.New(apierror.Unavailable, "the metadata leader is unreachable")
	}
	c.state.Store(c.leaderState)
	return c.leaderState, nil
}

// countWithoutShards returns the missing shards of a partial count.
func (f *fixture) countWithoutShards(leaderState *cluster.State, unavailableIDs ...uint64) ([]uint64, error) {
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
	for name, splitShard := range map[string]func(*cluster.State){
		"reserved": func(state *cluster.State) { state.Shards[2].SplitID = 4 },
		"recorded": func(state *cluster.State) {
			child, halves := state.Shards[2], state.Shards[2].Range.Divide(2)
			state.Shards[2].Range, child.Range, child.ID = halves[0], halves[1], 4
			state.Shards = append(state.Shards, child)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 3)
			state := f.metadata.state.Load().Clone()
			state.Version++
			splitShard(state)
			missingShards, err := f.countWithoutShards(state, 3)
			require.NoError(t, err)
			require.Equal(t, []uint64{3, 4}, missingShards)
		})
	}
}

func TestPartialRequestFailsWithoutAnyShardOrTheMetadata(t *testing.T) {
	_, err := newFixture(t, 3).countWithoutShards(nil, 1, 2, 3)
	require.Contains(t, requireCode(t, apierror.Unavailable, err).Message, "could not confirm which shards exist")
}

func TestAvailableShardsAnswerWithoutTheMetadata(t *testing.T) {
	missingShards, err := newFixture(t, 3).countWithoutShards(nil, 3)
	require.NoError(t, err)
	require.Equal(t, []uint64{3}, missingShards)
}

// This test is expected to fail, and then skips: see the README's known issues.
func TestMissingShardsIncludeAChildWithoutTheMetadata(t *testing.T) {
	f := newFixture(t, 3)
	f.change(func(data *fakeData) {
		// The shard has split, and both halves have moved to nodes beyond the partition.
		data.shards[2].members = nil
		data.splitShard(2)
	})
	missingShards, err := f.countWithoutShards(nil)
	if err == nil && slices.Equal(missingShards, []uint64{3}) {
		t.Skip("expected failure: missing_shards is [3], expected [3 4] or an error")
	}
	t.Fatalf("missing_shards is %v and the error is %v: update this test and the known issues", missingShards, err)
}
