package shortcode

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/vector"
)

const clusterCount = 10

var metrics = []vector.Metric{vector.Cosine, vector.L2, vector.Dot}

// generateEmbeddings draws from 10 clusters in turn. It uses only arithmetic that is the same on every CPU.
func generateEmbeddings(seed uint64, dimensions, count int, scale, spread float64) (embeddings [][]float32) {
	random := rand.New(rand.NewPCG(seed, 0))
	for index := range count {
		cluster, embedding := rand.New(rand.NewPCG(uint64(index%clusterCount), 1)), make([]float32, dimensions)
		for i := range embedding {
			noise := float64(spread * float64(random.IntN(2001)-1000))
			embedding[i] = float32(scale * (float64(cluster.IntN(2001)-1000) + noise) / 1500)
		}
		embeddings = append(embeddings, embedding)
	}
	return embeddings
}

func newEmptyTable(t testing.TB, metric vector.Metric, dimensions, slotCount int) *Table {
	table, err := NewTable(memory.NewBudget("codes", 1<<32), metric, dimensions, slotCount)
	require.NoError(t, err)
	t.Cleanup(table.Close)
	require.NoError(t, table.Grow(slotCount))
	return table
}

// newFilledTable proposes the mean of its cluster as an anchor for each embedding.
func newFilledTable(t testing.TB, metric vector.Metric, embeddings [][]float32) (table *Table, slots []uint32) {
	table = newEmptyTable(t, metric, len(embeddings[0]), len(embeddings))
	points := make([]Point, len(embeddings))
	for i, embedding := range embeddings {
		table.SetPoint(&points[i], embedding)
	}
	var mean Mean
	for i := range points {
		mean.Reset(&points[i])
		for j := i % clusterCount; j < len(points); j += clusterCount {
			mean.AddPoint(&points[j])
		}
		table.Encode(uint32(i), &points[i], []AnchorID{table.ProposeAnchor(&mean, nil, len(points))})
		require.True(t, table.HasPoint(uint32(i), &points[i]), "slot %d", i)
		slots = append(slots, uint32(i))
	}
	return table, slots
}

func TestStandardErrorsAreCalibrated(t *testing.T) {
	for _, metric := range metrics {
		for dimensions, spread := range map[int]float64{256: 0.5, 300: 2, 768: 0.5, 320: 0.03, 384: 0.001} {
			embeddings := generateEmbeddings(1, dimensions, 300, 1, spread)
			table, slots := newFilledTable(t, metric, embeddings)
			estimates, lowered := make([]float32, len(slots)), make([]float32, len(slots))
			var (
				query                 Query
				sum, squareSum, count float64
			)
			for number, embedding := range generateEmbeddings(2, dimensions, 40, 1, spread) {
				require.NoError(t, table.EncodeQuery(&query, embedding))
				table.EstimateDistances(&query, slots, 0, estimates)
				table.EstimateDistances(&query, slots, 1, lowered)
				for i := number % clusterCount; i < len(slots); i += clusterCount {
					distance := vector.ComputePreciseDistance(metric, embedding, embeddings[i])
					errorCount := (float64(estimates[i]) - distance) / float64(estimates[i]-lowered[i])
					sum, squareSum, count = sum+errorCount, squareSum+errorCount*errorCount, count+1
				}
			}
			assert.InDelta(t, 0, sum/count, 0.2, "mean error for %s with spread %v", metric, spread)
			assert.InDelta(t, 0.9, math.Sqrt(squareSum/count), 0.2, "deviation for %s with spread %v", metric, spread)
		}
	}
}

func TestAnchorsResolveNearlyEqualEmbeddings(t *testing.T) {
	for _, spread := range []float64{1e-2, 1e-3, 1e-4} {
		embeddings := generateEmbeddings(1, 256, 200, 1, spread)
		table, _ := newFilledTable(t, vector.L2, embeddings)
		var query Query
		require.NoError(t, table.EncodeQuery(&query, embeddings[0]))
		bounds := make([]float32, 1)
		table.EstimateDistances(&query, []uint32{190}, BoundErrors, bounds)
		assert.InEpsilon(t, vector.ComputeDistance(vector.L2, embeddings[0], embeddings[190]), bounds[0], 0.04, "spread %v", spread)
	}
}

