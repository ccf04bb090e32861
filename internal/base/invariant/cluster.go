package invariant

// ClusterChecker checks the invariants that span nodes and restarts.
type ClusterChecker interface {
	// CheckAgreement requires that every call with the same key has the same value.
	CheckAgreement(key, value string)
	// CheckCommit requires that a replica's term is at least the one that committed its commitIndex.
	// isWitness means that the replica leads, or has counted the followers' copies itself.
	CheckCommit(group, commitIndex, term uint64, isWitness bool)
	// RecordSplit says that the entry of group at index and term has created childGroup.
	RecordSplit(group, index, term, childGroup uint64)
	// CheckLogDiscard requires that a log of group has no unapplied split whose child has yet to commit an entry.
	CheckLogDiscard(group uint64, hasUnappliedEntry func(index, term uint64) bool)
}

// Cluster is nil except in a simulation, where one process has all nodes.
var Cluster ClusterChecker
