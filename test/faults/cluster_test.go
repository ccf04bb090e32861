package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/faultinject"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/test/checker"
	"github.com/lagbound/lagbound/test/driver"
)

// recoveryTimeout limits every wait for something that must happen. It detects a
// cluster that is stuck, not one that is slow.
var recoveryTimeout = 45 * time.Second

// clusterConfig describes a cluster. Zero values select the defaults.
type clusterConfig struct {
	seed                    uint64
	nodeCount, replicaCount int
	shardCount              int
	lagBound                time.Duration
	memoryLimit             int64
	binary                  string
	// hasZones spreads the first nodes over three zones.
	hasZones bool
	// omitsLists keeps keyword_list fields, which release 0.3.0 lacks, out of the schema.
	omitsLists bool
	// usesText selects checker.NewTextSchema, and sets Driver.UsesText.
	usesText bool
	// changeRetention is the nodes' --change-retention, or 0 for its default.
	changeRetention time.Duration
	// replaceAfter is the nodes' --replace-after, or 0 for one minute.
	replaceAfter time.Duration
	// hotSetLifetime is how long an id stays hot, or 0 for the whole run. It bounds the
	// writes with unknown outcomes on one id, in which linearization time is exponential.
	hotSetLifetime time.Duration
	// purgeInterval is the least mean time between the starts of two purges.
	purgeInterval time.Duration
	// expectedViolation inverts the test: it passes only if this promise is found broken.
	expectedViolation checker.Promise
}

// testCluster is a running cluster whose history is checked when the test ends.
// Only the test's goroutine may change its nodes.
type testCluster struct {
	clusterConfig
	driver.Driver[*testNode]
	t         *testing.T
	directory string
	// processes is nil for an external cluster.
	processes *localcluster.Cluster
	// random makes the choices of the fault schedule.
	random        *rand.Rand
	nextNodeIndex int
	// onConnect, if set, is called with each new node before any client can use it.
	onConnect func(*testNode)

	mutex sync.Mutex
	nodes []*testNode
}

// newTestCluster returns a cluster without nodes.
func newTestCluster(t *testing.T, config clusterConfig) *testCluster {
	// The name is short because it is part of a Unix socket's path.
	directory, err := os.MkdirTemp("", "lagbound-faults-")
	require.NoError(t, err)
	c := &testCluster{clusterConfig: config, t: t, directory: directory, random: rand.New(rand.NewPCG(config.seed, 0))}
	c.Driver = driver.Driver[*testNode]{
		Seed: config.seed, Recorder: checker.NewRecorder(config.seed, config.lagBound, config.memoryLimit),
		ReplicaCount: config.replicaCount, RecoveryTimeout: recoveryTimeout,
		HotSetLifetime: config.hotSetLifetime, PurgeInterval: config.purgeInterval,
		ListNodes: c.getNodes, Fatalf: t.Fatalf, LogEvent: c.logEvent,
	}
	c.Recorder.GetHistory().InitialShardCount = uint64(cmp.Or(config.shardCount, config.nodeCount))
	return c
}

func startCluster(t *testing.T, config clusterConfig) *testCluster {
	config.nodeCount, config.replicaCount = cmp.Or(config.nodeCount, 3), cmp.Or(config.replicaCount, 3)
	config.lagBound = cmp.Or(config.lagBound, 5*time.Second)
	config.memoryLimit = cmp.Or(config.memoryLimit, 192<<20+int64(*bulkCount)*bulkRecordBytes)
	var err error
	if config.binary == "" {
		config.binary, err = buildDefault()
		require.NoError(t, err)
	}
	acquireClusterSlot(t)
	c := newTestCluster(t, config)
	arguments := []string{"--replace-after", cmp.Or(config.replaceAfter, time.Minute).String()}
	if config.changeRetention > 0 {
		arguments = append(arguments, "--change-retention", config.changeRetention.String())
	}
	c.processes, err = localcluster.New(localcluster.Config{
		Binary: config.binary, Directory: c.directory, NodeCount: config.nodeCount, MemoryLimit: config.memoryLimit,
		Arguments: arguments, Environment: []string{"GOMAXPROCS=4"},
	})
	require.NoError(t, err)
	t.Cleanup(c.finish)
	for i, process := range c.processes.GetNodes() {
		if config.hasZones {
			process.Arguments = append(process.Arguments, formatZoneFlag(i))
		}
		c.addNode(process).start()
	}
	ctx, cancel := context.WithTimeout(t.Context(), recoveryTimeout)
	defer cancel()
	schema := &lagboundv1.Schema{Dimensions: uint32(checker.Dimensions)}
	if !config.omitsLists {
		schema.Fields = checker.FieldTypes
		c.UsesLists.Store(true)
	}
	if c.UsesText.Store(config.usesText); config.usesText {
		schema = checker.NewTextSchema(checker.Dimensions)
	}
	_, err = c.processes.Init(ctx, &lagboundv1.InitRequest{
		Schema: schema,
		Shards: uint32(config.shardCount), Replicas: uint32(config.replicaCount),
		LagBoundMs: uint64(config.lagBound.Milliseconds()),
	})
	require.NoError(t, err)
	c.WaitUntilRepaired()
	// A new cluster starts finalized, and an earlier release reports no version.
	status, err := c.nodes[0].GetClient().Service.Status(ctx, &lagboundv1.StatusRequest{})
	require.NoError(t, err)
	c.IsFinalized.Store(status.ClusterVersion != "")
	return c
}

