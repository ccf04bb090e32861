package recall_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lagbound/lagbound/internal/base/vector"
)

const geometryQueryCount = 150

// geometrySets have clusters or outliers that a traversal, or the order of the cells, has missed.
var geometrySets = []dataSet{
	newGeometrySet("W50_distant_queries", vector.L2, generateDistantQueries),
	newGeometrySet("W51_long_embeddings_256", vector.Dot, newLongEmbeddings(256)),
	newGeometrySet("W51_long_embeddings_16", vector.Dot, newLongEmbeddings(16)),
	newGeometrySet("W51_long_embeddings_64", vector.L2, newLongEmbeddings(64)),
	newGeometrySet("W53_between_clusters", vector.L2, newSeparateClusters(false)),
	newGeometrySet("W53_between_clusters", vector.Cosine, newSeparateClusters(false)),
	newGeometrySet("W53_between_clusters", vector.Dot, newSeparateClusters(true)),
	newGeometrySet("W69_early_outliers", vector.L2, generateEarlyOutliers),
	newGeometrySet("W81_length_1.25", vector.Dot, newBoostedEmbeddings(1.25, 200)),
	newGeometrySet("W81_length_1.5", vector.Dot, newBoostedEmbeddings(1.5, 50)),
	newGeometrySet("W82_wide_clusters_18", vector.L2, newWideClusters(18)),
	newGeometrySet("W82_wide_clusters_26", vector.L2, newWideClusters(26)),
	newGeometrySet("W118_early_small_clusters", vector.L2, generateEarlySmallClusters),
	newGeometrySet("H204_copies", vector.L2, generateCopies),
}

type geometry = func(s sampler, rowCount int) (embeddings vectors, queriesByKind map[string]vectors)

func newGeometrySet(name string, metric vector.Metric, generate geometry) dataSet {
	return dataSet{
		name: name, metric: metric, rowCounts: [2]int{40_000, 320_000},
		generate: func(_ *testing.T, random *rand.Rand, rowCount int) ([]row, []searchClass) {
			return addPrices(generate(sampler{random}, rowCount))
		},
	}
}

type sampler struct{ *rand.Rand }

// drawInSubspace adds normal noise to the first localDimensions components of each of centers in turn.
func (s sampler) drawInSubspace(centers vectors, localDimensions int, deviation float64, count int) vectors {
	drawn := make(vectors, count)
	for i := range drawn {
		drawn[i] = slices.Clone(centers[i%len(centers)])
		for j := range localDimensions {
			drawn[i][j] += float32(deviation * s.NormFloat64())
		}
	}
	return drawn
}

func (s sampler) drawAround(centers vectors, deviation float64, count int) vectors {
	return s.drawInSubspace(centers, len(centers[0]), deviation, count)
}

func (s sampler) drawNormal(dimensions int, deviation float64, count int) vectors {
	return s.drawAround(vectors{make([]float32, dimensions)}, deviation, count)
}

func setNorms(embeddings vectors, norm float64) {
	for _, embedding := range embeddings {
		factor := float32(norm / math.Sqrt(vector.ComputeProduct(embedding, embedding)))
		for i := range embedding {
			embedding[i] *= factor
		}
	}
}

func generateDistantQueries(s sampler, rowCount int) (vectors, map[string]vectors) {
	embeddings := s.drawNormal(64, 1, rowCount)
	for _, embedding := range embeddings {
		embedding[0] = 500 + 1000*s.Float32()
	}
	return embeddings, map[string]vectors{"distant": s.drawNormal(64, 1e4, geometryQueryCount/3)}
}

func newLongEmbeddings(dimensions int) geometry {
	return func(s sampler, rowCount int) (vectors, map[string]vectors) {
		centers := s.drawNormal(dimensions, 1, 100)
		return append(s.drawAround(centers, 0.4, rowCount), s.drawNormal(dimensions, 4, 30)...), map[string]vectors{
			"near": s.drawAround(centers, 0.4, geometryQueryCount), "distant": s.drawNormal(dimensions, 30, geometryQueryCount),
		}
	}
}

