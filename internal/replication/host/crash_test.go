package host

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/test/testtier"
)

// crashAt runs trigger until a node reaches the failpoint, and restarts all nodes
// from their disks as they were at that moment.
func (c *cluster) crashAt(name string, trigger func()) {
	nodes, disks := c.listNodes(), make(chan map[nodeID]*vfs.MemFS, 1)
	var once sync.Once
	remove := failpoint.SetHook(func(reached string) {
		if reached != name {
			return
		}
		once.Do(func() {
			copies := map[nodeID]*vfs.MemFS{}
			for _, node := range nodes {
				c.getProcess(node).host.tasks.Cancel()
			}
			for _, node := range nodes {
				copies[node] = c.copyDisk(node)
			}
			disks <- copies
		})
	})
	defer remove()
	c.waitUntil("a node reaches "+name, func() bool {
		trigger()
		return len(disks) > 0
	})
	c.crash(nodes...)
	c.disks = <-disks
	c.start(nodes...)
}

func TestCrashWhileWriting(t *testing.T) {
	for _, name := range []string{
		"wal/before-sync", "wal/after-sync", "wal/before-rename", "wal/after-rename", "wal/before-remove",
		"host/after-apply", "host/before-truncate",
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, threeNodes...)
			c.write("first")
			acknowledged := []string{"first"}
			c.crashAt(name, func() {
				value := fmt.Sprint(len(acknowledged))
				if _, err := proposeAndWait(c.getGroup(c.findLeader()), fmt.Sprintf("%s %2000s", value, "")); err == nil {
					acknowledged = append(acknowledged, value)
				}
			})
			c.requireAgreement(threeNodes, acknowledged...)
		})
	}
}

var snapshotFailpoints = []string{"host/after-stage", "host/before-install", "host/after-install"}

func TestCrashWhileMovingReplica(t *testing.T) {
	testtier.RequireIntegration(t)
	for _, name := range append([]string{"host/before-tombstone", "host/before-destroy", "host/after-destroy"},
		snapshotFailpoints...) {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, threeNodes...)
			c.start(4)
			c.write("value")
			nodes := []nodeID{2, 3, 4}
			c.crashAt(name, func() {
				c.setTarget(nodes, nil, 0)
				if g := c.getGroup(4); g != nil && !slices.ContainsFunc(g.GetStatus().Members,
					func(m membership.Member) bool { return m.Node == 1 }) {
					_ = c.getProcess(1).host.RemoveGroup(testGroup, 2) // It fails once the failpoint is reached.
				}
			})
			c.moveGroup(nodes, nil)
			c.waitUntilDestroyed(1)
			c.requireAgreement(nodes, "value")
		})
	}
}

func TestCrashWhileReplacingReplicaData(t *testing.T) {
	testtier.RequireIntegration(t)
	for _, name := range snapshotFailpoints {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, threeNodes...)
			c.crash(3)
			c.write("value")
			c.writeUntilTruncated()
			c.isolate(3)
			c.start(3)
			c.crashAt(name, c.heal)
			c.requireAgreement(threeNodes, "value")
		})
	}
}