// getNodes returns the nodes that have not been decommissioned, except those in excluded.
func (c *testCluster) getNodes(excluded ...*testNode) []*testNode {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool {
		return node.isDecommissioned.Load() || slices.Contains(excluded, node)
	})
}

func (c *testCluster) logEvent(format string, arguments ...any) {
	description := fmt.Sprintf(format, arguments...)
	c.Recorder.RecordEvent(description)
	c.t.Logf("%s %7.3fs %s", time.Now().Format("15:04:05.000"), c.Recorder.ReadClock().Seconds(), description)
}

// findLeader returns the leader of a shard that the seed selects.
func (c *testCluster) findLeader() (leader *testNode) {
	choice, nodes := c.random.IntN(1<<16), c.getNodes()
	c.WaitUntil("a shard has a leader", func(context.Context) error {
		shards := c.GetStatus(nodes[0]).Shards
		name := shards[choice%len(shards)].Leader
		index := slices.IndexFunc(nodes, func(node *testNode) bool { return node.Name == name })
		if index < 0 {
			return fmt.Errorf("the leader is %q", name)
		}
		leader = nodes[index]
		return nil
	})
	return leader
}

// finish ends the processes, checks the history, and keeps the evidence of a failure.
func (c *testCluster) finish() {
	c.StopWorkload()
	for _, node := range c.nodes {
		node.sampleMemory()
		if c.t.Failed() {
			node.dumpGoroutines()
		}
		node.Kill()
		if err := errors.Join(node.client.Close(), node.checkLog()); err != nil {
			c.t.Error(err)
		}
	}
	history := c.Recorder.GetHistory()
	c.t.Log(summarizeHistory(history))
	c.reportViolations(checker.Check(history))
	if !c.t.Failed() && !*keepFiles {
		require.NoError(c.t, os.RemoveAll(c.directory))
		return
	}
	require.NoError(c.t, history.Save(filepath.Join(c.directory, "history.json")))
	c.t.Logf("seed %d: the history, logs and data directories are in %s", c.seed, c.directory)
}

func (c *testCluster) reportViolations(violations []checker.Violation) {
	if c.expectedViolation == "" {
		for _, violation := range violations {
			c.t.Error(violation)
		}
		return
	}
	index := slices.IndexFunc(violations, func(violation checker.Violation) bool {
		return violation.Promise == c.expectedViolation
	})
	if index < 0 {
		c.t.Errorf("expected a violation of %s, found %v", c.expectedViolation, violations)
		return
	}
	c.t.Logf("detected as expected: %.400s", violations[index])
}

var crashPattern = regexp.MustCompile(`(?m)^.*(panic: |fatal error: |DATA RACE|found a divergence).*$`)

// checkLog finds crashes that the node recovered from, other than injected ones, and
// divergences, whose repair would hide their cause. It also records the splits.
func (n *testNode) checkLog() error {
	if n.cluster.processes == nil {
		return nil
	}
	content, err := os.ReadFile(n.LogPath)
	n.cluster.Recorder.RecordSplits(string(content))
	for _, line := range crashPattern.FindAllString(string(content), -1) {
		if !strings.Contains(line, faultinject.PanicMessage) {
			return fmt.Errorf("%s reports a crash or a divergence: %.1000s", n.LogPath, line)
		}
	}
	return err
}

func summarizeHistory(history *checker.History) string {
	writes, queries := map[checker.Code]int{}, map[checker.Code]int{}
	for _, write := range history.Writes {
		for _, attempt := range write.Attempts {
			writes[cmp.Or(attempt.Code, "OK")]++
		}
	}
	for _, query := range history.Queries {
		queries[cmp.Or(query.GetLastPage().Code, "OK")]++
	}
	var peak int64
	for _, nodePeak := range history.PeakMemory {
		peak = max(peak, nodePeak)
	}
	return fmt.Sprintf("write attempts %v, queries %v, %d reads, %d purges, peak RSS %d of %d MiB",
		writes, queries, len(history.Reads), len(history.Purges), peak>>20, history.MemoryLimit>>20)
}

// getNextNode returns each node in turn, so that a retry goes around a failed one.
func (c *testCluster) getNextNode() *testNode {
	nodes := c.getNodes()
	c.nextNodeIndex++
	return nodes[c.nextNodeIndex%len(nodes)]
}
