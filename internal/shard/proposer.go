package shard

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/builder"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
)

const (
	// An entry costs a sync and two frames on each replica, whatever its size. So
	// while one is uncommitted or unapplied, commands wait and then share the next,
	// unless they amount to pipelinedBytes or its commit outlasts pipelineDelay.
	pipelineDelay      = 3 * time.Millisecond
	pipelinedBytes     = 32 << 10
	maxEntriesInFlight = 3
	// After an entry of several commands, the next waits for a multiple of
	// entryInterval on the wall clock. Shards that do so together share syncs and
	// frames. A single writer never waits, and a clock error costs only that sharing.
	entryInterval = 2 * time.Millisecond
	maxEntryBytes = 256 << 10
	// maxApplyBacklog bounds the time that an admitted write waits to be applied.
	maxApplyBacklog = 400 * time.Millisecond
	backlogRetry    = 50 * time.Millisecond
	// proposalCopies counts a command's encodings in memory: the request and the entry.
	proposalCopies = 2
)

// Proposal is a command that was admitted.
type Proposal struct {
	command statemachine.Command
	// allowsKeywords is set if the admission reserved memory for new keyword values.
	allowsKeywords bool
	done           chan struct{}
	result         statemachine.Result
	err            *apierror.Error
}

// Wait returns the command's result once it is applied on this replica.
func (p *Proposal) Wait(ctx context.Context) (statemachine.Result, *apierror.Error) {
	select {
	case <-p.done:
		return p.result, p.err
	case <-ctx.Done():
		return statemachine.Result{}, apierror.New(apierror.OutcomeUnknown, "the write was logged, but the request ended before it committed: %v", ctx.Err())
	}
}

// proposer is the leader's queue of admitted commands.
type proposer struct {
	// orderMutex logs entries in the order of their headers' times, and is taken before
	// mutex. An idle period that is logged late would age the results of later entries.
	orderMutex sync.Mutex

	mutex sync.Mutex
	gate  admission.Gate
	queue []*Proposal
	// pendingWeight sums the commands that are queued or in flight.
	pendingWeight uint64
	inFlightCount int
	queuedBytes   int
	// nextEntryAt is when a small entry may be proposed. timer fires then.
	nextEntryAt time.Time
	timer       *time.Timer
	// lastTerm and lastTime are those of the previous entry.
	lastTerm uint64
	lastTime time.Time
}

// SetPolicy replaces the policy that admits writes while this replica leads.
func (r *Replica) SetPolicy(policy admission.Policy) {
	r.proposer.mutex.Lock()
	defer r.proposer.mutex.Unlock()
	// Commands that are already queued still need a limit.
	if policy.RecordLimit == 0 {
		policy.RecordLimit = r.proposer.gate.Policy.RecordLimit
	}
	r.proposer.gate.Policy = policy
}

// HasServingPolicy reports whether the policy knows of a replica that serves.
func (r *Replica) HasServingPolicy() bool {
	r.proposer.mutex.Lock()
	defer r.proposer.mutex.Unlock()
	return r.proposer.gate.Policy.HasServingReplica
}

// Propose admits command and queues it for the log. After an error the command
// is certainly not applied.
func (r *Replica) Propose(command statemachine.Command, elastic bool) (*Proposal, *apierror.Error) {
	if !r.GetRaftStatus().IsLeader {
		return nil, r.convertProposalError(replica.ErrNotLeader)
	}
	if err := r.checkContent(); err != nil {
		return nil, apierror.New(apierror.Unavailable, "shard %d: %v", r.id, err)
	}
	proposal := &Proposal{command: command, done: make(chan struct{})}
	if failure := r.enqueue(proposal, elastic); failure != nil {
		return nil, failure
	}
	r.proposeQueued()
	return proposal, nil
}

