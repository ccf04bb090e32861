// Package routing tracks which nodes hold and lead each shard and which nodes
// respond, and sends calls to them with failover.
package routing

import (
	"slices"
	"sort"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// Shard is the latest knowledge about one shard. It may be outdated: nodes
// refuse what they do not serve.
type Shard struct {
	// ID is that of the shard it was split from until its own is known.
	ID    uint64
	Range record.Range
	// Leader is a guess if Term is 0.
	Leader transport.NodeID
	Term   uint64
	// Voters are expected to serve the shard.
	Voters []transport.NodeID
	// preferredLeader is the node to which a healthy leader hands over, or 0.
	preferredLeader transport.NodeID
	// placed are the nodes that the metadata lists or targets.
	placed []transport.NodeID
	// votersIndex is a log index at which Voters was the configuration.
	votersIndex uint64
}

// ListNodes returns every node that may hold a replica, voters first.
func (s *Shard) ListNodes() []transport.NodeID { return mergeNodes(s.Voters, s.placed) }

func mergeNodes(first, second []transport.NodeID) []transport.NodeID {
	merged := slices.Clip(first)
	for _, node := range second {
		if !slices.Contains(merged, node) {
			merged = append(merged, node)
		}
	}
	return merged
}

// Table is an immutable view of all shards. A later Table has every shard
// boundary of an earlier one, because shards split and never merge.
type Table struct {
	State *metadata.State
	// Shards are in key order and cover all keys.
	Shards []Shard
}

// FindIndex returns the index in Shards of the shard that contains hash.
func (t *Table) FindIndex(hash uint64) int {
	return sort.Search(len(t.Shards)-1, func(i int) bool { return hash <= t.Shards[i].Range.Last })
}

// FindShard returns the shard that contains hash.
func (t *Table) FindShard(hash uint64) *Shard { return &t.Shards[t.FindIndex(hash)] }

// FindOverlapping returns the shards that overlap keyRange.
func (t *Table) FindOverlapping(keyRange record.Range) []Shard {
	return t.Shards[t.FindIndex(keyRange.First) : t.FindIndex(keyRange.Last)+1]
}

// SplitRanges cuts ranges at shard boundaries.
func (t *Table) SplitRanges(ranges ...record.Range) []record.Range {
	parts := make([]record.Range, 0, len(ranges))
	for _, keyRange := range ranges {
		for _, shard := range t.FindOverlapping(keyRange) {
			parts = append(parts, intersectRanges(keyRange, shard.Range))
		}
	}
	return parts
}

// addBoundary makes a shard start at hash. The new shard has the members of the
// one that it was split from, and its own terms and log indexes.
func (t *Table) addBoundary(hash uint64) {
	index := t.FindIndex(hash)
	upper := t.Shards[index]
	if upper.Range.First == hash {
		return
	}
	t.Shards[index].Range.Last = hash - 1
	upper.Range.First, upper.Term, upper.votersIndex = hash, 0, 0
	t.Shards = slices.Insert(t.Shards, index+1, upper)
}

// applyState returns t updated with newer metadata. t may be nil.
func (t *Table) applyState(state *metadata.State) *Table {
	next := &Table{State: state, Shards: []Shard{{Range: record.FullRange}}}
	if t != nil {
		next.Shards = slices.Clone(t.Shards)
		// A recovery can repeat a split, whose child then starts below the terms of the lost one.
		if !slices.Equal(t.State.LostNodes, state.LostNodes) {
			for i := range next.Shards {
				next.Shards[i].Term = 0
			}
		}
	}
	for _, shard := range state.Shards {
		next.addBoundary(shard.Range.First)
	}
	for _, placement := range state.Shards {
		shard := next.FindShard(placement.Range.First)
		shard.ID, shard.placed = placement.ID, mergeNodes(placement.Members, placement.Target)
		shard.preferredLeader = placement.PreferredLeader
		// A recovered log may be shorter than the one that votersIndex refers to.
		hasLostVoter := slices.ContainsFunc(shard.Voters, func(node transport.NodeID) bool {
			return slices.Contains(state.LostNodes, node)
		})
		if len(placement.Members) > 0 && (placement.ObservedIndex >= shard.votersIndex || hasLostVoter) {
			shard.Voters, shard.votersIndex = placement.Members, placement.ObservedIndex
		}
		if len(shard.Voters) == 0 {
			shard.Voters = placement.Target
		}
		if shard.Term == 0 {
			shard.Leader = placement.PreferredLeader
		}
		if shard.Leader == 0 && len(shard.Voters) > 0 {
			shard.Leader = shard.Voters[0]
		}
	}
	return next
}

// applyHints returns t updated with replicas' views, or t itself if they add nothing. It copies t at most once.
func (t *Table) applyHints(hints ...*peerpb.ShardInfo) *Table {
	next := t
	copyOnce := func() {
		if next == t {
			next = &Table{State: t.State, Shards: slices.Clone(t.Shards)}
		}
	}
	for _, hint := range hints {
		if hint.GetRange() == nil {
			continue
		}
		keyRange := hint.Range.ToRange()
		if next.FindShard(keyRange.First).Range.First != keyRange.First ||
			next.FindShard(keyRange.Last).Range.Last != keyRange.Last {
			copyOnce()
			next.addBoundary(keyRange.First)
			next.addBoundary(keyRange.Last + 1) // wraps to 0, which is always a boundary
		}
		index := next.FindIndex(keyRange.First)
		if shard := next.Shards[index]; shard.applyHint(hint) {
			copyOnce()
			next.Shards[index] = shard
		}
	}
	return next
}

func (s *Shard) applyHint(hint *peerpb.ShardInfo) (changed bool) {
	s.ID, changed = hint.Id, s.ID != hint.Id
	if hint.Leader != 0 && hint.Term > s.Term {
		s.Leader, s.Term, changed = transport.NodeID(hint.Leader), hint.Term, true
	}
	if hint.AppliedIndex > s.votersIndex {
		if voters := listVoters(hint); len(voters) > 0 && !slices.Equal(voters, s.Voters) {
			s.Voters, s.votersIndex, changed = voters, hint.AppliedIndex, true
		}
	}
	return changed
}

func listVoters(hint *peerpb.ShardInfo) []transport.NodeID {
	var voters []transport.NodeID
	for _, member := range hint.Members {
		if !member.Learner {
			voters = append(voters, transport.NodeID(member.Node))
		}
	}
	return voters
}
