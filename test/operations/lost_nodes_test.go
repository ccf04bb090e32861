package operations

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

// lostMajority is a way to lose n2 and n3, and to recover n1 at a new address whose --join names only itself.
type lostMajority struct {
	// The survivor's disk is older than the lost nodes have seen, and may precede their joins.
	hasOlderDisk, areLostUnlisted bool
	movesAfterRecovery            bool
	areLostPaused, haveLostMoved  bool
	areLostReplaced               bool
	// returnFirst lets the lost nodes take writes while the survivor is down.
	returnFirst bool
	// survivorJoinHost, if set, adds the lost nodes to the survivor's --join. Otherwise theirs gains the survivor.
	survivorJoinHost string
	// isJoinMutual adds the survivor to their --join although survivorJoinHost is set.
	isJoinMutual bool
	// keepsAddress does not move the survivor.
	keepsAddress bool
}

func TestLostNodesStopOnMeetingASuccessor(t *testing.T) {
	t.Parallel()
	scenarios := map[string]lostMajority{
		"L59: only their join names the survivor": {},
		"only the survivor's join names them":     {survivorJoinHost: "127.0.0.1"},
		"W43: they were paused":                   {areLostPaused: true, survivorJoinHost: "localhost"},
		"the survivor moves after its recovery":   {movesAfterRecovery: true, areLostPaused: true, survivorJoinHost: "127.0.0.1"},
		"W45: they have replacements":             {areLostReplaced: true, survivorJoinHost: "127.0.0.1"},
		"W87: the survivor has an older disk":     {hasOlderDisk: true},
		"an older disk moves after its repair":    {hasOlderDisk: true, areLostReplaced: true, movesAfterRecovery: true},
		"the survivor never listed them": {
			hasOlderDisk: true, areLostUnlisted: true, areLostReplaced: true, returnFirst: true,
		},
		"K13: they return first":            {returnFirst: true, survivorJoinHost: "127.0.0.1"},
		"they have moved too":               {haveLostMoved: true},
		"they have moved, and return first": {haveLostMoved: true, returnFirst: true},
	}
	for name, scenario := range map[string]lostMajority{
		"the survivor moves":                   {},
		"they move":                            {haveLostMoved: true, keepsAddress: true},
		"both move":                            {haveLostMoved: true},
		"the survivor moves, and returns last": {returnFirst: true},
		"they move, and return first":          {haveLostMoved: true, keepsAddress: true, returnFirst: true},
	} {
		scenario.survivorJoinHost, scenario.isJoinMutual = "127.0.0.1", true
		scenarios["both joins name each other: "+name] = scenario
	}
	for name, scenario := range scenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startClusterWithRecords(t)
			recovered := scenario.recoverFirstNode(c)
			recovered.putRecords("b", 10)
			survivor, lost := recovered.nodes[0], scenario.returnLostNodes(c, recovered.nodes[0])
			c.requireStopped(lost...)
			if !scenario.areLostReplaced {
				resetAndJoin(t, survivor, lost...)
				defer requireResetStore(t, lost...)
			}
			recovered.requireHealthy(20)
			recovered.requireNoRetiredData()
			require.NotContains(t, readFile(t, survivor.LogPath), successorMessage)
		})
	}
}

func (s lostMajority) recoverFirstNode(c *testCluster) *testCluster {
	t, survivor, lost := c.t, c.nodes[0], c.nodes[1:]
	directory := survivor.DataDirectory
	if s.hasOlderDisk {
		survivor.Kill()
		directory = copyDataDirectory(t, survivor)
		startNodes(t, survivor)
		c.putRecords("lost", 10)
		c.requireHealthy(20)
	}
	if s.areLostUnlisted {
		for _, node := range lost {
			c.replaceDisks(node)
			waitForRecordedRepair(t, c.nodes...)
		}
	}
	for _, node := range lost {
		if s.areLostPaused {
			require.NoError(t, node.Signal(syscall.SIGSTOP))
		} else {
			node.Kill()
		}
	}
	survivor.Kill()
	if survivor.DataDirectory = directory; !s.movesAfterRecovery && !s.keepsAddress {
		survivor = newMovedNode(t, survivor)
	}
	startNodes(t, survivor)
	c.recoverWithout(survivor, lost...)
	nodes := []*localcluster.Node{survivor}
	if s.areLostReplaced {
		nodes = c.startReplacements(survivor).nodes
	}
	if s.movesAfterRecovery {
		survivor.Kill()
		nodes[0] = newMovedNode(t, survivor)
		if startNodes(t, nodes[0]); !s.areLostReplaced {
			c.recoverWithout(nodes[0]) // No other voter can confirm the disk on its new machine.
		}
	}
	require.NoError(t, nodes[0].WaitUntilReady(newContext(t)))
	return c.connectTo(nodes...)
}

func (s lostMajority) returnLostNodes(c *testCluster, survivor *localcluster.Node) []*localcluster.Node {
	t, lost := c.t, slices.Clone(c.nodes[1:])
	if s.survivorJoinHost != "" || s.returnFirst {
		survivor.Kill()
	}
	for i := range lost {
		if s.haveLostMoved {
			lost[i] = newMovedNode(t, lost[i])
		}
		if s.survivorJoinHost == "" || s.isJoinMutual {
			lost[i].Join = listPeerAddresses(survivor, lost[0])
		}
		if s.survivorJoinHost != "" {
			survivor.Join = append(survivor.Join, strings.Replace(lost[i].PeerAddress, "127.0.0.1", s.survivorJoinHost, 1))
		}
	}
	if !survivor.IsRunning() && !s.returnFirst {
		startNodes(t, survivor)
	}
	for _, node := range lost {
		if s.areLostPaused {
			require.NoError(t, node.Signal(syscall.SIGCONT))
		} else {
			require.NoError(t, node.Start())
		}
	}
	if s.returnFirst {
		if s.haveLostMoved {
			for _, node := range lost {
				c.waitUntilNotReady(node, "resume --without "+survivor.Name+"`")
			}
			requireSuccess(t, "resume", "--without", survivor.Name, "--endpoints", lost[0].GRPCAddress)
		}
		c.connectTo(lost...).putRecords("unfenced", 10)
		startNodes(t, survivor)
	}
	return lost
}

