package index

import (
	"bytes"
	"flag"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/memory"
	"github.com/lagbound/lagbound/internal/record"
	"github.com/lagbound/lagbound/internal/vector"
	"github.com/lagbound/lagbound/internal/workload"
)

var (
	workloadRowCount   = flag.Int("workload-rows", benchmarkRowCount, "number of listings in BenchmarkWorkload")
	workloadDimensions = flag.Int("workload-dimensions", 64, "dimensions of the embeddings in BenchmarkWorkload")
	workloadFashion    = flag.Bool("workload-fashion-mnist", false, "use the images of Fashion-MNIST in BenchmarkWorkload")
	workloadCheckpoint = flag.String("workload-checkpoint", "", "file in which BenchmarkWorkload caches its index between runs")
)

// workloadFixture is an index of the listings that `lagbound bench` generates.
type workloadFixture struct {
	generator  *workload.Generator
	config     Config
	checkpoint []byte
	index      *Index
}

func newWorkloadFixture(b *testing.B) *workloadFixture {
	var err error
	dataset := workload.NewClusteredDataset(1, *workloadDimensions)
	if *workloadFashion {
		dataset, err = workload.LoadFashionMNIST(workload.FashionMNISTDirectory)
		require.NoError(b, err)
		*workloadRowCount = workload.FashionMNISTRecordCount
	}
	f := &workloadFixture{
		generator: workload.NewGenerator(workload.Config{Seed: 1, PartitionCount: 1, Dataset: dataset}),
		config:    newConfig(b, dataset.GetDimensions(), int64(*workloadRowCount*(dataset.GetDimensions()+280)+16<<20)),
	}
	f.config.Workers, f.config.Schema.Metric = 4, vector.Cosine
	if f.checkpoint, err = os.ReadFile(*workloadCheckpoint); err != nil {
		f.checkpoint = f.buildCheckpoint(b)
		if *workloadCheckpoint != "" {
			require.NoError(b, os.WriteFile(*workloadCheckpoint, f.checkpoint, 0o600))
		}
	}
	f.index = f.loadIndex(b)
	b.Cleanup(f.index.Close)
	return f
}

func getListing(number int) workload.Listing {
	return workload.Listing{Identity: workload.Identity{Slot: uint32(number)}}
}

// buildChange returns the change that results in listing.
func (f *workloadFixture) buildChange(listing workload.Listing, hasEmbedding bool) Change {
	change := Change{Key: getKey(int(listing.Generation)<<32 | int(listing.Slot)), Version: 1, EmbeddingChanged: hasEmbedding}
	fields := f.generator.ComputeFields(listing)
	change.Fields = change.Fields.Append(categoryField, record.NewKeyword(fields.Category)).Append(expiresField, record.NewInt64(fields.ExpiresAt)).
		Append(priceField, record.NewInt64(fields.Price)).Append(sellerField, record.NewKeyword(fields.Seller))
	if hasEmbedding {
		change.Embedding = change.Embedding.AppendValues(f.generator.ComputeEmbedding(listing))
	}
	return change
}

func (f *workloadFixture) buildCheckpoint(b *testing.B) []byte {
	x := newIndex(b, f.config)
	defer x.Close()
	var changes []Change
	for number := range *workloadRowCount {
		if changes = append(changes, f.buildChange(getListing(number), true)); len(changes) == 2000 || number == *workloadRowCount-1 {
			require.NoError(b, x.Apply(changes))
			changes = changes[:0]
		}
	}
	return writeCheckpoint(x, 1<<20, func() {})
}

func (f *workloadFixture) loadIndex(b *testing.B) *Index {
	config := f.config
	config.Budget = memory.NewBudget("loaded index", config.Budget.Limit())
	x, err := Load(config, bytes.NewReader(f.checkpoint), bytes.NewReader(f.checkpoint))
	require.NoError(b, err)
	return x
}

