package faults

import (
	"context"
	"encoding/json"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/faultinject"
	"github.com/lagbound/lagbound/internal/cli/bench"
	"github.com/lagbound/lagbound/test/checker"
	"github.com/lagbound/lagbound/test/driver"
	"github.com/lagbound/lagbound/test/testtier"
)

// These tests log times, which depend on the machine, and assert only the promises.

const probeInterval = 20 * time.Millisecond

func getRepeatCount() int {
	if testtier.IsLong {
		return 10
	}
	return 2
}

func logTimes(t *testing.T, description string, times []time.Duration) {
	slices.Sort(times)
	t.Logf("%s: median %s, maximum %s, of %d", description,
		times[len(times)/2].Round(time.Millisecond), times[len(times)-1].Round(time.Millisecond), len(times))
}

// measureWriteOutage sends a write to every shard at a fixed rate, and returns the
// time until one such batch is acknowledged in full.
func (c *testCluster) measureWriteOutage(healthy []*testNode) time.Duration {
	var probes sync.WaitGroup
	defer probes.Wait()
	start, outages := time.Now(), make(chan time.Duration, 1)
	for i := 0; ; i++ {
		probes.Go(func() {
			driver.RunWithTimeout(2*driver.RequestTimeout, func(ctx context.Context) {
				writes := driver.GenerateProbes()
				// Unused ids keep the number of concurrent writes on one id low.
				for _, write := range writes {
					write.ID, write.Content.Seller = write.ID+"-"+write.Content.Payload, "timing"
				}
				if (driver.Batch{Key: driver.GenerateToken(), Writes: writes}).SendUnsettled(ctx,
					healthy[i%len(healthy)]) == nil {
					select {
					case outages <- time.Since(start):
					default:
					}
				}
			})
		})
		select {
		case outage := <-outages:
			return outage
		case <-time.After(probeInterval):
			require.Less(c.t, time.Since(start), recoveryTimeout, "time until writes resume")
		}
	}
}

func isolateNode(node *testNode) {
	others := node.cluster.getNodes(node)
	cutLinks([]*testNode{node}, others, faultinject.Stall)
	cutLinks(others, []*testNode{node}, faultinject.Stall)
}

func TestWritesResumeAfterLeaderFailure(t *testing.T) {
	t.Parallel()
	for _, failure := range []struct {
		name       string
		start, end func(*testNode)
	}{
		{"killed", (*testNode).kill, (*testNode).start},
		{"paused", (*testNode).pause, (*testNode).resume},
		{"partitioned", isolateNode, func(leader *testNode) { forEach(leader.cluster.getNodes(), (*testNode).heal) }},
		{"unable to respond", func(leader *testNode) {
			cutLinks(leader.cluster.getNodes(leader), []*testNode{leader}, faultinject.StallResponses)
		}, func(leader *testNode) { forEach(leader.cluster.getNodes(), (*testNode).heal) }},
	} {
		t.Run(failure.name, func(t *testing.T) {
			c, _ := startScenario(t, clusterConfig{})
			c.StartWorkload()
			var outages []time.Duration
			for range getRepeatCount() {
				c.sleepBetween(500*time.Millisecond, time.Second)
				leader := c.findLeader()
				failure.start(leader)
				outages = append(outages, c.measureWriteOutage(c.getNodes(leader)))
				failure.end(leader)
				c.WaitUntilRepaired()
			}
			logTimes(t, "time until writes resume after the leader is "+failure.name, outages)
			c.Converge()
		})
	}
}

// TestQueriesAvoidPausedReplica has one shard on five nodes, so two coordinators
// have no replica of their own.
func TestQueriesAvoidPausedReplica(t *testing.T) {
	c, nodes := startScenario(t, clusterConfig{nodeCount: 5, shardCount: 1})
	c.StartWorkload()
	var worstLatencies []time.Duration
	for i := range getRepeatCount() {
		c.sleepBetween(500*time.Millisecond, time.Second)
		shard := c.GetStatus(nodes[0]).Shards[0]
		var followers []*testNode
		for _, replica := range shard.Replicas {
			if replica.Node != shard.Leader {
				followers = append(followers,
					nodes[slices.IndexFunc(nodes, func(node *testNode) bool { return node.Name == replica.Node })])
			}
		}
		paused := followers[i%len(followers)]
		paused.pause()
		var worst time.Duration
		for range 20 {
			for _, node := range c.getNodes(paused) {
				start := time.Now()
				c.Query(node, checker.QueryRequest{Kind: checker.Search, Embedding: 1, Limit: 10})
				worst = max(worst, time.Since(start))
			}
		}
		worstLatencies = append(worstLatencies, worst)
		paused.resume()
		c.WaitUntilRepaired()
	}
	logTimes(t, "slowest search while a follower is paused", worstLatencies)
	c.Converge()
}

func TestBenchmarkInjectsEachFault(t *testing.T) {
	t.Parallel()
	binary, err := buildDefault()
	require.NoError(t, err)
	acquireClusterSlot(t)
	command := exec.CommandContext(t.Context(), binary,
		strings.Fields("bench --nodes 3 --records 2000 --rate 500 --read-rate 100 --duration 7s "+
			"--search-only-duration 0 --recall-queries 0 --json --kill-downtime 1s --pause leader@0s --isolate "+
			"follower@3s --kill n1@6s")...)
	var progress strings.Builder
	command.Stderr = &progress
	output, err := command.Output()
	require.NoError(t, err, progress.String())
	var report bench.Report
	require.NoError(t, json.Unmarshal(output, &report))
	require.Len(t, report.Faults, 3)
	for i, kind := range []bench.FaultKind{bench.Pause, bench.Isolate, bench.Kill} {
		result := report.Faults[i]
		require.Equal(t, kind, result.Kind)
		require.Positive(t, result.Failover.Writes.Succeeded, kind)
		require.Positive(t, result.Failover.Searches.Succeeded, kind)
		t.Logf("%s of %s: the slowest write took %.0f ms", kind, result.Node, result.Failover.Writes.MaxMs)
	}
}