// W66: a sole survivor that has moved is unconfirmed, so it has no leader until its next recovery.
func TestLostNodesStopForAMovedSurvivorWithoutALeader(t *testing.T) {
	t.Parallel()
	c := startClusterWithRecords(t)
	first, lost := c.nodes[0], c.nodes[1:]
	killNodes(lost...)
	c.recoverWithout(first, lost...)
	first.Kill()
	startNodes(t, lost...)
	c.connectTo(lost...).putRecords("unfenced", 10)

	survivor := newMovedNode(t, first)
	restartWithJoin(t, survivor, lost...)
	c.requireStopped(lost...)
	c.waitUntilNotReady(survivor, "is the only voter")
	c.requireNoReadOrWrite(survivor)

	c.recoverWithout(survivor)
	resetAndJoin(t, survivor, lost...)
	c.connectTo(survivor).requireHealthy(10)
	requireResetStore(t, lost...)
}

// K13: this is why the procedure starts with powering the machines off.
func TestRebootedLostMajorityServesNothingWithoutAnyContact(t *testing.T) {
	t.Parallel()
	c := startClusterWithRecords(t)
	survivor, lost := c.nodes[0], c.nodes[1:]
	for _, node := range lost {
		require.NoError(t, node.SimulateReboot())
	}
	c.recoverWithout(survivor, lost...)
	survivor.Kill()
	startNodes(t, lost...)
	for _, node := range lost {
		c.waitUntilNotReady(node, survivor.Name)
		c.requireNoReadOrWrite(node)
	}
	startNodes(t, survivor)
	c.requireStopped(lost...)
	resetAndJoin(t, survivor, lost...)
	c.requireHealthy(10)
}

// L102: neither incarnation knows the other, and both have the same predecessor.
func TestLostNodesStopForARecoveryOfADiskFromBeforeTheirOwn(t *testing.T) {
	t.Parallel()
	c := startClusterWithRecords(t)
	survivor, lost := c.nodes[0], c.nodes[1:]
	c.Kill()
	olderDirectory := copyDataDirectory(t, survivor)
	startNodes(t, survivor)
	c.recoverWithout(survivor, lost...)
	c.replaceDisks(lost...)
	waitForRecordedRepair(t, c.nodes...)
	c.putRecords("lost", 10)

	c.Kill()
	survivor.DataDirectory = olderDirectory
	startNodes(t, survivor)
	c.recoverWithout(survivor, lost...)
	recovered := c.startReplacements(survivor)
	recovered.putRecords("b", 10)
	survivor.Kill()
	startNodes(t, lost...)
	c.putRecords("unfenced", 10)
	startNodes(t, survivor)
	c.requireStopped(lost...)
	recovered.requireHealthy(20)
	require.Len(t, recovered.readVersions("b", 10), 10)
	recovered.requireNoRetiredData()
}

// H107 and H108: the survivor's --join names n2 only after the recovery, and n3 runs on its old data throughout.
func TestLostNodeReturnsThroughItsOwnJoin(t *testing.T) {
	t.Parallel()
	for name, isDamaged := range map[string]bool{"intact": false, "damaged": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startClusterWithRecords(t)
			recovered, returning := lostMajority{}.recoverFirstNode(c), c.nodes[1]
			survivor := recovered.nodes[0]
			recovered.putRecords("b", 10)
			restartWithJoin(t, survivor, returning)
			if isDamaged {
				require.NoError(t, os.RemoveAll(filepath.Join(returning.DataDirectory, "current", "store")))
			}
			startNodes(t, c.nodes[2], returning)
			if isDamaged {
				waitForLog(t, returning, "(?s)is set aside.*cannot join the cluster")
				restartWithJoin(t, returning, c.nodes[2], survivor)
				require.NoError(t, returning.WaitUntilReady(newContext(t)))
			} else {
				c.requireStopped(returning)
				resetAndJoin(t, survivor, returning)
			}
			require.Len(t, c.connectTo(returning).readVersions("b", 10), 10)
			c.requireNoReadOrWrite(c.nodes[2])
		})
	}
}

func TestResetRefusesARunningNodeAndOtherDirectories(t *testing.T) {
	t.Parallel()
	node := startCluster(t, localcluster.Config{NodeCount: 1}).nodes[0]
	requireFailure(t, "is in use by another process", "reset", "--data-dir", node.DataDirectory)
	absent := filepath.Join(t.TempDir(), "absent")
	for _, directory := range []string{absent, filepath.Dir(absent), node.LogPath} {
		requireFailure(t, "is not the data directory of a node", "reset", "--data-dir", directory)
	}
	require.NoDirExists(t, absent)
	node.Kill()
	require.Contains(t, requireSuccess(t, "reset", "--data-dir", node.DataDirectory), "reset-")
	require.Contains(t, requireSuccess(t, "reset", "--data-dir", node.DataDirectory), "has no data")
	requireResetStore(t, node)
}
