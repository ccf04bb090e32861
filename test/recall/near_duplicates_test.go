package recall_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/test/testtier"
)

// nearDuplicates describes groups of nearly equal embeddings, which are a small share of an index.
type nearDuplicates struct {
	dimensions int
	metric     vector.Metric
	// percent of the rows are in groups of groupSize. Their components differ by deviation, and have a length of about 1.
	percent, groupSize int
	deviation          float64
	// isShuffled inserts the groups among the other rows, instead of after them.
	isShuffled bool
}

var nearDuplicateCases = []nearDuplicates{
	{256, vector.Cosine, 8, 200, 0.03, false},
	{256, vector.L2, 8, 200, 0.01, false},
	{256, vector.Cosine, 1, 60, 0.03, false},
	{256, vector.Cosine, 5, 200, 0.1, true},
	{256, vector.L2, 9, 3000, 0.03, false},
	{256, vector.Dot, 8, 200, 0.03, false},
	{768, vector.Cosine, 8, 400, 0.03, true},
}

func (d nearDuplicates) generate(_ *testing.T, random *rand.Rand, rowCount int) ([]row, []searchClass) {
	const localDimensions, queryCount = 32, 50
	s, duplicateCount := sampler{random}, rowCount*d.percent/100
	topics, groupCount := s.drawNormal(d.dimensions, 0.9, 40), max(1, duplicateCount/d.groupSize)
	embeddings := s.drawAround(s.drawInSubspace(topics, localDimensions, 2, rowCount-duplicateCount+groupCount), 0.3,
		rowCount-duplicateCount+groupCount)
	centers := append(vectors{}, embeddings[:groupCount]...)
	embeddings = embeddings[groupCount:]
	var firstMembers vectors
	for _, center := range centers {
		members := s.drawAround(vectors{center}, d.deviation, duplicateCount/groupCount)
		embeddings, firstMembers = append(embeddings, members...), append(firstMembers, members[:queryCount/groupCount+1]...)
	}
	if d.isShuffled {
		s.Shuffle(len(embeddings), func(i, j int) { embeddings[i], embeddings[j] = embeddings[j], embeddings[i] })
	}
	return addPrices(embeddings, map[string]vectors{
		"duplicates": s.drawAround(centers, d.deviation, queryCount), "first members": firstMembers,
	})
}

func listNearDuplicateSets() (sets []dataSet) {
	for i, d := range nearDuplicateCases {
		sets = append(sets, dataSet{
			name:   fmt.Sprintf("W503_%d%%_in_groups_of_%d_%d", d.percent, d.groupSize, d.dimensions),
			metric: d.metric, rowCounts: [2]int{30_000, 120_000}, isLong: i > 1, generate: d.generate,
		})
	}
	return sets
}

// TestShortCodesAmongNearDuplicates compares with the true neighbors, because a group's first members have coarse codes.
func TestShortCodesAmongNearDuplicates(t *testing.T) {
	testtier.RequireIntegration(t)
	for _, set := range listNearDuplicateSets() {
		t.Run(fmt.Sprintf("%s,%s", set.name, set.metric), func(t *testing.T) {
			if set.isLong {
				testtier.RequireLong(t)
			}
			t.Parallel()
			rows, classes := set.generate(t, rand.New(rand.NewPCG(1, 2)), set.rowCounts[0])
			x := newIndex(t, newHalfFullBudget(t), set.metric, len(rows[0].embedding))
			insertRows(t, x, rows)
			require.True(t, hasShortCodes(t, x))
			checkShortCodes(t, x, set.metric, rows, classes)
		})
	}
}
