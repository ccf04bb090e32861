package shortcode

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func checkKernel(t *testing.T, kernel func(query, table []byte, rowBytes int, slots []uint32, products []int32)) {
	const rowCount = 9
	random := rand.New(rand.NewPCG(1, 2))
	for _, length := range []int{64, 128, 192, 768, 4096} {
		for _, fill := range []func() (component, pair byte){
			func() (byte, byte) { return byte(random.Uint32()), byte(random.Uint32()) },
			func() (byte, byte) { return 0x7f, 0xff },
			func() (byte, byte) { return 0x80, 0xff },
		} {
			query, table := make([]byte, length), make([]byte, rowCount*length/2)
			for i := range table {
				query[i%length], table[i] = fill()
			}
			for slotCount := range 6 {
				slots := make([]uint32, slotCount)
				for i := range slots {
					slots[i] = random.Uint32N(rowCount)
				}
				// The last element must stay 0.
				expected, products := make([]int32, 9), make([]int32, 9)
				prefix := query[:blockLength*(1+slotCount*(length/blockLength-1)/5)]
				multiplyRowsPortable(prefix, table, length/2, slots, expected)
				kernel(prefix, table, length/2, slots, products)
				clear(products[slotCount : (slotCount+3)/4*4])
				require.Equal(t, expected, products, "length %d, slots %v", length, slots)
			}
		}
	}
}

func TestSelectedKernelEqualsPortable(t *testing.T) { checkKernel(t, multiplyRows) }

func TestExpandedLevelsEqualPortable(t *testing.T) {
	levels, expected, values := make([]byte, 256), make([]float32, 512), make([]float32, 512)
	for i := range levels {
		levels[i] = byte(37 * i)
	}
	expandLevelsPortable(levels, 0.3, expected)
	expandLevels(levels, 0.3, values)
	require.Equal(t, expected, values)
}

func TestQuantizedResidualEqualsPortable(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	residual, expected, levels := make([]float32, 512), make([]byte, 256), make([]byte, 256)
	for i := range residual {
		residual[i] = float32(random.NormFloat64() * float64(1+i%3*20))
	}
	quantizeResidualPortable(residual, 3, expected)
	quantizeResidual(residual, 3, levels)
	require.Equal(t, expected, levels)
}

func TestCombinedLevelsEqualPortable(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	levels, anchor, expected, components := make([]byte, 256), make([]byte, 512), make([]byte, 512), make([]byte, 512)
	for range 100 {
		for i := range anchor {
			anchor[i], levels[i/2] = byte(random.IntN(255)-127), byte(random.Uint32())
		}
		anchorWeight, levelWeight := int16(random.IntN(1<<15)), int16(random.IntN(9*levelWeightUnit))
		require.Equal(t, fmt.Sprint(combineLevelsPortable(levels, anchor, expected, anchorWeight, levelWeight)),
			fmt.Sprint(combineLevels(levels, anchor, components, anchorWeight, levelWeight)))
		require.Equal(t, expected, components)
	}
}
