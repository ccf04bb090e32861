package coordinator

import (
	"context"
	"math"

	"github.com/lagbound/lagbound/internal/base/record"
)

// computeCopyLimit leaves a scan of limit candidates room for those that follow the copies of one embedding.
func computeCopyLimit(limit int) int { return max(1, limit-2) }

// raiseCopyLimit follows an increase of limit. At its maximum, the node omits nothing.
func (s *scan) raiseCopyLimit() {
	if s.copyLimit = computeCopyLimit(s.limit); s.limit == s.maxLength {
		s.copyLimit = 0
	}
}

func (c *collector) recordCopyDistance(candidate rank, distance float64) {
	if candidate.copySet == 0 {
		return
	}
	if c.copyDistances == nil {
		c.copyDistances = map[record.Key]float64{}
	}
	c.copyDistances[candidate.Key] = distance
}

// fetchOmittedCopies asks again wherever a node has omitted copies of an embedding that may belong in the result, as
// when those that it returned were deleted. It reports whether it has asked.
func (c *collector) fetchOmittedCopies(ctx context.Context) (hasAsked bool, _ error) {
	for i := range c.sources {
		current := &c.sources[i]
		current.needsCopies = c.mayLackCopies(current)
		hasAsked = hasAsked || current.needsCopies
	}
	if !hasAsked {
		return false, nil
	}
	return true, c.widenSources(ctx, 0)
}

// mayLackCopies takes the lowest distance among the copies that were read for that of the omitted ones.
// A copy that is much farther than its candidate has been edited.
func (c *collector) mayLackCopies(s *source) bool {
	distances := map[uint32]float64{}
	for _, candidate := range s.candidates[:s.next] {
		if candidate.copySet == 0 {
			continue
		}
		lowest, exists := distances[candidate.copySet]
		if !exists {
			lowest = math.Inf(1)
		}
		distance, isRead := c.copyDistances[candidate.Key]
		if isRead && distance-candidate.distance <= maxRoundingMargins*float64(candidate.errorMargin) {
			lowest = min(lowest, distance)
		}
		distances[candidate.copySet] = lowest
	}
	// The copies that follow an untaken one cannot rank before it.
	for _, candidate := range s.candidates[s.next:] {
		delete(distances, candidate.copySet)
	}
	for _, distance := range distances {
		if len(c.hits) < c.resultLimit || math.IsInf(distance, 1) || distance < c.hits[len(c.hits)-1].distance {
			return true
		}
	}
	return false
}
