// Package divergence decides whether a replica's content differs from that of its
// shard's voters, from digests at equal log positions. It performs no I/O.
package divergence

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/storage/store"
)

const (
	// Replicas commit in batches of different lengths, but all commit at each multiple of
	// sampleInterval. Those samples serve a busy shard, and the most recent ones a quiet shard.
	sampleInterval     = 64
	alignedSampleCount = 48
	recentSampleCount  = 16
)

// IsSampleIndex reports whether every replica must commit after the entry at index.
func IsSampleIndex(index uint64) bool { return index%sampleInterval == 0 }

// Verdict is what a replica knows about its content.
type Verdict int32

const (
	// Consistent means that no voter is known to differ, or that a majority agrees with the replica.
	Consistent Verdict = iota
	// Disputed means that a voter differs, and that no majority has shown which is right.
	Disputed
	// Diverged means that a majority of the voters agree with each other and differ from the replica.
	Diverged
)

// NewSample describes a replica with state and digest.
func NewSample(state *store.ShardState, digest store.Digest) *peerpb.DigestSample {
	counters := wire.AppendUvarints(make([]byte, 0, 64),
		state.Range.First, state.Range.Last, state.RecordCount, state.Version, state.Sequence)
	counters = state.Markers.Append(counters)
	sample := &peerpb.DigestSample{Index: state.AppliedIndex, Term: state.ClockTerm, CountersHash: xxhash.Sum64(counters)}
	if digest.IsComplete {
		sample.ContentHash = xxhash.Sum64(wire.AppendUvarints(counters, digest.Sum))
	}
	return sample
}

type relation int

const (
	unknown relation = iota
	equal
	different
)

// finding is the last index at which a replica was equal to others, or the first
// index since which it has been different.
type finding struct {
	relation relation
	index    uint64
}

// Tracker holds one replica's samples and findings. Its zero value is ready for use by
// one goroutine at a time.
type Tracker struct {
	samples  []*peerpb.DigestSample
	majority finding
	// voters has a finding for each replica ID. It stays while that voter is unreachable.
	voters map[uint64]finding
	// responders has the voters that responded to the last comparison, and whether each was computing its digest.
	responders map[uint64]bool
	voterCount int
}

// NewTracker returns a tracker whose verdict is Diverged if isDiverged is set.
func NewTracker(isDiverged bool) (tracker Tracker) {
	if isDiverged {
		tracker.majority.relation = different
	}
	return tracker
}

// AddSample appends sample, or replaces the last one if that has the same index.
func (t *Tracker) AddSample(sample *peerpb.DigestSample) {
	if last := len(t.samples) - 1; last >= 0 && t.samples[last].Index == sample.Index {
		if t.samples[last].ContentHash != sample.ContentHash {
			maps.DeleteFunc(t.voters, func(_ uint64, found finding) bool { return found.relation == equal })
		}
		t.samples[last] = sample
		return
	}
	t.samples = append(t.samples, sample)
	if aged := len(t.samples) - recentSampleCount - 1; aged >= 0 && !IsSampleIndex(t.samples[aged].Index) {
		t.samples = slices.Delete(t.samples, aged, aged+1)
	} else if aged >= alignedSampleCount {
		t.samples = slices.Delete(t.samples, 0, 1)
	}
}

// ListSamples returns the samples in order of index. They must not be modified.
func (t *Tracker) ListSamples() []*peerpb.DigestSample { return slices.Clone(t.samples) }

