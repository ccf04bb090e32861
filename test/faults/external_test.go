package faults

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/test/checker"
	"github.com/lagbound/lagbound/test/driver"
)

const (
	// maxExternalDuration leaves time for the last retries within the 10 minutes of an idempotency key.
	maxExternalDuration = 5 * time.Minute
	// Unused fields lower a node's record capacity, and so the size at which a shard splits.
	unusedFieldCount = 59
	// minMemberCount exceeds the replica count, since a shard that is on every node does not split.
	minMemberCount = 4
	// roundCount rounds each split shards and decommission a node, where possible.
	roundCount = 3
	// A shard splits above a third of the smallest record capacity. Both are percentages of that capacity.
	splitPercent, maxFillPercent = 36, 75
)

var (
	externalEndpoints = flag.String("endpoints", "",
		"comma-separated gRPC addresses of all nodes of TestExternalCluster, including those that start later")
	externalDuration = flag.Duration("duration", 2*time.Minute, "time in which TestExternalCluster expects faults")
	joiningNodeCount = flag.Int("joining-nodes", 0, "how many of -endpoints start after the workload has")
	externalSeed     = flag.Uint64("seed", 1, "seed of TestExternalCluster")
)

// externalWorkload is the feature workload on a cluster whose processes and faults
// the test does not control.
type externalWorkload struct {
	featureWorkload
	topology                       topologyObserver
	fillerCount, decommissionCount int
}

// TestExternalCluster initializes the running nodes at -endpoints, and checks them
// while another program injects faults.
func TestExternalCluster(t *testing.T) {
	if *externalEndpoints == "" {
		t.Skip("runs with -endpoints")
	}
	require.True(t, *externalDuration > 0 && *externalDuration <= maxExternalDuration,
		"-duration is %s, expected above 0 and at most %s", *externalDuration, maxExternalDuration)
	endpoints := strings.Split(*externalEndpoints, ",")
	require.Greater(t, len(endpoints), minMemberCount, "count of -endpoints")
	require.GreaterOrEqual(t, len(endpoints)-*joiningNodeCount, minMemberCount, "count of -endpoints less -joining-nodes")
	connectExternalCluster(t, endpoints, len(endpoints)-*joiningNodeCount).run(*externalDuration)
}

func getExternalShardCount() int { return int(1 + *externalSeed%2) }

func initializeExternalCluster(t *testing.T, endpoints []string, initialNodeCount int) *lagboundv1.StatusResponse {
	connection, err := client.New(client.Config{Endpoints: endpoints})
	require.NoError(t, err)
	defer connection.Close()
	fields := maps.Clone(checker.FieldTypes)
	for i := 0; i < unusedFieldCount && *bulkCount == 0; i++ {
		fields[fmt.Sprint("unused_", i)] = "int64"
	}
	ctx, cancel := context.WithTimeout(t.Context(), recoveryTimeout)
	defer cancel()
	_, err = connection.Init(ctx, &lagboundv1.InitRequest{
		Schema: &lagboundv1.Schema{Dimensions: uint32(checker.Dimensions), Metric: "cosine", Fields: fields},
		Shards: uint32(getExternalShardCount()), Replicas: 3, LagBoundMs: 2000, ExpectNodes: uint32(initialNodeCount),
	})
	require.NoError(t, err, "init")
	status, err := connection.Status(ctx, &lagboundv1.StatusRequest{})
	require.NoError(t, err, "status")
	require.Zero(t, status.RecordCount, "record_count of the cluster")
	return status
}

func connectExternalCluster(t *testing.T, endpoints []string, initialNodeCount int) *externalWorkload {
	status := initializeExternalCluster(t, endpoints, initialNodeCount)
	config := clusterConfig{
		seed: *externalSeed, replicaCount: 3, lagBound: time.Duration(status.LagBoundMs) * time.Millisecond,
		shardCount:     getExternalShardCount(),
		hotSetLifetime: 10 * time.Second, purgeInterval: *externalDuration / driver.PurgeGroupCount,
	}
	for _, node := range status.Nodes {
		if limit := int64(node.MemoryLimitBytes); limit != 0 {
			require.Contains(t, []int64{0, limit}, config.memoryLimit, "node %s has another memory limit", node.Name)
			config.memoryLimit = limit
		}
	}
	var err error
	config.binary, err = os.Executable()
	require.NoError(t, err)
	c := newTestCluster(t, config)
	c.UsesLists.Store(true)
	c.IsFinalized.Store(status.ClusterVersion != "")
	t.Cleanup(c.finish)
	for _, endpoint := range endpoints {
		c.connectNode(&localcluster.Node{Name: endpoint, GRPCAddress: endpoint})
	}
	return &externalWorkload{featureWorkload: featureWorkload{testCluster: c}}
}

