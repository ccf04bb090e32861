package host

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

type confirmationService struct {
	peerpb.UnimplementedConfirmationServer
	host *Host
}

func (s confirmationService) StoreEpoch(
	_ context.Context, request *peerpb.StoreEpochRequest,
) (*peerpb.StoreEpochResponse, error) {
	h, node, stamp := s.host, request.GetNode(), decodeStamp(request.GetStamp())
	// The mutex orders the stamp with the frames of another process that has the caller's node ID.
	inbound := h.peers.getInbound(transport.NodeID(node))
	inbound.mutex.Lock()
	if h.log.GetWitnessedStamp(node) == decodeStamp(request.GetExpected()) {
		h.log.WitnessStamp(node, stamp)
	}
	witnessed := h.log.GetWitnessedStamp(node)
	inbound.mutex.Unlock()
	if witnessed.Epoch == stamp.Epoch && inbound.storedEpoch.Load() != stamp.Epoch {
		// A hung disk must not collect one blocked call for each retry.
		if !inbound.isStoringEpoch.CompareAndSwap(false, true) {
			return nil, errors.New("an earlier call still waits for the Raft log's sync")
		}
		defer inbound.isStoringEpoch.Store(false)
		if err := h.AdvanceStamp(); err != nil {
			return nil, err
		}
		inbound.storedEpoch.Store(stamp.Epoch)
	}
	response := &peerpb.StoreEpochResponse{Witnessed: encodeStamp(witnessed), LastEntryByGroup: map[uint64]*peerpb.LogPosition{}}
	for id, last := range h.log.GetLastEntries() {
		if g := h.GetGroup(membership.GroupID(id)); g != nil && g.IsUnconfirmedCopy() {
			response.UnconfirmedGroups = append(response.UnconfirmedGroups, id)
		}
		if h.isFloorSource(membership.GroupID(id)) {
			response.LastEntryByGroup[id] = encodePosition(last)
		}
	}
	return response, nil
}

// isFloorSource is false for the replicas that can never lead, and that are not the only holder of any committed entry.
// A floor at the end of such a log could keep every voter from being elected.
func (h *Host) isFloorSource(id membership.GroupID) bool {
	if state := h.log.GetState(uint64(id)); state.IsRemoved || state.IsFenced {
		return false
	}
	g := h.GetGroup(id)
	if g == nil || !g.isLearner() {
		return true
	}
	// While a demoted replica was one of four or more voters, each quorum had a third member besides it and the caller.
	tail, err := g.ScanLogTail(func([]byte) error { return nil })
	return err != nil || tail.State.FindReplica(g.replicaID).IsVoter() || tail.State.CountVoters() < 3
}

func (g *Group) isLearner() bool {
	return slices.ContainsFunc(g.GetStatus().Members, func(member membership.Member) bool {
		return g.host.isSelf(member.Node) && member.Learner
	})
}

func (s confirmationService) ReadLearnerLog(
	_ context.Context, request *peerpb.ReadLearnerLogRequest,
) (*peerpb.ReadLearnerLogResponse, error) {
	g := s.host.GetGroup(membership.GroupID(request.GetGroup()))
	if g == nil || !g.isLearner() {
		return nil, fmt.Errorf("the node has no learner of group %d", request.GetGroup())
	}
	entries, err := g.ExportEntries(request.GetAfterIndex())
	return &peerpb.ReadLearnerLogResponse{Entries: entries}, err
}

func (s confirmationService) CommitEmptyEntry(
	ctx context.Context, request *peerpb.CommitEmptyEntryRequest,
) (*peerpb.CommitEmptyEntryResponse, error) {
	g := s.host.GetGroup(membership.GroupID(request.GetGroup()))
	if g == nil {
		return nil, replica.ErrNotLeader
	}
	outcome := make(chan error, 1)
	g.stepAndFlush(replica.Propose{AllowsEmpty: true, Done: func(_ any, err error) { outcome <- err }})
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case err := <-outcome:
		if err != nil {
			return nil, err
		}
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	// Every further quorum of a joint configuration has a majority of its next voters.
	next := membership.AppliedState{Members: g.status.Members}.GetNextState()
	voters := transport.ConvertIDs[uint64](membership.ListVoterNodes(next.Members))
	return &peerpb.CommitEmptyEntryResponse{Applied: encodePosition(g.replica.GetAppliedEntry()), Voters: voters}, nil
}

func (s confirmationService) WaiveWitnesses(
	ctx context.Context, request *peerpb.WaiveWitnessesRequest,
) (*peerpb.WaiveWitnessesResponse, error) {
	return s.host.requestWaiver(ctx, transport.ConvertIDs[transport.NodeID](request.GetNodes())), nil
}

// requestWaiver is WaiveWitnesses, unless ConfirmationConfig.ReviewWaiver refuses.
func (h *Host) requestWaiver(ctx context.Context, nodes []transport.NodeID) *peerpb.WaiveWitnessesResponse {
	status := h.GetConfirmationStatus()
	if status.AwaitsOnlyReplacedMembers {
		nodes = slices.DeleteFunc(nodes, func(node transport.NodeID) bool { return !slices.Contains(status.Awaited, node) })
	} else if check := h.confirmation.config.ReviewWaiver; status.IsPending && check != nil {
		if refusal := check(ctx); refusal != "" {
			if len(status.Awaited) == 0 {
				refusal = "" // The node needs no waiver, and must not keep one for later.
			}
			return &peerpb.WaiveWitnessesResponse{Refusal: refusal}
		}
	}
	return &peerpb.WaiveWitnessesResponse{WasWaiting: h.WaiveWitnesses(nodes)}
}

func encodeStamp(stamp wal.Stamp) *peerpb.LogStamp {
	return &peerpb.LogStamp{Epoch: stamp.Epoch, Counter: stamp.Counter}
}

func decodeStamp(stamp *peerpb.LogStamp) wal.Stamp {
	return wal.Stamp{Epoch: stamp.GetEpoch(), Counter: stamp.GetCounter()}
}

func encodePosition(id wal.EntryID) *peerpb.LogPosition {
	return &peerpb.LogPosition{Index: id.Index, Term: id.Term}
}

func decodePosition(position *peerpb.LogPosition) wal.EntryID {
	return wal.EntryID{Index: position.GetIndex(), Term: position.GetTerm()}
}
