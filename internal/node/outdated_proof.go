package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lagbound/lagbound/internal/base/rundir"
	"github.com/lagbound/lagbound/internal/base/safefile"
	clusteridentity "github.com/lagbound/lagbound/internal/control/cluster/identity"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/host"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// proofWriteTimeout bounds how long a full or hung disk keeps a node serving after it has found a proof.
const proofWriteTimeout = time.Second

var outdatedProofFormat = safefile.Format{Name: "outdated", Version: 1}

// errGivenUp is the failure of a node that has stored its contact with a successor.
var errGivenUp = errors.New("a recovery has given this node up")

// outdatedProof is what shows that the data directory lacks acknowledged writes. It is stored in that directory, so
// it outlasts reboots, and it ends with the node's confirmation or its next incarnation. It is immutable once shared.
type outdatedProof struct {
	// IsRolledBack means that the Raft log has lacked the local stamp.
	IsRolledBack bool        `json:"is_rolled_back,omitempty"`
	Successors   []successor `json:"successors,omitempty"`
	// LaterWitnesses have stopped the node after a waiver.
	LaterWitnesses []laterWitness `json:"later_witnesses,omitempty"`
}

// successor is an incarnation that has given the node up.
type successor struct {
	IncarnationID uint64             `json:"incarnation_id"`
	PeerAddress   string             `json:"peer_address"`
	Survivors     []transport.NodeID `json:"survivors"`
}

// proofState holds the node's outdatedProof.
type proofState struct {
	// mutex serializes the changes of current and of its file.
	mutex sync.Mutex
	// current is nil without a proof.
	current atomic.Pointer[outdatedProof]
	// waived is nil unless this process, or one whose local stamp it continues, has had a waiver.
	waived atomic.Pointer[[]transport.NodeID]
}

func (s *proofState) get() outdatedProof {
	if proof := s.current.Load(); proof != nil {
		return *proof
	}
	return outdatedProof{}
}

func (p outdatedProof) hasSuccessor(incarnationID uint64) bool {
	return slices.ContainsFunc(p.Successors, func(s successor) bool { return s.IncarnationID == incarnationID })
}

// listSurvivors returns the nodes whose answers show that a recovery has run on copies of them.
func (p outdatedProof) listSurvivors() (nodes []transport.NodeID) {
	for _, s := range p.Successors {
		nodes = append(nodes, s.Survivors...)
	}
	return nodes
}

func (p outdatedProof) listLaterWitnesses() (nodes []transport.NodeID) {
	for _, witness := range p.LaterWitnesses {
		nodes = append(nodes, witness.ID)
	}
	return nodes
}

func (p outdatedProof) listAddresses() (addresses []string) {
	for _, s := range p.Successors {
		addresses = append(addresses, s.PeerAddress)
	}
	return addresses
}

// describeWait completes a sentence about a node that has p, and has status. It returns "" for the zero proof.
func (p outdatedProof) describeWait(state *metadata.State, status host.ConfirmationStatus) string {
	names := strings.Join(slices.Sorted(slices.Values(state.ListNamesOrIDs(status.Awaited))), ", ")
	switch witnesses := p.listUnrefutedWitnesses(state, status.Awaited); {
	case len(p.Successors) > 0:
		return fmt.Sprintf("serves nothing, because the cluster was recovered at %.300s without its data directory; %s; "+
			"only if that recovery ran on a copy by mistake, stop the copy, and bring back %s",
			p.Successors[len(p.Successors)-1].PeerAddress, metadata.ResetAdvice, names)
	case p.IsRolledBack:
		return fmt.Sprintf("waits for %[1]s to confirm its data directory, which was rolled back and lacks writes that it "+
			"has synced, so it cannot be resumed; bring back %[1]s with the same data, or, if that is lost, "+
			"give up those writes with `lagbound recover`", names)
	case len(witnesses) > 0:
		waivable := slices.DeleteFunc(slices.Clone(status.Awaited), func(node transport.NodeID) bool {
			return slices.Contains(status.Running, node) && !slices.Contains(p.listLaterWitnesses(), node)
		})
		return fmt.Sprintf("serves nothing, because the node at %.300s has seen a later state of its data directory; "+
			"bring back the absent nodes with the same data, or, to give up the later writes, stop that node, "+
			"run `lagbound reset` on it, and run `lagbound resume --without %s`",
			witnesses[0].PeerAddress, strings.Join(slices.Sorted(slices.Values(state.ListNamesOrIDs(waivable))), ","))
	}
	return ""
}

// loadProof follows the opening of the Raft log, and adds what the local stamp shows.
func (n *node) loadProof() error {
	path, verdict := n.directory.getPath(outdatedProofFormat.Name), n.runDirectory.GetVerdict()
	content, err := safefile.ReadBytes(n.directory.fs, path, outdatedProofFormat)
	var proof outdatedProof
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case verdict == rundir.Matching: // The previous release has been confirmed on the directory since.
		return n.removeProofFile()
	case err != nil:
		return err
	default:
		if err := json.Unmarshal(content, &proof); err != nil {
			return fmt.Errorf("decode %s: %w", path, err)
		}
		n.proof.current.Store(&proof)
	}
	stamp := n.runDirectory.GetInitialStamp()
	if proof.IsRolledBack || verdict != rundir.Mismatched || n.host.GetWitness().ContainsStamp(stamp) {
		return nil
	}
	n.config.Logger.Warn("the data directory was rolled back, because its Raft log lacks the local stamp", "local_stamp", stamp)
	proof.IsRolledBack = true
	n.proof.current.Store(&proof)
	return n.writeProofFile(proof)
}

