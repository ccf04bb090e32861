package host

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/faultinject"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/test/testtier"
)

var threeNodes = []nodeID{1, 2, 3}

func TestBarrierOnEveryReplicaCoversAcknowledgedWrites(t *testing.T) {
	for _, nodes := range [][]nodeID{{1}, threeNodes, {1, 2, 3, 4, 5}} {
		c := startCluster(t, nodes...)
		for i := range 100 {
			value := fmt.Sprint(i)
			position := c.write(value)
			require.Equal(t, value, c.read(nodes[i%len(nodes)])[position-1])
		}
	}
}

func TestProposalErrors(t *testing.T) {
	c := startCluster(t, threeNodes...)
	c.moveLeader(1)
	_, err := proposeAndWait(c.getGroup(2), "value")
	require.ErrorIs(t, err, replica.ErrNotLeader)
	for _, size := range []int{0, replica.MaxCommandBytes + 1} {
		_, err = proposeAndWait(c.getGroup(1), strings.Repeat("x", size))
		require.ErrorIs(t, err, replica.ErrDropped)
	}
	c.write("largest " + strings.Repeat("x", replica.MaxCommandBytes-8))
	c.requireAgreement(threeNodes, "largest")
	_, err = c.getProcess(1).host.StartGroup(testGroup, nil, membership.NewInitialState(threeNodes))
	require.ErrorIs(t, err, ErrGroupExists)
}

func TestAcknowledgedWritesSurviveCrashes(t *testing.T) {
	c := startCluster(t, threeNodes...)
	c.write("a")
	leader := c.waitForLeader()
	c.crash(leader)
	c.write("b")
	c.start(leader)
	c.write("c")
	c.crash(1, 2, 3)
	c.start(2, 3)
	c.write("d")
	c.start(1)
	c.requireAgreement(threeNodes, "a", "b", "c", "d")
}

func TestSoleVoterReadsItsWritesAfterRestart(t *testing.T) {
	c := startCluster(t, 1)
	for count := 1; count <= 5; count++ {
		c.write("value")
		c.crash(1)
		c.start(1)
		require.Len(t, c.read(1), count)
	}
}

func TestIsolatedLeaderAnswersNothing(t *testing.T) {
	c := startCluster(t, threeNodes...)
	c.moveLeader(1)
	c.write("before")
	c.isolate(1)
	ctx, cancel := context.WithTimeout(context.Background(), 30*testTick)
	defer cancel()
	var waiters sync.WaitGroup
	var proposalErr, barrierErr error
	waiters.Go(func() { _, proposalErr = proposeAndWait(c.getGroup(1), "lost") })
	waiters.Go(func() { _, barrierErr = c.getGroup(1).ReadBarrier(ctx) })
	waiters.Wait()
	require.Error(t, proposalErr)
	require.ErrorIs(t, barrierErr, context.DeadlineExceeded)
	c.write("after")
	c.heal()
	c.requireAgreement(threeNodes, "before", "after")
	require.NotContains(t, c.read(1), "lost")
}

func TestGroupMakesProgressInPartialPartitions(t *testing.T) {
	testtier.RequireIntegration(t)
	for name, links := range map[string][][2]nodeID{
		"leader cannot send":        {{1, 2}, {1, 3}},
		"leader cannot receive":     {{2, 1}, {3, 1}},
		"leader and one follower":   {{1, 2}, {2, 1}},
		"follower cannot receive":   {{1, 2}, {3, 2}},
		"one direction of one link": {{2, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, threeNodes...)
			c.moveLeader(1)
			for _, link := range links {
				c.block(link[0], link[1])
			}
			for range 20 {
				c.write("during")
				time.Sleep(testTick)
			}
			c.heal()
			c.requireAgreement(threeNodes, "during")
		})
	}
}

func TestFollowerCatchesUpFromLogOrSnapshot(t *testing.T) {
	c := startCluster(t, threeNodes...)
	c.requireAgreement(threeNodes)
	c.crash(3)
	c.write("in-log")
	c.start(3)
	c.requireAgreement(threeNodes, "in-log")
	require.Zero(t, c.getProcess(3).installCount.Load())

	c.crash(3)
	c.write("in-snapshot")
	c.writeUntilTruncated()
	c.start(3)
	c.requireAgreement(threeNodes, "in-snapshot")
	require.EqualValues(t, 1, c.getProcess(3).installCount.Load())
	c.crash(1, 2, 3)
	c.start(1, 2, 3)
	c.requireAgreement(threeNodes, "in-log", "in-snapshot")
}

