package cells

import (
	"math"
	"slices"

	"github.com/lagbound/lagbound/internal/base/vector"
)

// An outlier is outlierFactor times farther from the median of a sample than most of that sample.
const outlierFactor = 100

func (c *Config) decodeSample(rows []uint32) [][]float32 {
	sample := make([][]float32, len(rows))
	for i, row := range rows {
		sample[i] = make([]float32, c.Dimensions)
		c.Host.DecodeEmbedding(row, sample[i])
	}
	return sample
}

func computeMedian(sample [][]float32, getValue func(embedding []float32) float32) float32 {
	values := make([]float32, len(sample))
	for i, embedding := range sample {
		values[i] = getValue(embedding)
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// newOutlierTest returns a function that reports whether an embedding is an outlier of sample.
func newOutlierTest(sample [][]float32) func(embedding []float32) bool {
	median := make([]float32, len(sample[0]))
	for i := range median {
		median[i] = computeMedian(sample, func(embedding []float32) float32 { return embedding[i] })
	}
	computeDistance := func(embedding []float32) float32 { return vector.ComputeDistance(vector.L2, median, embedding) }
	radius := computeMedian(sample, computeDistance)
	return func(embedding []float32) bool { return radius > 0 && computeDistance(embedding)/outlierFactor > radius }
}

// fitSpace returns a space with the mean of sample as its origin, and the deviation as its unit. It ignores outliers.
func fitSpace(metric vector.Metric, sample [][]float32) *space {
	sample = slices.DeleteFunc(sample, newOutlierTest(sample))
	origin := make([]float32, len(sample[0]))
	var variance float64
	for i := range origin {
		var sum float64
		for _, embedding := range sample {
			sum += float64(embedding[i])
		}
		origin[i] = float32(sum / float64(len(sample)))
	}
	for _, embedding := range sample {
		variance += math.Pow(float64(vector.ComputeDistance(vector.L2, embedding, origin)), 2) / float64(len(sample))
	}
	if variance == 0 {
		variance = 1
	}
	return newSpace(metric, origin, float32(min(max(math.Sqrt(variance), minUnit), maxUnit)))
}

// IsOriginDistant reports whether the origin is so far from most of sampleRows that int8 centroids cannot
// separate them. Searches are then correct, but visit most cells. sampleRows is not empty.
func (p *Partition) IsOriginDistant(sampleRows []uint32) bool {
	return newOutlierTest(p.config.decodeSample(sampleRows))(p.space.origin)
}
