package identity

import (
	"slices"

	"github.com/lagbound/lagbound/internal/replication/transport"
)

// Command is an operator's command that creates an incarnation.
type Command string

const (
	// Recover creates a successor, which the clients follow and the lost nodes stop for.
	Recover Command = "recover"
	// Fork creates an incarnation that the original nodes and their clients ignore.
	Fork Command = "fork"
)

// Transition is what each survivor stores to enter an incarnation.
type Transition struct {
	Incarnation
	// PeerAddresses has each survivor's. They replace the metadata's addresses until that has the incarnation.
	PeerAddresses map[transport.NodeID]string `json:"peer_addresses"`
}

// Accepts reports whether c may change the incarnation of node. A fork takes only detached
// nodes, and those that an interrupted fork has taken. A recovery takes all others.
func (c Command) Accepts(node Identity) bool {
	isForking := node.IsDetached || node.IsPending() && node.Incarnation.IsFork()
	return isForking == (c == Fork)
}

// Includes reports whether peer takes part if c runs at coordinator.
// After an interruption, the two may be in different incarnations.
func (c Command) Includes(coordinator, peer Identity) bool {
	ids := []uint64{coordinator.Incarnation.ID, coordinator.MetadataIncarnationID}
	hasSameOrigin := slices.Contains(ids, peer.Incarnation.ID) || slices.Contains(ids, peer.MetadataIncarnationID)
	return peer.Incarnation.ID == coordinator.Incarnation.ID || hasSameOrigin && c.Accepts(peer)
}

// FindUnfinished returns the incarnations that some of nodes have entered, and that none has in its metadata.
func FindUnfinished(nodes []Identity) (unfinished []Incarnation) {
	for _, node := range nodes {
		id := node.Incarnation.ID
		isFinished := slices.ContainsFunc(nodes, func(other Identity) bool { return other.MetadataIncarnationID == id })
		isListed := slices.ContainsFunc(unfinished, func(other Incarnation) bool { return other.ID == id })
		if node.IsPending() && !isFinished && !isListed {
			unfinished = append(unfinished, node.Incarnation)
		}
	}
	return unfinished
}

// ListGivenUp returns those of survivors that an interrupted command has named as lost.
// They cannot return, because groups may have continued without them.
func ListGivenUp(survivors []Identity) (ids []transport.NodeID) {
	unfinished := FindUnfinished(survivors)
	for _, survivor := range survivors {
		hasLost := func(incarnation Incarnation) bool { return slices.Contains(incarnation.LostNodes, survivor.NodeID) }
		if slices.ContainsFunc(unfinished, hasLost) {
			ids = append(ids, survivor.NodeID)
		}
	}
	return ids
}

// PlanTransition returns what c makes survivors store. The incarnation has the ID randomID, unless c repeats an
// interrupted command. A survivor that is unconfirmed may be a copy from the middle of a command that finished
// elsewhere, so its incarnation is not reused.
func (c Command) PlanTransition(survivors []Identity, lost []transport.NodeID, randomID uint64) Transition {
	addresses := map[transport.NodeID]string{}
	planned := Incarnation{ID: randomID, LostNodes: slices.Sorted(slices.Values(lost))}
	for _, survivor := range survivors {
		planned.Survivors = append(planned.Survivors, survivor.NodeID)
		addresses[survivor.NodeID] = survivor.PeerAddress
		if c == Recover {
			planned.Predecessors = append(planned.Predecessors, survivor.Incarnation.Predecessors...)
			planned.Predecessors = append(planned.Predecessors, survivor.Incarnation.ID)
		}
	}
	slices.Sort(planned.Survivors)
	slices.Sort(planned.Predecessors)
	planned.Predecessors = slices.Compact(planned.Predecessors)

	unfinished := FindUnfinished(survivors)
	mayBeCopy := func(survivor Identity) bool { return survivor.IsPending() && !survivor.IsConfirmed }
	if len(unfinished) == 1 && slices.Equal(unfinished[0].Survivors, planned.Survivors) &&
		!slices.ContainsFunc(survivors, mayBeCopy) {
		planned = unfinished[0]
	}
	return Transition{Incarnation: planned, PeerAddresses: addresses}
}
