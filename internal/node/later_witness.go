package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// waiverNoteName is the note in the run directory that lists the waived witnesses, if the local stamp had a waiver.
const waiverNoteName = "waiver"

// errLaterWitness is the failure of a node that has stored its contact with a laterWitness.
var errLaterWitness = errors.New("the node runs on a waiver, and a peer has seen a later state of its data directory")

// laterWitness is a node that the metadata may not list, and that has a stamp or metadata which the data directory lacks.
type laterWitness struct {
	ID          transport.NodeID `json:"id"`
	PeerAddress string           `json:"peer_address"`
}

// listUnrefutedWitnesses omits the LaterWitnesses that are members in state, and have confirmed the Raft log since.
func (p outdatedProof) listUnrefutedWitnesses(state *metadata.State, awaited []transport.NodeID) []laterWitness {
	return slices.DeleteFunc(slices.Clone(p.LaterWitnesses), func(witness laterWitness) bool {
		return state.FindNode(witness.ID) != nil && !slices.Contains(awaited, witness.ID)
	})
}

// loadWaiver continues the waiver of the process whose local stamp this one has.
func (n *node) loadWaiver() {
	if content := n.runDirectory.ReadNote(waiverNoteName); len(content) > 0 {
		var waived []transport.NodeID
		if json.Unmarshal(content, &waived) != nil {
			waived = []transport.NodeID{0} // No node has this ID, so the waiver does not end.
		}
		n.proof.waived.Store(&waived)
	}
}

// addWaiver records that the node takes part without the confirmation of witnesses.
func (n *node) addWaiver(witnesses []transport.NodeID) {
	n.proof.mutex.Lock()
	defer n.proof.mutex.Unlock()
	if earlier := n.proof.waived.Load(); earlier != nil {
		witnesses = slices.Concat(witnesses, *earlier)
	}
	n.storeWaiverLocked(slices.Compact(slices.Sorted(slices.Values(witnesses))))
}

// endWaiverOf is host.Config.OnConfirmation.
func (n *node) endWaiverOf(witness transport.NodeID) {
	n.proof.mutex.Lock()
	defer n.proof.mutex.Unlock()
	if waived := n.proof.waived.Load(); waived != nil && slices.Contains(*waived, witness) {
		n.storeWaiverLocked(slices.Clone(*waived))
	}
}

// storeWaiverLocked stores those of waived that have not yet found this node's log current.
func (n *node) storeWaiverLocked(waived []transport.NodeID) {
	waived = slices.DeleteFunc(waived, n.host.IsConfirmedBy)
	n.proof.waived.Store(&waived)
	content, _ := json.Marshal(waived) // Integers cause no error.
	n.writeWaiverNote(content)
}

func (n *node) writeWaiverNote(content []byte) {
	if err := n.runDirectory.WriteNote(waiverNoteName, content); err != nil {
		n.config.Logger.Warn("could not record a waiver in --run-dir", "waived", string(content), "error", err)
	}
}

// handleLaterWitness is host.Config.OnLaterWitness. A node that all its witnesses have confirmed ignores
// the witness, because the whole cluster was then rolled back. Nothing shows that while a waived one is absent.
func (n *node) handleLaterWitness(id transport.NodeID, address string) (hasStopped bool) {
	n.proof.mutex.Lock()
	defer n.proof.mutex.Unlock()
	proof := n.proof.get()
	if waived := n.proof.waived.Load(); waived == nil || len(*waived) == 0 {
		return len(proof.LaterWitnesses) > 0
	}
	if witness := (laterWitness{id, address}); !slices.Contains(proof.LaterWitnesses, witness) {
		proof.LaterWitnesses = append(slices.Clone(proof.LaterWitnesses), witness)
	}
	n.stopWithProofLocked(proof, fmt.Errorf("%w: node %s at %.300s", errLaterWitness, id, address))
	return true
}
