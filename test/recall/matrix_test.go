// Package recall_test measures the recall and the work of the vector index for a matrix of data sets, sizes, queries
// and filters. testdata/matrix.tsv records the work of each case, so that no change adds much of it unnoticed.
package recall_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/cli/workload"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/component"
	"github.com/lagbound/lagbound/internal/index/vectorindex"
	"github.com/lagbound/lagbound/internal/index/vectorindex/planner"
	"github.com/lagbound/lagbound/internal/index/vectorindex/slotcodes"
	"github.com/lagbound/lagbound/test/testtier"
)

const (
	matrixPath   = "testdata/matrix.tsv"
	matrixHeader = "case\trecall\trecall at the lowest effort\tcodes\tbit codes"
	// A coordinator asks for candidateCount candidates to return resultCount records.
	resultCount, candidateCount = 10, 14
	minRecall                   = 0.95
	// maxWorkRatio allows for the timing of a build, and for the rounding of other processors.
	maxWorkRatio = 1.25
	// A whole code takes about as long as this many 1-bit codes.
	bitCodesPerCode = 10
)

var shouldSave = flag.Bool("save", false, "record the measured cases in "+matrixPath)

// The cost of a filter depends on the processor, and decides between two plans in some cases of the matrix.
func TestMain(m *testing.M) {
	failpoint.UsesAVX2ScanCosts = true
	os.Exit(m.Run())
}

// dataSet generates the rows of an index, and its searches.
type dataSet struct {
	// name mentions the bug that the set has shown, if any.
	name   string
	metric vector.Metric
	// The second of rowCounts runs only in the long tier, as do both if isLong is set.
	rowCounts [2]int
	isLong    bool
	generate  func(t *testing.T, random *rand.Rand, rowCount int) ([]row, []searchClass)
}

type row struct {
	embedding []float32
	fields    workload.Fields
}

type searchClass struct {
	name     string
	searches []workload.Search
}

// measurement is the mean over the searches of a case.
type measurement struct {
	recall, lowestEffortRecall float64
	codeCount, bitCodeCount    int
}

func (m measurement) computeCost() float64 {
	return float64(bitCodesPerCode*m.codeCount + m.bitCodeCount)
}

func readMatrix(t *testing.T) map[string]measurement {
	content, err := os.ReadFile(matrixPath)
	require.NoError(t, err)
	matrix := map[string]measurement{}
	for _, line := range strings.Split(strings.TrimSpace(string(content)), "\n")[1:] {
		name, values, _ := strings.Cut(line, "\t")
		var m measurement
		_, err := fmt.Sscan(values, &m.recall, &m.lowestEffortRecall, &m.codeCount, &m.bitCodeCount)
		require.NoError(t, err, line)
		matrix[name] = m
	}
	return matrix
}

func writeMatrix(t *testing.T, matrix map[string]measurement) {
	content := fmt.Appendln(nil, matrixHeader)
	for _, name := range slices.Sorted(maps.Keys(matrix)) {
		m := matrix[name]
		content = fmt.Appendf(content, "%s\t%.3f\t%.3f\t%d\t%d\n", name, m.recall, m.lowestEffortRecall,
			m.codeCount, m.bitCodeCount)
	}
	require.NoError(t, os.WriteFile(matrixPath, content, 0o600))
}

// The IDs of the default fields, which are assigned in name order.
const categoryField, priceField, sellerField record.FieldID = 0, 2, 3

func newIndex(t testing.TB, budget *memory.Budget, metric vector.Metric, dimensions int) *index.Index {
	return newGatedIndex(t, budget, metric, dimensions, nil)
}

func newGatedIndex(
	t testing.TB, budget *memory.Budget, metric vector.Metric, dimensions int, postponesConversion *atomic.Bool,
) *index.Index {
	schema, err := record.NewSchema(dimensions, metric, record.DefaultFieldTypes)
	require.NoError(t, err)
	// One worker builds the same graph in every run.
	x, err := index.New(index.Config{Schema: schema, Budget: budget, Workers: 1, PostponesConversion: postponesConversion})
	require.NoError(t, err)
	t.Cleanup(x.Close)
	return x
}

// insertRows inserts or replaces the first rows, and completes the cells.
func insertRows(t testing.TB, x *index.Index, rows []row) {
	changes := make([]index.Change, len(rows))
	for i, r := range rows {
		changes[i] = index.Change{
			Key: record.NewKey(fmt.Sprint(i)), EmbeddingChanged: true, Embedding: record.Embedding{}.AppendValues(r.embedding),
			Fields: record.Fields{}.Append(categoryField, record.NewKeyword(r.fields.Category)).
				Append(priceField, record.NewInt64(r.fields.Price)).Append(sellerField, record.NewKeyword(r.fields.Seller)),
		}
	}
	for batch := range slices.Chunk(changes, 1000) {
		require.NoError(t, x.Apply(batch))
	}
	runBackgroundTasks(t, x)
}

