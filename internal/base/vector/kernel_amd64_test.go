package vector

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/lagbound/lagbound/internal/base/memory"
)

var kernels = []struct {
	name        string
	isSupported bool
	multiply    func(query, table []byte, slots []uint32, products []int32)
}{{"portable", true, multiplyCodesPortable}, {"AVX2", hasAVX2, multiplyCodesAVX2}, {"VNNI", hasVNNI, multiplyCodesVNNI}}

// newKernelTable returns a cosine table whose first rows are the extreme codes.
func newKernelTable(t testing.TB, random *rand.Rand, dimensions int) (*CodeTable, []uint32) {
	embeddings := [][]float32{
		slices.Repeat([]float32{1}, dimensions), slices.Repeat([]float32{-1}, dimensions), make([]float32, dimensions),
	}
	slots := []uint32{0, 1, 2}
	for len(slots) < 16 {
		embeddings, slots = append(embeddings, generateEmbedding(random, dimensions, 1)), append(slots, uint32(len(slots)))
	}
	random.Shuffle(len(slots), func(i, j int) { slots[i], slots[j] = slots[j], slots[i] })
	table := newFilledTable(t, Cosine, embeddings...)
	t.Cleanup(table.Close)
	return table, slots
}

func TestKernelsMatchPortable(t *testing.T) {
	for _, kernel := range kernels[1:] {
		t.Run(kernel.name, func(t *testing.T) {
			if !kernel.isSupported {
				t.Skip("the CPU does not support this kernel")
			}
			for _, dimensions := range []int{maxDenseDimensions + 1, 64, 65, 768, MaxDimensions} {
				table, slots := newKernelTable(t, rand.New(rand.NewPCG(1, 2)), dimensions)
				for _, source := range slots {
					for _, count := range []int{0, 1, 6, 7, len(slots)} {
						var expected, actual [17]int32
						query := table.GetCode(source).components
						multiplyCodesPortable(query, table.components.Items, slots[:count], expected[:])
						kernel.multiply(query, table.components.Items, slots[:count], actual[:])
						require.Equal(t, expected, actual)
					}
				}
			}
		})
	}
}

func TestDerivedScalesMatchStoredScales(t *testing.T) {
	if !hasAVX2 {
		t.Skip("the CPU does not support this kernel")
	}
	table, slots := newKernelTable(t, rand.New(rand.NewPCG(1, 2)), 64)
	for _, source := range slots {
		for count := range len(slots) + 1 {
			var expected, actual [20]float32
			table.derivesScales = false
			table.ComputeLinkDistances(source, slots[:count], expected[:])
			table.derivesScales = true
			table.ComputeLinkDistances(source, slots[:count], actual[:])
			require.InDeltaSlice(t, expected[:], actual[:], 2e-7)
			var fromAVX2 [20]float32
			computeCosinesAVX2((*[blockBytes]byte)(table.GetCode(source).components), table.components.Items,
				slots[:count], fromAVX2[:])
			require.Equal(t, actual, fromAVX2)
		}
	}
}

// BenchmarkKernels measures batches of 16 codes in the CPU cache.
func BenchmarkKernels(b *testing.B) {
	for _, dimensions := range []int{64, 768} {
		table, slots := newKernelTable(b, rand.New(rand.NewPCG(1, 2)), dimensions)
		runBatches := func(name string, compute func()) {
			b.Run(fmt.Sprintf("%s/%d", name, dimensions), func(b *testing.B) {
				for b.Loop() {
					compute()
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(slots)), "ns/code")
			})
		}
		query, products, distances := table.GetCode(3), make([]int32, len(slots)), make([]float32, len(slots))
		for _, kernel := range kernels {
			if kernel.isSupported {
				runBatches(kernel.name, func() { kernel.multiply(query.components, table.components.Items, slots, products) })
			}
		}
		runBatches("distances", func() { table.computePlainDistances(&query, slots, distances) })
		runBatches("bounds", func() { table.ComputeLowerBounds(&Query{Code: query}, slots, distances) })
	}
}

func TestEuclideanKernelAgreesWithPortable(t *testing.T) {
	const slotCount = 19
	table, err := NewCodeTable(memory.NewBudget("codes", 1<<20), L2, 3, slotCount)
	require.NoError(t, err)
	defer table.Close()
	require.NoError(t, table.Grow(slotCount))
	rapid.Check(t, func(r *rapid.T) {
		var code Code
		slots := make([]uint32, rapid.IntRange(1, slotCount).Draw(r, "count"))
		for i := range slots {
			slots[i] = uint32(slotCount - 1 - i)
			require.NoError(r, table.Encode(&code,
				rapid.SliceOfN(rapid.Float32Range(-math.MaxFloat32, math.MaxFloat32), 3, 3).Draw(r, "embedding")))
			table.SetCode(slots[i], &code)
		}
		distances := make([]float32, len(slots)+1)
		table.computePlainDistances(&code, slots, distances)
		for i, product := range table.computeProducts(&code, slots, make([]float32, len(slots))) {
			require.Equal(r, clampToFloat32(table.computeEuclidean(&code, slots[i], product)), distances[i])
		}
		require.Zero(r, distances[len(slots)])
	})
}

func TestPrefixKernelsMatchPortable(t *testing.T) {
	table, slots := newKernelTable(t, rand.New(rand.NewPCG(1, 2)), MaxDimensions)
	for _, length := range table.ListPrefixLengths() {
		for i, source := range slots {
			var expected, actual [prefixBatchSize]prefixSums
			query, count := table.getRow(source)[:length], i+1
			multiplyPrefixesPortable(query, table.components.Items, table.stride, slots[:count], &expected)
			if hasAVX2 {
				multiplyPrefixesAVX2(query, table.components.Items, table.stride, slots[:count], &actual)
				require.Equal(t, expected[:count], actual[:count])
			}
			clear(actual[:])
			multiplyPrefixes(query, table.components.Items, table.stride, slots[:count], &actual)
			require.Equal(t, expected[:count], actual[:count])
		}
	}
}
