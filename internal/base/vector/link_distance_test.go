package vector

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
)

// newOutlierTable returns a table whose slots have extended codes, apart from slot 0, which has a zero vector.
func newOutlierTable(t testing.TB, metric Metric, dimensions int, scale float32) (table *CodeTable, slots []uint32) {
	const slotCount = 32
	table, err := NewCodeTable(memory.NewBudget("codes", 1<<26), metric, dimensions, slotCount)
	require.NoError(t, err)
	t.Cleanup(table.Close)
	require.NoError(t, table.Grow(slotCount))
	random, embedding := rand.New(rand.NewPCG(1, 2)), make([]float32, dimensions)
	for slot := range uint32(slotCount) {
		var code Code
		require.NoError(t, table.Encode(&code, embedding))
		table.SetCode(slot, &code)
		slots = append(slots, slot)
		for i := range embedding {
			embedding[i] = scale * random.Float32()
		}
		embedding[3] += 2000 * scale
	}
	require.Equal(t, slotCount-1, table.CountExtendedCodes(slots))
	return table, slots
}

func TestLinkDistancesOfExtendedCodesMatchThoseInFloat64(t *testing.T) {
	for _, metric := range []Metric{Cosine, L2, Dot} {
		for _, dimensions := range []int{20, 100, 768} {
			for _, scale := range []float32{1e-24, 1, 1e24} {
				table, slots := newOutlierTable(t, metric, dimensions, scale)
				source, target, distances := make([]float32, dimensions), make([]float32, dimensions), make([]float32, len(slots))
				table.DecodeSlot(1, source)
				table.ComputeLinkDistances(1, slots, distances)
				for _, slot := range slots {
					table.DecodeSlot(slot, target)
					expected := computeDistance(metric, source, target)
					if metric == Dot {
						expected = computeDistance(L2, source, target) / computeNorm(source) / (computeNorm(target) + minLinkNorm)
					}
					if slot == 1 {
						require.Zero(t, distances[slot])
					} else {
						require.InEpsilon(t, clampToFloat32(expected), distances[slot], 1e-4, "%s, %d, %v", metric, dimensions, scale)
					}
				}
			}
		}
	}
}

func BenchmarkExtendedLinkDistance(b *testing.B) {
	for _, metric := range []Metric{Cosine, L2, Dot} {
		for _, dimensions := range []int{64, 768} {
			b.Run(fmt.Sprint(metric, "/", dimensions), func(b *testing.B) {
				table, slots := newOutlierTable(b, metric, dimensions, 1)
				distances := make([]float32, 16)
				for b.Loop() {
					table.ComputeLinkDistances(1, slots[16:], distances)
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(16*b.N), "ns/distance")
			})
		}
	}
}
