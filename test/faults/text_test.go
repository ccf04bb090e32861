package faults

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/test/checker"
)

// builderFaults end a builder or lose its checkpoint, after which the replay must make the text index exact.
var builderFaults = []fault{
	{"panic-builder", (*testCluster).panicBuilder},
	{"crash-in-checkpoint", (*testCluster).crashInCheckpoint},
	{"crash-in-steady-state", (*testCluster).crashInSteadyState},
	{"corrupt-checkpoint", (*testCluster).corruptCheckpoint},
}

// TestSeededTextSchedules runs the workload and the change feeds with text and typed values, and with rebuilds of the
// text index, through a fault of a builder, any other fault, and a join that splits and moves shards.
func TestSeededTextSchedules(t *testing.T) {
	runSeeds(t, 2, 200, func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 3<<32))
		config := clusterConfig{seed: seed, lagBound: 2 * time.Second, shardCount: int(seed % 2), usesText: true}
		f := &featureWorkload{testCluster: startCluster(t, config)}
		f.startFeeds()
		f.Workload.StartClient(nil, 2*time.Second, f.Workload.ChangeLanguage)
		f.injectFaults(shuffleFaults(random, []fault{
			builderFaults[seed%uint64(len(builderFaults))], faultCatalog[random.IntN(len(faultCatalog))], joinFault,
		}))
		f.Converge()
		f.drainFeeds()
		hitCount := 0
		for _, query := range f.Recorder.GetHistory().Queries {
			if query.Kind == checker.Search && query.Text != nil {
				hitCount += len(query.Pages[0].Records)
			}
		}
		require.Positive(t, hitCount)
	})
}
