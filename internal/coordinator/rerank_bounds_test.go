package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/coordinator/request"
)

func TestBoundsEndARerankUnlessTheyAreOftenViolated(t *testing.T) {
	ranking := &searchRanking{Search: &request.Search{K: 10}, rerankCount: 14, metric: vector.Cosine, dimensions: 768}
	last := rank{distance: 0.5}
	for name, test := range map[string]struct {
		frontier                  float64
		readCount, violationCount int
		hasBounds, isFinal        bool
		err                       error
	}{
		"excluded":         {frontier: 0.5, readCount: 14, hasBounds: true, isFinal: true},
		"not excluded":     {frontier: 0.499, readCount: 14, hasBounds: true},
		"one violation":    {frontier: 0.5, readCount: 14, violationCount: 1, hasBounds: true, isFinal: true},
		"two violations":   {frontier: 0.5, readCount: 14, violationCount: 2, hasBounds: true},
		"int8 codes":       {frontier: 0.5, readCount: 14},
		"too many records": {frontier: 0.499, readCount: 3000, hasBounds: true, err: errUnranked},
	} {
		progress := readProgress{readCount: test.readCount, matchCount: test.readCount, usefulCount: 10, hasBounds: test.hasBounds}
		progress.distanceErrors = newDistanceErrors()
		for i := range test.readCount {
			distance := 0.41
			if i < test.violationCount {
				distance = 0.399
			}
			progress.distanceErrors.addRecord(rank{distance: 0.4, errorMargin: 0.01}, distance)
		}
		isFinal, err := ranking.isResultFinal(last, rank{distance: test.frontier, errorMargin: 0.01}, progress)
		require.Equal(t, test.err, err, name)
		require.Equal(t, test.isFinal, isFinal, name)
	}
}
