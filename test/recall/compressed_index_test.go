package recall_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/cli/workload"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/vectorindex"
	"github.com/lagbound/lagbound/test/testtier"
)

// compressCodes passes the first queries of each class.
func compressCodes(t testing.TB, x *index.Index, classes []searchClass) (isCompressed bool) {
	var queries vectors
	for _, class := range classes {
		queries = append(queries, class.searches[0].Embedding, class.searches[1].Embedding)
	}
	require.NoError(t, x.UseVectors(index.DefaultEmbeddingID, func(v *vectorindex.Index) (err error) {
		isCompressed, err = v.CompressCodes(queries)
		return err
	}))
	return isCompressed
}

// measureTrueRecall returns the share of the nearest embeddings that are among limit candidates. class has no filter.
func measureTrueRecall(t *testing.T, x *index.Index, metric vector.Metric, rows []row, class searchClass, limit int) float64 {
	const searchCount = 40
	foundCount := 0
	for _, search := range class.searches[:searchCount] {
		distances, byKey := make([]float64, len(rows)), map[record.Key]float64{}
		for i, r := range rows {
			distances[i] = vector.ComputePreciseDistance(metric, search.Embedding, r.embedding)
			byKey[record.NewKey(fmt.Sprint(i))] = distances[i]
		}
		slices.Sort(distances)
		found, err := x.Search(t.Context(), index.SearchRequest{Scope: convertFilter(search.Filter), Embedding: search.Embedding, Limit: limit})
		require.NoError(t, err)
		found = slices.DeleteFunc(found, func(c index.Candidate) bool { return byKey[c.Key] > distances[resultCount-1] })
		foundCount += min(resultCount, len(found))
	}
	return float64(foundCount) / (searchCount * resultCount)
}

// TestMatrixWithShortCodes converts the first third of the rows, and links the others by their 4-bit codes.
func TestMatrixWithShortCodes(t *testing.T) {
	testtier.RequireLong(t)
	// A coordinator reads on while the error margin reaches its last result. An index is compressed only if that
	// takes at most this many reads.
	const readLimit = 40
	for _, set := range slices.Concat(listRealSets(), listWorkloadSets(), geometrySets, listDistributionSets(768)) {
		t.Run(fmt.Sprintf("%s,%s", set.name, set.metric), func(t *testing.T) {
			t.Parallel()
			rows, classes := set.generate(t, rand.New(rand.NewPCG(1, 2)), set.rowCounts[0])
			x := newIndex(t, memory.NewBudget("index", 1<<30), set.metric, len(rows[0].embedding))
			insertRows(t, x, rows, 0, len(rows)/3)
			if !compressCodes(t, x, classes) {
				t.Skip("the index keeps int8 codes")
			}
			insertRows(t, x, rows, len(rows)/3, len(rows))
			for _, class := range classes {
				m, trueRecall := measureClass(t, x, class), 1.0
				if len(convertFilter(class.searches[0].Filter).Filter) == 0 {
					trueRecall = measureTrueRecall(t, x, set.metric, rows, class, readLimit)
				}
				t.Logf("%s,%s,%s: %+v, true recall %.3f", set.name, set.metric, class.name, m, trueRecall)
				assert.GreaterOrEqual(t, min(m.recall, m.lowestEffortRecall, trueRecall), minRecall, class.name)
			}
		})
	}
}

func getCPUTime(t testing.TB) time.Duration {
	var usage syscall.Rusage
	require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkShortCodes reports the memory and the CPU time that the second half of the rows add, and that of a search
// of every class.
func BenchmarkShortCodes(b *testing.B) {
	const dimensions, rowCount = 768, 200_000
	source, err := workload.NewSyntheticDataset("hard", 1, dimensions)
	require.NoError(b, err)
	rows, classes := generateListings(source, rand.New(rand.NewPCG(1, 2)), rowCount)
	for _, format := range []string{"int8", "4-bit"} {
		b.Run(format, func(b *testing.B) {
			budget := memory.NewBudget("index", 1<<30)
			x := newIndex(b, budget, vector.Cosine, dimensions)
			insertRows(b, x, rows, 0, rowCount/2)
			require.True(b, format == "int8" || compressCodes(b, x, classes))
			startBytes, start := budget.Used(), getCPUTime(b)
			insertRows(b, x, rows, rowCount/2, rowCount)
			insertTime, searchCount := getCPUTime(b)-start, 0
			for start = getCPUTime(b); b.Loop(); searchCount++ {
				searches := classes[searchCount%len(classes)].searches
				search := searches[searchCount/len(classes)%len(searches)]
				_, err := x.Search(b.Context(),
					index.SearchRequest{Scope: convertFilter(search.Filter), Embedding: search.Embedding, Limit: candidateCount})
				require.NoError(b, err)
			}
			b.ReportMetric(float64((getCPUTime(b)-start).Microseconds())/float64(searchCount), "µs/search")
			b.ReportMetric(float64(insertTime.Microseconds())/(rowCount/2), "µs/insert")
			b.ReportMetric(float64(budget.Used()-startBytes)/(rowCount/2), "bytes/record")
		})
	}
}

func TestConvertedIndexPassesItsStructureCheck(t *testing.T) {
	testtier.RequireIntegration(t)
	source, err := workload.NewSyntheticDataset("clustered", 1, 256)
	require.NoError(t, err)
	rows, classes := generateListings(source, rand.New(rand.NewPCG(1, 2)), 2*vectorindex.MinCellEmbeddings)
	x := newIndex(t, memory.NewBudget("index", 1<<30), vector.Cosine, 256)
	insertRows(t, x, rows, 0, len(rows)-100)
	require.True(t, compressCodes(t, x, classes))
	insertRows(t, x, rows, len(rows)-100, len(rows))
	require.NoError(t, x.UseVectors(index.DefaultEmbeddingID, func(v *vectorindex.Index) error {
		assert.True(t, v.GetFootprint().Cache.IsPresent)
		assert.Zero(t, v.CheckStructure(func() {}))
		return nil
	}))
}
