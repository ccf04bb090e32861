package hnsw

import (
	"slices"
	"sync/atomic"

	"github.com/lagbound/lagbound/internal/index/vectorindex/slotcodes"
)

// The search for a slot's neighbors is limited by memory bandwidth, so it reads only a prefix of each code. It then
// ranks its beam by whole codes, and continues with those if the two orders disagree. See journal/prefix-links.md.
const (
	// Higher layers choose between clusters at nearly equal distances, and are mostly in the CPU cache.
	maxPrefixLayer = 1
	// The orders agree if the nearest quarter of the beam had at most this mean position among the estimates,
	// as a share of the beam. Equal orders give 0.125, and unrelated ones 0.5.
	maxMeanPosition = 0.35
	// After adjustmentInterval searches, the prefix changes if the share that disagreed is outside these limits.
	adjustmentInterval                         = 512
	minDisagreementShare, maxDisagreementShare = 0.02, 0.1
	// A beam from estimates has farther slots, more of which are pruned. This slack restores the number of edges.
	estimatedBeamSlack = 1.05
)

// prefixController selects the shortest prefix with which few searches disagree.
type prefixController struct {
	lengths                        []int
	lengthIndex                    int
	searchCount, disagreementCount atomic.Int64
}

func (c *prefixController) initialize(codes *slotcodes.Table) {
	c.lengths = codes.ListPrefixLengths()
	c.lengthIndex = len(c.lengths) - 1
}

func (c *prefixController) getLength() int { return c.lengths[c.lengthIndex] }

// adjustLength must not overlap a search.
func (c *prefixController) adjustLength() {
	if c.searchCount.Load() < adjustmentInterval {
		return
	}
	share := float64(c.disagreementCount.Swap(0)) / float64(c.searchCount.Swap(0))
	switch {
	case share > maxDisagreementShare:
		c.lengthIndex = min(c.lengthIndex+1, len(c.lengths)-1)
	case share < minDisagreementShare:
		c.lengthIndex = max(c.lengthIndex-1, 0)
	}
}

// rankByWholeCodes replaces the estimates in the beam of a finished layer by distances. It reports whether
// estimates selected the beam's slots.
func (w *worker) rankByWholeCodes(l *linker) (isEstimated bool) {
	isCounted := l.layer == 0 && len(l.hintSeeds) == 0 && len(w.prefix.lengths) > 1
	if isCounted {
		w.prefix.searchCount.Add(1)
	}
	if l.getPrefixLength() == w.codes.GetCodeLength() {
		return false
	}
	var buffer [maxRankedCount]uint32
	estimatedOrder := buffer[:len(l.beam.items)]
	for i, item := range l.beam.items {
		estimatedOrder[i] = item.getSlot()
	}
	copy(l.beam.items, w.rankTargets(l.source, estimatedOrder, w.codes.GetCodeLength()))
	if isOrderSimilar(l.beam.items, estimatedOrder) {
		return true
	}
	if isCounted {
		w.prefix.disagreementCount.Add(1)
	}
	l.prefixLength = w.codes.GetCodeLength()
	searchLayer([]*traversal{&l.traversal}, l.layer)
	return false
}

// isOrderSimilar reports whether the nearest quarter of ranked is near the start of estimatedOrder.
func isOrderSimilar(ranked []candidate, estimatedOrder []uint32) bool {
	nearest, indexSum := ranked[:len(ranked)/4], 0
	for _, item := range nearest {
		indexSum += slices.Index(estimatedOrder, item.getSlot())
	}
	return float64(indexSum) <= maxMeanPosition*float64(len(nearest)*len(ranked))
}
