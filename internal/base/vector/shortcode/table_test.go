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

var metrics = []vector.Metric{vector.Cosine, vector.L2, vector.Dot}

// generateEmbeddings draws from 10 clusters. It uses only arithmetic that is the same on every CPU.
func generateEmbeddings(seed uint64, dimensions, count int, scale float64) (embeddings [][]float32) {
	random := rand.New(rand.NewPCG(seed, 0))
	for range count {
		cluster, embedding := rand.New(rand.NewPCG(random.Uint64N(10), 1)), make([]float32, dimensions)
		for i := range embedding {
			embedding[i] = float32(scale * float64(cluster.IntN(2001)+random.IntN(1001)-1500) / 1500)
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

func newFilledTable(t testing.TB, metric vector.Metric, embeddings [][]float32) (table *Table, slots []uint32) {
	table = newEmptyTable(t, metric, len(embeddings[0]), len(embeddings))
	points := make([]Point, len(embeddings))
	for i, embedding := range embeddings {
		table.SetPoint(&points[i], embedding)
	}
	require.NoError(t, table.TrainAnchors(points, 20))
	var code Code
	for i, point := range points {
		table.Encode(&code, &point, table.FindAnchor(&point))
		table.SetCode(uint32(i), &code)
		slots = append(slots, uint32(i))
	}
	return table, slots
}

func TestStandardErrorsAreCalibrated(t *testing.T) {
	for _, metric := range metrics {
		for _, dimensions := range []int{256, 300, 768} {
			embeddings := generateEmbeddings(1, dimensions, 300, 1)
			table, slots := newFilledTable(t, metric, embeddings)
			estimates, lowered := make([]float64, len(slots)), make([]float64, len(slots))
			var (
				query                 Query
				sum, squareSum, count float64
			)
			for _, embedding := range generateEmbeddings(2, dimensions, 20, 1) {
				require.NoError(t, table.EncodeQuery(&query, embedding))
				table.EstimateDistances(&query, slots, 0, estimates)
				table.EstimateDistances(&query, slots, 1, lowered)
				for i, estimate := range estimates {
					errorCount := (estimate - vector.ComputePreciseDistance(metric, embedding, embeddings[i])) / (estimate - lowered[i])
					sum, squareSum, count = sum+errorCount, squareSum+errorCount*errorCount, count+1
				}
			}
			assert.InDelta(t, 0, sum/count, 0.15, "mean error for %s in %d dimensions", metric, dimensions)
			assert.InDelta(t, 1, math.Sqrt(squareSum/count), 0.1, "deviation for %s in %d dimensions", metric, dimensions)
		}
	}
}

func TestLowerBoundsHoldAtEveryMagnitude(t *testing.T) {
	for _, metric := range metrics {
		for _, dimensions := range []int{1, 3, 100} {
			embeddings := [][]float32{make([]float32, dimensions), slices.Repeat([]float32{math.MaxFloat32}, dimensions)}
			for _, scale := range []float64{1e-44, 1e-20, 1, 1e20, 3e38} {
				embeddings = append(embeddings, generateEmbeddings(1, dimensions, 12, scale)...)
			}
			table, slots := newFilledTable(t, metric, embeddings)
			bounds, estimates := make([]float64, len(slots)), make([]float64, len(slots))
			var (
				query Query
				code  Code
			)
			for slot, embedding := range embeddings {
				require.NoError(t, table.ParseCode(&code, table.AppendCode(nil, uint32(slot))))
				require.NoError(t, table.EncodeQuery(&query, embedding))
				table.ComputeLowerBounds(&query, slots, bounds)
				table.EstimateDistances(&query, slots, BoundErrors, estimates)
				for i, bound := range bounds {
					distance := vector.ComputePreciseDistance(metric, embedding, embeddings[i])
					require.True(t, bound <= distance && !math.IsNaN(estimates[i]),
						"%s from %d to %d: bound %v, estimate %v, distance %v", metric, slot, i, bound, estimates[i], distance)
				}
			}
		}
	}
}

func TestDecodedSlotsAndLinkDistancesAreNearTheEmbeddings(t *testing.T) {
	const dimensions = 300
	embeddings := generateEmbeddings(1, dimensions, 200, 1)
	for _, metric := range metrics {
		table, slots := newFilledTable(t, metric, embeddings)
		decoded, distances := make([]float32, dimensions), make([]float32, len(slots))
		for source, embedding := range embeddings[:2*sourceCacheLength] {
			table.DecodeSlot(uint32(source), decoded)
			require.Less(t, vector.ComputeDistance(vector.Cosine, embedding, decoded), float32(0.006))
			table.ComputeLinkDistances(uint32(source), slots, distances)
			for i, target := range embeddings[:source] {
				expected := vector.ComputePreciseDistance(metric, embedding, target)
				if metric == vector.Dot {
					expected = vector.ComputePreciseDistance(vector.L2, embedding, target) /
						math.Sqrt(vector.ComputeProduct(embedding, embedding)*vector.ComputeProduct(target, target))
				}
				require.InEpsilon(t, expected, distances[i], 0.05, "%s from %d to %d", metric, source, i)
			}
		}
	}
}

func TestSerializedFormIsTheSameOnEveryCPU(t *testing.T) {
	require.EqualValues(t, factorBytes, unsafe.Sizeof(factors{}))
	table, slots := newFilledTable(t, vector.Cosine, generateEmbeddings(1, 300, 100, 1))
	loaded, data := newEmptyTable(t, vector.Cosine, 300, len(slots)), table.AppendAnchors(nil)
	require.NoError(t, loaded.ParseAnchors(data))
	require.Equal(t, table.anchors.factors.Items[:21], loaded.anchors.factors.Items[:21])
	var code Code
	for _, slot := range slots {
		require.NoError(t, loaded.ParseCode(&code, table.AppendCode(nil, slot)))
		require.Equal(t, table.GetCode(slot), code)
		data = table.AppendCode(data, slot)
	}
	assert.Equal(t, "ab81753d2e8b40da", fmt.Sprintf("%x", xxhash.Sum64(data)))
}

func TestMalformedInputIsRejected(t *testing.T) {
	table, _ := newFilledTable(t, vector.L2, generateEmbeddings(1, 64, 30, 1))
	corrupt := func(data []byte, offset int, replacement ...byte) []byte {
		copy(data[offset:], replacement)
		return data
	}
	var code Code
	assert.ErrorContains(t, table.ParseCode(&code, make([]byte, 5)), "code has 5 bytes, expected 48")
	assert.ErrorContains(t, table.ParseCode(&code, corrupt(table.AppendCode(nil, 0), 8, 99, 0)), "code has anchor 99")
	assert.ErrorContains(t, table.ParseCode(&code, corrupt(table.AppendCode(nil, 0), 2, 0xff, 0x7f)), "factor NaN")
	empty := newEmptyTable(t, vector.L2, 64, 1)
	assert.ErrorContains(t, empty.ParseAnchors(make([]byte, 5)), "expected a multiple of 72")
	assert.ErrorContains(t, empty.ParseAnchors(make([]byte, 72)), "anchor 1 has step 0")
	assert.ErrorContains(t, empty.ParseAnchors(corrupt(table.AppendAnchors(nil), 10, 0x80)), "component 2 of anchor 1 is -128")
	assert.ErrorContains(t, table.EncodeQuery(&Query{}, make([]float32, 3)), "has 3 dimensions, expected 64")
	assert.ErrorContains(t, table.EncodeQuery(&Query{}, slices.Repeat([]float32{float32(math.NaN())}, 64)), "expected finite")
}

// BenchmarkDistances compares both kinds of codes at 768 dimensions, for random slots in and beyond the CPU cache.
func BenchmarkDistances(b *testing.B) {
	const dimensions, batchLength = 768, 16
	embeddings := generateEmbeddings(1, dimensions, 256, 1)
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
		int8Distances, distances := make([]float32, batchLength), make([]float64, batchLength)
		run("int8", func(batch []uint32) {
			int8Table.PrefetchForImmediateUse(batch)
			int8Table.ComputeDistances(&int8Query, batch, int8Distances)
		})
		run("4-bit", func(batch []uint32) {
			table.Prefetch(batch)
			table.EstimateDistances(&query, batch, 0, distances)
		})
	}
}
