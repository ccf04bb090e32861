package coordinator

import (
	"context"
	"maps"
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/routing"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

// minScanLength keeps a request that has little memory for each node from dividing every scan.
const minScanLength = 256

// computeMaxScanLength returns scan.maxLength for sourceCount sources, whose candidates and taken keys
// then fit in a third of the budget.
func (c *collector) computeMaxScanLength(sourceCount int) int {
	length := int(c.memory.budget.Limit()) / 3 / (candidateBytes + c.groups.getBytesPerKey()) / max(1, sourceCount)
	return min(max(length, minScanLength), peerpb.MaxCandidateCount)
}

// needsDivision reports whether s is used up, and no scan of its ranges can return more.
func (s *source) needsDivision() bool { return s.isExhausted() && len(s.candidates) >= s.maxLength }

// divideSources replaces each source that needs division by scans of two halves of its ranges, and defers the second.
// A scan cannot resume after a rank instead: an edit moves a row behind it, and each replica has its own lower bounds
// of distances. A key's hash is the same in every version and at every replica.
func (c *collector) divideSources(ctx context.Context) error {
	var scans []assignedScan
	for i := range c.sources {
		current := &c.sources[i]
		if !current.needsDivision() {
			continue
		}
		ranges := current.Ranges
		current.attachment = nil
		if len(ranges) == 1 {
			if ranges[0].First == ranges[0].Last {
				return newMalformedResponseError("candidates")
			}
			ranges = ranges[0].Divide(2)
		}
		first := assignedScan{routing.Assignment{Node: current.Node, Ranges: ranges[:len(ranges)/2]}, current.scan}
		second := assignedScan{routing.Assignment{Node: current.Node, Ranges: ranges[len(ranges)/2:]}, current.scan}
		scans, c.deferredScans = append(scans, first), append(c.deferredScans, second)
	}
	c.isDivided = true
	c.removeSources((*source).needsDivision)
	if err := c.runScans(ctx, scans); err != nil {
		return err
	}
	c.releaseSeenKeys()
	return nil
}

// runDeferredScans replaces all sources, for which the result must be final, by the last deferred scans. It stays
// final for those sources, because hits are only displaced by better ones.
func (c *collector) runDeferredScans(ctx context.Context) error {
	c.hasDroppedCandidates = c.hasUntakenCandidates()
	c.removeSources(func(*source) bool { return true })
	c.releaseSeenKeys()
	first := max(0, len(c.deferredScans)-c.firstSourceCount)
	scans := slices.Clone(c.deferredScans[first:])
	c.deferredScans = c.deferredScans[:first]
	return c.runScans(ctx, scans)
}

// hasUntakenCandidates reports whether a scanned range may have a match that was not read.
func (c *collector) hasUntakenCandidates() bool {
	best, _ := c.findFrontier()
	return best != nil || c.hasDroppedCandidates
}

// releaseSeenKeys keeps only the keys of hits and those in the ranges of a source, so that memory does not grow with
// the records read. A deferred scan may therefore have a record read again, but never makes it a hit twice.
func (c *collector) releaseSeenKeys() {
	oldCount := len(c.seen)
	maps.DeleteFunc(c.seen, func(key record.Key, _ struct{}) bool {
		for i := range c.sources {
			if routing.ContainsKey(c.sources[i].Ranges, key) {
				return false
			}
		}
		return true
	})
	for i := range c.hits {
		c.seen[c.hits[i].Key] = struct{}{}
	}
	c.groups.retainOutranked(c.seen)
	c.memory.uncharge((oldCount - len(c.seen)) * c.groups.getBytesPerKey())
}
