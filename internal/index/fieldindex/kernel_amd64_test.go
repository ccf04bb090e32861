package fieldindex

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

const testWordCount = 3

// drawCodes favors the numbers around zero, the sign bit and the maximum.
func drawCodes[T uint32 | uint64](random *rand.Rand, count int) []T {
	codes := make([]T, count)
	for i := range codes {
		codes[i] = []T{0, ^T(0) >> 1}[random.IntN(2)] + T(random.IntN(200)) - 100
	}
	return codes
}

func requireRangeKernelAgrees[T uint32 | uint64](t *testing.T, kernel func([]uint64, *T, T, T)) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		codes, bounds := drawCodes[T](random, testWordCount*rowsPerWord), drawCodes[T](random, 2)
		expected := [testWordCount]uint64{1: random.Uint64()}
		actual := expected
		markRangePortable(expected[:], codes, bounds[0], bounds[1])
		kernel(actual[:], &codes[0], bounds[0], bounds[1])
		require.Equal(t, expected, actual, "first and span are %v", bounds)
	}
}

func TestRangeKernelsAgreeWithPortableKernel(t *testing.T) {
	if hasAVX2 {
		requireRangeKernelAgrees(t, markRange32AVX2)
		requireRangeKernelAgrees(t, markRange64AVX2)
	}
	if hasAVX512 {
		requireRangeKernelAgrees(t, markRange32AVX512)
		requireRangeKernelAgrees(t, markRange64AVX512)
	}
}

func TestMemberKernelAgreesWithPortableKernel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		codes, members := drawCodes[uint32](random, testWordCount*rowsPerWord), make([]uint32, 1+random.IntN(4))
		for i := range members {
			members[i] = random.Uint32N(math.MaxUint32)
		}
		expected := [testWordCount]uint64{1: random.Uint64()}
		actual := expected
		markMembersPortable(expected[:], codes, members)
		markMembers(actual[:], codes, members)
		require.Equal(t, expected, actual)
	}
}

func TestSetBitKernelAgreesWithPortableKernel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		var words [testWordCount]uint64
		for i := range words {
			words[i] = []uint64{0, math.MaxUint64, 1 << random.IntN(64), random.Uint64()}[random.IntN(4)]
		}
		var expected, actual [testWordCount * rowsPerWord]uint32
		start := random.Uint32N(RowLimit)
		require.Equal(t, expected[:listSetBitsPortable(expected[:], words[:], start)],
			actual[:listSetBits(actual[:], words[:], start)])
	}
}
