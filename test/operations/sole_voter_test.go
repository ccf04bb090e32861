package operations

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/node"
)

func TestSoleVoterAfterARecoveryIsNeverSetAside(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	survivor, lost := c.nodes[0], c.nodes[1:]
	c.putRecords("a", 50)
	c.requireHealthy(50)
	for _, process := range lost {
		process.Kill()
	}
	c.recoverWithout(survivor, lost...)
	waitUntil(t, func(t *assert.CollectT) {
		state, err := node.ReadClusterState(survivor.DataDirectory)
		require.NoError(t, err)
		require.Len(t, state.Shards[0].Members, 1)
	})
	survivor.Kill()

	path := filepath.Join(survivor.DataDirectory, "current", "store/log/manifest")
	content := readFile(t, path)
	replaceFile(t, path, content[:len(content)/2])
	require.NoError(t, survivor.Start())
	waitUntil(t, func(t *assert.CollectT) {
		require.True(t, !survivor.IsRunning() || len(listRetired(t, survivor, "")) > 0)
	})
	require.Empty(t, listRetired(t, survivor, ""))
	require.Contains(t, readFile(t, survivor.LogPath), "has no other replica")

	replaceFile(t, path, content)
	require.NoError(t, survivor.Start())
	require.NoError(t, survivor.WaitUntilReady(newContext(t)))
	require.Len(t, c.readVersions("a", 50), 50)
}

func TestStaleSoleVoterIsSetAsideOnlyAfterItsRepair(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]struct{ isCopiedFirst, isRepaired bool }{
		"copy from before the recovery": {isCopiedFirst: true},
		"copy from after the recovery":  {},
		"after the repair":              {isRepaired: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startClusterWithRecords(t)
			survivor, lost := c.nodes[0], c.nodes[1:]
			c.Kill()
			directory := copyDataDirectory(t, survivor)
			require.NoError(t, survivor.Start())
			c.recoverWithout(survivor, lost...)
			require.NoError(t, survivor.Stop(newContext(t)))
			if !scenario.isCopiedFirst {
				directory = copyDataDirectory(t, survivor)
			}
			survivor.Arguments = append(slices.Clone(survivor.Arguments), "--snapshot-rate", "1MiB")
			require.NoError(t, survivor.Start())
			if scenario.isRepaired {
				c.replaceDisks(lost...)
				c.requireHealthy(10)
				waitForRecordedRepair(t, lost[0])
			} else {
				c.putRandomPayloads(1000) // They keep the replacement a learner for a minute.
				c.replaceDisks(lost[0])
				waitUntil(t, func(t *assert.CollectT) {
					require.FileExists(t, filepath.Join(lost[0].DataDirectory, "current", "cluster", "cluster-register"))
				})
			}
			survivor.Kill()
			replaceDirectory(t, survivor.DataDirectory, directory)
			require.NoError(t, survivor.Start())
			if scenario.isCopiedFirst {
				c.requireStopped(survivor)
				c = c.connectTo(c.nodes...) // The next recovery does not succeed the incarnation of the first client.
			} else {
				waitForLog(t, survivor, "is set aside|has no other replica")
			}
			if !scenario.isRepaired {
				require.NotContains(t, readFile(t, survivor.LogPath), "is set aside")
				// docs/operations/incidents.md has this procedure.
				c.Kill()
				require.NoError(t, survivor.Start())
				c.recoverWithout(survivor, lost...)
				c.replaceDisks(lost...)
			}
			c.requireHealthy(10)
		})
	}
}

