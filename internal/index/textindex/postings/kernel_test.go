package postings

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/index/textindex/bm25"
)

type integer interface{ uint8 | uint16 | int32 }

// padWithGarbage copies values into a buffer whose spare elements are random, often small, numbers.
func padWithGarbage[T integer](random *rand.Rand, values []T) []T {
	padded := slices.Clone(values)
	for range spareElements {
		padded = append(padded, T(random.Uint32()>>random.IntN(32)))
	}
	return padded[:len(values)]
}

// generateDocuments returns at least one ascending number below limit, at a random density.
func generateDocuments[T integer](random *rand.Rand, limit int) (documents []T) {
	maxGap := min(limit, 1<<random.IntN(14))
	for document := random.IntN(maxGap); document < limit; document += 1 + random.IntN(maxGap) {
		documents = append(documents, T(document))
	}
	return padWithGarbage(random, documents)
}

func generateValues[T integer](random *rand.Rand, count, minValue, maxValue int) []T {
	values := make([]T, count)
	for i := range values {
		values[i] = T(minValue + random.IntN(maxValue-minValue+1))
	}
	return padWithGarbage(random, values)
}

func convertIntegers[T integer | uint64](values []T) (converted []int) {
	converted = make([]int, len(values))
	for i, value := range values {
		converted[i] = int(value)
	}
	return converted
}

// runKernels returns the outputs of all kernels for the inputs that seed generates.
func runKernels(set kernelSet, seed uint64) map[string][]int {
	random, outputs := rand.New(rand.NewPCG(seed, 0)), map[string][]int{}
	limit := []int{1, 31, 32, 33, 64, 65, 128, 512, 1000, 5000, MaxDocuments}[seed%11]
	documents, probes := generateDocuments[uint16](random, limit), generateDocuments[int32](random, limit)
	impacts, weight := generateValues[uint8](random, len(documents), 1, 255), 1+random.IntN(bm25.MaxTermWeight)

	selected := candidateSet{listBuffers: new(listBuffers)}
	selected.resizeTo(len(documents))
	minImpact := []int{0, 1, 127, 128, 250, 255}[random.IntN(6)]
	selected.truncateTo(set.selectPostings(documents, impacts, minImpact, weight, selected.documents, selected.scores))
	outputs["selectPostings"] = convertIntegers(slices.Concat(selected.documents, selected.scores))

	found := generateValues[uint16](random, len(probes), 1, 255)
	set.lookUpArray(probes, documents, impacts, found)
	outputs["lookUpArray"] = convertIntegers(found)

	bitmap, other := make(Bitmap, countBitmapWords(limit)), make(Bitmap, countBitmapWords(limit))
	addDocuments(bitmap, documents)
	addDocuments(other, probes)
	ranks := padWithGarbage(random, make([]uint16, len(bitmap)))
	computeRanks(ranks, bitmap)
	found = generateValues[uint16](random, len(probes), 1, 255)
	set.lookUpBitmap(probes, bitmap, ranks, impacts, found)
	outputs["lookUpBitmap"] = convertIntegers(found)

	// A list with more postings is a bitmap in any segment.
	listed := documents[:min(len(documents), bytesPerBitmapWord*countBitmapWords(MaxDocuments)/2)]
	encoded := list{impacts: impacts[:len(listed)], lowBytes: generateValues[uint8](random, len(listed), 0, 255)}
	highWordCount := countHighWords(len(listed), len(bitmap))
	encoded.highBits = append(make([]uint64, highWordCount), random.Uint64())[:highWordCount]
	encodeEliasFano(encoded.lowBytes, encoded.highBits, listed)
	found = generateValues[uint16](random, len(probes), 1, 255)
	set.lookUpEliasFano(probes, encoded, found, new([]uint16))
	outputs["lookUpEliasFano"] = convertIntegers(found)

	indexes := generateDocuments[int32](random, len(documents))
	positions := generateValues[uint16](random, len(indexes), 0, 255)
	set.findSetBits(indexes, bitmap, positions)
	outputs["findSetBits"] = convertIntegers(positions)

	scores := generateValues[int32](random, len(probes), 0, 1000)
	absentScore := rejectedScore * random.IntN(2)
	count := set.addImpacts(probes, scores, found, weight, random.IntN(2000), absentScore)
	outputs["addImpacts"] = convertIntegers(slices.Concat(probes[:count], scores[:count]))

	clear(documents)
	set.expandBitmap(documents, bitmap)
	outputs["expandBitmap"] = convertIntegers(documents)
	set.joinLowBytes(documents, impacts)
	outputs["joinLowBytes"] = convertIntegers(documents)
	outputs["countIntersection"] = []int{set.countIntersection(bitmap, other)}
	union := slices.Clone(bitmap)
	set.uniteBitmaps(union, other)
	outputs["uniteBitmaps"] = convertIntegers(union)
	set.intersectBitmaps(bitmap, other)
	outputs["intersectBitmaps"] = convertIntegers(bitmap)
	return outputs
}

func TestKernelsEqualThePortableOnes(t *testing.T) {
	for _, set := range instructionSets {
		t.Run(set.name, func(t *testing.T) {
			if !set.isSupported {
				t.Skipf("the processor lacks %s", set.name)
			}
			for seed := range uint64(1000) {
				actual := runKernels(set.kernels, seed)
				for name, expected := range runKernels(portableKernels, seed) {
					require.True(t, slices.Equal(expected, actual[name]), "kernel=%s seed=%d", name, seed)
				}
			}
		})
	}
}