func convertFilter(filter workload.Filter) Scope {
	var conditions []record.Condition
	if len(filter.Categories) > 0 {
		condition := record.Condition{Field: categoryField, HasIn: true}
		for _, category := range filter.Categories {
			condition.In = append(condition.In, record.NewKeyword(category))
		}
		conditions = append(conditions, condition)
	}
	if filter.Price != (workload.Range{}) {
		conditions = append(conditions, newRangeCondition(priceField, filter.Price.Min, filter.Price.End))
	}
	if filter.Seller != "" {
		conditions = append(conditions, record.Condition{Field: sellerField, HasIn: true, In: []record.Value{record.NewKeyword(filter.Seller)}})
	}
	return newScope(conditions...)
}

func (f *workloadFixture) drawFields(random *rand.Rand) workload.Fields {
	return f.generator.ComputeFields(getListing(random.IntN(*workloadRowCount)))
}

// measureSearches reports the 99th percentile, and the share of the resultCount nearest codes that are found.
func (f *workloadFixture) measureSearches(b *testing.B, template SearchRequest, resultCount int, drawFilter func(*rand.Rand) workload.Filter) {
	const recallQueryCount = 400
	random := rand.New(rand.NewPCG(1, 2))
	drawRequest := func() SearchRequest {
		request := template
		request.Embedding, request.Scope = f.generator.ComputeQuery(random.Uint64()), convertFilter(drawFilter(random))
		return request
	}
	var durations []time.Duration
	for b.Loop() {
		request, start := drawRequest(), time.Now()
		_, err := f.index.Search(b.Context(), request)
		durations = append(durations, time.Since(start))
		require.NoError(b, err)
	}
	slices.Sort(durations)
	b.ReportMetric(float64(durations[len(durations)*99/100].Microseconds()), "p99-us")
	random = rand.New(rand.NewPCG(3, 4))
	foundCount, expectedCount := 0, 0
	for range recallQueryCount {
		request := drawRequest()
		found, err := f.index.Search(b.Context(), request)
		require.NoError(b, err)
		request.Ef, request.Limit = *workloadRowCount, resultCount
		expected, err := f.index.Search(b.Context(), request)
		require.NoError(b, err)
		for i, candidate := range expected {
			// Rows with equal embeddings are interchangeable.
			isTie := i < len(found) && found[i].Distance == candidate.Distance
			if expectedCount++; isTie || slices.Contains(found, candidate) {
				foundCount++
			}
		}
	}
	b.ReportMetric(float64(foundCount)/float64(max(1, expectedCount)), "recall")
}

func BenchmarkWorkload(b *testing.B) {
	f := newWorkloadFixture(b)
	drawMix := func(random *rand.Rand) workload.Filter {
		return workload.DrawSearchFilter(random, f.drawFields(random))
	}
	b.Run("mix", func(b *testing.B) { f.measureSearches(b, SearchRequest{Limit: rerankCount}, 10, drawMix) })
	// One of many nodes supplies about one of the 10 results.
	b.Run("mix-one-of-many-nodes", func(b *testing.B) { f.measureSearches(b, SearchRequest{Limit: 5, Ef: 16}, 2, drawMix) })
	for _, class := range f.generator.ListFilterClasses() {
		drawClass := func(*rand.Rand) workload.Filter { return class.Filter }
		b.Run("class-"+class.Name, func(b *testing.B) {
			f.measureSearches(b, SearchRequest{Limit: rerankCount}, 10, drawClass)
		})
		b.Run("one-of-many-nodes-"+class.Name, func(b *testing.B) { f.measureSearches(b, SearchRequest{Limit: 5, Ef: 16}, 2, drawClass) })
	}
	b.Run("query", func(b *testing.B) {
		random, byPrice := rand.New(rand.NewPCG(1, 2)), record.Order{HasField: true, Field: priceField}
		for b.Loop() {
			scope := convertFilter(workload.DrawQueryFilter(random, f.drawFields(random)))
			_, err := f.index.Query(b.Context(), QueryRequest{Scope: scope, Order: byPrice, Limit: 20})
			require.NoError(b, err)
		}
	})
	b.Run("load", func(b *testing.B) {
		for b.Loop() {
			f.loadIndex(b).Close()
		}
	})
}
