package host

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

// proposalGraceTicks is how long a former leader waits to learn the outcome of
// its proposals from the next leader.
const proposalGraceTicks = 2 * electionTicks

var (
	errTransferring      = fmt.Errorf("%w: the leadership is being transferred", replica.ErrDropped)
	errMembershipChanged = fmt.Errorf("%w: the membership is changing", replica.ErrDropped)
	errOverwritten       = fmt.Errorf("%w: another leader replaced its entry", replica.ErrDropped)
)

type proposal struct {
	id   wal.EntryID
	done func(result any, err error)
}

// Propose appends data to the log without waiting, and does not retain data.
// done is called exactly once, on another goroutine, and must not block. Its
// error is nil, ErrOutcomeUnknown, or, if the command was certainly not
// applied, ErrNotLeader or ErrDropped.
func (g *Group) Propose(data []byte, done func(result any, err error)) {
	g.ProposeWithMembers(data, nil, done)
}

// ProposeWithMembers is Propose for a command that names the group's members. Unless members
// is nil, it drops the command if they may not be the membership at the command's index.
func (g *Group) ProposeWithMembers(data []byte, members []membership.Member, done func(result any, err error)) {
	err := replica.ErrNotLeader
	if len(data) == 0 || len(data) > MaxCommandBytes {
		err = fmt.Errorf("%w: the command has %d bytes, expected 1 to %d", replica.ErrDropped, len(data), MaxCommandBytes)
	} else {
		g.run(func() { err = g.appendProposal(data, members, done) })
	}
	if err != nil {
		go done(nil, err)
	}
}

func (g *Group) appendProposal(data []byte, members []membership.Member, done func(any, error)) error {
	if !g.isLeader() {
		return replica.ErrNotLeader
	}
	if members != nil && (g.applied.Index < g.leadership.membershipIndex || !slices.Equal(members, g.applied.Members)) {
		return errMembershipChanged
	}
	// A third of the quota is left for the appends of other leaders.
	size, unsynced := int64(len(data))+wal.EntryOverheadBytes, &g.host.unsyncedQuota
	if !unsynced.tryReserve(size, unsynced.limit*2/3) {
		return replica.ErrBacklogFull
	}
	g.writes.reservedBytes = size
	if g.node.Propose(data) != nil {
		if status := g.node.BasicStatus(); status.LeadTransferee != raft.None {
			return errTransferring
		}
		return replica.ErrBacklogFull
	}
	g.proposals = append(g.proposals, proposal{wal.EntryID{Index: g.lastIndex + 1, Term: g.hardState.Term}, done})
	return nil
}

// failProposals gives up on all pending proposals.
func (g *Group) failProposals() {
	proposals := g.proposals
	if len(proposals) == 0 {
		return
	}
	g.proposals = nil
	go func() {
		for _, pending := range proposals {
			pending.done(nil, replica.ErrOutcomeUnknown)
		}
	}()
}

// takeProposals removes the proposals through index.
func (g *Group) takeProposals(index uint64) []proposal {
	count := 0
	for count < len(g.proposals) && g.proposals[count].id.Index <= index {
		count++
	}
	taken := g.proposals[:count:count]
	g.proposals = g.proposals[count:]
	return taken
}

// completeProposals reports the results of commands, which are among entries.
func completeProposals(proposals []proposal, entries []*raftpb.Entry, commands []Entry, results []any) {
	next := 0
	for _, pending := range proposals {
		if entries[pending.id.Index-entries[0].GetIndex()].GetTerm() != pending.id.Term {
			pending.done(nil, errOverwritten)
			continue
		}
		for commands[next].Index < pending.id.Index {
			next++
		}
		pending.done(results[next], nil)
	}
	clear(proposals)
}
