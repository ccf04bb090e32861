package shard

import (
	"cmp"
	"errors"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/index/builder"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
)

var errElasticMemory = errors.New("elastic writes get only half of the proposal memory")

// Reports is the latest news from the members of a shard.
type Reports struct {
	Replicas   []admission.Report
	VoterCount int
}

// SetReports replaces the reports by which this replica admits writes while it leads. It does not retain them.
func (r *Replica) SetReports(reports Reports) {
	p := &r.proposer
	p.mutex.Lock()
	defer p.mutex.Unlock()
	leader := r.getLeaderStateLocked()
	leader.IsFollower = !r.GetRaftStatus().IsLeader
	p.controller.Update(time.Now(), leader, reports.Replicas, reports.VoterCount)
	if !p.waiting.IsEmpty() {
		r.scheduleDecisionLocked(time.Now())
	}
}

func (r *Replica) setSharedWindow(window *admission.SharedWindow) {
	r.proposer.mutex.Lock()
	defer r.proposer.mutex.Unlock()
	r.proposer.controller.SetSharedWindow(window)
}

// HasServingReport reports whether the latest reports name a replica that serves.
func (r *Replica) HasServingReport() bool {
	r.proposer.mutex.Lock()
	defer r.proposer.mutex.Unlock()
	return r.proposer.controller.GetPolicy().HasServingReplica
}

// GetReportedWeight returns the weight that a majority has indexed, by the latest reports.
func (r *Replica) GetReportedWeight() uint64 {
	r.proposer.mutex.Lock()
	defer r.proposer.mutex.Unlock()
	return r.proposer.controller.GetPolicy().IndexedWeight
}

// IsRestoring reports whether the cluster is reserved for a restore, and so refuses clients' writes.
func (s *Set) IsRestoring() bool { return s.config.CheckWritable() != nil }

// RecordRead notes that the node serves reads, to which writes yield.
func (s *Set) RecordRead() {
	const resolution = 100 * time.Millisecond
	if time.Since(*s.lastRead.Load()) > resolution {
		s.lastRead.Store(new(time.Now()))
	}
}

// HasRecentRead reports whether the node serves reads.
func (s *Set) HasRecentRead() bool { return time.Since(*s.lastRead.Load()) < admission.IdleInterval }

// GetApplyDelay returns how long the node's reads wait for apply, or 0 if it serves none.
func (s *Set) GetApplyDelay() (delay time.Duration) {
	if now := time.Now(); s.HasRecentRead() {
		for _, replica := range s.List() {
			delay = max(delay, replica.applyDelay.GetDelay(now))
		}
	}
	return delay
}

// Propose submits command for admission and then for the log. It blocks only to read stored records.
// Proposal.Wait returns a refusal.
func (r *Replica) Propose(command statemachine.Command, elastic bool) *Proposal {
	defer r.ProposeQueued()
	return r.Submit(command, elastic)
}

// Submit is Propose for one of several commands that should share an entry. ProposeQueued must follow the last.
func (r *Replica) Submit(command statemachine.Command, elastic bool) *Proposal {
	proposal := &Proposal{command: command, done: make(chan struct{}), submittedAt: time.Now()}
	proposal.request = admission.Request{Elastic: elastic}
	proposal.request.HasDelete, proposal.request.IsDeleteOnly = statemachine.FindDeletes(command)
	// The reservation also bounds the commands that wait for admission.
	if err := r.reserveProposal(proposal); err != nil {
		r.set.config.OnRefusal("proposal_memory")
		proposal.err = apierror.NewOverloaded(admission.BacklogRetryDelay, "shard %d: %v", r.id, err)
		close(proposal.done)
		return proposal
	}
	config := &r.set.config
	cost, err := statemachine.EstimateCost(command, config.Builder.GetSchema(), config.Store, config.Builder.HasCostlyKeywords())
	if err != nil {
		r.finishProposal(proposal, apierror.New(apierror.Unavailable, "shard %d could not read a stored record: %v", r.id, err))
		return proposal
	}
	r.set.graphWork.MovePlainWork(command, config.Builder.GetSchema(), &cost)
	proposal.request.Cost = cost
	p := &r.proposer
	p.mutex.Lock()
	now := time.Now()
	decision := p.waiting.Submit(now, proposal, proposal.request, r.decideLocked)
	if decision.Action == admission.Wait {
		r.waitForReportsLocked(now.Add(decision.Delay))
	}
	p.mutex.Unlock()
	return proposal
}

// reserveProposal leaves half of the budget to the writes that are not elastic.
func (r *Replica) reserveProposal(proposal *Proposal) error {
	budget := r.set.config.Proposals
	if proposal.request.Elastic && budget.Used() > budget.Limit()/2 {
		return errElasticMemory
	}
	return budget.TryReserve(proposal.getMemoryBytes())
}

// decideWaiting repeats the decision about the waiting commands.
func (r *Replica) decideWaiting() {
	p := &r.proposer
	p.mutex.Lock()
	p.nextDecisionAt = time.Time{}
	now := time.Now()
	if delay := p.waiting.DecideAll(now, r.decideLocked); !p.waiting.IsEmpty() {
		r.waitForReportsLocked(now.Add(delay))
	}
	p.mutex.Unlock()
	r.ProposeQueued()
}

