//go:build integration

package operations

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/internal/node"
)

// shardPlacement is the key range of a shard, and the names of its voters.
type shardPlacement struct {
	keyRange record.Range
	names    []string
}

// waitUntilSpread returns the shards in key order, once exactly nodes have their replicas, and none is moving.
func waitUntilSpread(t *testing.T, nodes []*localcluster.Node) (shards []shardPlacement) {
	waitUntil(t, func(t *assert.CollectT) {
		state, err := node.ReadClusterState(nodes[0].DataDirectory)
		require.NoError(t, err)
		shards = nil
		keyShares := map[string]float64{}
		for _, shard := range state.Shards {
			require.Zero(t, shard.SplitID)
			require.Empty(t, shard.Learners)
			require.ElementsMatch(t, shard.Target, shard.Members)
			placement := shardPlacement{keyRange: shard.Range}
			for _, id := range shard.Members {
				placement.names = append(placement.names, state.FindNode(id).Name)
				keyShares[state.FindNode(id).Name] += shard.Range.Fraction()
			}
			shards = append(shards, placement)
		}
		require.Len(t, keyShares, len(nodes))
		for _, member := range nodes {
			require.InDelta(t, 3/float64(len(nodes)), keyShares[member.Name], 0.1)
		}
	})
	return shards
}

// The outdated node has every key, from before all splits. The other survivor has a part of the resulting shards.
func TestRecoverTakesEachKeyRangeFromItsMostRecentSurvivor(t *testing.T) {
	t.Parallel()
	const recordCount = 200
	for name, hasParent := range map[string]bool{"with the parent": true, "without the parent": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, localcluster.Config{NodeCount: 5, Arguments: []string{"--replace-after", "4s"}})
			outdated, others := c.nodes[0], c.nodes[1:]
			for _, member := range c.nodes[:3] {
				require.NoError(t, member.Start())
			}
			_, err := c.client.Init(newContext(t), &lagboundv1.InitRequest{
				Shards: 1, Replicas: 3, ExpectNodes: 3, Schema: &lagboundv1.Schema{Dimensions: 2},
			})
			require.NoError(t, err)
			c.putRecords("a", recordCount)
			c.waitUntilConsistent(recordCount)
			expectedVersions := c.readVersions("a", recordCount)
			outdated.Kill()
			for _, member := range c.nodes[3:] {
				require.NoError(t, member.Start())
			}
			shards := waitUntilSpread(t, others)
			c.putRecords("a", recordCount)
			c.waitUntilConsistent(recordCount)
			laterVersions, lostCursor := c.readVersions("a", recordCount), c.readFeed("", 0)

			index := slices.IndexFunc(others, func(member *localcluster.Node) bool {
				return slices.Contains(shards[0].names, member.Name) == hasParent
			})
			current, lost := others[index], slices.Delete(slices.Clone(others), index, index+1)
			for i := range recordCount {
				if slices.ContainsFunc(shards, func(shard shardPlacement) bool {
					hash := record.NewKey(fmt.Sprint("a", i)).Hash()
					return shard.keyRange.Contains(hash) && slices.Contains(shard.names, current.Name)
				}) {
					expectedVersions[i] = laterVersions[i]
				}
			}
			for _, member := range lost {
				member.Kill()
			}
			require.NoError(t, outdated.Start())
			waitUntil(t, func(t *assert.CollectT) {
				status, output := runCommand(buildRecoverArguments(current, lost, "--accept-data-loss")...)
				require.Zero(t, status, output)
			})

			require.Equal(t, expectedVersions, c.readVersions("a", recordCount))
			c.replaceDisks(lost...)
			c.waitUntilConsistent(recordCount)
			c.putRecords("a", recordCount)
			require.Greater(t, slices.Min(c.readVersions("a", recordCount)), slices.Max(laterVersions))
			_, err = c.client.ReadChanges(newContext(t), &lagboundv1.ReadChangesRequest{Cursor: lostCursor})
			require.ErrorContains(t, err, "CURSOR_EXPIRED")
			outdated.Kill()
			require.NoError(t, outdated.Start())
			c.waitUntilConsistent(recordCount)
		})
	}
}
