package index

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
)

const (
	priceLimit = 1_000_000
	// rerankCount is the Limit from which a caller would rerank the nearest 10.
	rerankCount = 16
)

// catalog generates clustered listings. A listing's category and its expires_at
// (in steps of rowCount/clusterCount) correlate with its cluster, and its price does not.
type catalog struct {
	*rand.Rand
	rowCount int
	centers  [][]float32
	sellers  *rand.Zipf
}

func newCatalog(rowCount, dimensions int) *catalog {
	c := &catalog{Rand: rand.New(rand.NewPCG(1, 2)), rowCount: rowCount, centers: make([][]float32, max(20, rowCount/2000))}
	c.sellers = rand.NewZipf(c.Rand, 1.1, 10, uint64(rowCount/20))
	for i := range c.centers {
		c.centers[i] = make([]float32, dimensions)
		for j := range dimensions {
			c.centers[i][j] = float32(c.NormFloat64())
		}
	}
	return c
}

func (c *catalog) getCluster(number int) int {
	return number % c.rowCount * len(c.centers) / c.rowCount
}

// generateVector draws from a cluster whose variance decays over the dimensions.
func (c *catalog) generateVector(cluster int) []float32 {
	values := slices.Clone(c.centers[cluster])
	for i := range values {
		values[(i+cluster)%len(values)] += float32(c.NormFloat64() / (1 + float64(i)/8))
	}
	return values
}

func (c *catalog) generateListing(number int, hasEmbedding bool) Change {
	change := Change{Key: getKey(number), Version: 1, EmbeddingChanged: hasEmbedding}
	change.Fields = change.Fields.Append(categoryField, getCategory(c.getCluster(number))).
		Append(expiresField, record.NewInt64(int64(number))).Append(priceField, record.NewInt64(c.Int64N(priceLimit))).
		Append(sellerField, record.NewKeyword(fmt.Sprint("s", c.sellers.Uint64())))
	if hasEmbedding {
		change.Embedding = change.Embedding.AppendValues(c.generateVector(c.getCluster(number)))
	}
	return change
}

func getCategory(cluster int) record.Value {
	return record.NewKeyword(fmt.Sprint("category-", cluster%20))
}

// fillIndex inserts the catalog's listings in random order.
func (c *catalog) fillIndex(t testing.TB, x *Index, hasEmbeddings bool) {
	for numbers := range slices.Chunk(c.Perm(c.rowCount), 2000) {
		var changes []Change
		for _, number := range numbers {
			changes = append(changes, c.generateListing(number, hasEmbeddings))
		}
		require.NoError(t, x.Apply(changes))
	}
}

// searchCase is a filter class. getScope receives the query's cluster.
type searchCase struct {
	name     string
	getScope func(cluster int) Scope
}

func (c *catalog) getSearchCases() []searchCase {
	cases := []searchCase{
		{"unfiltered", func(int) Scope { return fullScope }},
		{"third-of-ranges", func(int) Scope { return Scope{Ranges: record.FullRange.Divide(3)[:1]} }},
		{"own-category", func(cluster int) Scope {
			return newScope(record.Condition{Field: categoryField, HasIn: true, In: []record.Value{getCategory(cluster)}})
		}},
		{"not-own-category", func(cluster int) Scope {
			return newScope(record.Condition{Field: categoryField, NotIn: []record.Value{getCategory(cluster)}})
		}},
		{"not-own-category-and-price-5%", func(cluster int) Scope {
			return newScope(record.Condition{Field: categoryField, NotIn: []record.Value{getCategory(cluster)}},
				newRangeCondition(priceField, 0, priceLimit/20))
		}},
	}
	for _, percent := range []float64{0.001, 0.1, 1, 3, 10, 50} {
		cases = append(cases, searchCase{fmt.Sprintf("price-%v%%", percent), func(int) Scope {
			return newScope(newRangeCondition(priceField, 0, int64(percent*priceLimit/100)))
		}})
	}
	for _, percent := range []int{1, 10, 45} {
		cases = append(cases, searchCase{fmt.Sprintf("other-clusters-%d%%", percent), func(cluster int) Scope {
			start := c.rowCount / 2 * (1 - 2*cluster/len(c.centers))
			return newScope(newRangeCondition(expiresField, int64(start), int64(start+c.rowCount*percent/100)))
		}})
	}
	return cases
}

func (c *catalog) generateSearch(class searchCase) SearchRequest {
	cluster := c.IntN(len(c.centers))
	return SearchRequest{Scope: class.getScope(cluster), Embedding: c.generateVector(cluster), Limit: rerankCount}
}