// run requires availability only after duration, when the faults have ended. Every
// answer is checked, whenever it was given.
func (e *externalWorkload) run(duration time.Duration) {
	e.startFeatures()
	e.Workload.StartClient(nil, 50*time.Millisecond, func(ctx context.Context, _ driver.Generator, node *testNode) {
		status, _ := node.client.GetStatus(ctx)
		e.topology.observe(status)
	})
	start := e.Recorder.ReadClock()
	e.logEvent("the workload has started, and faults must end within %s", duration)
	for round := range roundCount {
		time.Sleep(start + duration*time.Duration(2*round+1)/(2*roundCount+1) - e.Recorder.ReadClock())
		e.splitShards()
		e.decommissionMember()
	}
	time.Sleep(start + duration - e.Recorder.ReadClock())

	e.logEvent("the quiet period has started")
	e.excludeNonMembers()
	e.WaitUntilRepaired()
	e.logEvent("repaired")
	boundedQuery := driver.ProbeQuery
	boundedQuery.IsStrong = false
	for _, node := range e.getNodes() {
		e.RequireProgress([]*testNode{node})
	}
	time.Sleep(e.lagBound)
	for _, node := range e.getNodes() {
		e.Query(node, boundedQuery)
	}
	end := e.Recorder.ReadClock()
	e.finishFeatures()
	e.summarizeCoverage(start, end)
}

// waitForStatus returns the first status of any node that passes check.
func (e *externalWorkload) waitForStatus(
	description string, check func(*lagboundv1.StatusResponse) bool,
) (status *lagboundv1.StatusResponse) {
	e.WaitUntil(description, func(ctx context.Context) error {
		var call checker.Call
		if status, call = e.getNextNode().client.GetStatus(ctx); call.Code == "" && !check(status) {
			return fmt.Errorf("status is %v", status)
		}
		return driver.ConvertCall(call)
	})
	return status
}

// computeMinCapacity returns 0 if no node reports its capacity.
func computeMinCapacity(status *lagboundv1.StatusResponse) (capacity int) {
	for _, node := range status.Nodes {
		if next := int(node.RecordCapacity); next > 0 && (capacity == 0 || next < capacity) {
			capacity = next
		}
	}
	return capacity
}

// splitShards fills every shard past the size at which it splits, unless a node
// that holds all shards would then be nearly full.
func (e *externalWorkload) splitShards() {
	status := e.waitForStatus("a node reports its capacity", func(status *lagboundv1.StatusResponse) bool {
		return computeMinCapacity(status) > 0
	})
	shardCount := len(status.Shards)
	if shardCount*splitPercent > maxFillPercent {
		return
	}
	// Only the cold, filler and unpurged bulk records are expected to exist.
	targetCount := (shardCount*computeMinCapacity(status)*splitPercent-*bulkCount*(100-driver.BulkPurgePercent))/100 - coldCount
	var puts []*checker.Write
	for ; e.fillerCount < targetCount; e.fillerCount++ {
		puts = append(puts, newPut(fmt.Sprint("filler-", e.fillerCount), checker.Content{Seller: "filler"}))
	}
	e.logEvent("write %d records to split %d shards", len(puts), shardCount)
	e.Write(e.getNodes(), puts...)
	e.waitForStatus("a shard has split", func(next *lagboundv1.StatusResponse) bool { return len(next.Shards) > shardCount })
	e.logEvent("a shard has split")
}

func listLiveNodes(status *lagboundv1.StatusResponse) []*lagboundv1.NodeStatus {
	return slices.DeleteFunc(slices.Clone(status.GetNodes()), func(node *lagboundv1.NodeStatus) bool {
		return node.State != lagboundv1.NodeState_NODE_STATE_LIVE
	})
}

// decommissionMember removes the live node with the most replicas, if minMemberCount members remain.
func (e *externalWorkload) decommissionMember() {
	status := e.waitForStatus("a node is live", func(status *lagboundv1.StatusResponse) bool {
		return len(listLiveNodes(status)) > 0
	})
	if len(status.Nodes) <= minMemberCount {
		return
	}
	name := slices.MaxFunc(listLiveNodes(status), func(a, b *lagboundv1.NodeStatus) int {
		return int(a.ReplicaCount) - int(b.ReplicaCount)
	}).Name
	e.logEvent("decommission %s", name)
	e.decommission(name, e.getNextNode)
	e.decommissionCount++
	e.logEvent("%s is decommissioned", name)
}

// excludeNonMembers waits until as many endpoints are ready as the cluster has live
// members, and all shards are on those. It then stops using the other endpoints.
func (e *externalWorkload) excludeNonMembers() {
	var ready []*testNode
	e.WaitUntil("every live member is ready", func(ctx context.Context) error {
		var failures error
		ready = slices.DeleteFunc(e.getNodes(), func(node *testNode) bool {
			var err error
			// An endpoint that drops packets must not use up the timeout of the others.
			driver.RunWithTimeout(driver.RequestTimeout/2, func(ctx context.Context) { err = node.CheckReady(ctx) })
			failures = errors.Join(failures, err)
			return err != nil
		})
		if len(ready) == 0 {
			return failures
		}
		status, call := ready[0].client.GetStatus(ctx)
		if liveCount := len(listLiveNodes(status)); liveCount != len(ready) {
			return errors.Join(fmt.Errorf("%d members are live and %d endpoints are ready", liveCount, len(ready)),
				driver.ConvertCall(call), failures)
		}
		return e.CheckReplicas(status)
	})
	for _, node := range e.getNodes(ready...) {
		e.logEvent("%s is not a live member", node)
		node.isDecommissioned.Store(true)
	}
}
