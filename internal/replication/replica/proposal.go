package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/wal"
)

// proposalGraceTicks is how long a former leader waits to learn the outcome of
// its proposals from the next leader.
const proposalGraceTicks = 2 * ElectionTicks

type proposal struct {
	id   wal.EntryID
	done func(result any, err error)
}

func (r *Replica) handlePropose(e Propose) {
	if err := r.appendProposal(e); err != nil {
		r.effects.Outcomes = append(r.effects.Outcomes, Outcome{Done: e.Done, Err: err})
	}
}

func (r *Replica) appendProposal(e Propose) error {
	switch {
	case len(e.Data) == 0 && !e.AllowsEmpty || len(e.Data) > MaxCommandBytes:
		return fmt.Errorf("%w: the command has %d bytes, expected 1 to %d", ErrDropped, len(e.Data), MaxCommandBytes)
	case !r.isLeader():
		return ErrNotLeader
	case e.Members != nil && (r.applied.Index < r.leadership.membershipIndex || !slices.Equal(e.Members, r.applied.Members)):
		return errMembershipChanged
	case r.isBlockedByFullDisks():
		return errDisksFull
	case e.IsOverBudget:
		return ErrBacklogFull
	}
	// The proposal is recorded first, so that it gets an Outcome even if Raft panics.
	r.proposals = append(r.proposals, proposal{wal.EntryID{Index: r.lastIndex + 1, Term: r.hardState.Term}, e.Done})
	if r.node.Propose(e.Data) == nil {
		return nil
	}
	r.proposals = slices.Delete(r.proposals, len(r.proposals)-1, len(r.proposals))
	if r.node.BasicStatus().LeadTransferee != raft.None {
		return errTransferring
	}
	return ErrBacklogFull
}

// failProposals gives up on all pending proposals.
func (r *Replica) failProposals() {
	for _, pending := range r.proposals {
		r.effects.Outcomes = append(r.effects.Outcomes, Outcome{Done: pending.done, Err: ErrOutcomeUnknown})
	}
	r.proposals = nil
}

// completeProposals ends the proposals at the indexes of entries, whose commands had results.
func (r *Replica) completeProposals(entries []*raftpb.Entry, results []any) {
	count := 0
	for _, entry := range entries {
		if count == len(r.proposals) {
			break
		}
		var result any
		if IsCommand(entry) {
			result, results = results[0], results[1:]
		}
		if pending := r.proposals[count]; pending.id.Index == entry.GetIndex() {
			outcome := Outcome{Done: pending.done, Result: result}
			if pending.id.Term != entry.GetTerm() {
				outcome.Result, outcome.Err = nil, errOverwritten
			}
			r.reportOutcome(outcome, pending.id.Index)
			count++
		}
	}
	r.proposals = slices.Delete(r.proposals, 0, count)
}
