package coordinator

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/control/routing"
)

// journal/turns-by-load.md has the measurements behind these constants.
const (
	// minTurnCoverSize is the least number of nodes that a query must ask for turns to save anything.
	minTurnCoverSize = 5
	// The turns of batches double from minTurnDuration to maxTurnDuration.
	minTurnDuration, maxTurnDuration = 3 * time.Millisecond, 12 * time.Millisecond
	// minBatchSize is the number of queries per turn from which a batch saves more than their forwarding costs.
	// It is above what a lone caller can cause. Turns continue down to half of it.
	minBatchSize = 6
	// Turns grow from highProcessorUse on, and shrink below lowProcessorUse.
	highProcessorUse, lowProcessorUse = 0.85, 0.7
	// Each batch costs the average node about cpuTimePerBatch for its messages, barriers and wake-ups.
	// Longer batches relieve the processors only while that is minBatchOverhead of the node's CPU time.
	cpuTimePerBatch, minBatchOverhead = 500 * time.Microsecond, 0.05
	// A turn shrinks once it has been needless for minHoldTime, in which the clients have learned of the last change.
	// If it has to grow again within relapseWindow, it next stays holdTimeFactor times as long.
	minHoldTime, maxHoldTime, relapseWindow = 2 * time.Second, 512 * time.Second, 10 * time.Second
	holdTimeFactor                          = 4
)

func canTakeTurns(state *metadata.State) bool {
	return min(len(state.Shards), len(state.Nodes)/max(1, state.ReplicaCount)) >= minTurnCoverSize
}

// clusterLoad is what the turns depend on. A single slow or busy machine changes none of it.
type clusterLoad struct {
	// processorUse is that of the median voter of the busiest shard, because every query needs every shard.
	processorUse float64
	// queueDelay is that of the median node.
	queueDelay time.Duration
	// queryRate is the index queries per second of all nodes.
	queryRate float64
	// usedCores is the CPU time per second of the median node's process.
	usedCores float64
}

func computeClusterLoad(shards []routing.Shard, reports nodeReports) (load clusterLoad) {
	var delays []time.Duration
	var usedCores []float64
	for _, report := range reports {
		if own := report.GetLoad(); own != nil {
			delays = append(delays, time.Duration(own.QueueDelayUs)*time.Microsecond)
			usedCores = append(usedCores, float64(own.UsedCores))
			load.queryRate += float64(own.QueryRate)
		}
	}
	if len(delays) == 0 {
		return load
	}
	load.queueDelay, load.usedCores = computeUpperMedian(delays), computeUpperMedian(usedCores)
	load.queryRate *= float64(len(reports)) / float64(len(delays)) // Nodes of release 0.6.0 report no load.
	for _, shard := range shards {
		var uses []float64
		for _, voter := range shard.Voters {
			if own := reports[voter].GetLoad(); own != nil {
				uses = append(uses, float64(own.ProcessorUse))
			}
		}
		load.processorUse = max(load.processorUse, computeUpperMedian(uses))
	}
	return load
}

// computeUpperMedian sorts values, and returns 0 if there are none.
func computeUpperMedian[T cmp.Ordered](values []T) (median T) {
	if slices.Sort(values); len(values) > 0 {
		median = values[len(values)/2]
	}
	return median
}

// isBatchFull reports whether turns of duration have enough queries. Turns up to current, which are in use, need half.
func (l clusterLoad) isBatchFull(duration, current time.Duration) bool {
	batchSize := l.queryRate * duration.Seconds()
	return batchSize >= minBatchSize || duration <= current && batchSize >= minBatchSize/2
}

// hasBatchOverhead reports whether turns longer than duration would save CPU time that matters.
func (l clusterLoad) hasBatchOverhead(duration time.Duration) bool {
	return float64(cpuTimePerBatch)/float64(computeBatchDuration(duration)) >= minBatchOverhead*l.usedCores
}

