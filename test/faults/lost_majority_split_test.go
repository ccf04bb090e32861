package faults

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/faultinject"
	"github.com/lagbound/lagbound/internal/node"
)

// The survivor's log has the parent's split, but it has yet to create the child, which has split again.
func TestRecoveryRepeatsTheSplitOfAnUnappliedChild(t *testing.T) {
	c, nodes := startScenario(t, clusterConfig{seed: 7140, shardCount: 1, replaceAfter: 4 * time.Second})
	c.Write(nodes, generatePuts(100, 300)...)
	c.waitUntilIndexed()
	survivor := c.getNodes(c.findLeader())[0]
	joined := c.reserveSplit(nodes)
	survivor.inject(faultinject.Faults{PausedFailpoint: "apply/before-commit"})
	forEach(c.getNodes(survivor), (*testNode).heal)
	// waitForLastShard returns the nodes of the shard with the highest keys, once it starts at minHash or above.
	waitForLastShard := func(minHash uint64) (members []*testNode) {
		c.WaitUntil("the joined node stores the split", func(context.Context) error {
			state, err := node.ReadClusterState(joined.DataDirectory)
			if err != nil || state == nil || state.Shards[len(state.Shards)-1].Range.First < minHash {
				return errors.Join(err, errors.New("the last shard has not split"))
			}
			members = slices.DeleteFunc(c.getNodes(), func(member *testNode) bool {
				known := state.FindNodeByName(member.Name)
				return known == nil || !slices.Contains(state.Shards[len(state.Shards)-1].Members, known.ID)
			})
			return nil
		})
		return members
	}
	waitForLastShard(2 << 62)
	survivor.kill()
	survivor.heal()
	c.startNewNode()
	lost := waitForLastShard(3 << 62)
	forEach(lost, (*testNode).kill)
	forEach(lost, (*testNode).removeData)
	survivor.start()
	c.recoverAndConverge(c.getNodes(append(slices.Clone(lost), survivor)...)[0], lost)
	require.Positive(t, survivor.countLogMessages("divided a replica that had missed a split"))
}
