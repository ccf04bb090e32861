package faults

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/faultinject"
	"github.com/lagbound/lagbound/internal/cli/bench"
	"github.com/lagbound/lagbound/test/testtier"
)

const shortReplaceAfter = 2 * time.Second

func formatZoneFlag(nodeIndex int) string { return fmt.Sprint("--zone=z", nodeIndex%3) }

// requireReadyFor requests /readyz without retries.
func (c *testCluster) requireReadyFor(duration time.Duration, nodes []*testNode) {
	for start := time.Now(); time.Since(start) < duration; time.Sleep(50 * time.Millisecond) {
		for _, node := range nodes {
			require.NoError(c.t, node.Node.CheckReady(c.t.Context()), "node %s", node)
		}
	}
}

func (c *testCluster) waitForStatus(node *testNode, description string, isExpected func(*lagboundv1.StatusResponse) bool) {
	c.WaitUntil(description, func(context.Context) error {
		if status := c.GetStatus(node); !isExpected(status) {
			return fmt.Errorf("the shards are %v, and the warnings %q", status.Shards, status.Warnings)
		}
		return nil
	})
}

func countReplicasOn(status *lagboundv1.StatusResponse, nodes ...*testNode) (replicaCount int) {
	for _, shard := range status.Shards {
		for _, replica := range shard.Replicas {
			if slices.ContainsFunc(nodes, func(node *testNode) bool { return node.Name == replica.Node }) {
				replicaCount++
			}
		}
	}
	return replicaCount
}

func TestLostZoneWaitsForItsReturnOrSuccessors(t *testing.T) {
	c, nodes := startScenario(t, clusterConfig{seed: 5500, nodeCount: 6, hasZones: true, replaceAfter: shortReplaceAfter})
	c.StartWorkload()
	lost := []*testNode{nodes[0], nodes[3]}
	survivors := c.getNodes(lost...)
	forEach(lost, (*testNode).kill)
	c.RequireProgress(survivors)
	c.requireReadyFor(3*shortReplaceAfter, survivors)
	status := c.GetStatus(survivors[0])
	require.Contains(t, strings.Join(status.Warnings, "\n"), "repairs wait for zone z0")
	require.Equal(t, 6, countReplicasOn(status, lost...))
	require.Equal(t, 12, countReplicasOn(status, survivors...))

	successor := c.startNewNode(formatZoneFlag(0))
	c.waitForStatus(survivors[0], "the successor has a lost node's replicas", func(status *lagboundv1.StatusResponse) bool {
		return countReplicasOn(status, successor) >= 3
	})
	forEach(lost, (*testNode).start)
	c.Converge()
}

func TestNodeAddedDuringAnOutageGetsReplicasAtOnce(t *testing.T) {
	c, nodes := startScenario(t, clusterConfig{seed: 5501, hasZones: true, replaceAfter: time.Hour})
	c.StartWorkload()
	nodes[0].kill()
	nodes[0].isDecommissioned.Store(true)
	c.startNewNode(formatZoneFlag(0))
	c.Converge()
}

func TestSpareTakesALostNodesReplicas(t *testing.T) {
	c, nodes := startScenario(t, clusterConfig{seed: 5502, replaceAfter: shortReplaceAfter})
	c.StartWorkload()
	spare := c.startNewNode("--spare")
	c.WaitUntil("the spare is ready", spare.CheckReady)
	c.requireReadyFor(5*time.Second, c.getNodes())
	require.Zero(t, countReplicasOn(c.GetStatus(spare), spare))
	nodes[0].kill()
	nodes[0].isDecommissioned.Store(true)
	c.Converge()
	require.Equal(t, 3, countReplicasOn(c.GetStatus(spare), spare))
}

