// Package identity decides how nodes of different incarnations of a cluster relate. It performs no I/O.
//
// Only the commands recover and fork create an incarnation, and the transport refuses calls between two.
// No decision here depends on an address, a --join list or a node's silence, and none moves or deletes data.
package identity

import (
	"slices"

	"github.com/lagbound/lagbound/internal/replication/transport"
)

// Incarnation is one history of a cluster. The one that init creates has the cluster's ID.
type Incarnation struct {
	ID uint64 `json:"id"`
	// Predecessors are the incarnations that recoveries have replaced with this one. A fork has none.
	Predecessors []uint64 `json:"predecessors,omitempty"`
	// Survivors began the incarnation, without LostNodes. Both are sorted.
	Survivors []transport.NodeID `json:"survivors,omitempty"`
	LostNodes []transport.NodeID `json:"lost_nodes,omitempty"`
	// LostAddresses has the peer addresses of the nodes that were given up while they could run release 0.5.0.
	LostAddresses map[transport.NodeID]string `json:"lost_addresses,omitempty"`
	// FirstVersion is set only by release 0.5.0, which compares it, so an update during an upgrade must keep it.
	FirstVersion uint64 `json:"first_version,omitempty"`
}

// IsFork reports whether the command fork has created i.
func (i Incarnation) IsFork() bool { return len(i.Survivors) > 0 && len(i.Predecessors) == 0 }

// Succeeds reports whether recoveries have replaced the incarnation id with i.
func (i Incarnation) Succeeds(id uint64) bool { return slices.Contains(i.Predecessors, id) }

// Identity is what a member of a cluster tells a node of any incarnation about itself.
type Identity struct {
	NodeID      transport.NodeID `json:"node_id"`
	PeerAddress string           `json:"peer_address"`
	Incarnation Incarnation      `json:"incarnation"`
	// MetadataIncarnationID is the incarnation in the node's metadata, which a recovery or a fork updates last.
	MetadataIncarnationID uint64 `json:"metadata_incarnation_id"`
	// IsDetached means that PeerAddress is neither recorded nor declared as a move.
	// Incarnation then has a random ID that no other process has.
	IsDetached bool `json:"is_detached,omitempty"`
	// IsConfirmed means that the node's disk is known to be current in Incarnation.
	IsConfirmed bool `json:"is_confirmed,omitempty"`
}

// IsPending reports whether the node has entered an incarnation that its metadata does not have yet.
func (i Identity) IsPending() bool {
	return !i.IsDetached && i.Incarnation.ID != i.MetadataIncarnationID
}

// IsDetached reports whether a member at peerAddress must stay out of its incarnation. movedFrom is
// the value of --moved-from. recordedAddress is empty only after a move that release 0.5.0 has not finished.
func IsDetached(peerAddress, recordedAddress, movedFrom string) bool {
	return recordedAddress != "" && recordedAddress != peerAddress && recordedAddress != movedFrom
}

// Relation is what a peer's incarnation is to a node's own.
type Relation int

const (
	// Unrelated is another cluster, a fork, the origin of a fork, or a detached node.
	Unrelated Relation = iota
	// Same is the node's own incarnation.
	Same
	// Predecessor was replaced with the node's incarnation.
	Predecessor
	// Successor has replaced the node's incarnation.
	Successor
	// Sibling has replaced a predecessor of the node's incarnation in another recovery, which may be the later one.
	Sibling
)

// GetRelation returns what peer is to own.
func GetRelation(own, peer Incarnation) Relation {
	switch {
	case own.ID == peer.ID:
		return Same
	case own.Succeeds(peer.ID):
		return Predecessor
	case peer.Succeeds(own.ID):
		return Successor
	case slices.ContainsFunc(own.Predecessors, peer.Succeeds):
		return Sibling
	}
	return Unrelated
}

// IsGivenUp reports whether the incarnation of peer continues the cluster without the disk of
// self, which must then stop until all voters of its groups have confirmed it again.
func IsGivenUp(self, peer Identity) bool {
	isSurvivor := slices.Contains(peer.Incarnation.Survivors, self.NodeID)
	switch GetRelation(self.Incarnation, peer.Incarnation) {
	case Successor:
		// Once the recovery has finished, a survivor in the predecessor runs on another copy of its disk.
		return !isSurvivor || !peer.IsPending()
	case Sibling:
		// An unconfirmed peer serves nothing. One whose incarnation began from this node stops instead of it.
		return peer.IsConfirmed && (!isSurvivor || peer.NodeID == self.NodeID)
	default:
		return false
	}
}

// SelectLatest returns the one of incarnations that equals or succeeds all others, which an empty node joins.
func SelectLatest(incarnations []Incarnation) (latest Incarnation, exists bool) {
	for _, candidate := range incarnations {
		isOutside := func(other Incarnation) bool { return other.ID != candidate.ID && !candidate.Succeeds(other.ID) }
		if !slices.ContainsFunc(incarnations, isOutside) {
			return candidate, true
		}
	}
	return Incarnation{}, false
}
