package termstats

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTruncateKeepsTheMostFrequentTermsThatFit(t *testing.T) {
	frequencies := map[string]int{}
	for i := range 2000 {
		frequencies[fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, i)))] = 1 + i
	}
	statistics, err := Build(2000, func(yield func([]byte, int) bool) {
		for _, term := range slices.Sorted(maps.Keys(frequencies)) {
			if !yield([]byte(term), frequencies[term]) {
				return
			}
		}
	}, nil)
	require.NoError(t, err)
	size := len(statistics.GetEncoding())
	unchanged, err := statistics.Truncate(size)
	require.NoError(t, err)
	require.Same(t, statistics, unchanged)

	truncated, err := statistics.Truncate(size / 4)
	require.NoError(t, err)
	require.LessOrEqual(t, len(truncated.GetEncoding()), size/4)
	require.Equal(t, 2000, truncated.GetDocumentCount())
	for term, frequency := range frequencies {
		if frequency > 1600 {
			require.Equal(t, frequency, truncated.GetFrequency(term))
		}
	}
}

func TestBuildStaysWithinItsBytes(t *testing.T) {
	const maxSetBytes = 20_000
	frequencies := map[string]int{}
	for i := range 2000 {
		frequencies[fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, i)))] = 1 + i
	}
	built, err := BuildWithin(maxSetBytes, 2000, iterateMap(frequencies), nil)
	require.NoError(t, err)
	replaced, err := built.ReplaceWords(iterateMap(frequencies))
	require.NoError(t, err)
	require.InEpsilon(t, maxSetBytes, len(built.GetEncoding()), 0.25)
	require.InEpsilon(t, 2*maxSetBytes, len(replaced.GetEncoding()), 0.25)
	require.Equal(t, 2000, replaced.FindCompletions("", 1)[0].Frequency)
}