// Each survivor is the destination of one repair, and none of those can finish.
func TestNodesStayReadyWhileTheyReceiveReplicas(t *testing.T) {
	c, nodes := startScenario(t, clusterConfig{seed: 5503, nodeCount: 4, replaceAfter: shortReplaceAfter})
	c.StartWorkload()
	survivors := nodes[1:]
	forEach(survivors, func(node *testNode) { node.inject(faultinject.Faults{PausedFailpoint: "snapshot/before-ingest"}) })
	nodes[0].kill()
	nodes[0].isDecommissioned.Store(true)
	c.waitForStatus(nodes[1], "every repair has started", func(status *lagboundv1.StatusResponse) bool {
		return countReplicasOn(status, survivors...) == 12
	})
	c.requireReadyFor(2*time.Second, survivors)
	forEach(survivors, (*testNode).heal)
	c.Converge()
}

func TestEmptiedNodeIsUnreadyUntilItVotesAndServes(t *testing.T) {
	c, nodes := startScenario(t, clusterConfig{seed: 5504})
	c.StartWorkload()
	emptied := nodes[0]
	emptied.kill()
	require.NoError(t, os.RemoveAll(emptied.DataDirectory))
	emptied.inject(faultinject.Faults{PausedFailpoint: "snapshot/before-ingest"})
	emptied.start()
	c.waitUntilFired(func() bool { return faultinject.HasPaused(emptied.controlDirectory) })
	for range 20 {
		require.ErrorContains(t, emptied.Node.CheckReady(t.Context()), "is recovering")
		time.Sleep(100 * time.Millisecond)
	}
	emptied.heal()
	c.Converge()
}

func TestNodeThatCatchesUpAsksClientsToPreferOthers(t *testing.T) {
	c, nodes := startScenario(t, clusterConfig{seed: 5507, lagBound: time.Second})
	c.StartWorkload()
	waitForHeader := func(isExpected func(value string) bool) {
		c.WaitUntil("the header has changed", func(context.Context) error {
			response, err := http.Get(nodes[0].GetURL("/v1/status"))
			if err != nil {
				return err
			}
			defer response.Body.Close()
			if value := response.Header.Get(lagboundv1.SlowHeader); !isExpected(value) {
				return fmt.Errorf("its value is %q", value)
			}
			return nil
		})
	}
	nodes[0].inject(faultinject.Faults{PausedFailpoint: "builder/before-apply"})
	waitForHeader(func(value string) bool { return value == "recovery" })
	c.requireReadyFor(time.Second, nodes)
	nodes[0].heal()
	waitForHeader(func(value string) bool { return value == "" })
	c.Converge()
}

func TestLeadershipMovesToTheNodeThatReachesTheOthers(t *testing.T) {
	const lagBound = 2 * time.Second
	c, nodes := startScenario(t, clusterConfig{seed: 5505, lagBound: lagBound})
	c.StartWorkload()
	cutLinks(nodes[:1], nodes[1:2], faultinject.Stall)
	c.waitForStatus(nodes[2], "the third node leads, and all replicas serve", func(status *lagboundv1.StatusResponse) bool {
		return c.CheckReplicas(status) == nil &&
			!slices.ContainsFunc(status.Shards, func(shard *lagboundv1.ShardStatus) bool { return shard.Leader != nodes[2].Name })
	})
	c.requireReadyFor(2*lagBound, nodes)
	c.RequireProgress(nodes)
	nodes[0].heal()
	c.waitForStatus(nodes[2], "the leadership has returned", func(status *lagboundv1.StatusResponse) bool {
		return slices.ContainsFunc(status.Shards, func(shard *lagboundv1.ShardStatus) bool { return shard.Leader == nodes[0].Name })
	})
	c.Converge()
}

func TestNodeThatIsCutOffBecomesUnready(t *testing.T) {
	c, nodes := startScenario(t, clusterConfig{seed: 5506, lagBound: time.Second})
	isolateNode(nodes[0])
	c.WaitUntil("the node is not ready", func(ctx context.Context) error {
		if err := nodes[0].Node.CheckReady(ctx); err == nil || !strings.Contains(err.Error(), "no node that this one reaches") {
			return errors.Join(errors.New("/readyz has another result"), err)
		}
		return nil
	})
	forEach(nodes, (*testNode).heal)
	c.Converge()
}

