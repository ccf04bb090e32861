package coordinator

import (
	"context"
	"maps"
	"math/bits"
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/coordinator/request"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

const (
	// A node returns this many candidates beyond a group's limit at first. An exact search needs more,
	// because its candidates have only lower bounds.
	firstSpareLimit, firstExactSpareLimit = 2, 16
	// spareShiftStep makes each further scan for spares return eight times as many.
	spareShiftStep = 3
	// An approximate search accepts one group in this many hits that may have a slightly nearer record.
	hitsPerMisorderedGroup = 50
)

// groupRanking is a ranking that takes group_by.
type groupRanking interface {
	// mayMisorder reports whether a record that ranks before last may follow the candidate next.
	mayMisorder(last, next rank, seen *distanceErrors) bool
}

// groupLimiter is the state of a search with group_by. The collector enforces the limit on current versions.
// That the indexes apply it too only saves reads.
type groupLimiter struct {
	limit   int
	isExact bool
	ranking groupRanking
	// takenCounts holds the number of candidates that were taken from each group.
	takenCounts map[record.Group]int
	// outranked holds the group of each record that was read, and whose group has better ones.
	outranked map[record.Key]record.Group
}

// newGroupLimiter returns nil for a search without group_by.
func newGroupLimiter(search *request.Search, ranking groupRanking, isExact bool) *groupLimiter {
	if !search.LimitsGroups() {
		return nil
	}
	return &groupLimiter{limit: search.Grouping.Limit, isExact: isExact, ranking: ranking}
}

func (g *groupLimiter) resetCounts() {
	if g != nil {
		g.takenCounts, g.outranked = map[record.Group]int{}, map[record.Key]record.Group{}
	}
}

// getBytesPerKey estimates the entries that a collector and its limiter, which may be nil, hold for a key that was taken.
func (g *groupLimiter) getBytesPerKey() int {
	if g == nil {
		return seenKeyBytes
	}
	return 3 * seenKeyBytes
}

// countCandidate counts a candidate that was taken, and reports whether it exceeds the limit of its group.
func (g *groupLimiter) countCandidate(group record.Group) (isSpare bool) {
	if group == record.NoGroup {
		return false
	}
	g.takenCounts[group]++
	return g.takenCounts[group] > g.limit
}

// countOutranked returns 0 if g is nil.
func (g *groupLimiter) countOutranked() int {
	if g == nil {
		return 0
	}
	return len(g.outranked)
}

// retainOutranked removes the outranked records that are not in keys. g may be nil.
func (g *groupLimiter) retainOutranked(keys map[record.Key]struct{}) {
	if g != nil {
		maps.DeleteFunc(g.outranked, func(key record.Key, _ record.Group) bool {
			_, isRetained := keys[key]
			return !isRetained
		})
	}
}

// newGrouping returns nil for a search without group_by.
func newGrouping(search *request.Search, hasLowerBounds bool, plan scan) *peerpb.Grouping {
	if !search.LimitsGroups() {
		return nil
	}
	// A page with more groups is likelier to have one whose spares do not suffice.
	spareLimit := max(firstSpareLimit, bits.Len(uint(search.K))/2) + search.Grouping.Limit/4
	if hasLowerBounds {
		spareLimit = firstExactSpareLimit + search.Grouping.Limit
	}
	if search.LikeID != "" {
		spareLimit++
	}
	return &peerpb.Grouping{
		Field: uint32(search.Grouping.Field), Limit: uint32(search.Grouping.Limit), Seed: search.Grouping.Seed,
		SpareLimit: uint32(min(spareLimit<<plan.spareShift, peerpb.MaxCandidateCount)),
	}
}

// assignGroups completes a reply with its candidates' groups. A node that returns none has limited none.
func (r *scanReply) assignGroups(grouping *peerpb.Grouping, groups []uint64) error {
	if len(groups) == 0 {
		return nil
	}
	if grouping == nil || len(groups) != len(r.candidates) {
		return newMalformedResponseError("search groups")
	}
	counts := make(map[record.Group]uint32, len(groups))
	for i := range groups {
		group := record.Group(groups[i])
		if group == record.NoGroup {
			continue
		}
		count := counts[group] + 1
		r.candidates[i].group, counts[group] = group, count
		if count > grouping.Limit {
			r.spareCount++
		}
		if count == grouping.Limit+grouping.SpareLimit {
			r.groupEnds = append(r.groupEnds, i)
		}
	}
	return nil
}

// findLastOfFullGroup reports whether group has reached its limit. index is then that of its last hit, or -1
// if the earlier pages hold all of it.
func (c *collector) findLastOfFullGroup(group record.Group) (index int, isFull bool) {
	index, count := -1, c.earlier.GetGroupCount(group)
	for i := range c.hits {
		if c.hits[i].group == group {
			index = i
			count++
		}
	}
	return index, group != record.NoGroup && count >= c.groups.limit
}

// makeRoomInGroup reports whether a record is among the best of its group, and removes the hit that it displaces.
func (c *collector) makeRoomInGroup(inserted rank) bool {
	index, isFull := c.findLastOfFullGroup(inserted.group)
	if !isFull {
		return true
	}
	if index < 0 || c.ranking.compareRanks(inserted, c.hits[index].rank) > 0 {
		c.groups.outranked[inserted.Key] = inserted.group
		return false
	}
	c.groups.outranked[c.hits[index].Key] = inserted.group
	c.releaseRecord(c.hits[index].heldRecord)
	c.hits = slices.Delete(c.hits, index, index+1)
	c.matchCount--
	return true
}

// fetchMissingSpares asks again wherever a node has cut off a group before a record that may belong in the
// result, as when the group's candidates were deleted. It reports whether it has asked.
func (c *collector) fetchMissingSpares(ctx context.Context) (hasAsked bool, _ error) {
	toleratedCount := len(c.hits) / hitsPerMisorderedGroup
	for i := range c.sources {
		current := &c.sources[i]
		current.needsSpares = slices.ContainsFunc(current.groupEnds, func(end int) bool {
			if toleratedCount > 0 && c.isGroupMisordered(current.candidates[end]) {
				toleratedCount--
				return false
			}
			return end < current.next && !c.isGroupFinal(current.candidates[end])
		})
		hasAsked = hasAsked || current.needsSpares
	}
	if !hasAsked {
		return false, nil
	}
	return true, c.widenSources(ctx, 0)
}

// isGroupMisordered reports whether a full group of an approximate search has its last candidate as its last hit.
func (c *collector) isGroupMisordered(end rank) bool {
	index, isFull := c.findLastOfFullGroup(end.group)
	return !c.groups.isExact && isFull && index >= 0 && c.hits[index].Key == end.Key
}

// isGroupFinal reports whether no record of a group that follows its candidate end can be a hit.
func (c *collector) isGroupFinal(end rank) bool {
	index, isFull := c.findLastOfFullGroup(end.group)
	if !isFull {
		index, isFull = len(c.hits)-1, len(c.hits) == c.resultLimit
	}
	if !isFull || index < 0 {
		return isFull
	}
	// Such a record would have to displace last.
	last := c.hits[index].rank
	if c.groups.ranking.mayMisorder(last, end, &c.distanceErrors) {
		return false
	}
	return !c.groups.isExact && c.groups.outranked[end.Key] == end.group ||
		last.Key != end.Key && c.ranking.compareRanks(last, end) < 0
}

// encodeNextSearchCursor returns "" unless page is full.
func encodeNextSearchCursor(search *request.Search, page []hit) string {
	if len(page) < search.K {
		return ""
	}
	return search.EncodeCursor(func(yield func(record.Key, record.Group) bool) {
		for i := range page {
			if !yield(page[i].Key, page[i].group) {
				return
			}
		}
	})
}
