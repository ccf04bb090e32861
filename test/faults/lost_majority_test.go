package faults

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/faultinject"
)

// In these tests a survivor has every acknowledged write, so the history check allows no loss.

func (n *testNode) recoverWithout(ctx context.Context, lost []*testNode) error {
	request := &lagboundv1.RecoverRequest{AcceptDataLoss: true}
	for _, node := range lost {
		request.LostNodes = append(request.LostNodes, node.Name)
	}
	response, err := n.client.Service.Recover(ctx, request)
	n.cluster.logEvent("recover at %s: %v, error %v", n, response, err)
	return err
}

// resetAfterContact waits until each of lost has met the recovered cluster, and then sets its data aside.
func (c *testCluster) resetAfterContact(lost []*testNode) {
	for _, node := range lost {
		c.WaitUntil("a lost node meets its successor", func(context.Context) error {
			if message := "has given this node up"; node.countLogMessages(message) == 0 {
				return fmt.Errorf("%s has not logged %q", node, message)
			}
			return nil
		})
	}
	for _, node := range lost {
		node.kill()
		output, err := exec.Command(node.Binary, "reset", "--data-dir", node.DataDirectory).CombinedOutput()
		require.NoError(c.t, err, "%s", output)
		node.start()
	}
}

// recoverAndConverge starts the lost nodes on their old directories after the recovery.
func (c *testCluster) recoverAndConverge(coordinator *testNode, lost []*testNode) {
	c.WaitUntil("the recovery succeeds", func(ctx context.Context) error { return coordinator.recoverWithout(ctx, lost) })
	c.Write(c.getNodes(lost...), generatePuts(5000, 100)...)
	intact := slices.DeleteFunc(slices.Clone(lost), func(node *testNode) bool {
		_, err := os.Stat(node.DataDirectory)
		return err != nil
	})
	forEach(lost, (*testNode).start)
	c.resetAfterContact(intact)
	c.WaitUntilRepaired()
	c.Converge()
}

var logChangePattern = regexp.MustCompile(`interrupted, so repeat the request: .*the log of group \d+ no longer ends`)

func TestRecoveryResumesAfterACrash(t *testing.T) {
	t.Parallel()
	failpoints := []string{"recover/after-ban", "recover/after-force", "recover/before-metadata", "recover/after-incarnation"}
	for i, failpoint := range failpoints {
		t.Run(failpoint, func(t *testing.T) {
			c, nodes := startScenario(t, clusterConfig{seed: uint64(7100 + i)})
			survivor, lost := nodes[0], nodes[1:]
			c.Write(nodes, generatePuts(100, 300)...)
			c.waitUntilIndexed()
			forEach(lost, (*testNode).kill)
			hasFired := survivor.arm(faultinject.Trigger{Failpoint: failpoint})
			// A survivor that still leads can extend its log. No other failure may precede the failpoint.
			var err error
			c.WaitUntil("the survivor's logs are constant", func(context.Context) error {
				err = survivor.recoverWithout(t.Context(), lost)
				if err != nil && logChangePattern.MatchString(err.Error()) {
					return err
				}
				return nil
			})
			require.Error(t, err)
			require.True(t, hasFired(), "%v", err)
			survivor.restartAfterCrash(hasFired)
			c.recoverAndConverge(survivor, lost)
		})
	}
}

func TestRecoveryContinuesFromTheBestOfTwoSurvivors(t *testing.T) {
	c, nodes := startScenario(t, clusterConfig{seed: 7110, nodeCount: 5, replicaCount: 5})
	lagging, lost := nodes[0], nodes[2:]
	lagging.kill()
	lost[0].kill()
	// Each of these writes needs all three running nodes.
	c.Write(c.getNodes(lagging, lost[0]), generatePuts(100, 300)...)
	forEach(lost[1:], (*testNode).kill)
	lagging.start()
	c.recoverAndConverge(lagging, lost)
}

func TestRecoveryDuringASplit(t *testing.T) {
	c, nodes := startScenario(t, clusterConfig{seed: 7120, shardCount: 1})
	c.Write(nodes, generatePuts(100, 300)...)
	forEach(nodes, func(node *testNode) { node.inject(faultinject.Faults{PausedFailpoint: "split/before-flush"}) })
	joined := c.startNewNode()
	c.waitUntilFired(func() bool { return faultinject.HasPaused(nodes[0].controlDirectory) })
	forEach(nodes, (*testNode).kill)
	forEach(nodes, (*testNode).heal)
	nodes[0].start()
	c.recoverAndConverge(joined, nodes[1:])
}

// The joined node's metadata has the split, and the only surviving replica has the whole range.
func TestRecoveryRepeatsASplitThatTheSurvivorMissed(t *testing.T) {
	for i, failpoint := range []string{"", "recover/before-extraction", "recover/after-extraction", "recover/after-force"} {
		t.Run("crash at "+cmp.Or(failpoint, "no failpoint"), func(t *testing.T) {
			c, nodes := startScenario(t, clusterConfig{seed: uint64(7130 + i), shardCount: 1})
			survivor, lost := nodes[0], nodes[1:]
			c.Write(nodes, generatePuts(100, 300)...)
			c.waitUntilIndexed()
			joined := c.reserveSplit(nodes)
			survivor.kill()
			forEach(nodes, (*testNode).heal)
			c.WaitUntil("the joined node stores the split", func(ctx context.Context) error {
				const message = "a split created a shard"
				if lost[0].countLogMessages(message)+lost[1].countLogMessages(message) == 0 {
					return fmt.Errorf("no node has logged %q", message)
				}
				_, err := joined.client.Service.Status(ctx, &lagboundv1.StatusRequest{Linearizable: true})
				return err
			})
			var lostCursor string
			c.WaitUntil("the feed has a cursor", func(ctx context.Context) error {
				response, err := joined.client.Service.ReadChanges(ctx, &lagboundv1.ReadChangesRequest{})
				lostCursor = response.GetCursor()
				return err
			})
			c.GetStatus(joined) // The joined node learns the child's leader and term.
			forEach(lost, (*testNode).kill)
			forEach(lost, (*testNode).removeData)
			survivor.start()
			if failpoint != "" {
				hasFired := survivor.arm(faultinject.Trigger{Failpoint: failpoint})
				c.WaitUntil("the recovery is interrupted", func(ctx context.Context) error {
					if err := survivor.recoverWithout(ctx, lost); !hasFired() {
						return fmt.Errorf("the recovery ended with error %w", err)
					}
					return nil
				})
				survivor.restartAfterCrash(hasFired)
			}
			c.WaitUntil("the recovery succeeds", func(ctx context.Context) error { return joined.recoverWithout(ctx, lost) })
			c.Write([]*testNode{joined}, generatePuts(4000, 100)...)
			c.recoverAndConverge(joined, lost)
			_, err := joined.client.Service.ReadChanges(t.Context(), &lagboundv1.ReadChangesRequest{Cursor: lostCursor})
			require.ErrorContains(t, err, "CURSOR_EXPIRED")
		})
	}
}
