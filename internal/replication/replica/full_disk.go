package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// limitAppendToDisk removes the entries of an append that the disk has no space for. It returns false if that is all.
//
// Raft serves no read index until a leader has committed the first entry of its term. If a majority refused
// that entry, or the earlier ones that it lacks, any election would stop reads for as long as the disks are full.
func (r *Replica) limitAppendToDisk(incoming Message) bool {
	m := incoming.Raft
	if !r.environment.LacksDiskSpace || len(m.GetEntries()) == 0 {
		return true
	}
	acceptsEarlierTerms := incoming.Flags.Has(FlagAwaitingFirstCommit) && !r.environment.IsDiskCritical
	if count := slices.IndexFunc(m.GetEntries(), func(entry *raftpb.Entry) bool {
		// Only the first entry of a term has no data.
		return len(entry.GetData()) > 0 && (!acceptsEarlierTerms || entry.GetTerm() == m.GetTerm())
	}); count >= 0 {
		m.Entries = m.GetEntries()[:count]
	}
	return len(m.GetEntries()) > 0
}

// isBlockedByFullDisks reports whether a leader's entries need a follower that would refuse them.
func (r *Replica) isBlockedByFullDisks() bool {
	return !r.hasRecentMajorityWithout(FlagLacksDiskSpace) && r.hasRecentMajority()
}
