package termstats

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyPrefixesOfManyWordsAreCached(t *testing.T) {
	const wordCount = 10_000
	statistics, err := Build(wordCount, func(yield func([]byte, int) bool) {
		for i := range wordCount {
			if !yield(fmt.Appendf(nil, "x%04d", i), 1+i) {
				return
			}
		}
	}, nil)
	require.NoError(t, err)
	require.Equal(t, []Word{{"x9999", 10_000}}, statistics.FindCompletions("x", 1))
	require.Equal(t, []Word{{"x1999", 2000}}, statistics.FindCompletions("x1", 1))
	require.Len(t, statistics.completions.entries, 1)
	require.Equal(t, Word{"x9700", 9701}, statistics.FindCompletions("x", 300)[299])
}
