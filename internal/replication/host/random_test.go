package host

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/test/testtier"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of the random fault tests")
	seedCount = flag.Uint64("seed-count", 4, "number of seeds of the random fault tests")
)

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
		} else if !errors.Is(err, replica.ErrOutcomeUnknown) {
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
		c.setTarget(excludeNodes(nodes, node), nil, other)
	}
	wait()
	c.heal()
}

// checkLeaders fails if two processes lead one term, or if a replica forgets a term that it led.
func (c *cluster) checkLeaders(ctx context.Context, nodes []nodeID) {
	leaders, ledTerms := map[uint64]*Group{}, map[uint64]uint64{}
	for ; ctx.Err() == nil; time.Sleep(testTick / 2) {
		for _, node := range nodes {
			g := c.getGroup(node)
			if g == nil {
				continue
			}
			if status := g.GetStatus(); status.IsLeader {
				if earlier := leaders[status.Term]; earlier != nil && earlier != g {
					c.t.Errorf("replica %d leads term %d, which another process led as replica %d",
						g.replicaID, status.Term, earlier.replicaID)
				}
				leaders[status.Term], ledTerms[g.replicaID] = g, status.Term
			} else if status.Term != 0 && status.Term < ledTerms[g.replicaID] {
				c.t.Errorf("replica %d is in term %d after it led term %d", g.replicaID, status.Term, ledTerms[g.replicaID])
				delete(ledTerms, g.replicaID)
			}
		}
	}
}

// injectStall stalls a node's log and then cuts its power. Other faults come before the
// power loss and after the restart.
func (c *cluster) injectStall(random *rand.Rand, nodes []nodeID) {
	node := nodes[random.IntN(len(nodes))]
	c.getProcess(node).isApplyDurable.Store(random.IntN(2) == 0)
	if random.IntN(2) == 0 {
		c.stallLog(random, node)
	} else {
		// An election is too short for a stall at a random time to interrupt it.
		for _, voter := range nodes {
			if voter == node || random.IntN(4) > 0 {
				c.stallLogAtNextTerm(voter)
			}
		}
		c.transferLeadership(node)
	}
	c.injectFaultsAround(random, nodes, node)
	crashed := []nodeID{node}
	if random.IntN(5) == 0 {
		crashed = nodes
	}
	c.crash(crashed...)
	if random.IntN(3) > 0 {
		c.heal()
	}
	c.start(crashed...)
	c.injectFaultsAround(random, nodes, node)
	c.resumeLogs(nodes)
	c.heal()
	time.Sleep(time.Duration(random.IntN(40)) * testTick)
}

func (c *cluster) stallLog(random *rand.Rand, node nodeID) {
	c.getProcess(node).logBlocker.block([]errorfs.OpKind{errorfs.OpFileWriteAt, errorfs.OpFileSyncData}[random.IntN(2)])
}

func excludeNodes(nodes []nodeID, excluded ...nodeID) []nodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(node nodeID) bool { return slices.Contains(excluded, node) })
}

// injectFaultsAround injects up to four faults in quick succession, most of which involve node.
func (c *cluster) injectFaultsAround(random *rand.Rand, nodes []nodeID, node nodeID) {
	drawDuration := func(maxTicks int) time.Duration { return time.Duration(1+random.IntN(maxTicks)) * testTick }
	for range 1 + random.IntN(4) {
		time.Sleep(drawDuration(6))
		switch other, third := nodes[random.IntN(len(nodes))], nodes[random.IntN(len(nodes))]; random.IntN(14) {
		case 0:
			c.stallLog(random, other)
		case 1:
			c.block(other, third)
		case 2:
			c.delayMessages(node, other, drawDuration(30))
		case 3:
			c.delayMessages(other, third, drawDuration(30))
		case 4:
			c.setTarget(excludeNodes(nodes, other, third), nil, 0)
		case 5:
			c.transferLeadership(other)
		case 6:
			c.transferLeadership(node)
		case 7:
			c.isolate(c.findLeader())
		case 8, 9, 10:
			for _, recipient := range nodes {
				c.block(node, recipient)
			}
		default:
			c.resumeLogs(excludeNodes(nodes, node))
		}
	}
	time.Sleep(drawDuration(6))
}

func TestRandomFaults(t *testing.T) { runSeeds(t, listenOnLoopback, 15, (*cluster).injectFault) }

func TestRandomStallsBeforePowerLoss(t *testing.T) {
	testtier.RequireIntegration(t)
	runSeeds(t, listenInMemory, 10, (*cluster).injectStall)
}

// runSeeds checks faultCount faults per seed. A seed fixes the faults, but not goroutine scheduling.
func runSeeds(t *testing.T, listen network, faultCount int, injectFault func(*cluster, *rand.Rand, []nodeID)) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			nodes, h := []nodeID{1, 2, 3, 4}, &history{positions: map[string]int{}}
			c := newCluster(t)
			c.network = listen
			c.start(threeNodes...)
			c.createGroup(testGroup, threeNodes...)
			c.start(4)
			ctx, cancel := context.WithCancel(context.Background())
			var clients sync.WaitGroup
			defer clients.Wait()
			defer cancel()
			defer func() { c.resumeLogs(c.listNodes()) }()
			clients.Go(func() { c.checkLeaders(ctx, nodes) })
			for i, node := range nodes {
				clients.Go(func() { h.runWriter(ctx, c, i) })
				clients.Go(func() { h.runReader(ctx, c, node) })
			}
			c.waitUntil("a write is acknowledged", func() bool { return h.maxPosition.Load() > 0 })
			random, processes := rand.New(rand.NewPCG(seed, 0)), map[*process]nodeID{}
			for range faultCount {
				for _, node := range nodes {
					processes[c.getProcess(node)] = node
				}
				injectFault(c, random, nodes)
			}
			cancel()
			clients.Wait()
			c.moveGroup(nodes, nil)
			c.requireAgreement(nodes)
			values := c.read(1)
			h.requireConsistentWith(t, values)
			for p, node := range processes {
				if len(p.failures) > 0 {
					t.Errorf("node %d failed: %v", node, <-p.failures)
				}
				if _, hasMachine := p.machines.Load(testGroup); hasMachine {
					applied := p.getMachine().getData().Values
					count := min(len(applied), len(values))
					require.True(t, slices.Equal(values[:count], applied[:count]), "a process of node %d applied other values", node)
				}
			}
		})
	}
}

// requireConsistentWith checks the final values against what clients were told.
func (h *history) requireConsistentWith(t *testing.T, values []string) {
	counts := map[string]int{}
	for _, value := range values {
		counts[value]++
	}
	for value, position := range h.positions {
		require.LessOrEqual(t, position, len(values))
		require.Equal(t, value, values[position-1])
		require.Equal(t, 1, counts[value])
	}
	for _, value := range h.refused {
		require.Zero(t, counts[value], "refused value %s", value)
	}
}