func TestLowerBoundsHoldAtEveryMagnitude(t *testing.T) {
	for _, metric := range metrics {
		for _, dimensions := range []int{1, 3, 100} {
			embeddings := [][]float32{make([]float32, dimensions), slices.Repeat([]float32{math.MaxFloat32}, dimensions)}
			for _, scale := range []float64{1e-44, 1e-20, 1, 1e20, 3e38} {
				for _, spread := range []float64{0.5, 1e-3, 1e-7} {
					embeddings = append(embeddings, generateEmbeddings(1, dimensions, 30, scale, spread)...)
				}
			}
			table, slots := newFilledTable(t, metric, embeddings)
			bounds, estimates, links := make([]float32, len(slots)), make([]float32, len(slots)), make([]float32, len(slots))
			var query Query
			for slot, embedding := range embeddings {
				_, err := table.ParseCode(table.AppendCode(nil, uint32(slot)))
				require.NoError(t, err)
				require.NoError(t, table.EncodeQuery(&query, embedding))
				table.ComputeLowerBounds(&query, slots, bounds)
				table.EstimateDistances(&query, slots, BoundErrors, estimates)
				table.EstimateLinkDistances(uint32(slot), slots, table.length, links)
				for i, bound := range bounds {
					distance := vector.ComputePreciseDistance(metric, embedding, embeddings[i])
					if !(vector.ExpandDistance(bound) <= distance && estimates[i] <= math.MaxFloat32 && links[i] >= 0) {
						require.Failf(t, "invalid result", "%s from %d to %d: bound %v, estimate %v, link distance %v, distance %v",
							metric, slot, i, bound, estimates[i], links[i], distance)
					}
				}
			}
		}
	}
}

func TestDecodedSlotsAndLinkDistancesAreNearTheEmbeddings(t *testing.T) {
	const dimensions = 600
	for _, spread := range []float64{0.5, 0.001} {
		embeddings := generateEmbeddings(1, dimensions, 100, 1, spread)
		for _, metric := range metrics {
			table, slots := newFilledTable(t, metric, embeddings)
			decoded, distances := make([]float32, dimensions), make([]float32, len(slots))
			tolerances := []float64{0.45, 0.3, 0.05}
			for source := len(slots) / 2; source < len(slots); source++ {
				embedding := embeddings[source]
				table.DecodeSlot(uint32(source), decoded)
				require.Less(t, vector.ComputeDistance(vector.Cosine, embedding, decoded), float32(0.006))
				for lengthIndex, prefixLength := range table.ListPrefixLengths() {
					table.EstimateLinkDistances(uint32(source), slots, prefixLength, distances)
					for i := len(slots) / 2; i < source; i++ {
						expected := vector.ComputePreciseDistance(metric, embedding, embeddings[i])
						if metric == vector.Dot {
							expected = vector.ComputePreciseDistance(vector.L2, embedding, embeddings[i]) /
								math.Sqrt(vector.ComputeProduct(embedding, embedding)*vector.ComputeProduct(embeddings[i], embeddings[i]))
						}
						require.InEpsilon(t, expected, distances[i], tolerances[lengthIndex],
							"%s from %d to %d by %d components, spread %v", metric, source, i, prefixLength, spread)
					}
				}
			}
		}
	}
}

func TestSerializedCodesDecodeAlikeOnEveryCPU(t *testing.T) {
	require.EqualValues(t, factorBytes, unsafe.Sizeof(factors{}))
	table, slots := newFilledTable(t, vector.Cosine, generateEmbeddings(1, 300, 100, 1, 0.001))
	loaded := newEmptyTable(t, vector.Cosine, 300, len(slots))
	require.NoError(t, loaded.ParseAnchors(table.AppendAnchors(nil)))
	require.Equal(t, table.anchors.factors.Items[:100], loaded.anchors.factors.Items[:100])
	for _, slot := range slots {
		code, err := loaded.ParseCode(table.AppendCode(nil, slot))
		require.NoError(t, err)
		require.Equal(t, table.GetCode(slot), code)
	}
	// The cells' codes are computed from decoded slots, and a checkpoint may move to another CPU.
	fixed, values := newEmptyTable(t, vector.L2, 300, 1), make([]float32, 300)
	code := Code{levels: make([]byte, fixed.length), factors: factors{norm: 3, weight: 0.9, scale: 0.01, anchorID: 1}}
	for i := range code.levels {
		code.levels[i] = byte(37 * i % 127)
	}
	require.NoError(t, fixed.addAnchor(originID, code.levels, 0.02))
	fixed.SetCode(0, &code)
	fixed.DecodeSlot(0, values)
	assert.Equal(t, "9472e8de952ecc20", fmt.Sprintf("%x", xxhash.Sum64String(fmt.Sprint(values))))
}

