package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

func TestNodeCannotCatchUpOnlyIfItGainsNothingAfterTheTimeout(t *testing.T) {
	const timeoutSeconds, endSeconds, never = 100, 1000, -1
	for name, test := range map[string]struct {
		// getReplica returns the lagging node's report, or nil for a missed poll. Its peer indexes 10 a second.
		getReplica     func(second uint64) *peerpb.ReplicaReport
		expectedSecond int
	}{
		"slower than the writes": {func(second uint64) *peerpb.ReplicaReport {
			return &peerpb.ReplicaReport{IndexedWeight: 9 * second}
		}, timeoutSeconds},
		"missing polls": {func(second uint64) *peerpb.ReplicaReport {
			return []*peerpb.ReplicaReport{{}, nil}[second%2]
		}, 2 * timeoutSeconds},
		"gaining after a burst": {func(second uint64) *peerpb.ReplicaReport {
			return &peerpb.ReplicaReport{IndexedWeight: 11 * (second - min(second, 70)), Serving: second > 700}
		}, never},
		"serving now and then": {func(second uint64) *peerpb.ReplicaReport {
			return &peerpb.ReplicaReport{Serving: second%timeoutSeconds == 0}
		}, never},
		"stalled after a long rebuild": {func(second uint64) *peerpb.ReplicaReport {
			return &peerpb.ReplicaReport{Rebuilding: second <= 500}
		}, 500 + timeoutSeconds},
		"full index": {func(uint64) *peerpb.ReplicaReport { return &peerpb.ReplicaReport{IndexFull: true} }, never},
		"no peer serves": {func(uint64) *peerpb.ReplicaReport {
			return &peerpb.ReplicaReport{Shard: &peerpb.ShardInfo{Id: 2}}
		}, never},
	} {
		var lagging laggingNodes
		foundSecond := never
		for second := uint64(0); second < endSeconds && foundSecond == never; second++ {
			reports := map[transport.NodeID]*peerpb.NodeReport{
				1: {Replicas: []*peerpb.ReplicaReport{{Serving: true, IndexedWeight: 10 * second}}},
			}
			if replica := test.getReplica(second); replica != nil {
				reports[2] = &peerpb.NodeReport{Replicas: []*peerpb.ReplicaReport{replica}}
			}
			lagging = lagging.addPoll([]metadata.Node{{ID: 1}, {ID: 2}}, reports, time.Second, timeoutSeconds*time.Second)
			if lagging[2].cannotCatchUp {
				foundSecond = int(second)
			}
			require.NotContains(t, lagging, transport.NodeID(1))
		}
		require.Equal(t, test.expectedSecond, foundSecond, name)
	}
}

// H1070
func TestNodeIsNotJudgedWhileWritesSaturateTheCluster(t *testing.T) {
	const timeoutSeconds, loadSeconds, endSeconds, never = 100, 1000, 2000, -1
	for name, test := range map[string]struct {
		// After the load, the peer indexes 10 a second, and the lagging node laterRate.
		laterRate      uint64
		expectedSecond int
	}{
		"gaining after the load": {11, never},
		// The load had 100 s of gaps, so one further sample decides.
		"slower than the later writes too": {9, loadSeconds + timeoutSeconds/backlogSampleCount},
	} {
		var lagging laggingNodes
		foundSecond := never
		for second := uint64(0); second < endSeconds && foundSecond == never; second++ {
			loadTime, laterTime := min(second, loadSeconds), second-min(second, loadSeconds)
			reports := map[transport.NodeID]*peerpb.NodeReport{
				1: {Replicas: []*peerpb.ReplicaReport{{Serving: true, IndexedWeight: 100*loadTime + 10*laterTime}}},
				2: {Replicas: []*peerpb.ReplicaReport{{IndexedWeight: 50*loadTime + test.laterRate*laterTime}}},
				3: {LeadsSaturatedShard: second <= loadSeconds && second%10 != 5},
			}
			lagging = lagging.addPoll([]metadata.Node{{ID: 1}, {ID: 2}}, reports, time.Second, timeoutSeconds*time.Second)
			if lagging[2].cannotCatchUp {
				foundSecond = int(second)
			}
		}
		require.Equal(t, test.expectedSecond, foundSecond, name)
	}
}
