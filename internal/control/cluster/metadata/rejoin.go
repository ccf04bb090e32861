package metadata

import (
	"slices"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// ResetAdvice completes a sentence about a node that will not join by itself.
const ResetAdvice = "to join as a new node, stop it, run `lagbound reset`, and start it with a member in --join"

// FormerMembership describes a node before it set its data aside. No operator has asked such a
// node to join, so it may replace only the member that it was.
type FormerMembership struct {
	// NodeID and IncarnationID are 0 if the data that holds them is unreadable.
	NodeID        transport.NodeID
	IncarnationID uint64
	// MovedFrom is the value of --moved-from.
	MovedFrom string

	// RecordedAddress is the node's peer address in its former metadata. MemberAddresses has those of all members.
	// ToProto omits both.
	RecordedAddress string
	MemberAddresses []string
}

// NewFormerMembership is the inverse of ToProto. It returns nil for nil.
func NewFormerMembership(message *peerpb.FormerMembership) *FormerMembership {
	if message == nil {
		return nil
	}
	return &FormerMembership{
		NodeID: transport.NodeID(message.NodeId), IncarnationID: message.IncarnationId, MovedFrom: message.MovedFrom,
	}
}

// ToProto returns nil for nil.
func (f *FormerMembership) ToProto() *peerpb.FormerMembership {
	if f == nil {
		return nil
	}
	return &peerpb.FormerMembership{NodeId: uint64(f.NodeID), IncarnationId: f.IncarnationID, MovedFrom: f.MovedFrom}
}

// AllowsIncarnation reports whether the incarnation id is the former one, or has succeeded it. f may be nil.
func (f *FormerMembership) AllowsIncarnation(id uint64, predecessors []uint64) bool {
	return f == nil || f.IncarnationID == 0 || f.IncarnationID == id || slices.Contains(predecessors, f.IncarnationID)
}

// CheckRejoin returns an error unless node would take the position that former has had. former is nil
// for a node that an operator has started on an empty directory.
func (s *State) CheckRejoin(node Node, former *FormerMembership) error {
	if former == nil || s.FindNode(node.ID) != nil {
		return nil
	}
	refuse := func(reason string) error {
		return apierror.New(apierror.Unavailable, "node %s has set its data aside, and %s; %s", node.Name, reason, ResetAdvice)
	}
	incarnation, namesake := s.GetIncarnation(), s.FindNodeByName(node.Name)
	isKnown := former.IncarnationID != 0
	switch {
	case !former.AllowsIncarnation(incarnation.ID, incarnation.Predecessors):
		return refuse("that data belongs to another cluster or fork")
	case namesake == nil && (isKnown || slices.Contains(s.DecommissionedNames, node.Name)):
		return refuse("the cluster has no member of that name")
	case namesake == nil: // The node may have failed before its first join.
		return nil
	case namesake.PeerAddress == node.PeerAddress,
		namesake.ID == former.NodeID && namesake.PeerAddress == former.MovedFrom,
		namesake.ID == ComputeVacantID(former.NodeID) && isKnown:
		return nil
	case s.IsVacant(namesake.ID):
		return refuse("a recovery has given up another node of that name")
	}
	return refuse("its name belongs to the member at " + namesake.PeerAddress)
}
