package purge

import (
	"context"
	"maps"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/control/routing"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

const (
	pollInterval     = 100 * time.Millisecond
	progressInterval = time.Second
	// minStepInterval keeps a shard that returns without progress from being polled in a loop.
	minStepInterval = 5 * time.Millisecond
)

// jobPhase identifies one run of a job. Canceling starts a new run.
type jobPhase struct {
	id    uint64
	state metadata.PurgeState
}

// superviseJobs keeps one goroutine for each active job while this node leads.
func (m *Manager) superviseJobs(ctx context.Context) {
	runs := map[jobPhase]context.CancelFunc{}
	for concurrent.WaitForTick(ctx, pollInterval) {
		active := map[jobPhase]metadata.Purge{}
		state := m.cluster.GetState()
		if state != nil && m.cluster.IsLeader() {
			for _, job := range state.Purges {
				if isActive(&job) {
					active[jobPhase{job.ID, job.State}] = job
				}
			}
		}
		for phase, cancel := range runs {
			if _, found := active[phase]; !found {
				cancel()
				delete(runs, phase)
			}
		}
		for phase, job := range active {
			if runs[phase] == nil {
				runs[phase] = m.startJob(ctx, state, job)
			}
		}
	}
}

func (m *Manager) startJob(ctx context.Context, state *metadata.State, job metadata.Purge) context.CancelFunc {
	ctx, cancel := context.WithCancel(ctx)
	m.tasks.Start(func(context.Context) {
		for {
			_, err := m.runJob(ctx, state, job)
			if err == nil || ctx.Err() != nil {
				return
			}
			m.logger.Warn(job.GetKind()+" interrupted; resuming", job.GetKind()+"_id", job.ID, "error", err)
			concurrent.Sleep(ctx, progressInterval)
		}
	})
	return cancel
}

// progress holds each shard's latest counts under the start of its range. A split
// leaves the counts with the lower half, which has the same start.
type progress struct {
	mutex     sync.Mutex
	responses map[uint64]*peerpb.StepPurgeResponse
	// shortages has the error of each shard whose last step lacked memory or disk space.
	shortages map[uint64]string
	// endedRanges has the ranges in which the job has ended, in key order.
	endedRanges []record.Range
}

// findEndedRange returns the number of endedRanges that start at or before hash. It requires mutex.
func (p *progress) findEndedRange(hash uint64) int {
	return sort.Search(len(p.endedRanges), func(i int) bool { return p.endedRanges[i].First > hash })
}

func (p *progress) recordEnd(keyRange record.Range) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.endedRanges = slices.Insert(p.endedRanges, p.findEndedRange(keyRange.First), keyRange)
}

func (p *progress) hasEnded(keyRange record.Range) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	count := p.findEndedRange(keyRange.First)
	return count > 0 && p.endedRanges[count-1].Covers(keyRange)
}

// recordRefusal takes the refusal of a step, which may be nil. Other errors than a shortage do not show that it has ended.
func (p *progress) recordRefusal(keyRange record.Range, refusal *peerpb.Refusal) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if refusal == nil {
		delete(p.shortages, keyRange.First)
	} else if refusal.GetError().GetCode() == apierror.CapacityExceeded {
		p.shortages[keyRange.First] = refusal.GetError().GetMessage()
	}
}

// describeShortage returns the number of shards that lack space, and the error of the first.
func (p *progress) describeShortage() (shardCount int, cause string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.shortages) == 0 {
		return 0, ""
	}
	return len(p.shortages), p.shortages[slices.Min(slices.Collect(maps.Keys(p.shortages)))]
}

func (p *progress) setCounts(keyRange record.Range, response *peerpb.StepPurgeResponse) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.responses[keyRange.First] = response
}

func (p *progress) sumCounts() (deletedCount, failedCount uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, response := range p.responses {
		deletedCount, failedCount = deletedCount+response.DeletedCount, failedCount+response.FailedCount
	}
	return deletedCount, failedCount
}

// runJob steps every shard until the job has ended there, then records its final
// state and count. Several nodes may run one job at once. state must list job.
func (m *Manager) runJob(ctx context.Context, state *metadata.State, job metadata.Purge) (*metadata.State, error) {
	counts := &progress{responses: map[uint64]*peerpb.StepPurgeResponse{}, shortages: map[uint64]string{}}
	defer m.obstacles.addRun(counts, job)()
	reportContext, stopReports := context.WithCancel(ctx)
	var reporter sync.WaitGroup
	reporter.Go(func() { m.recordProgress(reportContext, job, counts) })
	err := m.stepShards(ctx, state, job, counts)
	stopReports()
	reporter.Wait()
	if err != nil {
		return nil, err
	}
	return m.updateActiveJob(ctx, job.ID, func(stored *metadata.Purge) {
		if stored.State == metadata.PurgeCanceling {
			stored.State = metadata.PurgeCanceled
		} else {
			stored.State = metadata.PurgeDone
		}
		stored.DeletedCount, stored.FailedCount = counts.sumCounts()
		stored.Filter, stored.Patch = nil, nil
	})
}

