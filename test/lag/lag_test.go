package lag

import (
	"context"
	"flag"
	"fmt"
	"iter"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/test/clustertest"
	"github.com/lagbound/lagbound/test/driver"
	"github.com/lagbound/lagbound/test/testtier"
)

const (
	lagBound      = 5 * time.Second
	probeInterval = 20 * time.Millisecond
	// In longPhaseDuration, writers can fill a window.
	longPhaseDuration = 4 * time.Second
)

var (
	binary = flag.String("binary", "", "path of the nodes' executable, instead of this build")
	seeds  = driver.SeedRange{First: 1, Last: 1}
)

func TestMain(m *testing.M) {
	clustertest.RunSubcommand()
	flag.Var(&seeds, "seeds", "a seed, or a range such as 1-50")
	testtier.RequireIntegrationPackage()
	os.Exit(m.Run())
}

type run struct {
	t        *testing.T
	random   *rand.Rand
	workload workload
	// nodeEnvironment holds KEY=VALUE entries.
	nodeEnvironment []string
	// client retries, and loadClient does not.
	client, loadClient *client.Client
	probes             *probeSet
}

func newRun(t *testing.T, random *rand.Rand) *run {
	return &run{t: t, random: random, workload: generateWorkload(random)}
}

func TestAbruptChangesOfTheWorkload(t *testing.T) {
	seeds.RunSubtests(t, func(t *testing.T, seed uint64) {
		r := newRun(t, rand.New(rand.NewPCG(seed, 0)))
		phaseCount, phaseDuration := 8, time.Second
		if testtier.IsLong {
			phaseCount, phaseDuration = 14, longPhaseDuration
		}
		r.runAndCheckPhases(func(yield func(phase) bool) {
			for i, current := 0, (phase{fullPuts, 4, 100, 3}); i < phaseCount && yield(current); i++ {
				current = generatePhase(r.random, current)
			}
		}, phaseDuration)
	})
}

// runAndCheckPhases starts a cluster, and checks its lags and its memory.
func (r *run) runAndCheckPhases(phases iter.Seq[phase], phaseDuration time.Duration) {
	t := r.t
	t.Logf("%+v", r.workload)
	cluster := r.startCluster()
	ctx, cancel := context.WithCancel(t.Context())
	var observers sync.WaitGroup
	defer observers.Wait()
	defer cancel()
	observers.Go(func() {
		for concurrent.Sleep(ctx, probeInterval) {
			r.probes.searchPending(t.Context(), r.loadClient)
		}
	})
	var stalls []interval
	observers.Go(func() {
		var err error
		stalls, err = recordStalls(ctx, t.TempDir())
		assert.NoError(t, err)
	})

	var phaseNames []string
	for current := range phases {
		phaseNames = append(phaseNames, r.runPhase(len(phaseNames), current, phaseDuration))
	}
	assert.Eventually(t, func() bool { return len(r.probes.listPendingValues()) == 0 },
		clustertest.WaitTimeout, clustertest.PollInterval, "a search returns every probe")
	cancel()
	observers.Wait()

	t.Logf("%d stalls of the machine, last error of a search: %v", len(stalls), r.probes.lastSearchError)
	if testtier.IsLong {
		stalls = nil
	}
	require.NotEmpty(t, r.probes.lags)
	for _, name := range phaseNames {
		var maxLag time.Duration
		for _, lag := range r.probes.lags[name] {
			maxLag = max(maxLag, lag.subtractStalls(stalls))
		}
		t.Logf("%s: maximum lag %s", name, maxLag.Round(time.Millisecond))
		assert.LessOrEqual(t, maxLag, lagBound, name)
	}
	clustertest.RequireMemoryWithinLimit(t, cluster)
}

func (r *run) startCluster() *localcluster.Cluster {
	cluster := clustertest.NewCluster(r.t, localcluster.Config{
		Binary: *binary, NodeCount: 3, MemoryLimit: int64(r.workload.memoryMiB) << 20, Environment: r.nodeEnvironment,
	})
	require.NoError(r.t, cluster.StartNodes())
	_, err := cluster.Init(r.t.Context(), &lagboundv1.InitRequest{
		Schema: r.workload.getSchema(), Shards: uint32(r.workload.shardCount), LagBoundMs: uint64(lagBound.Milliseconds()),
	})
	require.NoError(r.t, err)
	config := cluster.GetClientConfig()
	config.Timeout = clustertest.WaitTimeout
	r.client = clustertest.NewClient(r.t, config)
	config.DisableRetries = true
	r.loadClient = clustertest.NewClient(r.t, config)
	r.probes = createProbes(r.t, r.client, r.workload.getFixedEmbedding())
	r.probes.usesText = r.workload.textBytes > 0
	return cluster
}