// measureRecall returns the share of the 10 nearest codes that Search finds.
func (c *catalog) measureRecall(t testing.TB, x *Index, class searchCase, queryCount int) float64 {
	foundCount, expectedCount := 0, 0
	for range queryCount {
		request := c.generateSearch(class)
		found, err := x.Search(t.Context(), request)
		require.NoError(t, err)
		request.Limit = 10
		expected := scanAllMatches(t, x, request)
		for _, candidate := range expected {
			if expectedCount++; slices.Contains(found, candidate) {
				foundCount++
			}
		}
	}
	return 1 - float64(expectedCount-foundCount)/float64(max(1, expectedCount))
}

const benchmarkRowCount = 1_000_000

func BenchmarkSearch(b *testing.B) {
	config := newConfig(b, 64, 345<<20)
	config.Workers = 6
	x, c := newIndex(b, config), newCatalog(benchmarkRowCount, 64)
	c.fillIndex(b, x, true)
	for _, class := range c.getSearchCases() {
		b.Run(class.name, func(b *testing.B) {
			for b.Loop() {
				if _, err := x.Search(b.Context(), c.generateSearch(class)); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(c.measureRecall(b, x, class, 100), "recall")
			b.ReportMetric(float64(config.Budget.Used()>>20), "MiB")
		})
	}
}

func BenchmarkFields(b *testing.B) {
	config := newConfig(b, 64, 345<<20)
	x, c := newIndex(b, config), newCatalog(benchmarkRowCount, 64)
	c.fillIndex(b, x, false)
	benchmarkReads(b, x)
	const batchSize = 1000
	applyBatches := func(b *testing.B, generate func() Change) {
		changes := make([]Change, batchSize)
		for b.Loop() {
			b.StopTimer()
			for i := range changes {
				changes[i] = generate()
			}
			b.StartTimer()
			require.NoError(b, x.Apply(changes))
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*batchSize), "ns/change")
		b.ReportMetric(float64(config.Budget.Used())/benchmarkRowCount, "bytes/row")
	}
	b.Run("price-edit", func(b *testing.B) {
		// Reading the old fields must not warm the cache, so it happens in advance.
		edits := make([]Change, benchmarkRowCount)
		for i, number := range c.Perm(benchmarkRowCount) {
			edits[i].Key = getKey(number)
			edits[i].Fields = x.table.AppendFields(nil, x.table.FindRow(edits[i].Key))
		}
		next := 0
		applyBatches(b, func() Change {
			next++
			edit := edits[next%len(edits)]
			edit.Fields = record.Fields{}.AppendPatched(edit.Fields,
				record.Fields{}.Append(priceField, record.NewInt64(c.Int64N(priceLimit))))
			return edit
		})
	})
	b.Run("create-and-delete-oldest", func(b *testing.B) {
		step := 0
		applyBatches(b, func() Change {
			if step++; step%2 == 0 {
				return Change{Key: getKey(step/2 - 1), Deleted: true}
			}
			return c.generateListing(benchmarkRowCount+step/2, false)
		})
	})
}

func benchmarkReads(b *testing.B, x *Index) {
	category := record.Condition{Field: categoryField, HasIn: true, In: []record.Value{getCategory(3)}}
	seller := record.Condition{Field: sellerField, HasIn: true, In: []record.Value{record.NewKeyword("s500")}}
	prices := newRangeCondition(priceField, priceLimit/4, priceLimit/2)
	byPrice, middle := record.Order{HasField: true, Field: priceField}, &record.Position{Key: record.Key{0x80}}
	for _, class := range []struct {
		name string
		QueryRequest
	}{
		{"all-by-price", QueryRequest{Scope: fullScope, Order: byPrice, Limit: 100}},
		{"seller-by-price", QueryRequest{Scope: newScope(seller), Order: byPrice, Limit: 100}},
		{"category-and-price-by-price", QueryRequest{Scope: newScope(category, prices), Order: byPrice, Limit: 100}},
		{"two-broad-ranges-by-price", QueryRequest{
			Scope: newScope(prices, newRangeCondition(expiresField, 0, benchmarkRowCount/2)), Order: byPrice, Limit: 100,
		}},
		{"page-all", QueryRequest{Scope: fullScope, After: middle, Limit: 1000}},
		{"page-category", QueryRequest{Scope: newScope(category), After: middle, Limit: 1000}},
		{"page-expired-8%", QueryRequest{Scope: newScope(newRangeCondition(expiresField, 0, 80_000)), After: middle, Limit: 1000}},
		{"page-expired-1%", QueryRequest{Scope: newScope(newRangeCondition(expiresField, 0, 10_000)), After: middle, Limit: 1000}},
	} {
		b.Run("query-"+class.name, func(b *testing.B) {
			for b.Loop() {
				if _, err := x.Query(b.Context(), class.QueryRequest); err != nil {
					b.Fatal(err)
				}
			}
		})
		b.Run("count-"+class.name, func(b *testing.B) {
			for b.Loop() {
				if _, err := x.Count(b.Context(), class.Scope); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
