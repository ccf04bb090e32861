package hnsw

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestCandidateOrderIsDistanceOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := rapid.Float32().Draw(t, "a"), rapid.Float32().Draw(t, "b")
		slot := rapid.Uint32Max(SlotLimit-1).Draw(t, "slot")
		item := newCandidate(a, slot)
		require.Equal(t, Neighbor{slot, a}, Neighbor{item.getSlot(), item.getDistance()})
		if a != b {
			require.Equal(t, a < b, item < newCandidate(b, 0))
		}
	})
}

// The widths cover both the vector merge and the portable insert.
func TestBeamKeepsNearestDistinctCandidates(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var nearest beam
		nearest.reset(rapid.IntRange(1, 2*registerBeamWidth).Draw(t, "width"))
		flags := map[candidate]candidate{}
		for range 20 {
			var batch []candidate
			for _, slot := range rapid.SliceOf(rapid.Uint32Max(300)).Draw(t, "slots") {
				item := newCandidate(float32(slot%100)-50, slot)
				batch = append(batch, item)
				flags[item] |= 0
			}
			nearest.merge(batch)
			expected, firstUnexpanded := slices.Sorted(maps.Keys(flags)), noCandidate
			expected = expected[:min(len(expected), nearest.width)]
			for i, item := range expected {
				if expected[i] |= flags[item]; flags[item] == 0 {
					firstUnexpanded = min(firstUnexpanded, item)
				}
			}
			require.True(t, slices.Equal(expected, nearest.items))
			require.Equal(t, firstUnexpanded, nearest.peekUnexpanded())
			if firstUnexpanded != noCandidate {
				nearest.items[nearest.cursor] |= expandedFlag
				flags[firstUnexpanded] = expandedFlag
			}
		}
	})
}
