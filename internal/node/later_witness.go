package node

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// waiverNoteName is the note in the run directory that is not empty if the local stamp depends on a waiver.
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

// setWaived records whether the node takes part without the confirmation of some witness.
func (n *node) setWaived(isWaived bool) {
	n.proof.isWaived.Store(isWaived)
	var content []byte
	if isWaived {
		content = []byte{1}
	}
	if err := n.runDirectory.WriteNote(waiverNoteName, content); err != nil {
		n.config.Logger.Warn("could not record a waiver in --run-dir", "is_waived", isWaived, "error", err)
	}
}

// handleLaterWitness is host.Config.OnLaterWitness. A node that all its witnesses have confirmed ignores
// the witness, because the whole cluster was then rolled back. After a waiver, nothing shows that.
func (n *node) handleLaterWitness(id transport.NodeID, address string) (hasStopped bool) {
	n.proof.mutex.Lock()
	defer n.proof.mutex.Unlock()
	proof := n.proof.get()
	if !n.proof.isWaived.Load() {
		return len(proof.LaterWitnesses) > 0
	}
	if witness := (laterWitness{id, address}); !slices.Contains(proof.LaterWitnesses, witness) {
		proof.LaterWitnesses = append(slices.Clone(proof.LaterWitnesses), witness)
	}
	n.stopWithProofLocked(proof, fmt.Errorf("%w: node %s at %.300s", errLaterWitness, id, address))
	return true
}