// listEarlierActiveIDs returns peerpb.StepPurgeRequest.EarlierActiveIds for the job id.
func listEarlierActiveIDs(state *metadata.State, id uint64) (ids []uint64) {
	for _, job := range state.Purges {
		if job.ID < id && isActive(&job) && state.IsActive(version.RetainedJobs) {
			ids = append(ids, job.ID)
		}
	}
	return ids
}

func (m *Manager) stepShards(ctx context.Context, state *metadata.State, job metadata.Purge, counts *progress) error {
	earlierActiveIDs, predecessorIDs := listEarlierActiveIDs(state, job.ID), listPredecessorIDs(state, &job)
	step := func(ctx context.Context, client peerpb.DataClient, keyRange record.Range) (bool, *peerpb.Refusal, error) {
		start := time.Now()
		response, err := client.StepPurge(ctx, &peerpb.StepPurgeRequest{
			Range: peerpb.NewRange(keyRange), PurgeId: job.ID, Filter: job.Filter, Cancel: job.State == metadata.PurgeCanceling,
			Patch: job.Patch, EarlierActiveIds: earlierActiveIDs,
		})
		// A step may be refused after it has deleted records.
		if response.GetDeletedCount()+response.GetFailedCount() > 0 {
			counts.setCounts(keyRange, response)
		}
		if err == nil {
			counts.recordRefusal(keyRange, response.Refusal)
		}
		if err != nil || response.Refusal != nil {
			return false, response.GetRefusal(), err
		}
		if response.Done {
			counts.recordEnd(keyRange)
		} else {
			concurrent.Sleep(ctx, minStepInterval-time.Since(start))
		}
		return response.Done, nil, nil
	}
	weight := computeStepWeight(len(job.Filter)+len(job.Patch), len(m.cluster.GetState().Nodes))
	limit := routing.StepLimit{Semaphore: m.stepFilterBytes, Weight: weight, MustWait: func(keyRange record.Range) bool {
		return slices.ContainsFunc(predecessorIDs, func(id uint64) bool { return !m.hasJobEnded(id, keyRange) })
	}}
	return m.router.StepShardsWithin(ctx, limit, record.FullRange, step, func(cause *apierror.Error) bool {
		return cause.Code != apierror.InvalidArgument
	})
}

// computeStepWeight also bounds the number of steps of all jobs. Each takes memory, and may exceed
// its shard's admission window by one batch, although the shards of a node share one index.
func computeStepWeight(filterBytes, nodeCount int) int64 {
	const stepsPerNode, minStepCount, maxStepCount = 8, 32, 256
	stepCount := min(max(stepsPerNode*nodeCount, minStepCount), maxStepCount)
	return int64(min(max(filterBytes, maxStepFilterBytes/stepCount), maxStepFilterBytes))
}

// computeProgressInterval grows with the nodes and the active jobs, because each
// update sends all of the metadata to every node. See journal/large-runs.md.
func computeProgressInterval(state *metadata.State) time.Duration {
	const nodesPerInterval, maxIntervalCount = 20, 30
	copyCount := 0
	for i := range state.Purges {
		if isActive(&state.Purges[i]) {
			copyCount += len(state.Nodes)
		}
	}
	return time.Duration(min(max(copyCount/nodesPerInterval, 1), maxIntervalCount)) * progressInterval
}

// recordProgress stores the deleted count whenever it has grown, until ctx ends.
func (m *Manager) recordProgress(ctx context.Context, job metadata.Purge, counts *progress) {
	for recorded := job.DeletedCount; concurrent.Sleep(ctx, computeProgressInterval(m.cluster.GetState())); {
		count, failedCount := counts.sumCounts()
		if count <= recorded {
			continue
		}
		_, err := m.updateActiveJob(ctx, job.ID, func(stored *metadata.Purge) {
			stored.DeletedCount, stored.FailedCount = max(stored.DeletedCount, count), max(stored.FailedCount, failedCount)
		})
		if err == nil {
			recorded = count
		} else if ctx.Err() == nil {
			m.logger.Warn("cannot record purge progress", "purge_id", job.ID, "error", err)
		}
	}
}