// ShouldWaitForKeywordMemory applies the policy's method of that name to command.
func (r *Replica) ShouldWaitForKeywordMemory(command statemachine.Command) bool {
	r.proposer.mutex.Lock()
	defer r.proposer.mutex.Unlock()
	return r.proposer.gate.Policy.ShouldWaitForKeywordMemory(r.newAdmissionRequestLocked(command, false))
}

func (r *Replica) newAdmissionRequestLocked(command statemachine.Command, elastic bool) admission.Request {
	request := admission.Request{
		AdmittedWeight: r.GetState().Weight + r.proposer.pendingWeight, Weight: command.GetWeight(), Elastic: elastic, IsDeleteOnly: statemachine.IsDeleteOnly(command),
	}
	if request.Weight > r.proposer.gate.Policy.KeywordWindow {
		request.KeywordBytes = statemachine.SumKeywordCosts(command, index.GetKeywordCost)
	}
	return request
}

func (r *Replica) enqueue(proposal *Proposal, elastic bool) *apierror.Error {
	p, config := &r.proposer, &r.set.config
	weight, size := proposal.command.GetWeight(), int64(proposalCopies*proposal.command.GetSize())
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// Under the mutex, a write is either refused or queued before the commands of a restore that this node has confirmed.
	if _, isWrite := proposal.command.(*statemachine.Write); isWrite {
		if err := config.CheckWritable(); err != nil {
			return apierror.From(err, apierror.Unavailable)
		}
	}
	if required := statemachine.GetRequiredVersion(proposal.command); required > max(p.gate.Policy.EntryVersion, 1) {
		return apierror.New(apierror.Unavailable, "shard %d: the request needs log entry version %d, which not every replica "+
			"is known to support: finish upgrading the nodes", r.id, required)
	}
	if weight > 0 && float64(p.pendingWeight) > r.GetApplyRate()*maxApplyBacklog.Seconds() {
		config.OnRefusal("apply_backlog")
		return apierror.NewOverloaded(backlogRetry, "shard %d has more than %s of writes waiting to be applied", r.id, maxApplyBacklog)
	}
	if err := config.Proposals.TryReserve(size); err != nil {
		config.OnRefusal("proposal_memory")
		return apierror.NewOverloaded(backlogRetry, "shard %d: %v", r.id, err)
	}
	request := r.newAdmissionRequestLocked(proposal.command, elastic)
	if weight > 0 {
		if reason, delay := p.gate.Admit(time.Now(), request); reason != admission.Admitted {
			config.Proposals.Release(size)
			if reason == admission.IndexFull {
				return apierror.New(apierror.CapacityExceeded, "shard %d accepts only requests that consist of deletes: %v", r.id, builder.ErrIndexFull)
			}
			config.OnRefusal(string(reason))
			return apierror.NewOverloaded(delay, "shard %d is refusing writes to hold its lag bound of %s (%s)", r.id, config.LagBound, reason)
		}
	}
	proposal.allowsKeywords = p.gate.Policy.AllowsKeywords(request)
	p.queue = append(p.queue, proposal)
	p.pendingWeight += weight
	p.queuedBytes += proposal.command.GetSize()
	return nil
}

// proposeQueued proposes entries while there is room in flight.
func (r *Replica) proposeQueued() {
	r.proposer.orderMutex.Lock()
	defer r.proposer.orderMutex.Unlock()
	for {
		header, proposals := r.dequeueEntry()
		if len(proposals) == 0 {
			return
		}
		group := r.getGroup()
		if group == nil {
			r.completeEntry(proposals, nil, replica.ErrNotLeader)
			continue
		}
		commands := make([]statemachine.Command, len(proposals))
		for i, proposal := range proposals {
			commands[i] = proposal.command
		}
		entry := statemachine.EncodeEntry(header, commands)
		group.ProposeWithMembers(entry, listChildMembers(commands[0]), func(result any, err error) {
			if r.completeEntry(proposals, result, err) {
				go r.proposeQueued()
			}
		})
	}
}