// runPhase returns the name under which the lags of the phase are recorded.
func (r *run) runPhase(index int, current phase, duration time.Duration) (name string) {
	name = fmt.Sprintf("phase %d %+v", index, current)
	ctx, cancel := context.WithTimeout(r.t.Context(), duration)
	defer cancel()
	var writers sync.WaitGroup
	var appliedCount atomic.Int64
	administrationRandom := rand.New(rand.NewPCG(r.random.Uint64(), 0))
	writers.Go(func() { r.startAdministration(current.kind, administrationRandom) })
	for range current.writerCount {
		g := &generator{r.workload, current, rand.New(rand.NewPCG(r.random.Uint64(), 0))}
		writers.Go(func() {
			for ctx.Err() == nil {
				// A batch that has only deletes is admitted by other rules.
				count, retryDelay := r.sendBatch(g.generateBatch(), current.kind != deletes, name)
				appliedCount.Add(int64(count))
				concurrent.Sleep(ctx, retryDelay)
			}
		})
	}
	for concurrent.Sleep(ctx, probeInterval) {
		r.sendBatch(nil, true, name)
	}
	writers.Wait()
	r.t.Logf("%s ends at %s: %d operations", name, time.Now().Format(time.TimeOnly), appliedCount.Load())
	return name
}

// startAdministration does not wait for the work that it starts.
func (r *run) startAdministration(kind writeKind, random *rand.Rand) {
	var err error
	switch kind {
	case purge:
		filter := client.Filter{"group": client.LessThan(1 + random.IntN(groupCount))}
		_, err = r.client.CreatePurge(r.t.Context(), &lagboundv1.CreatePurgeRequest{Filter: filter})
	case rebuild:
		field := chooseValue(random, "keyword_0", "keyword_list_0")
		if r.workload.listCount == 0 {
			field = "keyword_0"
		}
		_, err = r.client.DropIndex(r.t.Context(), &lagboundv1.DropIndexRequest{Field: field})
		r.checkError(err)
		_, err = r.client.AddIndex(r.t.Context(), &lagboundv1.AddIndexRequest{
			Field: field, Type: r.workload.getSchema().Fields[field],
		})
	case textRebuild:
		_, err = r.client.SetText(r.t.Context(), &lagboundv1.SetTextRequest{Text: &lagboundv1.TextSettings{Language: "de"}})
	default:
	}
	r.checkError(err)
}

// sendBatch sends operations once. With hasProbe, a probe follows them.
func (r *run) sendBatch(
	operations []*lagboundv1.Operation, hasProbe bool, phaseName string,
) (appliedCount int, retryDelay time.Duration) {
	var patch *lagboundv1.Operation
	if hasProbe {
		patch = r.probes.createPatch()
	}
	if patch != nil {
		operations = append(operations, patch)
	}
	if len(operations) == 0 {
		return 0, 0
	}
	response, err := r.loadClient.Write(r.t.Context(), &lagboundv1.WriteRequest{Operations: operations})
	if !assert.NoError(r.t, err) {
		return 0, probeInterval
	}
	if patch != nil {
		r.probes.recordResult(patch, response.Results[len(operations)-1], phaseName)
	}
	for _, result := range response.Results {
		if result.Error == nil {
			appliedCount++
		} else if retryDelay = probeInterval; !r.checkError(client.GetResultError(result)) {
			break
		}
	}
	return appliedCount, retryDelay
}

// checkError accepts the errors that a valid request may get from an overloaded or full cluster.
func (r *run) checkError(err error) (isExpected bool) {
	switch client.GetCode(err) {
	case client.Overloaded, client.CapacityExceeded, client.NotFound, client.Unavailable, client.OutcomeUnknown:
		return true
	default:
		return assert.NoError(r.t, err)
	}
}