func TestZoneThatRefusesRequestsIsUnreadyBeforeTheLagBound(t *testing.T) {
	c, nodes := startScenario(t, clusterConfig{seed: 5509, nodeCount: 6, hasZones: true, lagBound: time.Hour})
	zone := []*testNode{nodes[0], nodes[3]}
	others := c.getNodes(zone...)
	cutLinks(zone, others, faultinject.Stall)
	cutLinks(others, zone, faultinject.Stall)
	checkUnready := func(ctx context.Context) error {
		if err := zone[0].Node.CheckReady(ctx); err == nil || !strings.Contains(err.Error(), "no node outside its zone") {
			return errors.Join(errors.New("/readyz has another result"), err)
		}
		return nil
	}
	c.WaitUntil("the node is not ready", func(ctx context.Context) error {
		if _, err := zone[0].client.Service.Count(ctx, &lagboundv1.CountRequest{}); err == nil {
			return errors.New("the node still answers")
		}
		return checkUnready(ctx)
	})
	// The nodes of the zone keep exchanging discovery calls, which must not end the isolation.
	for range 60 {
		require.NoError(t, checkUnready(t.Context()))
		time.Sleep(50 * time.Millisecond)
	}
	forEach(nodes, (*testNode).heal)
	c.WaitUntil("the node is ready without a further request", zone[0].CheckReady)
	c.Converge()
}

func TestZoneThatIsCutOffRefusesRequestsAtOnce(t *testing.T) {
	c, nodes := startScenario(t, clusterConfig{seed: 5508, nodeCount: 6, hasZones: true})
	c.StartWorkload()
	zone := []*testNode{nodes[0], nodes[3]}
	others := c.getNodes(zone...)
	cutLinks(zone, others, faultinject.Stall)
	cutLinks(others, zone, faultinject.Stall)
	c.RequireProgress(others)
	for _, node := range zone {
		c.WaitUntil(node.Name+" knows that its zone is cut off", func(ctx context.Context) error {
			_, err := node.client.Service.GetRoutes(ctx, &lagboundv1.GetRoutesRequest{})
			if err == nil || !strings.Contains(err.Error(), "no node outside its zone") {
				return errors.Join(errors.New("GetRoutes has another result"), err)
			}
			return nil
		})
	}
	forEach(nodes, (*testNode).heal)
	c.Converge()
}

// TestRecoveryScenarios runs short forms of scripts/recovery-scenarios, and checks the targets that do not depend on speed.
func TestRecoveryScenarios(t *testing.T) {
	t.Parallel()
	for i, flags := range []string{
		"--replace z2@1s --add-nodes 3@5s --kill-downtime 1s --duration 9s",
		"--kill z2@1s --kill-downtime 6s --replace-after 2s --duration 12s",
		"--kill n2@1s --kill-downtime 6s --replace-after 2s --duration 12s",
		"--pause z2@1s --kill-downtime 6s --duration 12s",
		"--isolate z2@1s --kill-downtime 8s --duration 14s",
		"--restart all@1s --duration 12s",
		"--burst-factor 3 --burst-start 1s --burst-length 4s --replace n2@2s --duration 12s",
	} {
		t.Run(flags, func(t *testing.T) {
			if i > 0 {
				testtier.RequireLong(t)
			}
			t.Parallel()
			binary, err := buildDefault()
			require.NoError(t, err)
			acquireClusterSlot(t)
			command := exec.CommandContext(t.Context(), binary, strings.Fields("bench --nodes 6 --zones 3 --records 2000 --rate 500 "+
				"--search-rate 20 --query-rate 20 --read-rate 50 --search-only-duration 0 --recall-queries 0 --json --window 1s "+
				flags)...)
			var progress strings.Builder
			command.Stderr = &progress
			output, err := command.Output()
			require.NoError(t, err, progress.String())
			var report bench.Report
			require.NoError(t, json.Unmarshal(output, &report))
			require.True(t, report.Verify.Consistent)
			require.Zero(t, report.UnresolvedCount)
			require.NotEmpty(t, report.Windows)
			for _, window := range report.Windows {
				require.NotContains(t, window.MissedTargets, "ready", "%+v", window)
			}
		})
	}
}