// decideLocked queues proposal for the log, fails it, or tells it to wait.
func (r *Replica) decideLocked(proposal *Proposal, request admission.Request) admission.Decision {
	if failure := cmp.Or(r.checkPreconditionsLocked(proposal.command), r.checkEntrySizeLocked(proposal)); failure != nil {
		r.finishProposal(proposal, failure)
		return admission.Decision{Action: admission.Refuse}
	}
	p := &r.proposer
	// The last records of a backup belong to few shards, so one record may exceed its shard's share of the free memory.
	if restore, isRestore := proposal.command.(*statemachine.Restore); isRestore && restore.HasSingleRecord() {
		request.MemoryBytes = min(request.MemoryBytes, p.controller.GetPolicy().Memory.KeywordBytes)
	}
	decision := p.controller.Decide(time.Now(), r.getLeaderStateLocked(), request)
	switch decision.Action {
	case admission.Admit:
		proposal.shortage, proposal.request = decision.Shortage, request
		p.queue = append(p.queue, proposal)
		p.pendingCost = p.pendingCost.Add(request.Cost)
	case admission.Wait:
	case admission.Refuse:
		r.finishProposal(proposal, r.convertRefusal(decision))
	}
	return decision
}

// checkEntrySizeLocked refuses a command whose entry would wait for disk space, and so stop all others. Admission refuses
// the writes without a delete anyway. If a majority has space, the wait instead moves the leadership there.
func (r *Replica) checkEntrySizeLocked(proposal *Proposal) *apierror.Error {
	size, maxSize := proposal.command.GetSize(), r.set.config.Disk.GetMaxEntryBytes()
	if size <= maxSize || !proposal.request.HasDelete || uint64(size) <= r.proposer.controller.GetPolicy().DiskWindow {
		return nil
	}
	return apierror.New(apierror.Unavailable,
		"shard %d: the leader's full disk takes entries of at most %d bytes, and this one has %d; send smaller batches",
		r.id, maxSize, size)
}

// checkPreconditionsLocked returns why this replica cannot log command at any load.
func (r *Replica) checkPreconditionsLocked(command statemachine.Command) *apierror.Error {
	if !r.GetRaftStatus().IsLeader {
		return r.convertProposalError(replica.ErrNotLeader)
	}
	if err := r.checkContent(); err != nil {
		return apierror.New(apierror.Unavailable, "shard %d: %v", r.id, err)
	}
	if r.set.config.Disk.IsExhausted() {
		return apierror.New(apierror.Unavailable, "shard %d: %s", r.id, apierror.FullLeaderDiskMessage)
	}
	// Under the mutex, a write is either refused or queued before the commands of a restore that this node has confirmed.
	if _, isWrite := command.(*statemachine.Write); isWrite {
		if err := r.set.config.CheckWritable(); err != nil {
			return apierror.From(err, apierror.Unavailable)
		}
	}
	// The coordinator has learned of the finalization before this node.
	if version.Version(statemachine.GetRequiredVersion(command)) > r.set.config.VersionGate.GetVersion() {
		return apierror.New(apierror.Unavailable, "shard %d: the leader has yet to learn that the upgrade is finalized", r.id)
	}
	return nil
}

func (r *Replica) getLeaderStateLocked() admission.LeaderState {
	return admission.LeaderState{
		AppliedWeight: r.GetState().Weight, Pending: r.proposer.pendingCost,
		ApplyRate: r.GetApplyRate(), LastRead: *r.set.lastRead.Load(), LagBound: r.set.config.LagBound,
	}
}

// waitForReportsLocked asks for new reports. decideWaiting runs when they arrive, and no later than due.
func (r *Replica) waitForReportsLocked(due time.Time) {
	r.scheduleDecisionLocked(due)
	concurrent.Signal(r.set.reportDemand)
}

// GetReportDemand returns a channel that is signaled while a write waits for admission.
func (s *Set) GetReportDemand() <-chan struct{} { return s.reportDemand }

// HasWaitingWrite reports whether a write waits for admission.
func (r *Replica) HasWaitingWrite() bool {
	r.proposer.mutex.Lock()
	defer r.proposer.mutex.Unlock()
	return !r.proposer.waiting.IsEmpty()
}

// scheduleDecisionLocked makes decideWaiting run no later than due.
func (r *Replica) scheduleDecisionLocked(due time.Time) {
	p := &r.proposer
	if p.nextDecisionAt.IsZero() || due.Before(p.nextDecisionAt) {
		p.nextDecisionAt = due
		p.decisionTimer = resetTimer(p.decisionTimer, time.Until(due), r.decideWaiting)
	}
}

func (r *Replica) convertRefusal(decision admission.Decision) *apierror.Error {
	switch decision.Reason {
	case admission.IndexFull:
		return apierror.New(apierror.CapacityExceeded, "shard %d accepts only requests that consist of deletes: %v",
			r.id, builder.ErrIndexFull).WithReason(lagboundv1.ErrorReason_ERROR_REASON_INDEX_FULL)
	case admission.DiskFull:
		return statemachine.NewDiskFullError(r.id)
	case admission.ReadDelay:
		r.set.config.OnRefusal(string(decision.Reason))
		return apierror.NewOverloaded(decision.Delay,
			"shard %d is refusing writes to leave processors to its reads (%s)", r.id, decision.Reason)
	default:
		config := &r.set.config
		config.OnRefusal(string(decision.Reason))
		return apierror.NewOverloaded(decision.Delay, "shard %d is refusing writes to hold its lag bound of %s (%s)",
			r.id, config.LagBound, decision.Reason)
	}
}
