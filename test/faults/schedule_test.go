package faults

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/test/checker"
	"github.com/lagbound/lagbound/test/driver"
	"github.com/lagbound/lagbound/test/testtier"
)

const faultsPerSchedule = 3

// fault fails at most a minority of any shard's replicas, or stops all nodes
// without losing data. It returns once it has removed the cause of the failure.
type fault struct {
	name   string
	inject func(*testCluster)
}

var faultCatalog = []fault{
	{"kill-minority", (*testCluster).killMinority},
	{"partition-symmetric", (*testCluster).partitionSymmetrically},
	{"panic-builder", (*testCluster).panicBuilder},

	{"pause-leader", (*testCluster).pauseLeader},
	{"corrupt-checkpoint", (*testCluster).corruptCheckpoint},
	{"wipe-directory", (*testCluster).wipeDirectory},

	{"kill-all", (*testCluster).killAll},
	{"partition-one-way", (*testCluster).partitionOneWay},
	{"crash-in-steady-state", (*testCluster).crashInSteadyState},

	{"pause-builders", (*testCluster).pauseBuilders},
	{"tear-log", (*testCluster).tearLog},
	{"restore-cold-copy", (*testCluster).restoreColdCopy},

	{"partition-partial", (*testCluster).partitionPartially},
	{"corrupt-log", (*testCluster).corruptLog},
	{"crash-in-checkpoint", (*testCluster).crashInCheckpoint},

	{"fill-disk", (*testCluster).fillDisk},
	{"restore-live-copy", (*testCluster).restoreLiveCopy},
	{"remove-checkpoint", (*testCluster).removeCheckpoint},

	{"slow-disk", (*testCluster).slowDisk},
	{"corrupt-table", (*testCluster).corruptTable},
	{"kill-during-recovery", (*testCluster).killDuringRecovery},

	joinFault,
	{"decommission-node", (*testCluster).decommissionNode},
	{"crash-in-repair", (*testCluster).crashInRepair},
}

// runSchedule injects faults one after another under load, and checks convergence.
func (c *testCluster) runSchedule(faults []fault) {
	c.logEvent("seed %d: %d nodes, %d replicas, lag bound %s", c.seed, c.nodeCount, c.replicaCount, c.lagBound)
	c.StartWorkload()
	c.injectFaults(faults)
	c.Converge()
}

func (c *testCluster) injectFaults(faults []fault) {
	for _, next := range faults {
		c.sleepBetween(200*time.Millisecond, time.Second)
		c.logEvent("FAULT %s", next.name)
		next.inject(c)
		c.WaitUntilRepaired()
		c.logEvent("repaired")
	}
	c.sleepBetween(300*time.Millisecond, 600*time.Millisecond)
}

func (c *testCluster) sleepBetween(minimum, maximum time.Duration) {
	time.Sleep(minimum + time.Duration(c.random.Int64N(int64(maximum-minimum))))
}

func chooseOne[T any](c *testCluster, options ...T) T { return options[c.random.IntN(len(options))] }

func shuffleFaults(random *rand.Rand, faults []fault) []fault {
	random.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
	return faults
}

// TestEveryFault injects each fault of the catalog once.
func TestEveryFault(t *testing.T) {
	t.Parallel()
	for i, faults := range slices.Collect(slices.Chunk(faultCatalog, faultsPerSchedule)) {
		var names []string
		for _, next := range faults {
			names = append(names, next.name)
		}
		t.Run(strings.Join(names, ","), func(t *testing.T) {
			t.Parallel()
			startCluster(t, clusterConfig{seed: uint64(1000 + i), lagBound: 2 * time.Second}).runSchedule(faults)
		})
	}
}

// TestSeededSchedules derives the cluster, the faults and the requests from a seed.
// The interleaving is up to the operating system, so a failure may need several runs to recur.
func TestSeededSchedules(t *testing.T) {
	runSeeds(t, 3, 200, func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 1<<32))
		config := []clusterConfig{{}, {nodeCount: 5}, {nodeCount: 5, replicaCount: 5}, {}, {shardCount: 1}, {}}[(seed+5)%6]
		config.seed, config.lagBound = seed, []time.Duration{2 * time.Second, 5 * time.Second}[random.IntN(2)]
		faults := make([]fault, faultsPerSchedule)
		for i := range faults {
			faults[i] = faultCatalog[random.IntN(len(faultCatalog))]
		}
		startCluster(t, config).runSchedule(faults)
	})
}

// runSeeds runs a parallel subtest for each seed of -seeds. The default is 1 to
// shortCount, or to longCount with -tags long.
func runSeeds(t *testing.T, shortCount, longCount uint64, run func(t *testing.T, seed uint64)) {
	t.Parallel()
	defaults := driver.SeedRange{First: 1, Last: shortCount}
	if testtier.IsLong {
		defaults.Last = longCount
	}
	selected := cmp.Or(seeds, defaults)
	selected.RunSubtests(t, run)
}

// TestSavedHistory checks the history of an earlier run again.
func TestSavedHistory(t *testing.T) {
	if *historyPath == "" {
		t.Skip("runs with -history")
	}
	history, err := checker.Load(*historyPath)
	require.NoError(t, err)
	for _, violation := range checker.Check(history) {
		t.Error(violation)
	}
}
