package scenario

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/test/checker"
	"github.com/lagbound/lagbound/test/driver"
)

const (
	// A measurement sends a batch and a key read in each requestInterval. It has an onset, and then a steady period.
	requestInterval               = 20 * time.Millisecond
	batchSize, payloadBytes       = 6, 500
	onsetDuration, steadyDuration = 10 * time.Second, 6 * time.Second
	// measuredIDCount keeps the concurrent writes to an id few, in which the time to linearize them is exponential.
	measuredIDCount = 600

	// maxLatencyRatio is the most that a slow machine may cost, as a multiple of what a stopped one does.
	maxLatencyRatio = 1.5
	// A stopped leader costs electionTimeout at the onset, less the age of its last heartbeat.
	electionTimeout = 500 * time.Millisecond
	// maxCongestedOnsetRatio replaces maxLatencyRatio at the onset of narrowLink, in whose queue the probes and the handover wait.
	maxCongestedOnsetRatio = 4
)

// measurement describes the requests of one period.
type measurement struct {
	writes, reads     []time.Duration
	leaderChangeCount int
}

func (m *measurement) String() string {
	return fmt.Sprintf("a p99 of %s for writes and %s for reads, with %d leader changes",
		computeP99(m.writes), computeP99(m.reads), m.leaderChangeCount)
}

func computeP99(durations []time.Duration) time.Duration {
	slices.Sort(durations)
	return durations[len(durations)*99/100].Round(100 * time.Microsecond)
}

func addMeasuredProfiles(profiles map[string]profile) map[string]profile {
	profiles["unavailable-shard"] = profile{
		func(s *settings) { adjustForMeasurement(s); s.nodeCount, s.shardCount = 6, 2 }, (*cluster).measureShardOutage,
	}
	profiles["handovers"] = profile{adjustForMeasurement, (*cluster).restartUnderRefusedWrites}
	for name := range slownessCatalog {
		profiles[name] = profile{adjustForMeasurement, func(c *cluster) { c.compareWithStoppedMachine(name) }}
	}
	return profiles
}

func adjustForMeasurement(s *settings) {
	s.nodeCount, s.replicaCount, s.shardCount, s.rateDivisor, s.dimensions = 3, 3, 3, 200, 16
	s.networkLatency, s.syncLatency, s.preemptionProbability = time.Millisecond, time.Millisecond, 0
	s.lagBound, s.replaceAfter, s.changeRetention = 5*time.Second, time.Minute, time.Minute
	s.faultPhaseDuration, s.faultInterval, s.triggerShare = time.Second, time.Hour, 0
	s.hasSmallThresholds, s.usesText, s.usesEvents = false, false, false
}

// compareWithStoppedMachine requires that a leader which becomes slow delays the other nodes' requests little more than
// one that loses its power.
func (c *cluster) compareWithStoppedMachine(slowness string) {
	defer c.suspendFaults()()
	stoppedOnset, stopped := c.measureFault(c.machines[0], cutPower)
	slowOnset, slow := c.measureFault(c.machines[0], slownessCatalog[slowness])
	summary := fmt.Sprintf("the onset had %v when stopped, and %v when slow; later %v, and %v",
		stoppedOnset, slowOnset, stopped, slow)
	c.logEvent("%s", summary)
	onsetRatio := maxLatencyRatio
	if slowness == "slow-narrow-link" {
		onsetRatio = maxCongestedOnsetRatio
	}
	exceeds := func(durations []time.Duration, ratio float64, reference time.Duration) bool {
		return float64(computeP99(durations)) > ratio*float64(reference)
	}
	if exceeds(slowOnset.writes, onsetRatio, max(computeP99(stoppedOnset.writes), electionTimeout)) ||
		exceeds(slow.writes, maxLatencyRatio, computeP99(stopped.writes)) ||
		exceeds(slow.reads, maxLatencyRatio, computeP99(stopped.reads)) || slow.leaderChangeCount > stopped.leaderChangeCount {
		c.failf("a slow machine is worse than a stopped one: %s", summary)
	}
}

// measureFault sends requests to the machines other than victim, which leads a shard when its fault starts.
func (c *cluster) measureFault(victim *machine, start func(*machine) (end func())) (onset, steady *measurement) {
	c.WaitUntilRepaired()
	c.waitForLeadership(victim)
	healthy, ids := c.listMembers(victim), listMeasuredIDs(record.FullRange)
	var requests sync.WaitGroup
	c.sendMeasuredLoad(healthy, ids, 2*time.Second+rand.N(time.Second), &requests)
	c.logEvent("FAULT at %s, with a measured load", victim)
	defer start(victim)()
	defer requests.Wait()
	return c.sendMeasuredLoad(healthy, ids, onsetDuration, &requests), c.sendMeasuredLoad(healthy, ids, steadyDuration, &requests)
}

func (c *cluster) waitForLeadership(m *machine) {
	c.WaitUntil(m.name+" leads a shard", func(context.Context) error {
		for _, shard := range c.GetStatus(m).Shards {
			if shard.Leader == m.name {
				return nil
			}
		}
		return fmt.Errorf("%s leads none", m)
	})
}

func listMeasuredIDs(keyRange record.Range) (ids []string) {
	for i := 0; len(ids) < measuredIDCount; i++ {
		if id := fmt.Sprint("measured-", i); keyRange.Contains(checker.HashID(id)) {
			ids = append(ids, id)
		}
	}
	return ids
}

// sendMeasuredLoad returns after duration. Its result is complete once requests have ended, and includes their retries.
func (c *cluster) sendMeasuredLoad(
	nodes []*machine, ids []string, duration time.Duration, requests *sync.WaitGroup,
) *measurement {
	result := &measurement{}
	c.observeLogLine = func(m *machine, line string) {
		if m == nodes[0] && strings.Contains(line, "the group has a leader") {
			result.leaderChangeCount++
		}
	}
	defer func() { c.observeLogLine = nil }()
	send := func(durations *[]time.Duration, attempt func(context.Context) error) {
		requests.Go(func() {
			start := time.Now()
			c.WaitUntil("a measured request succeeds", attempt)
			*durations = append(*durations, time.Since(start))
		})
	}
	formatID := func(index int) string { return ids[index%measuredIDCount] }
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(requestInterval) {
		node, batch := chooseOne(nodes...), driver.Batch{Key: driver.GenerateToken()}
		var readIDs []string
		for range batchSize {
			c.measuredWriteCount++
			content := checker.Content{Seller: "measured", Payload: driver.GenerateToken() + strings.Repeat("0", payloadBytes)}
			batch.Writes = append(batch.Writes, &checker.Write{Kind: checker.Put, ID: formatID(c.measuredWriteCount), Content: content})
			readIDs = append(readIDs, formatID(c.measuredWriteCount+measuredIDCount/2))
		}
		send(&result.writes, func(ctx context.Context) error { return batch.SendUnsettled(ctx, node) })
		send(&result.reads, func(ctx context.Context) error { return driver.ConvertCall(node.client.Read(ctx, readIDs).Call) })
	}
	return result
}
