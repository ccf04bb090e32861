package store

import "slices"

const (
	// branchTag starts version 1 of an encoded Branch. It differs from splitsTag and from every digestVersion.
	branchTag      = 0x82
	maxBranchCount = 16
)

// Branch is what shards used before they had an EpochTable. It is a point from which another history of the shard
// may have continued. The feed adds Offset to the later sequences, to tell a cursor of that history from its own.
type Branch struct {
	AfterSequence, Offset uint64
	// VersionGap has yet to be added to ShardState.Version.
	VersionGap uint64
}

// AddBranch makes the feed sequences and the versions of later changes skip gap numbers.
func (s *ShardState) AddBranch(gap uint64) {
	branch := Branch{AfterSequence: s.Sequence, Offset: gap, VersionGap: gap}
	if count := len(s.Branches); count > 0 {
		last := s.Branches[count-1]
		if branch.Offset += last.Offset; last.AfterSequence == s.Sequence {
			count--
		}
		s.Branches = s.Branches[max(0, count+1-maxBranchCount):count]
	}
	s.Branches = append(s.Branches, branch)
}

// ToFeedSequence returns the number that cursors have for sequence.
func (s *ShardState) ToFeedSequence(sequence uint64) uint64 {
	for _, branch := range slices.Backward(s.Branches) {
		if sequence > branch.AfterSequence {
			return sequence + branch.Offset
		}
	}
	return sequence
}

// FromFeedSequence is the inverse of ToFeedSequence. It reports false if feedSequence
// is not in the shard's history, or precedes the branches that it remembers.
func (s *ShardState) FromFeedSequence(feedSequence uint64) (sequence uint64, exists bool) {
	lastSequence := s.Sequence
	for _, branch := range slices.Backward(s.Branches) {
		if feedSequence > branch.AfterSequence+branch.Offset {
			return feedSequence - branch.Offset, feedSequence-branch.Offset <= lastSequence
		}
		lastSequence = branch.AfterSequence
	}
	return feedSequence, feedSequence <= lastSequence && len(s.Branches) < maxBranchCount
}