// CompareWithVoters returns the replica's verdict. voters has a key for the replica ID of
// every voter, which may include this replica, and nil for those that did not respond.
func (t *Tracker) CompareWithVoters(voters map[uint64]*peerpb.ReplicaDigests) Verdict {
	t.majority = t.updateFinding(t.majority, slices.Collect(maps.Values(voters)))
	findings := make(map[uint64]finding, len(voters))
	t.responders, t.voterCount = make(map[uint64]bool, len(voters)), len(voters)
	for id, voter := range voters {
		if voter.GetDiverged() {
			continue
		}
		findings[id] = t.updateFinding(t.voters[id], []*peerpb.ReplicaDigests{voter})
		if voter != nil {
			t.responders[id] = voter.GetIsComputing()
		}
	}
	t.voters = findings
	if t.majority.relation == different {
		return Diverged
	}
	for _, found := range findings {
		if found.relation == different && 2*t.countEqualVoters(found.index) <= len(voters) {
			return Disputed
		}
	}
	return Consistent
}

// countEqualVoters counts the voters that were last found equal at minIndex or later.
func (t *Tracker) countEqualVoters(minIndex uint64) (count int) {
	for _, found := range t.voters {
		if found.relation == equal && found.index >= minIndex {
			count++
		}
	}
	return count
}

// IsConclusive reports whether CompareWithVoters could not learn more from later samples of
// the same voters.
func (t *Tracker) IsConclusive(voters map[uint64]*peerpb.ReplicaDigests) bool {
	return t.majority.relation != unknown || slices.ContainsFunc(t.samples, func(own *peerpb.DigestSample) bool {
		for _, voter := range voters {
			if voter != nil && findSample(voter.Samples, own) == nil {
				return false
			}
		}
		return true
	})
}

// GetPendingComparisons reports whether the content from minIndex on has yet to be compared with a voter that
// responds, and whether such a voter is computing its digest. Both are false once a majority is equal.
func (t *Tracker) GetPendingComparisons(minIndex uint64) (isPending, isComputing bool) {
	if 2*t.countEqualVoters(minIndex) > t.voterCount {
		return false, false
	}
	for id, isVoterComputing := range t.responders {
		if found := t.voters[id]; found.relation == unknown || found.relation == equal && found.index < minIndex {
			isPending, isComputing = true, isComputing || isVoterComputing
		}
	}
	return isPending, isComputing
}

// updateFinding continues found with the samples from found.index on, against the majority of voters.
func (t *Tracker) updateFinding(found finding, voters []*peerpb.ReplicaDigests) finding {
	for _, own := range t.samples {
		if own.Index < found.index {
			continue
		}
		if next := compareSample(own, voters); next == equal || next == different && found.relation != different {
			found = finding{next, own.Index}
		}
	}
	return found
}

// compareSample needs content hashes to prove equality. Counters can only prove a difference.
func compareSample(own *peerpb.DigestSample, voters []*peerpb.ReplicaDigests) relation {
	var countersHashes, contentHashes []uint64
	for _, voter := range voters {
		sample := findSample(voter.GetSamples(), own)
		countersHashes = append(countersHashes, sample.GetCountersHash())
		contentHashes = append(contentHashes, sample.GetContentHash())
	}
	if compareHash(own.CountersHash, countersHashes) == different {
		return different
	}
	return compareHash(own.ContentHash, contentHashes)
}

// findSample returns the sample at the log position of own, or nil. Another term at
// the same index means another log, for which Raft fences a replica and keeps its data.
func findSample(samples []*peerpb.DigestSample, own *peerpb.DigestSample) *peerpb.DigestSample {
	i, exists := slices.BinarySearchFunc(samples, own.Index, func(sample *peerpb.DigestSample, index uint64) int {
		return cmp.Compare(sample.GetIndex(), index)
	})
	if !exists || samples[i].GetTerm() != own.Term {
		return nil
	}
	return samples[i]
}

// compareHash compares own with the value that more than half of hashes have. A hash of 0 is unknown.
func compareHash(own uint64, hashes []uint64) relation {
	slices.Sort(hashes)
	for i, half := 0, len(hashes)/2; own != 0 && i+half < len(hashes); i++ {
		if hashes[i] == 0 || hashes[i] != hashes[i+half] {
			continue
		}
		if hashes[i] == own {
			return equal
		}
		return different
	}
	return unknown
}
