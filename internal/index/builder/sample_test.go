package builder

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
)

func TestKeywordSampleExtrapolatesRepeatedAndUniqueKeywords(t *testing.T) {
	const rowCount, sampleCount = 1_000_000, 100_000
	for _, keywordCount := range []int{100, 30_000, 500_000, 1 << 50} {
		random, distinct := rand.New(rand.NewPCG(1, 2)), map[int]bool{}
		sample := keywordSample{keywords: map[uint64]sampledKeyword{}}
		for i := range rowCount {
			number := random.IntN(keywordCount)
			if distinct[number] = true; i < sampleCount {
				sample.addRecord(record.NewKeyword(fmt.Sprint(number)))
			}
		}
		likelyBytes, maxBytes := sample.estimateBytes(rowCount)
		require.InEpsilon(t, len(distinct)*fieldindex.GetKeywordCost(1), likelyBytes, 0.05, "keywordCount=%d", keywordCount)
		require.GreaterOrEqual(t, maxBytes, likelyBytes)
		require.LessOrEqual(t, len(sample.keywords), maxSampledKeywords)
	}
}
