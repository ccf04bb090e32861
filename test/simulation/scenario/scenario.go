// Package scenario runs a cluster of real nodes on a simulated clock, network and disk,
// under faults. A seed determines the whole run. docs/internals/testing.md describes it.
package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/invariant"
	"github.com/lagbound/lagbound/test/checker"
	"github.com/lagbound/lagbound/test/driver"
	"github.com/lagbound/lagbound/test/simulation/network"
	"github.com/lagbound/lagbound/test/simulation/scheduler"
)

const (
	memoryLimit     = 256 << 20
	recoveryTimeout = time.Minute
)

// cluster is the state of a run. Goroutines run one at a time, so it needs no locks.
type cluster struct {
	driver.Driver[*machine]
	settings
	profile profile
	output  io.Writer
	network *network.Network
	// The history has the requests from clientHost, and none from operatorHost.
	clientHost, operatorHost *network.Host
	agreement                *clusterChecker
	machines                 []*machine
	faults                   faultState
	startCount               int
	measuredWriteCount       int
	thresholdLimits          map[[2]int64]int64
	// corruptMachine is the machine with a flipped bit, if any.
	corruptMachine *machine
	// runResumeLoop waives absentMachines and replacedNodeIDs.
	absentMachines  []*machine
	replacedNodeIDs []string
	// history is that of the run up to rollBackMajority, which sets isOutsideFaultModel.
	history             checker.History
	isOutsideFaultModel bool
	// result receives the first failure, or nil at the end of the run.
	result chan error
	// observeLogLine, if not nil, is called for each line that a node logs.
	observeLogLine func(m *machine, line string)
	// observeEvent, if not nil, is called for each event, and may block.
	observeEvent func(m *machine, name string)
}

// Run simulates one seed, writes its log to output, and returns why it failed.
// profileName is empty, or one of ListProfiles. Run has the requirements of scheduler.Run.
func Run(seed uint64, profileName string, output io.Writer) (err error) {
	c := &cluster{output: output, thresholdLimits: map[[2]int64]int64{}}
	if c.profile, err = findProfile(profileName); err != nil {
		return err
	}
	concurrent.YieldHook = c.preemptGoroutine
	c.agreement = newClusterChecker(c.mayHaveForkedHistory)
	invariant.Cluster = c.agreement
	failpoint.VaryHook = c.drawThreshold
	failpoint.SetHook(func(name string) {
		if m := c.findCurrentMachine(); m != nil {
			m.reportEvent(name)
		}
	})
	scheduler.Run(seed, c.preemptGoroutine, func() {
		c.settings, c.result, c.faults.triggered = c.profile.drawSettings(), make(chan error), make(chan struct{})
		go c.runScenario(seed)
		err = <-c.result
		// The last random number depends on every scheduling decision before it.
		c.logEvent("fingerprint %016x", rand.Uint64())
		for _, m := range c.machines {
			m.kill()
		}
	})
	if err != nil {
		return err
	}
	history := &c.history
	fmt.Fprintf(output, "%d writes, %d reads, %d queries\n", len(history.Writes), len(history.Reads), len(history.Queries))
	for _, violation := range checker.Check(history) {
		err = errors.Join(err, errors.New(violation.String()))
	}
	return err
}

func (c *cluster) runScenario(seed uint64) {
	checker.Dimensions = c.dimensions
	c.Driver = driver.Driver[*machine]{
		Seed: seed, Recorder: checker.NewRecorder(seed, c.lagBound, math.MaxInt64), ReplicaCount: c.replicaCount,
		RecoveryTimeout: recoveryTimeout, HotSetLifetime: 2 * time.Second,
		RateDivisor: c.rateDivisor, RecordDivisor: c.recordDivisor,
		ListNodes: c.listMembers, Fatalf: c.failf, LogEvent: c.logEvent,
		// A recovery may lose a purge, or deletes of one that stays done.
		OmitsPurges: c.losesMajority,
	}
	c.Recorder.GetHistory().InitialShardCount = uint64(c.shardCount)
	c.logEvent("seed %d: %+v", seed, c.settings)
	c.network = &network.Network{Latency: c.networkLatency}
	c.clientHost, c.operatorHost = c.network.AddHost(), c.network.AddHost()
	for range c.nodeCount {
		c.addMachine()
	}
	for _, m := range c.machines {
		m.start()
	}
	if isChosen(0.1) {
		c.startFaults(initFaultDuration)
	}
	schema := &lagboundv1.Schema{Dimensions: uint32(c.dimensions), Fields: checker.FieldTypes}
	if c.UsesText.Store(c.usesText); c.usesText {
		schema = checker.NewTextSchema(c.dimensions)
	}
	c.WaitUntil("the cluster is initialized", func(ctx context.Context) error {
		_, err := chooseOne(c.machines...).client.Service.Init(ctx, &lagboundv1.InitRequest{
			Shards: uint32(c.shardCount), Replicas: uint32(c.replicaCount), ExpectNodes: uint32(c.nodeCount),
			LagBoundMs: uint64(c.lagBound.Milliseconds()),
			Schema:     schema,
		})
		return err
	})
	c.UsesLists.Store(isChosen(0.7))
	c.IsFinalized.Store(true)
	if c.recordDivisor == 1 {
		go collectGarbageOften()
	}
	go c.runResumeLoop()
	if !c.losesMajority && !c.endsWithRollback && isChosen(0.2) {
		c.replaceDefaultEmbedding()
	}
	feed := c.startClients()
	c.startFaults(c.faultPhaseDuration)
	c.runOperations()

	c.logEvent("the faults have ended")
	c.WaitUntilRepaired()
	c.RequireProgress(c.listMembers())
	c.waitForEmbeddingRemoval()
	c.Converge()
	c.DrainFeed(feed)
	c.history = *c.Recorder.GetHistory()
	if c.endsWithRollback {
		c.rollBackMajority()
	}
	c.result <- nil
}

// collectGarbageOften keeps a large run, which allocates up to 300 MB a simulated second, below the heap's limit.
func collectGarbageOften() {
	for range time.Tick(2 * time.Second) {
		scheduler.RequestCollection()
	}
}

func (c *cluster) startClients() *checker.Feed {
	feed := &checker.Feed{MayExpire: true}
	c.DrainFeed(feed)
	c.StartWorkload()
	w := c.Workload
	w.StartClient(nil, 40*time.Millisecond, w.SendRepeatedIDs)
	w.StartClient(nil, 200*time.Millisecond, w.ReadSnapshot)
	w.StartClient(nil, 20*time.Millisecond, func(ctx context.Context, _ driver.Generator, m *machine) {
		m.client.ReadChanges(ctx, feed, chooseOne[uint32](3, 1000))
	})
	w.StartClient(nil, 20*time.Millisecond, w.SendPartialQuery)
	if c.usesText {
		w.StartClient(nil, 100*time.Millisecond, w.ChangeLanguage)
	}
	if c.usesEvents {
		w.StartEventClients()
	}
	return feed
}

// listMembers returns the machines that have not been decommissioned, except those in excluded.
func (c *cluster) listMembers(excluded ...*machine) []*machine {
	return slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool {
		return m.isRemoved || slices.Contains(excluded, m)
	})
}

func (c *cluster) logEvent(format string, arguments ...any) {
	fmt.Fprintf(c.output, "%10.6f %s\n", c.Recorder.ReadClock().Seconds(), fmt.Sprintf(format, arguments...))
}

// failf ends the run, and does not return.
func (c *cluster) failf(format string, arguments ...any) {
	c.result <- fmt.Errorf(format, arguments...)
	select {}
}
