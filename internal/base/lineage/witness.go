package lineage

import "math"

// These identify the parts of a data directory to its Witness. They are even, and
// node IDs are odd.
const (
	OwnerIdentity uint64 = math.MaxUint64 - 1 - 2*iota
	OwnerDataLog
	OwnerClusterState
	OwnerClusterRegister
)

// Witness is a node's Raft log, which stores the stamps of the other parts of the
// data directory.
type Witness interface {
	// GetStamp and ContainsStamp refer to the witness's own history.
	GetStamp() Stamp
	ContainsStamp(Stamp) bool
	// WitnessStamp stores a durable stamp of owner if its counter is the highest so far.
	// The stamp becomes durable no later than any subsequent write of the witness.
	WitnessStamp(owner uint64, stamp Stamp)
	// GetWitnessedStamp returns the stored stamp of owner, or zero.
	GetWitnessedStamp(owner uint64) Stamp
}