// scheduleEntryLocked reports whether an entry is due now. Otherwise the timer or
// the completion of an entry proposes the queued commands later.
func (r *Replica) scheduleEntryLocked() bool {
	p := &r.proposer
	if len(p.queue) == 0 || p.inFlightCount >= maxEntriesInFlight {
		return false
	}
	delay := time.Until(p.nextEntryAt)
	if p.inFlightCount > 0 {
		delay = max(delay, pipelineDelay-time.Since(p.lastTime))
	}
	if delay <= 0 || p.queuedBytes >= pipelinedBytes {
		return true
	}
	if p.timer == nil {
		p.timer = time.AfterFunc(delay, r.proposeQueued)
	} else {
		p.timer.Reset(delay)
	}
	return false
}

func (r *Replica) dequeueEntry() (header statemachine.Header, proposals []*Proposal) {
	p := &r.proposer
	header.Term = r.GetRaftStatus().Term
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !r.scheduleEntryLocked() {
		return header, nil
	}
	count, size := 1, p.queue[0].command.GetSize()
	for ; count < len(p.queue) && !statemachine.IsExclusive(p.queue[0].command); count++ {
		next := p.queue[count].command
		if size += next.GetSize(); size > maxEntryBytes || statemachine.IsExclusive(next) || p.queue[count].allowsKeywords != p.queue[0].allowsKeywords {
			break
		}
	}
	proposals = append(proposals, p.queue[:count]...)
	clear(p.queue[:count])
	p.queue = p.queue[count:]
	p.inFlightCount++
	for _, proposal := range proposals {
		p.queuedBytes -= proposal.command.GetSize()
	}
	if now := time.Now(); count > 1 {
		p.nextEntryAt = now.Add(entryInterval - time.Duration(now.UnixNano())%entryInterval)
	}

	if header.Term != p.lastTerm {
		p.lastTerm, p.lastTime = header.Term, time.Now()
	}
	elapsed := time.Since(p.lastTime).Truncate(time.Millisecond)
	p.lastTime, header.ElapsedMillis = p.lastTime.Add(elapsed), uint64(elapsed.Milliseconds())
	policy := &p.gate.Policy
	header.RecordLimit, header.KeywordsFull, header.DiskFull = policy.RecordLimit, !proposals[0].allowsKeywords, policy.DiskFull
	header.Version = policy.EntryVersion
	return header, proposals
}

// completeEntry delivers an entry's results, and reports whether commands are queued.
func (r *Replica) completeEntry(proposals []*Proposal, result any, err error) bool {
	results, _ := result.([]statemachine.Result)
	if err == nil && (len(results) != len(proposals) || r.checkContent() != nil) {
		err = replica.ErrOutcomeUnknown
	}
	p := &r.proposer
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for i, proposal := range proposals {
		if err != nil {
			proposal.err = r.convertProposalError(err)
		} else {
			proposal.result = results[i]
		}
		p.pendingWeight -= proposal.command.GetWeight()
		r.set.config.Proposals.Release(int64(proposalCopies * proposal.command.GetSize()))
		close(proposal.done)
	}
	p.inFlightCount--
	return len(p.queue) > 0
}

func (r *Replica) convertProposalError(err error) *apierror.Error {
	switch {
	case errors.Is(err, replica.ErrNotLeader):
		return apierror.New(apierror.Unavailable, "this node does not lead shard %d", r.id)
	case errors.Is(err, replica.ErrBacklogFull):
		r.set.config.OnRefusal("log_backlog")
		return apierror.NewOverloaded(backlogRetry, "shard %d did not log the write: %v", r.id, err)
	case errors.Is(err, replica.ErrDropped):
		return apierror.New(apierror.Unavailable, "shard %d did not log the write: %v", r.id, err)
	default:
		return apierror.New(apierror.OutcomeUnknown, "shard %d: %v", r.id, err)
	}
}