// turnPlanner chooses the shortest turn with which processors and network keep up. A batch makes its queries wait
// in order to save packets, which pays only where they would otherwise wait in queues. No input grows with the turn.
// The batches of minTurnDuration cost so little that they need no other cause than enough queries.
type turnPlanner struct {
	mutex sync.Mutex
	// duration is 0 while there are no batches.
	duration time.Duration
	// neededAt is when duration last changed, or was found necessary. shrunkAt is zero once it has grown since.
	neededAt, shrunkAt time.Time
	// failedDuration was last found too short, at failedRate. At about that rate, it returns only after holdTime.
	failedDuration, holdTime time.Duration
	failedRate               float64
}

func (p *turnPlanner) getDuration() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.duration
}

// adoptDuration lets this node continue from the turns of another, in case it comes to announce them.
func (p *turnPlanner) adoptDuration(now time.Time, duration time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.duration, p.neededAt = duration, now
}

// update takes about one load a second, and reports whether the duration has changed.
func (p *turnPlanner) update(now time.Time, load clusterLoad) (isChanged bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	longer := min(max(2*p.duration, minTurnDuration), maxTurnDuration)
	for longer < maxTurnDuration && !load.isBatchFull(longer, 0) {
		longer = min(2*longer, maxTurnDuration)
	}
	shorter := p.duration / 2
	if shorter < minTurnDuration || !load.isBatchFull(shorter, p.duration) {
		shorter = 0
	}
	holdTime := minHoldTime
	if shorter <= p.failedDuration && load.queryRate >= p.failedRate*2/3 {
		holdTime = max(holdTime, p.holdTime)
	}
	isOverloaded := load.processorUse >= highProcessorUse && load.hasBatchOverhead(p.duration) || load.queueDelay >= longer
	isBusy := load.processorUse >= lowProcessorUse && load.hasBatchOverhead(shorter) || load.queueDelay >= p.duration/2
	previous := p.duration
	switch {
	case longer > p.duration && load.isBatchFull(longer, 0) && (isOverloaded || longer == minTurnDuration):
		if now.Sub(p.shrunkAt) < relapseWindow {
			p.holdTime = min(holdTimeFactor*max(p.holdTime, minHoldTime), maxHoldTime)
			p.failedDuration, p.failedRate = p.duration, load.queryRate
		} else if !p.shrunkAt.IsZero() {
			p.holdTime = 0
		}
		p.duration, p.shrunkAt = longer, time.Time{}
	case p.duration == 0:
	case load.isBatchFull(p.duration, p.duration) && (isBusy || p.duration == minTurnDuration):
	case now.Sub(p.neededAt) < holdTime:
		return false
	default:
		p.duration, p.shrunkAt = shorter, now
	}
	p.neededAt = now
	return p.duration != previous
}

// planTurns takes the current reports of all nodes. If most are missing, an overload may be the cause, so it changes nothing.
func (c *Coordinator) planTurns(table *routing.Table, reports nodeReports) {
	if !canTakeTurns(table.State) || 2*len(reports) <= len(table.State.Nodes) {
		return
	}
	if load := computeClusterLoad(table.Shards, reports); c.turnPlanner.update(time.Now(), load) {
		c.logger.Info("changed the turn for which index queries are batched", "turn", c.turnPlanner.getDuration(),
			"processor_percent", int(100*load.processorUse), "queue_delay", load.queueDelay, "query_rate", int(load.queryRate))
	}
}

// getPlannedTurnDuration returns the turn that nodes follow, or 0 while they forward no queries.
func (c *Coordinator) getPlannedTurnDuration(state *metadata.State) time.Duration {
	switch {
	case !canTakeTurns(state):
		return 0
	case failpoint.ForwardsEveryQuery:
		return minTurnDuration
	}
	return c.turnPlanner.getDuration()
}

// getClientTurnDuration returns 0 only for a cluster that is too small for turns. They cost a client nothing, they
// spread its queries over all leaders, and they let a sudden load form batches before any turn is planned.
func (c *Coordinator) getClientTurnDuration(state *metadata.State) time.Duration {
	if !canTakeTurns(state) {
		return 0
	}
	return max(c.getPlannedTurnDuration(state), minTurnDuration)
}

// CountIndexQueries returns how many searches, queries and counts this node has coordinated.
func (c *Coordinator) CountIndexQueries() uint64 { return c.indexQueryCount.Load() }
