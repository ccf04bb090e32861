package faults

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/faultinject"
)

// The metadata keeps its majority, so it could admit the lost nodes before the recovery has finished.
func TestLostNodesKeepTheirDataAfterAnInterruptedRecovery(t *testing.T) {
	const warning = "a recovery is unfinished"
	c, nodes := startScenario(t, clusterConfig{seed: 7150, nodeCount: 5})
	c.Write(nodes, generatePuts(100, 300)...)
	c.waitUntilIndexed()
	replicas := c.GetStatus(nodes[0]).Shards[0].Replicas
	lost := slices.DeleteFunc(c.getNodes(), func(n *testNode) bool {
		return n.Name != replicas[0].Node && n.Name != replicas[1].Node
	})
	survivor := c.getNodes(lost...)[0]
	forEach(lost, (*testNode).kill)
	hasFired := survivor.arm(faultinject.Trigger{Failpoint: "recover/before-metadata"})
	c.waitUntilFired(func() bool {
		require.Error(t, survivor.recoverWithout(t.Context(), lost))
		return hasFired()
	})
	survivor.restartAfterCrash(hasFired)

	forEach(lost, (*testNode).start)
	c.resetAfterContact(lost)
	c.WaitUntil("a lost node has tried to join", func(ctx context.Context) error {
		if log, err := os.ReadFile(lost[0].LogPath); err != nil || strings.Contains(string(log), warning) {
			return err
		}
		return lost[0].CheckReady(ctx)
	})
	warnings := strings.Join(c.GetStatus(survivor).Warnings, "\n")
	if strings.Contains(warnings, warning) {
		// An attempt must not succeed after its timeout, because the waiting nodes then take the names in the request.
		ctx, cancel := context.WithTimeout(t.Context(), recoveryTimeout)
		defer cancel()
		c.WaitUntil("the recovery succeeds", func(context.Context) error { return survivor.recoverWithout(ctx, lost) })
	}
	c.WaitUntilRepaired()
	c.Converge()
	for _, node := range lost {
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "reset-*", "store"))
		require.NoError(t, err)
		require.Len(t, paths, 1, "the former store of %s", node)
	}
	require.Contains(t, warnings, warning)
	require.NotContains(t, strings.Join(c.GetStatus(survivor).Warnings, "\n"), warning)
}
