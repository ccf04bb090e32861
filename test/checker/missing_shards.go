package checker

import (
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// HashRange is an inclusive range of the values of HashID.
type HashRange struct{ First, Last uint64 }

func (r HashRange) contains(hash uint64) bool { return r.First <= hash && hash <= r.Last }

func containsHash(ranges []HashRange, hash uint64) bool {
	return slices.ContainsFunc(ranges, func(r HashRange) bool { return r.contains(hash) })
}

func convertRanges(messages []*lagboundv1.HashRange) (ranges []HashRange) {
	for _, message := range messages {
		ranges = append(ranges, HashRange{message.GetFirstHash(), message.GetLastHash()})
	}
	return ranges
}

var splitPattern = regexp.MustCompile(
	`(?:"split a shard" shard=\d+ new_|"a split created a shard" )shard=(\d+) (?:new_)?range=(\w{16})-(\w{16})`)

// RecordSplits notes the range of each split's child in a node's log. The API does not give the range of a shard ID.
func (r *Recorder) RecordSplits(log string) {
	for _, match := range splitPattern.FindAllStringSubmatch(log, -1) {
		id, _ := strconv.ParseUint(match[1], 10, 64)
		first, _ := strconv.ParseUint(match[2], 16, 64)
		last, _ := strconv.ParseUint(match[3], 16, 64)
		r.update(func(h *History) { h.ChildRanges[id] = HashRange{first, last} })
	}
}

// findShardRange returns the range with which a shard was created.
func (h *History) findShardRange(id uint64) (_ HashRange, isKnown bool) {
	if id == 0 || id > h.InitialShardCount {
		childRange, isKnown := h.ChildRanges[id]
		return childRange, isKnown
	}
	width := math.MaxUint64 / h.InitialShardCount
	initial := HashRange{(id-1)*width + min(id-1, 1), id * width}
	if id == h.InitialShardCount {
		initial.Last = math.MaxUint64
	}
	return initial, true
}

// findInitialShard returns the ID of the shard that had hash before any split.
func (h *History) findInitialShard(hash uint64) uint64 {
	return min(1+(max(hash, 1)-1)/(math.MaxUint64/h.InitialShardCount), h.InitialShardCount)
}

// findShardTimes returns when a status first listed each shard of the last status. A recovery has undone any other.
func (h *History) findShardTimes() map[uint64]time.Duration {
	times := map[uint64]time.Duration{}
	for _, status := range slices.Backward(h.Statuses) {
		isLast := len(times) == 0
		for _, id := range status.ShardIDs {
			if _, isFinal := times[id]; isFinal || isLast {
				times[id] = status.End
			}
		}
	}
	return times
}

// missingShards holds the records that a partial result may omit.
type missingShards struct {
	// A record must be both in reportedRanges, from missing_ranges, and in ranges, from missing_shards.
	reportedRanges, ranges []HashRange
	// unknownIDs are the listed shards that exist, but whose range is unknown. Each lies within one initial shard.
	unknownIDs []uint64
}

func (m *missingShards) contains(key *keyHistory) bool {
	return containsHash(m.reportedRanges, key.hash) && containsHash(m.ranges, key.hash)
}

// addMissingShards adds the shards that page lists, without the children that had split off before its call.
func (c *queryCheck) addMissingShards(page *Page) {
	c.missing.reportedRanges = append(c.missing.reportedRanges, page.MissingRanges...)
	if len(page.MissingShards) > 0 && len(page.MissingRanges) == 0 {
		c.missing.reportedRanges = append(c.missing.reportedRanges, HashRange{0, math.MaxUint64})
	}
	for _, id := range page.MissingShards {
		missing, isKnown := c.history.findShardRange(id)
		if !isKnown {
			if _, exists := c.shardTimes[id]; exists && !slices.Contains(c.missing.unknownIDs, id) {
				c.missing.unknownIDs = append(c.missing.unknownIDs, id)
			}
			continue
		}
		for childID, child := range c.history.ChildRanges {
			// An unconfirmed list may lack children.
			if listedAt, exists := c.shardTimes[childID]; exists && listedAt < page.Start && !page.IsUnconfirmed &&
				child.First > missing.First {
				missing.Last = min(missing.Last, child.First-1)
			}
		}
		c.missing.ranges = append(c.missing.ranges, missing)
	}
}

// requiredCounts counts the records that a result must include, by the result of getRangeIndex.
type requiredCounts map[uint64]int

// getRangeIndex returns the initial shard of key, or 0 if key cannot be in a missing shard whose range is unknown.
func (c *queryCheck) getRangeIndex(key *keyHistory) uint64 {
	if len(c.missing.unknownIDs) == 0 || !containsHash(c.missing.reportedRanges, key.hash) {
		return 0
	}
	return c.history.findInitialShard(key.hash)
}

func (c *queryCheck) addRequired(counts requiredCounts, keys []*keyHistory) {
	if len(c.missing.ranges)+len(c.missing.unknownIDs) == 0 {
		counts[0] += len(keys)
		return
	}
	for _, key := range keys {
		if !c.missing.contains(key) {
			counts[c.getRangeIndex(key)]++
		}
	}
}

// sumRequired assumes that the missing shards with unknown ranges are the largest. It modifies counts.
func (c *queryCheck) sumRequired(counts requiredCounts) (sum int) {
	sum = counts[0]
	delete(counts, 0)
	for _, count := range slices.Sorted(maps.Values(counts))[:max(0, len(counts)-len(c.missing.unknownIDs))] {
		sum += count
	}
	return sum
}
