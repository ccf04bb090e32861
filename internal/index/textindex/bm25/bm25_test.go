package bm25

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/index/textindex/analyzer"
)

// newTestBatch takes a weight and a mean length for each field.
func newTestBatch(t *testing.T, parameters ...[2]float64) *Batch {
	textAnalyzer, err := analyzer.New("none@1")
	require.NoError(t, err)
	fields := make([]Field, len(parameters))
	for i := range fields {
		fields[i], err = NewField(parameters[i][0], parameters[i][1])
		require.NoError(t, err)
	}
	return NewBatch(textAnalyzer, fields)
}

func TestImpactsFollowTheFloatingPointFormula(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, parameters := range [][][2]float64{
		{{3, 7.6}, {1, 40}}, {{MaxFieldWeight, MaxMeanLength}}, {{MinFieldWeight, MinMeanLength}, {0.5, 1}},
	} {
		batch := newTestBatch(t, parameters...)
		for range 200 {
			if random.IntN(10) == 0 {
				batch.Reset()
			}
			texts, frequencies := make([][]byte, len(parameters)), map[string]float64{}
			for i, field := range parameters {
				length := random.IntN(1 << random.IntN(10))
				for range length {
					term := fmt.Sprint("w", random.IntN(1<<random.IntN(12)))
					texts[i] = append(texts[i], term+" "...)
					frequencies[term] += field[0] / (0.25 + 0.75*float64(length)/field[1])
				}
			}
			require.Equal(t, len(frequencies), batch.AddDocument(texts))
			postings := batch.GetPostings()
			for _, posting := range postings[len(postings)-len(frequencies):] {
				term := string(batch.GetTerm(int(posting.TermIndex)))
				require.InDelta(t, max(1, 255*frequencies[term]/(1.2+frequencies[term])), posting.Impact, 0.75)
				require.Equal(t, posting.Impact, batch.GetImpact(term))
			}
		}
	}
}

func TestGetImpactSeesOnlyTheLastDocument(t *testing.T) {
	batch := newTestBatch(t, [2]float64{1, 2})
	batch.AddDocument([][]byte{[]byte("wool coat")})
	batch.AddDocument([][]byte{[]byte("wool scarf")})
	assert.EqualValues(t, 116, batch.GetImpact("wool"), "255 / 2.2")
	assert.Zero(t, batch.GetImpact("coat"))
	assert.Zero(t, batch.GetImpact("silk"))
}

func TestCompoundsDoNotLengthenAField(t *testing.T) {
	batch := newTestBatch(t, [2]float64{1, 2})
	batch.AddDocument([][]byte{[]byte("T-shirt")})
	assert.EqualValues(t, 116, batch.GetImpact("shirt"))
	assert.EqualValues(t, 116, batch.GetImpact("tshirt"))
}

func TestDocumentTermsAreBounded(t *testing.T) {
	var text []byte
	for i := range MaxDocumentTerms + 10 {
		text = fmt.Append(text, i, " ")
	}
	batch := newTestBatch(t, [2]float64{1, 2})
	assert.Equal(t, MaxDocumentTerms, batch.AddDocument([][]byte{text}))
	assert.Equal(t, MaxDocumentTerms, batch.GetTermCount())
}

func TestNewFieldNamesTheInvalidParameter(t *testing.T) {
	for _, value := range []float64{0, -1, 1e9, math.NaN(), math.Inf(1)} {
		_, err := NewField(value, 1)
		assert.ErrorContains(t, err, "weight is")
		_, err = NewField(1, value)
		assert.ErrorContains(t, err, "mean_length is")
	}
}

func TestTermWeightsArePositiveAndBounded(t *testing.T) {
	assert.Equal(t, 12, ComputeTermWeight(500, 1000), "1 + floor(16 ln 2)")
	assert.Equal(t, 122, ComputeTermWeight(0, 1000), "1 + floor(16 ln 2002)")
	assert.Equal(t, 1, ComputeTermWeight(1000, 20))
	assert.Equal(t, 12, ComputeTermWeight(0, 0))
	assert.Equal(t, MaxTermWeight, ComputeTermWeight(0, math.MaxInt))
}

func TestElementsOfAListShareOneOccurrence(t *testing.T) {
	textAnalyzer, err := analyzer.New("none@2")
	require.NoError(t, err)
	field, err := NewField(1, 2)
	require.NoError(t, err)
	batch := NewBatch(textAnalyzer, []Field{field})
	for text, expectedImpact := range map[string]uint8{
		"sandals 39": 116, "sandals 38,39,40": 55, "sandals 38.39.40.41": 44, "sandals 39,39,39": 116, "39 38,39,40": 134,
	} {
		batch.AddDocument([][]byte{[]byte(text)})
		assert.Equal(t, expectedImpact, batch.GetImpact("39"), text)
	}
}