func (n *node) writeProofFile(proof outdatedProof) error {
	content, err := json.Marshal(proof)
	if err != nil {
		return err
	}
	return safefile.WriteBytes(n.directory.fs, n.directory.getPath(outdatedProofFormat.Name), outdatedProofFormat, content)
}

func (n *node) removeProofFile() error {
	if err := n.directory.fs.RemoveAll(n.directory.getPath(outdatedProofFormat.Name)); err != nil {
		return err
	}
	return safefile.SyncDirectory(n.directory.fs, n.directory.getPath(""))
}

// discardProof follows a confirmation, or an operator's command that accepts the loss of writes.
func (n *node) discardProof() error {
	n.proof.mutex.Lock()
	defer n.proof.mutex.Unlock()
	if n.isGivenUp.Load() || n.proof.current.Swap(nil) == nil {
		return nil
	}
	return n.removeProofFile()
}

func formatSuccessorFact(incarnationID uint64) string {
	return fmt.Sprintf("refuted-%016x", incarnationID)
}

// refuteSuccessors follows a confirmation. The successors whose survivors have all answered have begun
// from copies, so they do not stop the node again until it reboots.
func (n *node) refuteSuccessors() {
	if n.proof.waived.Load() != nil || n.isGivenUp.Load() {
		return
	}
	for _, s := range n.proof.get().Successors {
		if err := n.runDirectory.RecordFact(formatSuccessorFact(s.IncarnationID)); err != nil {
			n.config.Logger.Warn("could not record in --run-dir that a recovery has run on a copy", "error", err)
		}
	}
}

// handleSuccessor stores a contact with an incarnation that has given the node up, and restarts it without its local stamp.
func (n *node) handleSuccessor(peer clusteridentity.Identity) {
	n.proof.mutex.Lock()
	defer n.proof.mutex.Unlock()
	proof, id := n.proof.get(), peer.Incarnation.ID
	isRefuted, _ := n.runDirectory.HasFact(formatSuccessorFact(id)) // After an error, stopping is the safe choice.
	if isRefuted || proof.hasSuccessor(id) {
		return
	}
	proof.Successors = append(slices.Clone(proof.Successors), successor{id, peer.PeerAddress, peer.Incarnation.Survivors})
	n.stopWithProofLocked(proof, fmt.Errorf("%w, and continues as incarnation %016x", errGivenUp, id))
}

// stopWithProofLocked stores proof, revokes the local stamp, and fails with reason. Only its first call has an effect.
func (n *node) stopWithProofLocked(proof outdatedProof, reason error) {
	if n.isGivenUp.Swap(true) {
		return
	}
	n.proof.current.Store(&proof)
	err, written := n.runDirectory.RevokeStamp(), make(chan error, 1)
	go func() { written <- n.writeProofFile(proof) }()
	select {
	case writeError := <-written:
		err = errors.Join(err, writeError)
	case <-time.After(proofWriteTimeout):
		err = errors.Join(err, errors.New("the disk is full or hung"))
	}
	if err != nil {
		reason = fmt.Errorf("could not store that %s: %w", reason.Error(), err)
	}
	n.fail(reason)
}

// reviewWaiver refuses a resume while the node has a proof. A contact with a successor stops being one
// once that successor has no process, because it may have begun from a copy that an operator has now stopped.
// The same holds for a later witness, whose writes the operator may give up.
func (n *node) reviewWaiver(ctx context.Context) (refusal string) {
	if n.cluster.GetState() == nil {
		return "has not joined a cluster"
	}
	// The calls have their own timeouts. A shorter one would not tell a machine that is off from a slow one.
	ctx, proof := context.WithoutCancel(ctx), n.proof.get()
	state, status := n.cluster.GetState(), n.host.GetConfirmationStatus()
	mayBeRunning := func(witness laterWitness) bool {
		return n.cluster.GetDiscoverer().MayBeRunning(ctx, witness.ID, witness.PeerAddress)
	}
	if proof.IsRolledBack || n.cluster.GetDiscoverer().MayHaveSuccessor(ctx, proof.listAddresses()) ||
		slices.ContainsFunc(proof.listUnrefutedWitnesses(state, status.Awaited), mayBeRunning) {
		return proof.describeWait(state, status)
	}
	witness, unanswered := n.cluster.GetDiscoverer().FindLaterWitness(ctx)
	if witness != nil {
		return fmt.Sprintf("cannot be resumed, because node %[1]s at %[2]s has seen a later state of its data directory; "+
			"bring back the absent nodes with the same data, or, to give up the later writes, stop %[1]s first, and run "+
			"`lagbound reset` on it",
			witness.Name, witness.PeerAddress)
	}
	if len(unanswered) > 0 {
		return fmt.Sprintf("cannot be resumed yet, because the node at %.300s is no member that it knows, and has not answered "+
			"whether it has seen a later state of the data directory; repeat the command, or stop that node first", unanswered[0])
	}
	n.addWaiver(status.Awaited)
	return ""
}