func newSeparateClusters(hasEqualNorms bool) geometry {
	return func(s sampler, rowCount int) (vectors, map[string]vectors) {
		const dimensions = 14
		embeddings := s.drawAround(s.drawNormal(dimensions, 1, 100), 0.4, rowCount)
		if hasEqualNorms {
			setNorms(embeddings, 100)
		}
		return embeddings, map[string]vectors{"between": s.drawNormal(dimensions, 0.5, geometryQueryCount)}
	}
}

// generateEarlyOutliers searches for its first embeddings, to which the later ones rarely link.
func generateEarlyOutliers(s sampler, rowCount int) (vectors, map[string]vectors) {
	embeddings := append(s.drawNormal(8, 2, geometryQueryCount), s.drawNormal(8, 1, rowCount)...)
	for i := range embeddings {
		embeddings[i] = slices.Repeat(embeddings[i], 8)
	}
	return embeddings, map[string]vectors{"outliers": embeddings[:geometryQueryCount]}
}

func newBoostedEmbeddings(norm float64, boostedCount int) geometry {
	return func(s sampler, rowCount int) (vectors, map[string]vectors) {
		centers := s.drawAround(s.drawNormal(64, 1, 10), 0.5, 200)
		embeddings := s.drawInSubspace(centers, 12, 0.6, geometryQueryCount+rowCount)
		setNorms(embeddings, 1)
		queries, embeddings := embeddings[:geometryQueryCount], embeddings[geometryQueryCount:]
		setNorms(embeddings[:boostedCount], norm)
		s.Shuffle(len(embeddings), func(i, j int) { embeddings[i], embeddings[j] = embeddings[j], embeddings[i] })
		return embeddings, map[string]vectors{"near": queries}
	}
}

func newWideClusters(dimensions int) geometry {
	return func(s sampler, rowCount int) (vectors, map[string]vectors) {
		centers := s.drawNormal(dimensions, 1, min(20, rowCount/5000))
		var midpoints vectors
		for i, first := range centers {
			for _, second := range centers[:i] {
				midpoint := make([]float32, dimensions)
				for j := range midpoint {
					midpoint[j] = (first[j] + second[j]) / 2
				}
				midpoints = append(midpoints, midpoint)
			}
		}
		return s.drawAround(centers, 0.62, rowCount), map[string]vectors{
			"midpoints": s.drawAround(midpoints, 0.1, geometryQueryCount), "near": s.drawAround(centers, 0.62, geometryQueryCount),
		}
	}
}

// generateEarlySmallClusters returns 500 clusters of 10 embeddings, followed by a large cluster in a subspace.
// Each query lies between the subspace and one small cluster, which holds its nearest embeddings.
func generateEarlySmallClusters(s sampler, rowCount int) (embeddings vectors, _ map[string]vectors) {
	const dimensions, localDimensions, clusterDistance, queryDistance = 32, 8, 2.5, 1.4
	centers := s.drawNormal(dimensions, 0.6, 500)
	for _, center := range centers {
		setNorms(vectors{center[localDimensions:]}, clusterDistance)
		embeddings = append(embeddings, s.drawAround(vectors{center}, 0.03, 10)...)
		setNorms(vectors{center[localDimensions:]}, queryDistance)
	}
	embeddings = append(embeddings, s.drawInSubspace(vectors{make([]float32, dimensions)}, localDimensions, 0.6, rowCount)...)
	return embeddings, map[string]vectors{"between": centers[:geometryQueryCount]}
}

// generateCopies gives a tenth of the rows one embedding. Its queries lie outside the subspace of that one's cluster.
func generateCopies(s sampler, rowCount int) (vectors, map[string]vectors) {
	const dimensions, localDimensions = 64, 8
	embeddings := s.drawInSubspace(s.drawNormal(dimensions, 0.3, 20), localDimensions, 0.6, rowCount)
	for i := 0; i < rowCount; i += 10 {
		embeddings[i+s.IntN(10)] = embeddings[rowCount-1]
	}
	return embeddings, map[string]vectors{"shifted": s.drawAround(embeddings[rowCount-1:], 0.4, geometryQueryCount)}
}
