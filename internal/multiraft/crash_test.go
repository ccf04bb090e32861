package multiraft

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/failpoint"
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
		"multiraft/after-apply", "multiraft/before-truncate",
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

var snapshotFailpoints = []string{"multiraft/after-stage", "multiraft/before-install", "multiraft/after-install"}

func TestCrashWhileMovingReplica(t *testing.T) {
	for _, name := range append([]string{"multiraft/before-tombstone", "multiraft/before-destroy", "multiraft/after-destroy"}, snapshotFailpoints...) {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, threeNodes...)
			c.start(4)
			c.write("value")
			nodes := []nodeID{2, 3, 4}
			c.crashAt(name, func() {
				c.setTarget(nodes, nil, 0)
				if g := c.getGroup(4); g != nil && !slices.ContainsFunc(g.GetStatus().Members, func(m Member) bool { return m.Node == 1 }) {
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

// history records what clients were told.
type history struct {
	mutex     sync.Mutex
	positions map[string]int
	refused   []string
	// maxPosition is the highest acknowledged position.
	maxPosition atomic.Int64
}

func (h *history) runWriter(ctx context.Context, c *cluster, writer int) {
	for i := 0; ctx.Err() == nil; i++ {
		value := fmt.Sprintf("%d-%d", writer, i)
		position, err := proposeAndWait(c.getGroup(c.findLeader()), fmt.Sprintf("%s %500s", value, ""))
		h.mutex.Lock()
		if err == nil {
			h.positions[value] = position
			h.maxPosition.Store(max(h.maxPosition.Load(), int64(position)))
		} else if !errors.Is(err, ErrOutcomeUnknown) {
			h.refused = append(h.refused, value)
		}
		h.mutex.Unlock()
		time.Sleep(time.Millisecond)
	}
}

func (h *history) runReader(ctx context.Context, c *cluster, node nodeID) {
	for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		p := c.getProcess(node)
		if p == nil || p.host.GetGroup(testGroup) == nil {
			continue
		}
		expected, g := int(h.maxPosition.Load()), p.host.findGroup(testGroup)
		if g == nil {
			continue
		}
		if _, err := g.ReadBarrier(ctx); err == nil {
			if count := len(p.getMachine().getData().Values); count < expected {
				c.t.Errorf("node %d has %d values after a barrier, expected at least %d", node, count, expected)
			}
		}
	}
}

func (c *cluster) injectFault(random *rand.Rand, nodes []nodeID) {
	node, other := nodes[random.IntN(len(nodes))], nodes[random.IntN(len(nodes))]
	wait := func() { time.Sleep(time.Duration(random.IntN(40)) * testTick) }
	switch random.IntN(6) {
	case 0:
		c.crash(node)
		wait()
		c.start(node)
	case 1:
		c.crash(nodes...)
		c.start(nodes...)
	case 2:
		c.isolate(node)
	case 3:
		c.block(node, other)
	default:
		c.setTarget(slices.DeleteFunc(slices.Clone(nodes), func(n nodeID) bool { return n == node }), nil, other)
	}
	wait()
	c.heal()
}

func TestRandomFaults(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			nodes, h := []nodeID{1, 2, 3, 4}, &history{positions: map[string]int{}}
			c := startCluster(t, threeNodes...)
			c.start(4)
			ctx, cancel := context.WithCancel(context.Background())
			var clients sync.WaitGroup
			defer clients.Wait()
			defer cancel()
			for i, node := range nodes {
				clients.Go(func() { h.runWriter(ctx, c, i) })
				clients.Go(func() { h.runReader(ctx, c, node) })
			}
			c.waitUntil("a write is acknowledged", func() bool { return h.maxPosition.Load() > 0 })
			random := rand.New(rand.NewPCG(seed, 0))
			for range 15 {
				c.injectFault(random, nodes)
			}
			cancel()
			clients.Wait()
			c.moveGroup(nodes, nil)
			c.requireAgreement(nodes)
			values, counts := c.read(1), map[string]int{}
			for _, value := range values {
				counts[value]++
			}
			for value, position := range h.positions {
				require.Equal(t, value, values[position-1])
				require.Equal(t, 1, counts[value])
			}
			for _, value := range h.refused {
				require.Zero(t, counts[value], "refused value %s", value)
			}
		})
	}
}
