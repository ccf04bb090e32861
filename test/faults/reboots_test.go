package faults

import (
	"context"
	"net/http"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/test/clustertest"
	"github.com/lagbound/lagbound/test/driver"
)

// resumeNode sends Resume to node, and so waits until it has started.
func (c *testCluster) resumeNode(node *testNode, absent []*testNode) {
	c.logEvent("resume %s without %v", node, absent)
	request := &lagboundv1.ResumeRequest{}
	for _, other := range absent {
		request.Without = append(request.Without, other.Name)
	}
	c.WaitUntil("the node is resumed", func(ctx context.Context) error {
		_, err := node.client.Service.Resume(ctx, request)
		return err
	})
}

// resumeDuringUpgrade resumes the nodes of the current release that have no local stamp, because they
// have started on the data of a release before 0.6.0.
func (c *testCluster) resumeDuringUpgrade(absent ...*testNode) {
	for _, node := range c.getNodes(absent...) {
		var status *lagboundv1.StatusResponse
		c.WaitUntil("the node has started", func(ctx context.Context) (err error) {
			status, err = node.client.Service.Status(ctx, &lagboundv1.StatusRequest{})
			return err
		})
		if status.GetPendingUpgrade() != nil {
			c.resumeNode(node, absent)
		}
	}
}

func (n *testNode) cutPower() {
	n.kill()
	require.NoError(n.cluster.t, n.SimulateReboot())
}

// requireWaiting checks that the node stays unready for longer than any of its startup timeouts.
func (n *testNode) requireWaiting() {
	driver.RunWithTimeout(5*time.Second, func(ctx context.Context) { require.Error(n.cluster.t, n.WaitUntilReady(ctx)) })
	_, body, err := clustertest.SendHTTP(n.cluster.t.Context(), n.cluster.processes, http.MethodGet, n.GetURL("/readyz"), "", "")
	require.NoError(n.cluster.t, err)
	require.Contains(n.cluster.t, body, "confirm")
}

func (c *testCluster) rebootMinority() {
	victims := c.chooseMinority()
	forEach(victims, (*testNode).cutPower)
	c.holdFault(victims...)
	forEach(victims, (*testNode).start)
}

func (c *testCluster) rebootAll() {
	c.processes.Kill()
	forEach(c.getNodes(), (*testNode).cutPower)
	forEach(c.getNodes(), (*testNode).start)
}

// rebootAllAndResume is killAll with a loss of power.
func (c *testCluster) rebootAllAndResume() {
	late := c.chooseMinority()
	c.processes.Kill()
	forEach(c.getNodes(), (*testNode).cutPower)
	for _, node := range c.getNodes(late...) {
		node.start()
		c.resumeNode(node, late)
	}
	c.RequireProgress(c.getNodes(late...))
	forEach(late, (*testNode).start)
}

func TestSeededRebootSchedules(t *testing.T) {
	runSeeds(t, 3, 40, func(t *testing.T, seed uint64) {
		config := []clusterConfig{{}, {nodeCount: 5}, {nodeCount: 5, replicaCount: 5}}[seed%3]
		config.seed, config.lagBound = seed, 2*time.Second
		c := startCluster(t, config)
		faults := []fault{
			{"reboot-minority", (*testCluster).rebootMinority},
			{"reboot-all", (*testCluster).rebootAll},
			{"reboot-all-and-resume", (*testCluster).rebootAllAndResume},
		}
		c.random.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
		c.runSchedule(faults)
	})
}

// A node's disk is copied under one release, acknowledges writes under a second, and is restored under a third.
func TestRestoredDiskWaitsAtEveryStepOfAnUpgradeAndItsRollback(t *testing.T) {
	current, previous := prepareUpgrade(t), *previousBinary
	t.Parallel()
	for name, binaries := range map[string][3]string{
		"upgrade":                {previous, previous, current},
		"rollback":               {current, current, previous},
		"rollback to a backup":   {previous, current, previous},
		"upgrade after rollback": {current, previous, current},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterConfig{binary: previous})
			witness, restored, lagging := c.nodes[0], c.nodes[1], c.nodes[2]
			restored.restartKeepingData(binaries[0])
			require.NoError(t, restored.stop())
			copyDirectory := restored.copyData()
			// The lagging node stores nothing of the next start, as if it had crashed right after its handshake.
			lagging.kill()
			laggingDirectory := lagging.DataDirectory
			lagging.DataDirectory = lagging.copyData()
			lagging.start()
			restored.restartKeepingData(binaries[1])
			lagging.kill()
			lagging.DataDirectory = laggingDirectory
			c.writeNumberedRecords("acknowledged", c.getNodes(lagging))

			c.processes.Kill()
			restored.removeData()
			require.NoError(t, os.CopyFS(restored.DataDirectory, os.DirFS(copyDirectory)))
			restored.Binary = binaries[2]
			forEach(c.getNodes(witness), (*testNode).start)
			restored.requireWaiting()
		})
	}
}

// This is H151. The wait does not depend on the files' attributes, and one command ends it.
func TestUpgradeWithANodeDownIsResumed(t *testing.T) {
	runWithOldReleases(t, func(c *testCluster, currentBinary string) {
		absent := c.nodes[0]
		c.processes.Kill()
		require.NoError(c.t, exec.Command("chmod", "-R", "g+r", c.nodes[1].DataDirectory).Run())
		for _, node := range c.getNodes(absent) {
			node.restartWith(currentBinary)
		}
		c.resumeDuringUpgrade(absent)
		c.writeNumberedRecords("resumed", c.getNodes(absent))
		absent.restartKeepingData(currentBinary)
	})
}
