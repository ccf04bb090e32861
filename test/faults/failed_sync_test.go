package faults

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/faultinject"
)

func (c *testCluster) failSyncs() {
	victim := c.chooseVictim()
	victim.inject(faultinject.Faults{IsSyncFailing: true})
	c.holdFault(victim)
	// The node restarts itself, and exits when a sync fails during its start.
	c.waitUntilFired(func() bool { return !victim.IsRunning() })
	log, err := os.ReadFile(victim.LogPath)
	require.NoError(c.t, err)
	require.Contains(c.t, string(log), "input/output error")
	victim.heal()
	victim.start()
}

func TestFailedSyncsUnderLoad(t *testing.T) {
	c, _ := startScenario(t, clusterConfig{seed: 7200})
	c.runSchedule([]fault{{"fail-syncs", (*testCluster).failSyncs}, findFault(t, "kill-all")})
}
