package faults

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/faultinject"
	"github.com/lagbound/lagbound/test/testtier"
)

func (n *testNode) waitForLogSegments(description string, isExpected func(segmentCount int) bool) {
	n.cluster.WaitUntil(fmt.Sprintf("the Raft log of %s %s", n, description), func(context.Context) error {
		paths, err := filepath.Glob(n.getPath("raft", "*.wal"))
		if err == nil && !isExpected(len(paths)) {
			return fmt.Errorf("it has %d segments", len(paths))
		}
		return err
	})
}

// TestReturningNodeNeedsNoSnapshot restarts both other nodes during the outage, so that
// the log must survive restarts and changes of leader.
func TestReturningNodeNeedsNoSnapshot(t *testing.T) {
	testtier.RequireLong(t)
	c, nodes := startScenario(t, clusterConfig{seed: 5400, binary: buildPatched(t, "small-segments", []patch{shortRaftLog})})
	c.StartWorkload()
	nodes[0].kill()
	for i, node := range nodes[1:] {
		node.waitForLogSegments("grows", func(segmentCount int) bool { return segmentCount > 50*(i+1) })
		node.kill()
		node.start()
		c.RequireProgress(nodes[1:])
	}
	nodes[0].start()
	c.Converge()
	require.Zero(t, nodes[0].countLogMessages("installed a snapshot"))
	for _, node := range nodes {
		node.waitForLogSegments("shrinks", func(segmentCount int) bool { return segmentCount < 25 })
	}
}

func TestLostReplicasSplitAndMoveOnce(t *testing.T) {
	testtier.RequireLong(t)
	binary := buildPatched(t, "small-repairs", []patch{
		{"internal/control/placement/repair.go", "maxRepairRecordCount = 2 << 20", "maxRepairRecordCount = 1"},
	})
	c, nodes := startScenario(t, clusterConfig{seed: 5401, nodeCount: 15, binary: binary, replaceAfter: 5 * time.Second})
	c.StartWorkload()
	lost := c.chooseVictim()
	lost.kill()
	lost.isDecommissioned.Store(true)
	c.WaitUntilRepaired()
	c.Converge()
	nodeCounts := map[int]int{}
	for _, node := range nodes {
		nodeCounts[node.countLogMessages("installed a snapshot")]++
	}
	require.Equal(t, map[int]int{0: 11, 1: 4}, nodeCounts, "nodes by the number of snapshots that they installed")
}

func TestRetiredDataMakesRoomForItsRepair(t *testing.T) {
	c, nodes := startScenario(t, clusterConfig{seed: 5409})
	c.StartWorkload()
	c.RequireProgress(nodes)
	damaged := nodes[0]
	damaged.kill()
	c.editFile(damaged.getPath("store", "log", "manifest"), func([]byte) []byte { return []byte("damaged") })
	damaged.inject(faultinject.Faults{IsDiskReportedFull: true})
	damaged.start()
	c.WaitUntil("the retired store is deleted while no snapshot fits", func(context.Context) error {
		identities, _ := filepath.Glob(filepath.Join(damaged.DataDirectory, "retired-*", "identity"))
		stores, _ := filepath.Glob(filepath.Join(damaged.DataDirectory, "retired-*", "store"))
		if len(identities) != 1 || len(stores) != 0 {
			return fmt.Errorf("the retired identities are %v, and the retired stores %v", identities, stores)
		}
		return nil
	})
	damaged.heal()
	c.Converge()
}
