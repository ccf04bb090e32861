package faults

import (
	"math/rand/v2"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/test/clustertest"
	"github.com/lagbound/lagbound/test/testtier"
)

// TestExternalClusterOnLocalProcesses runs the check of TestExternalCluster, with
// faults that it is not told about. The last node joins halfway.
func TestExternalClusterOnLocalProcesses(t *testing.T) {
	testtier.RequireLong(t)
	t.Parallel()
	acquireClusterSlot(t)
	// A node may hold all bulk records, and the records that make their shards split.
	memoryLimit := 144<<20 + int64(*bulkCount)*bulkRecordBytes*3/2
	processes := clustertest.NewCluster(t, localcluster.Config{
		NodeCount: 6, MemoryLimit: memoryLimit, Environment: []string{"GOMAXPROCS=4"},
	})
	for _, node := range processes.GetNodes()[:5] {
		require.NoError(t, node.Start())
	}
	external := connectExternalCluster(t, processes.GetEndpoints(), 5)
	var injector sync.WaitGroup
	defer injector.Wait()
	injector.Go(func() { injectProcessFaults(t, processes.GetNodes(), *externalDuration) })
	external.run(*externalDuration)
}

// injectProcessFaults kills or pauses one node, or kills all, for duration.
func injectProcessFaults(t *testing.T, nodes []*localcluster.Node, duration time.Duration) {
	const interval, downtime = 5 * time.Second, 2500 * time.Millisecond
	random, joiner := rand.New(rand.NewPCG(*externalSeed, 3<<32)), nodes[len(nodes)-1]
	start := time.Now()
	for concurrent.Sleep(t.Context(), interval) && time.Since(start)+downtime < duration && !t.Failed() {
		if _, err := os.Stat(joiner.LogPath); err != nil && time.Since(start) > duration/2 {
			assert.NoError(t, joiner.Start())
		}
		var victims []*localcluster.Node
		for _, index := range random.Perm(len(nodes)) {
			if nodes[index].IsRunning() {
				victims = append(victims, nodes[index])
			}
		}
		if len(victims) == 0 {
			return
		}
		switch random.IntN(4) {
		case 0:
			// The signals fail only if the node has exited after its decommission.
			_ = victims[0].Signal(syscall.SIGSTOP)
			time.Sleep(downtime)
			_ = victims[0].Signal(syscall.SIGCONT)
			continue
		case 1, 2:
			victims = victims[:1]
		}
		concurrent.RunParallel(len(victims), func(i int) { victims[i].Kill() })
		time.Sleep(downtime)
		for _, victim := range victims {
			assert.NoError(t, victim.Start())
		}
	}
}
