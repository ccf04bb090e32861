package faults

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/faultinject"
)

// frequentCleaning makes a node do every few seconds what it otherwise does only after
// minutes or many megabytes: checkpoint, truncate both logs, and clean segments.
var frequentCleaning = []patch{
	shortRaftLog, shortAbsence,
	{"internal/storage/datalog/address.go", "MaxSegmentBytes = 32 << 20", "MaxSegmentBytes = 256 << 10"},
	{"internal/index/builder/scheduler/checkpoint.go", "idleCheckpointFactor = 6", "idleCheckpointFactor = 0"},
}

// TestSeededCleaningSchedules runs the client workload while the store's cleaner
// relocates records, and crashes nodes at its steps.
func TestSeededCleaningSchedules(t *testing.T) {
	build := sync.OnceValues(func() (string, error) { return buildBinary("frequent-cleaning", frequentCleaning) })
	crash := fault{"crash-in-cleaning", (*testCluster).crashInCleaning}
	runSeeds(t, 1, 40, func(t *testing.T, seed uint64) {
		binary, err := build()
		require.NoError(t, err)
		newClientWorkload(t, clusterConfig{seed: seed, binary: binary, changeRetention: 2 * time.Second}).runClientSchedule(
			crash, crash)
	})
}

func (c *testCluster) crashInCleaning() {
	victim := c.findLeader()
	hasFired := victim.arm(faultinject.Trigger{Failpoint: chooseOne(c,
		"store/after-liveness-check", "store/before-relocate", "store/before-retire", "store-checkpoint/before-flush",
		"datalog/before-manifest", "checkpoint/before-truncate")})
	c.waitUntilFired(hasFired)
	c.holdFault(victim)
	victim.restartAfterCrash(hasFired)
}
