package faults

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/test/checker"
)

// TestSeededEventSchedules adds source versions, increments and updates by filter to the workload, the change feeds
// and the snapshots, through two faults and a join that splits and moves shards.
func TestSeededEventSchedules(t *testing.T) {
	runSeeds(t, 1, 200, func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 4<<32))
		config := clusterConfig{seed: seed, lagBound: 2 * time.Second, shardCount: int(seed % 2)}
		f := &featureWorkload{testCluster: startCluster(t, config)}
		f.startFeeds()
		f.Workload.StartEventClients()
		f.Workload.StartClient(nil, 400*time.Millisecond, f.Workload.ReadSnapshot)
		f.injectFaults(shuffleFaults(random, []fault{
			faultCatalog[random.IntN(len(faultCatalog))], faultCatalog[random.IntN(len(faultCatalog))], joinFault,
		}))
		f.Converge()
		f.drainFeeds()
		for description, matches := range map[string]func(*checker.Write) bool{
			"outdated event":  func(write *checker.Write) bool { return write.Attempts[0].IsOutdated },
			"increment":       func(write *checker.Write) bool { return write.Attempts[0].Price > 0 },
			"finished update": func(write *checker.Write) bool { return write.JobDoneAt > 0 },
		} {
			require.Positive(t, countMatches(f.Recorder.GetHistory().Writes, matches), description)
		}
	})
}