// runBackgroundTasks completes the cells, and a conversion of the codes.
func runBackgroundTasks(t testing.TB, x *index.Index) {
	for hasWorked := true; hasWorked; {
		var err error
		hasWorked, err = x.RunTask(component.FillCache)
		require.NoError(t, err)
	}
}

func convertFilter(filter workload.Filter) index.Scope {
	scope := index.Scope{Ranges: []record.Range{record.FullRange}}
	addKeywords := func(field record.FieldID, keywords ...string) {
		condition := record.Condition{Field: field, HasIn: true}
		for _, keyword := range keywords {
			condition.In = append(condition.In, record.NewKeyword(keyword))
		}
		scope.Filter = append(scope.Filter, condition)
	}
	if len(filter.Categories) > 0 {
		addKeywords(categoryField, filter.Categories...)
	}
	if filter.Price != (workload.Range{}) {
		scope.Filter = append(scope.Filter, record.Condition{
			Field: priceField, Lower: record.Bound{Value: record.NewInt64(filter.Price.Min), Inclusive: true},
			Upper: record.Bound{Value: record.NewInt64(filter.Price.End)},
		})
	}
	if filter.Seller != "" {
		addKeywords(sellerField, filter.Seller)
	}
	return scope
}

// measureClass compares each search with one that measures every match. The conformance tests cover what the codes
// themselves lose, and the coordinator recovers.
func measureClass(t *testing.T, x *index.Index, class searchClass) measurement {
	var work vectorindex.Work
	foundCount, lowestEffortFoundCount, expectedCount := 0, 0, 0
	for _, search := range class.searches {
		request := index.SearchRequest{
			Scope: convertFilter(search.Filter), Embedding: search.Embedding, Limit: resultCount, IsExhaustive: true,
		}
		expected, err := x.Search(t.Context(), request)
		require.NoError(t, err)
		request.Limit, request.IsExhaustive, request.Work = candidateCount, false, &work
		foundCount += countFound(t, x, request, expected)
		request.Efforts, request.Work = planner.Efforts{Graph: planner.MinEffort, Cells: planner.MinEffort}, nil
		lowestEffortFoundCount += countFound(t, x, request, expected)
		expectedCount += len(expected)
	}
	count := len(class.searches)
	return measurement{
		recall:             float64(foundCount) / float64(expectedCount),
		lowestEffortRecall: float64(lowestEffortFoundCount) / float64(expectedCount),
		codeCount:          work.CodeCount / count, bitCodeCount: work.BitCodeCount / count,
	}
}

func countFound(t *testing.T, x *index.Index, request index.SearchRequest, expected []index.Candidate) int {
	found, err := x.Search(t.Context(), request)
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(found), len(expected))
	return vectorindex.CountFound(found, expected)
}

func TestMatrix(t *testing.T) {
	testtier.RequireIntegration(t)
	var mutex sync.Mutex
	matrix := readMatrix(t)
	checkCase := func(t *testing.T, name string, measured measurement) {
		mutex.Lock()
		defer mutex.Unlock()
		assert.GreaterOrEqual(t, measured.recall, minRecall, "recall of %s", name)
		assert.GreaterOrEqual(t, measured.lowestEffortRecall, minRecall, "recall of %s at the lowest effort", name)
		if *shouldSave {
			matrix[name] = measured
		}
		assert.LessOrEqual(t, measured.computeCost(), maxWorkRatio*matrix[name].computeCost(),
			"%s has %+v, and %s has %+v; if that is intended, run with -save", name, measured, matrixPath, matrix[name])
	}
	if *shouldSave {
		t.Cleanup(func() { writeMatrix(t, matrix) })
	}
	for _, set := range slices.Concat(listRealSets(), listWorkloadSets(), geometrySets, listNearDuplicateSets(),
		listDistributionSets(0)) {
		for sizeIndex, rowCount := range set.rowCounts {
			name := fmt.Sprintf("%s,%s,%d", set.name, set.metric, rowCount)
			t.Run(name, func(t *testing.T) {
				if set.isLong || sizeIndex > 0 {
					testtier.RequireLong(t)
				}
				t.Parallel()
				rows, classes := set.generate(t, rand.New(rand.NewPCG(1, 2)), rowCount)
				budgets := map[string]*memory.Budget{name: memory.NewBudget("index", 1<<30)}
				if len(rows[0].embedding) >= slotcodes.MinShortDimensions && sizeIndex == 0 {
					budgets[name+",4-bit"] = newHalfFullBudget(t)
				}
				for name, budget := range budgets {
					x := newIndex(t, budget, set.metric, len(rows[0].embedding))
					insertRows(t, x, rows)
					if strings.HasSuffix(name, "4-bit") && !hasShortCodes(t, x) {
						mutex.Lock()
						assert.Zero(t, matrix[name+","+classes[0].name], "the index keeps int8 codes, but %s has %s", matrixPath, name)
						mutex.Unlock()
						continue
					}
					for _, class := range classes {
						checkCase(t, name+","+class.name, measureClass(t, x, class))
					}
				}
			})
		}
	}
}
