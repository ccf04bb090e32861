package invariant

// ClusterChecker checks the invariants that span nodes and restarts.
type ClusterChecker interface {
	// CheckAgreement requires that every call with the same key has the same value.
	CheckAgreement(key, value string)
	// CheckCommit requires that a replica's term is at least the one that committed its commitIndex.
	CheckCommit(group, commitIndex, term uint64, isLeader bool)
}

// Cluster is nil except in a simulation, where one process has all nodes.
var Cluster ClusterChecker
