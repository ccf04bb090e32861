package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

func TestRetiredDataNeedsAMajorityThatIsNewerThanItsRetirement(t *testing.T) {
	const retired, self = 3, 4
	state := &metadata.State{ReplicaCount: 3, RetiredNodes: []transport.NodeID{retired}}
	shard := metadata.Shard{ID: 7, ObservedIndex: 10, Range: record.Range{Last: 99}}
	newReport := func(node uint64) *peerpb.NodeReport {
		return &peerpb.NodeReport{Node: node, Replicas: []*peerpb.ReplicaReport{{Shard: &peerpb.ShardInfo{
			Id: shard.ID, Range: peerpb.NewRange(shard.Range), AppliedIndex: 10,
			Members: []*peerpb.Member{{Node: 1}, {Node: 2}, {Node: retired}, {Node: self, Learner: true}},
		}}}}
	}
	type (
		report = *peerpb.NodeReport
		info   = *peerpb.ShardInfo
	)
	for name, test := range map[string]struct {
		edit     func(report, info)
		expected bool
	}{
		"has added self":       {func(report, info) {}, true},
		"has removed retired":  {func(_ report, i info) { i.Members = i.Members[:2] }, true},
		"has not added self":   {func(_ report, i info) { i.Members = i.Members[:3] }, false},
		"precedes the retired": {func(_ report, i info) { i.Members, i.AppliedIndex = i.Members[:2], 9 }, false},
		"learner":              {func(_ report, i info) { i.Members[1].Learner = true }, false},
		"another shard":        {func(_ report, i info) { i.Id++ }, false},
		"has split":            {func(_ report, i info) { i.Range = peerpb.NewRange(record.Range{Last: 49}) }, false},
		"diverged":             {func(r report, _ info) { r.Replicas[0].Diverged = true }, false},
		"disputed":             {func(r report, _ info) { r.Replicas[0].Disputed = true }, false},
		"fenced":               {func(r report, _ info) { r.FencedGroups = []uint64{shard.ID} }, false},
		"unconfirmed copy":     {func(r report, _ info) { r.AwaitedVoters = []uint64{1} }, false},
	} {
		second := newReport(2)
		test.edit(second, second.Replicas[0].Shard)
		require.Equal(t, test.expected, isHeldByMajority(state, shard, self, []report{newReport(1), second, nil}), name)
	}
	state.ReplicaCount = 4
	require.False(t, isHeldByMajority(state, shard, self, []report{newReport(1), newReport(2)}))
}
