package routing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

func TestRecoveryResetsTheKnownTerms(t *testing.T) {
	state := newRingState(3)
	router := NewRouter(func() *metadata.State { return state }, firstNode{}, nil)
	defer router.Close()
	applyLeader := func(leader, term uint64) {
		router.ApplyHints(&peerpb.ShardInfo{Id: 2, Range: peerpb.NewRange(state.Shards[1].Range), Leader: leader, Term: term})
	}
	applyLeader(3, 5)
	state = newRingState(3)
	state.LostNodes = nodeList{3}
	applyLeader(1, 2)
	require.EqualValues(t, 1, router.GetTable().Shards[1].Leader)
}