func TestFormerSoleVoterIsSetAsideAfterItCommittedAloneOnAnOutdatedDisk(t *testing.T) {
	t.Parallel()
	for name, recoversTwice := range map[string]bool{"higher metadata version": false, "higher applied indexes": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startClusterWithRecords(t)
			survivor, lost := c.nodes[0], c.nodes[1:]
			c.Kill()
			require.NoError(t, survivor.Start())
			c.recoverWithout(survivor, lost...)
			require.NoError(t, survivor.Stop(newContext(t)))
			// The outdated directory keeps its local stamp, as on a machine whose memory is restored too.
			outdatedDirectory, outdatedRunDirectory := survivor.DataDirectory, survivor.RunDirectory
			survivor.DataDirectory, survivor.RunDirectory = copyDataDirectory(t, survivor), t.TempDir()
			if !recoversTwice {
				replaceDirectory(t, survivor.RunDirectory, outdatedRunDirectory)
			}
			require.NoError(t, survivor.Start())
			if recoversTwice {
				c.recoverWithout(survivor, lost...)
			}
			// The learners on the vacant node IDs use up replica IDs, as they will on the outdated directory.
			waitForState(t, survivor, func(shard metadata.Shard) bool { return len(shard.Learners) == 2 })
			c.replaceDisks(lost...)
			c.requireHealthy(10)
			waitForRecordedRepair(t, c.nodes...)

			c.Kill()
			survivor.DataDirectory, survivor.RunDirectory = outdatedDirectory, outdatedRunDirectory
			outdated := c.connectTo(survivor)
			require.NoError(t, survivor.Start())
			for i := range 40 {
				outdated.putRecords(fmt.Sprint("undone", i, "-"), 10)
			}
			for range 15 {
				requireSuccess(t, "index", "add", "price", "int64", "--endpoints", survivor.GRPCAddress)
				requireSuccess(t, "index", "drop", "price", "--endpoints", survivor.GRPCAddress)
			}
			survivor.Kill()
			restartNodes(t, lost...)
			c.putRecords("b", 10)
			require.NoError(t, survivor.Start())
			if recoversTwice {
				c.requireStopped(survivor)
				resetAndJoin(t, lost[0], survivor)
			} else {
				waitForLog(t, survivor, "is set aside|has no other replica")
			}
			require.NotContains(t, readFile(t, survivor.LogPath), "has no other replica")
			c.requireHealthy(20)
		})
	}
}

// waitForRecordedRepair waits until the stored metadata of each of processes gives every group 3 members as voters.
func waitForRecordedRepair(t *testing.T, processes ...*localcluster.Node) {
	waitUntil(t, func(t *assert.CollectT) {
		for _, process := range processes {
			state, err := node.ReadClusterState(process.DataDirectory)
			require.NoError(t, err)
			require.NotNil(t, state)
			for _, group := range append(state.Shards, state.Metadata) {
				require.Len(t, group.Members, 3, "group %d", group.ID)
				require.False(t, slices.ContainsFunc(group.Members, state.HasDeparted), "group %d", group.ID)
			}
		}
	})
}

// waitForState waits until isExpected holds for every shard in the stored metadata of process.
func waitForState(t *testing.T, process *localcluster.Node, isExpected func(metadata.Shard) bool) {
	waitUntil(t, func(t *assert.CollectT) {
		state, err := node.ReadClusterState(process.DataDirectory)
		require.NoError(t, err)
		for _, shard := range state.Shards {
			require.True(t, isExpected(shard), "shard %d", shard.ID)
		}
	})
}

// waitForMetadataVoters waits until every node votes in the metadata group, which requireHealthy does not cover.
func (c *testCluster) waitForMetadataVoters() {
	waitUntil(c.t, func(t *assert.CollectT) {
		for _, process := range c.nodes {
			state, err := node.ReadClusterState(process.DataDirectory)
			require.NoError(t, err)
			require.Len(t, state.Metadata.Members, len(c.nodes))
			require.ElementsMatch(t, state.Metadata.Target, state.Metadata.Members)
		}
	})
}

// putRandomPayloads creates recordCount records of 60 kB.
func (c *testCluster) putRandomPayloads(recordCount int) {
	random, content := rand.NewChaCha8([32]byte{}), make([]byte, 45_000)
	request := &lagboundv1.WriteRequest{}
	for i := range recordCount {
		_, _ = random.Read(content) // It never fails.
		request.Operations = append(request.Operations, &lagboundv1.Operation{
			Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: fmt.Sprint("random", i),
			Payload: fmt.Sprintf("%q", base64.StdEncoding.EncodeToString(content)),
		})
		if len(request.Operations) == 10 || i == recordCount-1 {
			c.writeAll(request)
			request = &lagboundv1.WriteRequest{}
		}
	}
}
