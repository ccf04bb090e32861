package faults

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/faultinject"
	"github.com/lagbound/lagbound/test/testtier"
)

const (
	installedIndexMessage = "installed another node's index checkpoint"
	failedShippingMessage = "could not copy another node's index"
	fileSentFailpoint     = "shipping/after-file-sent"
	fileReceivedFailpoint = "shipping/after-file-received"
)

// startWithSpare returns a cluster with text under its workload, and a spare that has yet to succeed the first node.
func startWithSpare(t *testing.T, seed uint64, shardCount int) (c *testCluster, survivors []*testNode, spare *testNode) {
	c, nodes := startScenario(t, clusterConfig{
		seed: seed, shardCount: shardCount, replaceAfter: shortReplaceAfter, usesText: true,
	})
	c.Write(nodes, generatePuts(100, 200)...)
	c.StartWorkload()
	spare = c.startNewNode("--spare")
	c.WaitUntil("the spare is ready", spare.CheckReady)
	return c, nodes[1:], spare
}

func (c *testCluster) loseFirstNode() {
	lost := c.getNodes()[0]
	lost.kill()
	lost.isDecommissioned.Store(true)
}

// pauseTransfer loses the first node, and returns the sender once it has sent the first file of its checkpoint.
func (c *testCluster) pauseTransfer(survivors []*testNode) (sender *testNode) {
	forEach(survivors, func(node *testNode) { node.inject(faultinject.Faults{PausedFailpoint: fileSentFailpoint}) })
	c.loseFirstNode()
	c.waitUntilFired(func() bool {
		index := slices.IndexFunc(survivors, func(node *testNode) bool { return faultinject.HasPaused(node.controlDirectory) })
		if index >= 0 {
			sender = survivors[index]
		}
		return sender != nil
	})
	return sender
}

// requireShippedIndex converges, which verifies every index against its records.
func (c *testCluster) requireShippedIndex(recipient *testNode) {
	c.Converge()
	require.Positive(c.t, recipient.countLogMessages(installedIndexMessage), "installed checkpoints")
	require.Zero(c.t, recipient.countLogMessages("index checkpoint is unusable")+
		recipient.countLogMessages("index checkpoint are unusable"), "unusable checkpoints")
	for _, node := range c.getNodes() {
		require.NoDirExists(c.t, node.getPath("checkpoint-export"))
		require.NoDirExists(c.t, node.getPath("checkpoint-import"))
	}
}

// The spare has more shards than it may receive at a time.
func TestSpareGetsASurvivorsIndex(t *testing.T) {
	c, _, spare := startWithSpare(t, 5600, 12)
	c.loseFirstNode()
	c.requireShippedIndex(spare)
	require.Equal(t, 1, spare.countLogMessages("replica_count=12 watermark_count=12"))
	require.Zero(t, spare.countLogMessages("reconciling the index"))
}

func TestEmptiedNodeGetsAPeersIndex(t *testing.T) {
	c, nodes := startScenario(t, clusterConfig{seed: 5601})
	c.Write(nodes, generatePuts(100, 200)...)
	c.StartWorkload()
	nodes[0].kill()
	require.NoError(t, os.RemoveAll(nodes[0].DataDirectory))
	nodes[0].start()
	c.requireShippedIndex(nodes[0])
}

func TestIndexComesFromTheOtherSurvivorIfTheSenderFails(t *testing.T) {
	for name, test := range map[string]struct{ interrupt, restore func(*testNode) }{
		"killed": {(*testNode).kill, (*testNode).start},
		"paused": {(*testNode).pause, (*testNode).resume},
	} {
		t.Run(name, func(t *testing.T) {
			if name == "paused" {
				testtier.RequireLong(t)
			}
			c, survivors, spare := startWithSpare(t, 5602, 3)
			sender := c.pauseTransfer(survivors)
			// The status lists learners too. A shard removes the lost node only after the spare's promotion.
			c.waitForStatus(sender, "the spare votes", func(status *lagboundv1.StatusResponse) bool {
				return countReplicasOn(status, spare) == 3 && countReplicasOn(status, survivors...) == 6 &&
					!slices.ContainsFunc(status.Shards, func(shard *lagboundv1.ShardStatus) bool { return len(shard.Replicas) > 3 })
			})
			spare.waitForNewLogMessage(installedIndexMessage, func() {
				c.getNodes(sender, spare)[0].heal()
				test.interrupt(sender)
			})
			test.restore(sender)
			sender.heal()
			c.requireShippedIndex(spare)
		})
	}
}

func TestIndexIsRebuiltIfNoSenderSucceeds(t *testing.T) {
	c, survivors, spare := startWithSpare(t, 5603, 3)
	c.pauseTransfer(survivors)
	spare.waitForNewLogMessage(failedShippingMessage, func() { forEach(survivors, (*testNode).kill) })
	forEach(survivors, (*testNode).heal)
	forEach(survivors, (*testNode).start)
	c.Converge()
	require.Zero(t, spare.countLogMessages(installedIndexMessage), "installed checkpoints")
}

func TestRecipientCrashesDuringShipping(t *testing.T) {
	for i, name := range []string{"shipping/before-manifest", fileReceivedFailpoint, "shipping/before-rename"} {
		t.Run(name, func(t *testing.T) {
			if i > 0 {
				testtier.RequireLong(t)
			}
			c, _, spare := startWithSpare(t, 5604, 3)
			hasFired := spare.arm(faultinject.Trigger{Failpoint: name})
			c.loseFirstNode()
			c.waitUntilFired(hasFired)
			spare.restartAfterCrash(hasFired)
			c.requireShippedIndex(spare)
		})
	}
}

func TestSchemaChangesDuringShipping(t *testing.T) {
	c, survivors, spare := startWithSpare(t, 5605, 3)
	const indexedField = "price"
	c.Recorder.GetHistory().RebuiltIndexes = []string{indexedField}
	c.pauseTransfer(survivors)
	// The checkpoint has the old text index, and the field that is dropped and added again.
	service := survivors[0].client.Service
	_, err := service.SetText(t.Context(), &lagboundv1.SetTextRequest{Text: &lagboundv1.TextSettings{Language: "en"}})
	require.NoError(t, err)
	_, err = service.DropIndex(t.Context(), &lagboundv1.DropIndexRequest{Field: indexedField})
	require.NoError(t, err)
	forEach(survivors, (*testNode).heal)
	c.addIndex(indexedField)
	c.requireShippedIndex(spare)
}

// No split begins while a replica recovers, so this one is reserved before the recipient loses its checkpoint.
func TestShardSplitsDuringShipping(t *testing.T) {
	c, nodes := startScenario(t, clusterConfig{seed: 5606, shardCount: 1, usesText: true})
	c.Write(nodes, generatePuts(100, 200)...)
	c.StartWorkload()
	c.reserveSplit(nodes)
	recipient := nodes[slices.IndexFunc(nodes, func(node *testNode) bool {
		return !faultinject.HasPaused(node.controlDirectory)
	})]
	require.NoError(t, recipient.stop())
	require.NoError(t, os.Remove(recipient.getPath("checkpoint")))
	recipient.inject(faultinject.Faults{PausedFailpoint: fileReceivedFailpoint})
	recipient.start()
	c.waitUntilFired(func() bool { return faultinject.HasPaused(recipient.controlDirectory) })
	others := slices.DeleteFunc(slices.Clone(nodes), func(node *testNode) bool { return node == recipient })
	recipient.waitForNewLogMessage(firstSplitMessage, func() { forEach(others, (*testNode).heal) })
	recipient.heal()
	c.requireShippedIndex(recipient)
}
