package postings

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
)

// modelTermCount includes the last term ID, which no document has.
const modelTermCount = 24

// modelDocument holds an impact for each term ID, or 0.
type modelDocument [modelTermCount]uint8

// generateModel gives the terms densities from 1 down to about one document in a full segment.
func generateModel(random *rand.Rand, documentCount int) []modelDocument {
	model := make([]modelDocument, documentCount)
	for termID := range modelTermCount - 1 {
		density := math.Pow(0.6, float64(termID))
		// Listings of one seller arrive together, so a term may be in every document of a range.
		clusterStart, clusterLength := random.IntN(documentCount), random.IntN(600)*toInt(termID%4 == 0)
		for document := range model {
			if random.Float64() < density || document >= clusterStart && document < clusterStart+clusterLength {
				model[document][termID] = uint8(1 + random.IntN(1+random.IntN(255)))
			}
		}
	}
	return model
}

// newTestPool checks that the test releases all memory.
func newTestPool(t *testing.T, limit, spareBytes int64) *Pool {
	budget := memory.NewBudget("test", limit)
	pool, err := NewPool(budget, spareBytes)
	require.NoError(t, err)
	t.Cleanup(func() {
		pool.Close()
		assert.Zero(t, budget.Used())
	})
	return pool
}

func measureShape(model []modelDocument) Shape {
	shape := Shape{DocumentCount: len(model), ListCount: modelTermCount}
	for _, impacts := range model {
		for _, impact := range impacts {
			shape.PostingCount += toInt(impact > 0)
		}
	}
	return shape
}

// buildSegment numbers the rows from firstRow.
func buildSegment(t *testing.T, pool *Pool, model []modelDocument, firstRow int) *Segment {
	builder, err := NewBuilder(pool, measureShape(model))
	require.NoError(t, err)
	var termIDs []uint32
	for termID := range uint32(modelTermCount) {
		termIDs = append(termIDs, termID)
	}
	slices.SortFunc(termIDs, func(a, b uint32) int { return cmp.Compare(ComputeTermKey(a), ComputeTermKey(b)) })
	for _, termID := range termIDs {
		var documents []uint16
		var impacts []uint8
		for document := range model {
			if impact := model[document][termID]; impact > 0 {
				documents, impacts = append(documents, uint16(document)), append(impacts, impact)
			}
		}
		if len(documents) > 0 {
			builder.AppendList(termID, documents, impacts)
		}
	}
	segment := builder.Finish()
	t.Cleanup(segment.Close)
	for document := range model {
		segment.SetRow(document, uint32(firstRow+document))
	}
	return segment
}

func countInvalidLists(segment *Segment) (count int) {
	for index := range segment.GetListCount() {
		_, documents := segment.ReadValidDocuments(index, new([]uint16))
		count += toInt(documents == nil)
	}
	return count
}

func requireContent(t *testing.T, expected []modelDocument, segment *Segment) {
	require.Zero(t, countInvalidLists(segment))
	actual := make([]modelDocument, len(segment.GetRows()))
	var buffer []uint16
	for entry := range segment.IterateEntries() {
		documents, impacts := segment.ReadPostings(entry, &buffer)
		for i, document := range documents {
			actual[document][entry.GetTermID()] = impacts[i]
		}
	}
	require.True(t, slices.Equal(expected, actual), "the postings of %d documents differ", len(expected))
}
