package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
)

func TestFeedSequencesSkipAtEachBranch(t *testing.T) {
	state := NewShardState(1, record.FullRange)
	state.Splits = []SplitEntry{{Index: 1, Term: 1}}
	feedSequences := []uint64{0}
	for round := range maxBranchCount + 3 {
		state.AddBranch(600)
		state.AddBranch(400)
		for range 2 {
			state.Sequence++
			feedSequences = append(feedSequences, state.ToFeedSequence(state.Sequence))
		}
		decoded, err := decodeShardState(state.encode())
		require.NoError(t, err)
		require.Equal(t, state.Branches, decoded.Branches)

		firstKnown := 0
		if round+1 >= maxBranchCount {
			firstKnown = 2*(round+1-maxBranchCount) + 1
		}
		expected := map[uint64]uint64{}
		for sequence := firstKnown; sequence < len(feedSequences); sequence++ {
			expected[feedSequences[sequence]] = uint64(sequence)
		}
		actual := map[uint64]uint64{}
		for feedSequence := range state.ToFeedSequence(state.Sequence) + 2000 {
			if sequence, exists := state.FromFeedSequence(feedSequence); exists {
				actual[feedSequence] = sequence
			}
		}
		require.Equal(t, expected, actual)
		require.Equal(t, state.Sequence+1000*uint64(round+1), state.ToFeedSequence(state.Sequence))
	}
}