func TestMalformedInputIsRejected(t *testing.T) {
	table, _ := newFilledTable(t, vector.L2, generateEmbeddings(1, 64, 30, 1, 0.5))
	corrupt := func(data []byte, offset int, replacement ...byte) []byte {
		copy(data[offset:], replacement)
		return data
	}
	for message, data := range map[string][]byte{
		"code has 5 bytes, expected 64": make([]byte, 5),
		"code has anchor 99":            corrupt(table.AppendCode(nil, 0), 30, 99, 0),
		"norm NaN":                      corrupt(table.AppendCode(nil, 0), 6, 0xff, 0x7f),
		"factor NaN":                    corrupt(table.AppendCode(nil, 0), 14, 0xff, 0x7f),
	} {
		_, err := table.ParseCode(data)
		assert.ErrorContains(t, err, message)
	}
	empty := newEmptyTable(t, vector.L2, 64, 1)
	assert.ErrorContains(t, empty.ParseAnchors(make([]byte, 5)), "expected a multiple of 74")
	assert.ErrorContains(t, empty.ParseAnchors(make([]byte, 74)), "anchor 1 has step 0")
	assert.ErrorContains(t, empty.ParseAnchors(corrupt(table.AppendAnchors(nil), 8, 1)), "anchor 1 has parent 1")
	assert.ErrorContains(t, empty.ParseAnchors(corrupt(table.AppendAnchors(nil), 12, 0x80)), "component 2 of anchor 1 is -128")
	assert.ErrorContains(t, table.EncodeQuery(&Query{}, make([]float32, 3)), "has 3 dimensions, expected 64")
	assert.ErrorContains(t, table.EncodeQuery(&Query{}, slices.Repeat([]float32{float32(math.NaN())}, 64)), "expected finite")
}

// BenchmarkDistances compares both kinds of codes at 768 dimensions, for random slots in and beyond the CPU cache.
func BenchmarkDistances(b *testing.B) {
	const dimensions, batchLength = 768, 16
	embeddings := generateEmbeddings(1, dimensions, 256, 1, 0.5)
	for _, slotCount := range []int{len(embeddings), 1 << 20} {
		source, _ := newFilledTable(b, vector.Cosine, embeddings)
		table := newEmptyTable(b, vector.Cosine, dimensions, slotCount)
		require.NoError(b, table.ParseAnchors(source.AppendAnchors(nil)))
		int8Table, err := vector.NewCodeTable(memory.NewBudget("int8", 1<<32), vector.Cosine, dimensions, slotCount)
		require.NoError(b, err)
		b.Cleanup(int8Table.Close)
		require.NoError(b, int8Table.Grow(slotCount))
		var (
			int8Code  vector.Code
			int8Query vector.Query
			query     Query
		)
		slots := make([]uint32, slotCount)
		for i, slot := range rand.New(rand.NewPCG(1, 2)).Perm(slotCount) {
			slots[i] = uint32(slot)
			table.SetCode(slots[i], new(source.GetCode(uint32(i%len(embeddings)))))
			require.NoError(b, int8Table.Encode(&int8Code, embeddings[i%len(embeddings)]))
			int8Table.SetCode(slots[i], &int8Code)
		}
		require.NoError(b, table.EncodeQuery(&query, embeddings[0]))
		require.NoError(b, int8Table.EncodeQuery(&int8Query, embeddings[0]))
		run := func(name string, measure func(batch []uint32)) {
			b.Run(fmt.Sprint(name, "/", slotCount), func(b *testing.B) {
				for i := 0; i < b.N; i += batchLength {
					measure(slots[i%slotCount:][:batchLength])
				}
			})
		}
		distances := make([]float32, batchLength)
		run("int8", func(batch []uint32) {
			int8Table.PrefetchForImmediateUse(batch)
			int8Table.ComputeDistances(&int8Query, batch, distances)
		})
		run("4-bit", func(batch []uint32) {
			table.Prefetch(batch, dimensions)
			table.EstimateDistances(&query, batch, BoundErrors, distances)
		})
		for _, length := range table.ListPrefixLengths() {
			run(fmt.Sprint("int8 link/", length), func(batch []uint32) {
				int8Table.PrefetchPrefixes(batch, length)
				int8Table.EstimateLinkDistances(batch[0], batch, length, distances)
			})
			run(fmt.Sprint("4-bit link/", length), func(batch []uint32) {
				table.Prefetch(batch, length)
				table.EstimateLinkDistances(batch[0], batch, length, distances)
			})
		}
	}
}

func TestCodeOfASparseEmbeddingHasItsPoint(t *testing.T) {
	const dimensions = 4096
	table, random := newEmptyTable(t, vector.L2, dimensions, 1), rand.New(rand.NewPCG(1, 2))
	var point Point
	for i := range 3000 {
		// The rotated components have few magnitudes, so the rounding errors of their sums do not cancel.
		embedding := make([]float32, dimensions)
		for range 1 + i%5 {
			embedding[random.IntN(dimensions)] = 1
		}
		table.SetPoint(&point, embedding)
		table.Encode(0, &point, nil)
		require.True(t, table.HasPoint(0, &point), "embedding %d", i)
	}
}
