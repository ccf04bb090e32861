package host

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

// confirmationCallTimeout covers two syncs of a slow disk.
const confirmationCallTimeout = 10 * time.Second

// epochReply is the state of a node that has stored the log's epoch.
type epochReply struct {
	handshake
	unconfirmedGroups []uint64
}

// confirmationRound calls StoreEpoch at most once on each node that was counted when the round began.
// Read the metadata after that, so that it is as new as theirs.
//
// Each reply therefore follows the handshakes of all those nodes. An earlier one could lack an entry that was
// still in transit, and that a leader then committed with a forgotten append before it crashed.
type confirmationRound struct {
	confirmation *confirmation
	calls        map[transport.NodeID]func() (epochReply, error)
}

func (h *Host) newConfirmationRound(ctx context.Context) confirmationRound {
	c := &h.confirmation
	round := confirmationRound{c, map[transport.NodeID]func() (epochReply, error){}}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for node, witness := range c.witnesses {
		if witness.isCounted {
			round.calls[node] = sync.OnceValues(func() (epochReply, error) {
				reply, err := h.callStoreEpoch(ctx, node, witness.handshake)
				c.updateWitness(node, func(w *witnessState) { w.hasFailedCall = err != nil })
				return reply, err
			})
		}
	}
	return round
}

// storeEpoch returns the replies of those of nodes that have stored the log's epoch.
func (r confirmationRound) storeEpoch(nodes []transport.NodeID) map[transport.NodeID]epochReply {
	var mutex sync.Mutex
	replies := map[transport.NodeID]epochReply{}
	concurrent.RunParallel(len(nodes), func(i int) {
		if call := r.calls[nodes[i]]; call != nil {
			if reply, err := call(); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				replies[nodes[i]] = reply
			}
		}
	})
	return replies
}

// storeEpochOnAll omits only waived nodes that do not answer. It makes no call until all others have
// passed their handshakes, since the epoch of an outdated copy would make the original log look outdated.
func (r confirmationRound) storeEpochOnAll(
	nodes []transport.NodeID,
) (replies map[transport.NodeID]epochReply, isComplete bool) {
	required := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(nodes))), func(node transport.NodeID) bool {
		witness := r.confirmation.getWitness(node)
		return witness.isWaived && !witness.isAnswering()
	})
	if slices.ContainsFunc(required, func(node transport.NodeID) bool { return r.calls[node] == nil }) {
		return nil, false
	}
	replies = r.storeEpoch(required)
	return replies, len(replies) == len(required)
}

// callStoreEpoch succeeds once node has stored the log's epoch. previous is its latest handshake.
func (h *Host) callStoreEpoch(ctx context.Context, node transport.NodeID, previous handshake) (epochReply, error) {
	ctx, cancel := context.WithTimeout(ctx, confirmationCallTimeout)
	defer cancel()
	stamp := h.log.GetStamp()
	response, err := h.newConfirmationClient(node).StoreEpoch(ctx, &peerpb.StoreEpochRequest{
		Node: uint64(h.config.Transport.NodeID()), Stamp: encodeStamp(stamp), Expected: encodeStamp(previous.witnessed),
	})
	if err != nil {
		return epochReply{}, err
	}
	reply := epochReply{
		handshake{decodeStamp(response.GetWitnessed()), map[uint64]wal.EntryID{}}, response.GetUnconfirmedGroups(),
	}
	for id, last := range response.GetLastEntryByGroup() {
		reply.lastEntries[id] = decodePosition(last)
	}
	if err := h.checkHandshake(node, reply.handshake); err != nil || reply.witnessed.Epoch == stamp.Epoch {
		return reply, err
	}
	return reply, fmt.Errorf("node %s has witnessed %v, expected %v", node, reply.witnessed, previous.witnessed)
}

// requestEmptyEntry returns an entry that node, as the leader of group id, has appended and committed during the call.
func (h *Host) requestEmptyEntry(
	ctx context.Context, node transport.NodeID, id membership.GroupID,
) (applied wal.EntryID, voters []transport.NodeID, err error) {
	ctx, cancel := context.WithTimeout(ctx, confirmationCallTimeout)
	defer cancel()
	response, err := h.newConfirmationClient(node).CommitEmptyEntry(ctx, &peerpb.CommitEmptyEntryRequest{Group: uint64(id)})
	return decodePosition(response.GetApplied()), transport.ConvertIDs[transport.NodeID](response.GetVoters()), err
}

// readLearnerLog returns the result of ExportEntries on the learner that node has in group id.
func (h *Host) readLearnerLog(
	ctx context.Context, node transport.NodeID, id membership.GroupID, afterIndex uint64,
) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, confirmationCallTimeout)
	defer cancel()
	response, err := h.newConfirmationClient(node).ReadLearnerLog(ctx,
		&peerpb.ReadLearnerLogRequest{Group: uint64(id), AfterIndex: afterIndex})
	return response.GetEntries(), err
}

func (h *Host) newConfirmationClient(node transport.NodeID) peerpb.ConfirmationClient {
	return peerpb.NewConfirmationClient(h.config.Transport.GetConnection(node))
}