func TestVoterThatMissedBootstrapGetsSnapshot(t *testing.T) {
	c := newCluster(t)
	c.start(1, 2, 3)
	for _, node := range []nodeID{1, 2} {
		p, state := c.getProcess(node), membership.NewInitialState(threeNodes)
		_, err := p.host.StartGroup(testGroup, p.addMachine(testGroup, machineData{State: state}), state)
		require.NoError(t, err)
	}
	c.write("value")
	c.requireAgreement(threeNodes, "value")
}

func TestIdleGroupDoesNotKeepSegments(t *testing.T) {
	c := startCluster(t, 1)
	c.createGroup(testGroup+1, 1)
	c.waitUntil("the idle group has an entry", func() bool {
		_, err := proposeAndWait(c.getProcess(1).host.GetGroup(testGroup+1), "idle")
		return err == nil
	})
	c.waitUntil("the first segment is gone", func() bool {
		c.write(fmt.Sprintf("filler %2000s", ""))
		_, err := c.getProcess(1).fs.Stat("/raft/0000000001.wal")
		return err != nil
	})
}

func TestBlockedApplyBoundsMemoryAndKeepsReplicating(t *testing.T) {
	c := newCluster(t)
	c.configure = func(_ nodeID, config *Config) { config.RetainedLogBytes = 8 << 20 }
	c.start(1, 2, 3)
	c.createGroup(testGroup, threeNodes...)
	c.moveLeader(1)
	c.requireAgreement(threeNodes)
	machine, follower := c.getProcess(3).getMachine(), c.getGroup(3)
	machine.applyMutex.Lock()
	for range 100 {
		c.write(fmt.Sprintf("large %100000s", ""))
	}
	commitIndex := c.getGroup(c.waitForLeader()).GetStatus().CommitIndex
	c.waitUntil("the follower has the entries", func() bool { return follower.GetStatus().CommitIndex >= commitIndex })
	machine.applyMutex.Unlock()
	c.requireAgreement(threeNodes, "large")
	require.Less(t, machine.maxBatchBytes.Load(), int64(2*replica.MaxApplyingBytes))
}

// startWithLogFault starts three nodes and passes node 1's log operations to inject.
func startWithLogFault(t *testing.T, inject func() error) *cluster {
	c := newCluster(t)
	c.configure = func(node nodeID, config *Config) {
		if node == 1 {
			config.FS = faultinject.InterceptFS(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileWriteAt {
					return inject()
				}
				return nil
			}))
		}
	}
	c.start(1, 2, 3)
	c.createGroup(testGroup, threeNodes...)
	c.moveLeader(1)
	c.write("before")
	return c
}

func TestLeaderWithStalledDiskHandsOver(t *testing.T) {
	var disk sync.RWMutex
	c := startWithLogFault(t, func() error {
		disk.RLock()
		defer disk.RUnlock()
		return nil
	})
	disk.Lock()
	func() {
		defer disk.Unlock()
		c.write("during")
	}()
	c.requireAgreement(threeNodes, "before", "during")
}

func TestWriteErrorStopsTheHost(t *testing.T) {
	var isFailing atomic.Bool
	c := startWithLogFault(t, func() error {
		if isFailing.Load() {
			return errorfs.ErrInjected
		}
		return nil
	})
	isFailing.Store(true)
	c.write("during")
	c.requireFailure(1, errorfs.ErrInjected)
	p := c.getProcess(1)
	p.transport.Close()
	require.ErrorIs(t, p.host.Close(), errorfs.ErrInjected)
	_, err := c.getGroup(1).ReadBarrier(context.Background())
	require.ErrorIs(t, err, replica.ErrStopped)
	isFailing.Store(false)
	c.disks[1] = c.copyDisk(1)
	c.start(1)
	c.requireAgreement(threeNodes, "before", "during")
}

func TestHandOverLeadership(t *testing.T) {
	c := startCluster(t, threeNodes...)
	c.moveLeader(1)
	c.requireAgreement(threeNodes)
	c.waitUntil("node 1 has handed over", func() bool {
		c.getProcess(1).host.HandOverLeadership(context.Background())
		return !c.getGroup(1).GetStatus().IsLeader
	})
	for range 30 {
		c.write("value")
		require.NotEqual(t, nodeID(1), c.findLeader())
		time.Sleep(testTick)
	}
}
