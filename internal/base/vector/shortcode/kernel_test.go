package shortcode

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func checkKernel(t *testing.T, kernel func(query, table []byte, slots []uint32, products []int32)) {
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
				expected, products := make([]int32, slotCount+1), make([]int32, slotCount+1)
				multiplyRowsPortable(query, table, slots, expected)
				kernel(query, table, slots, products)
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
