package textindex

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/test/testtier"
)

// catalogShape describes listings, of which each groupLength consecutive ones share a description of wordCount words.
type catalogShape struct {
	groupLength, wordCount, vocabularySize int
	isZipf, hasSerialNumbers               bool
}

func (c catalogShape) generateDocument(id int) Document {
	random, document := rand.New(rand.NewPCG(uint64(id/c.groupLength), 1)), Document{[]byte("jacket "), nil}
	if c.hasSerialNumbers {
		document[0] = strconv.AppendInt(document[0], int64(1e9+id), 10)
	}
	for range c.wordCount {
		rank := random.IntN(c.vocabularySize)
		if c.isZipf {
			rank = int(math.Pow(float64(c.vocabularySize), random.Float64()))
		}
		document[1] = append(strconv.AppendInt(document[1], int64(rank), 10), ' ')
	}
	return document
}

// builtSizes has the bytes of the segments and the dictionary. peakBytes is the most after any batch.
type builtSizes struct{ finalBytes, peakBytes, estimatedBytes int64 }

func measureBuild(t testing.TB, budgetBytes int64, ids []int, batchSize int, generateDocument func(id int) Document,
) (sizes builtSizes) {
	f := newFixture(t, len(ids), budgetBytes, listingLengths)
	for start := 0; start < len(ids); start += batchSize {
		var changes []change
		for _, id := range ids[start:min(len(ids), start+batchSize)] {
			changes = append(changes, change{id: uint32(id), document: generateDocument(id)})
		}
		require.NoError(t, f.applyChanges(changes))
		f.finishMerges()
		stats := f.index.GetStats()
		sizes.finalBytes = stats.SegmentBytes + stats.DictionaryBytes
		sizes.peakBytes = max(sizes.peakBytes, sizes.finalBytes)
	}
	sizes.estimatedBytes = f.index.EstimateRebuiltBytes(budgetBytes, 1)
	return sizes
}

// measureOrders builds an index in the order of the IDs, and one in a random order.
func measureOrders(t testing.TB, budgetBytes int64, count int, generateDocument func(id int) Document,
) (written, rebuilt builtSizes) {
	ids := make([]int, count)
	for i := range ids {
		ids[i] = i
	}
	return measureBuild(t, budgetBytes, ids, 100, generateDocument),
		measureBuild(t, budgetBytes, rand.New(rand.NewPCG(1, 2)).Perm(count), 384, generateDocument)
}

func TestRebuiltBytesAreATightBoundForAnyCatalog(t *testing.T) {
	testtier.RequireIntegration(t)
	const postingCount, budgetBytes = 1_500_000, 64 << 20
	random := rand.New(rand.NewPCG(1, 3))
	shapes := []catalogShape{
		{100, 200, 100_000, false, false}, {20, 60, 500_000, false, true}, {100, 60, 20_000, false, false},
		{1000, 400, 500_000, true, false}, {1, 3, 1000, false, true},
	}
	for range 5 {
		shapes = append(shapes, catalogShape{
			chooseElement(random, []int{1, 3, 20, 100, 1000}), chooseElement(random, []int{15, 60, 400}),
			chooseElement(random, []int{50, 1000, 4000, 20_000, 500_000}), random.IntN(2) == 0, random.IntN(2) == 0,
		})
	}
	for _, shape := range shapes {
		t.Run(fmt.Sprintf("%+v", shape), func(t *testing.T) {
			t.Parallel()
			written, rebuilt := measureOrders(t, budgetBytes, postingCount/(shape.wordCount+2), shape.generateDocument)
			require.Equal(t, written.estimatedBytes, rebuilt.estimatedBytes)
			require.LessOrEqual(t, max(written.peakBytes, rebuilt.peakBytes), written.estimatedBytes)
			require.LessOrEqual(t, written.estimatedBytes, rebuilt.peakBytes*5/4+int64(computeMaxSegmentBytes(budgetBytes)))
		})
	}
}

// BenchmarkRebuiltSize prints the bytes of a listing as written, as rebuilt and as charged. It takes the flags of
// BenchmarkLifecycle.
func BenchmarkRebuiltSize(b *testing.B) {
	generator, products := newListingGenerator(b), readDataRecords(b, "corpus.jsonl.gz")
	generateListing := func(seed int) Document {
		generator.random = rand.New(rand.NewPCG(uint64(seed), 1))
		return generator.generateListing()
	}
	printSizes := func(name string, count int, generateDocument func(id int) Document) {
		// A segment's size follows the budget, of which text takes a larger share beside short embeddings.
		for _, budgetBytes := range []int64{budgetBytesPerListing, 400} {
			written, rebuilt := measureOrders(b, budgetBytes*int64(count), count, generateDocument)
			fmt.Printf("%s, %d listings, a budget of %d each: written=%d rebuilt=%d charged=%d\n", name, count, budgetBytes,
				written.finalBytes/int64(count), rebuilt.finalBytes/int64(count), written.estimatedBytes/int64(count))
		}
	}
	printSizes("products", len(products), func(id int) Document {
		return Document{[]byte(products[id].Title), []byte(products[id].Text)}
	})
	printSizes("independent", *listingCount, generateListing)
	printSizes("100 with each description", *listingCount, func(id int) Document {
		return Document{generateListing(id)[0], generateListing(-1 - id/100)[1]}
	})
}
