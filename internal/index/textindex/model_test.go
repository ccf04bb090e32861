package textindex

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/index/rowtable"
	"github.com/lagbound/lagbound/internal/index/textindex/bm25"
	"github.com/lagbound/lagbound/internal/index/textindex/textquery"
)

const modelIDLimit = 1500

type modelRecord struct {
	change
	impacts map[string]uint8
}

// model is a fixture with small segments and slices, and the records that its index must have.
type model struct {
	*fixture
	random  *rand.Rand
	batch   *bm25.Batch
	records map[uint32]modelRecord
	// log has every published change.
	log []change
	// The changes of prepared are published up to publishedCount.
	prepared       *Prepared
	changes        []change
	publishedCount int
	// adjustChange, if not nil, may modify each generated change.
	adjustChange func(*change)
}

func newModel(t *testing.T, seed uint64) *model {
	return wrapInModel(newFixture(t, modelIDLimit, 256<<20, listingLengths), seed)
}

func wrapInModel(base *fixture, seed uint64) *model {
	base.index.limits = limits{segmentBytes: 8 << 10 << (seed % 3), sliceWork: 1, mergeStepPostings: 2000}
	return &model{
		fixture: base, random: rand.New(rand.NewPCG(seed, 0)), records: map[uint32]modelRecord{},
		batch: bm25.NewBatch(base.index.config.Analyzer, base.index.config.Fields),
	}
}

// generateWord returns frequent words, and ones so rare that the dictionary keeps reusing their IDs.
func generateWord(random *rand.Rand) string { return fmt.Sprint("w", random.IntN(1<<random.IntN(15))) }

func generateText(random *rand.Rand, maxWordCount int) (text []byte) {
	for range random.IntN(maxWordCount + 1) {
		text = append(text, generateWord(random)+" "...)
	}
	return append(text, "!"[:random.IntN(2)]...)
}

func (m *model) generateChange() change {
	generated := change{id: m.random.Uint32N(modelIDLimit), value: int64(len(m.log) + m.random.IntN(50))}
	switch m.random.IntN(5) {
	case 0:
	case 1:
		generated.document = m.records[generated.id].document
	default:
		generated.document = Document{generateText(m.random, 4), generateText(m.random, 10)}
	}
	if m.adjustChange != nil {
		m.adjustChange(&generated)
	}
	return generated
}

func (m *model) recordChange(published change) {
	m.log = append(m.log, published)
	if published.document == nil {
		delete(m.records, published.id)
		return
	}
	impacts := map[string]uint8{}
	m.batch.Reset()
	m.batch.AddDocument(published.document)
	for _, posting := range m.batch.GetPostings() {
		impacts[string(m.batch.GetTerm(int(posting.TermIndex)))] = posting.Impact
	}
	m.records[published.id] = modelRecord{published, impacts}
}

// publishChanges publishes up to count changes of the prepared batch.
func (m *model) publishChanges(count int) {
	_ = m.table.RunExclusive(func() error {
		for ; count > 0 && m.publishedCount < len(m.changes); count, m.publishedCount = count-1, m.publishedCount+1 {
			m.publishChange(m.prepared, m.publishedCount, m.changes[m.publishedCount])
			m.recordChange(m.changes[m.publishedCount])
		}
		return nil
	})
	if m.prepared != nil && m.publishedCount == len(m.changes) {
		m.prepared.Release()
		m.prepared, m.changes, m.publishedCount = nil, nil, 0
	}
}

func (m *model) finishBatch() { m.publishChanges(len(m.changes)) }

// runWriterSteps may leave a batch half published and a merge half done.
func (m *model) runWriterSteps(stepCount int) {
	for range stepCount {
		switch choice := m.random.IntN(10); {
		case choice == 0:
			m.compactRows()
		case choice < 5:
			m.runMergeSteps(1+m.random.IntN(12), MaxGarbagePercent)
		case m.prepared != nil:
			m.publishChanges(m.random.IntN(60))
		default:
			for range 1 + m.random.IntN(50) {
				m.changes = append(m.changes, m.generateChange())
			}
			var err error
			m.prepared, err = m.prepareChanges(m.changes)
			require.NoError(m.t, err)
		}
	}
}

// request is a query, perhaps with a filter and a boost on the records' values.
type request struct {
	query                textquery.Query
	limit                int
	isFiltered, hasBoost bool
}

func generateRequest(random *rand.Rand) request {
	query := textquery.Query{RequiresAll: random.IntN(2) == 0, Clauses: make([]textquery.Clause, random.IntN(4))}
	for i := range query.Clauses {
		for range 1 + random.IntN(2) {
			alternative := make(textquery.Alternative, 1+random.IntN(5)/4)
			for j := range alternative {
				alternative[j] = textquery.Term{Text: generateWord(random), Weight: 1 + random.IntN(200)}
			}
			query.Clauses[i] = append(query.Clauses[i], alternative)
		}
	}
	return request{query, 1 << random.IntN(6), random.IntN(2) == 0, random.IntN(2) == 0}
}

func (r request) isRejected(value int64) bool { return r.isFiltered && value%3 != 0 }

func (r request) computeFactor(value int64) float64 {
	if !r.hasBoost {
		return 1
	}
	return 0.3 + float64(value)/700
}

func (r request) getScope(table *testTable) rowtable.Source {
	scope := rowtable.Source{RunSlice: table.runSlice, MaxRowsPerSlice: 5, MaxMatchesPerSlice: 3}
	if r.isFiltered {
		scope.Filter = filterFunc(func(rows []uint32) []uint32 {
			return slices.DeleteFunc(rows, func(row uint32) bool { return r.isRejected(table.values[row]) })
		})
	}
	return scope
}

// listMatches scores every record, and returns the best first.
func (m *model) listMatches(asked request) (matches []hit) {
	for id, stored := range m.records {
		score := asked.query.ComputeScore(func(term string) uint8 { return stored.impacts[term] })
		if score > 0 && !asked.isRejected(stored.value) {
			matches = append(matches, hit{id, float64(score) * asked.computeFactor(stored.value)})
		}
	}
	slices.SortFunc(matches, compareHits)
	return matches
}

// answer holds the results of the sliced reads.
type answer struct {
	hits       []hit
	count      int
	visitedIDs map[uint32]bool
}

func computeAnswer(matches []hit, limit int) answer {
	expected := answer{matches[:min(len(matches), limit)], len(matches), map[uint32]bool{}}
	for _, match := range matches {
		expected.visitedIDs[match.id] = true
	}
	return expected
}

func (f *fixture) readAnswer(asked request) answer {
	reader, err := f.index.OpenReader(asked.query)
	require.NoError(f.t, err)
	defer reader.Close()
	var booster Booster
	if asked.hasBoost {
		booster = newValueBooster(f.table, maxTestValue, asked.computeFactor)
	}
	scope, collector := asked.getScope(f.table), &testCollector{table: f.table, limit: asked.limit}
	require.NoError(f.t, reader.Search(scope, booster, collector))
	actual := answer{hits: collector.hits, visitedIDs: map[uint32]bool{}}
	actual.count, err = reader.CountMatches(scope)
	require.NoError(f.t, err)
	require.NoError(f.t, reader.VisitMatches(scope, func(rows []uint32) {
		for _, row := range rows {
			actual.visitedIDs[f.table.ids[row]] = true
		}
	}))
	// A consumer may test other rows with the same reader, as a vector search does for those with an equal embedding.
	reader.releaseMatchSets()
	reentrantIDs, otherRow := map[uint32]bool{}, 0
	require.NoError(f.t, reader.VisitMatches(scope, func(rows []uint32) {
		for _, row := range rows {
			reentrantIDs[f.table.ids[row]] = true
		}
		otherRow = (otherRow + 97) % len(f.index.rows.Items)
		reader.FilterRows([]uint32{uint32(otherRow)})
	}))
	maps.DeleteFunc(actual.visitedIDs, func(id uint32, _ bool) bool { return !reentrantIDs[id] })
	return actual
}

// checkRowReads checks ScoreRows and FilterRows on every row, twice.
func (m *model) checkRowReads(reader *Reader, query textquery.Query) {
	rows, expectedScores := make([]uint32, 2*modelIDLimit), make([]float64, modelIDLimit)
	for i := range rows {
		rows[i] = uint32(i % modelIDLimit)
	}
	for _, match := range m.listMatches(request{query: query}) {
		expectedScores[m.table.rows[match.id]] = match.score
	}
	scores := slices.Repeat([]float64{-1}, len(rows))
	reader.ScoreRows(rows, scores)
	require.True(m.t, slices.Equal(slices.Repeat(expectedScores, 2), scores), "ScoreRows: %v", query)
	expectedRows := slices.DeleteFunc(slices.Clone(rows), func(row uint32) bool { return scores[row] == 0 })
	require.True(m.t, slices.Equal(expectedRows, reader.FilterRows(rows)), "FilterRows: %v", query)
}

func (m *model) countFrequencies() map[string]int {
	frequencies := map[string]int{}
	for _, stored := range m.records {
		for term := range stored.impacts {
			frequencies[term]++
		}
	}
	return frequencies
}

func (m *model) checkTerms() {
	frequencies := m.countFrequencies()
	statistics, isExact, err := m.index.BuildStatistics(m.table.newSource(), memory.NewBudget("scratch", 1<<20), 1<<30)
	require.NoError(m.t, err)
	require.True(m.t, isExact)
	require.Len(m.t, m.records, statistics.GetDocumentCount()+m.countEmptyRecords())
	actual := map[string]int{}
	for _, word := range statistics.FindCompletions("", 1<<20) {
		actual[word.Text] = word.Frequency
	}
	require.Equal(m.t, frequencies, actual)

	maps.DeleteFunc(frequencies, func(term string, _ int) bool { return !strings.HasPrefix(term, "w1") })
	completions, err := m.index.ListCompletions(m.table.runSlice, "w1", 100)
	require.NoError(m.t, err)
	require.ElementsMatch(m.t, slices.Sorted(maps.Keys(frequencies))[:min(100, len(frequencies))], completions)
}

// checkIndex compares everything that the index can report with the records.
func (m *model) checkIndex() {
	violationCount, err := m.index.CheckStructure(func() {})
	require.NoError(m.t, err)
	require.Zero(m.t, violationCount)
	require.Len(m.t, m.records, m.index.GetStats().DocumentCount+m.countEmptyRecords())
	for id, stored := range m.records {
		require.True(m.t, m.index.HasDocument(m.table.rows[id], stored.document))
	}
	for range 12 {
		asked := generateRequest(m.random)
		require.Equal(m.t, computeAnswer(m.listMatches(asked), asked.limit), m.readAnswer(asked), "%+v", asked)
	}
	m.checkTerms()
}

func (m *model) countEmptyRecords() (count int) {
	for _, stored := range m.records {
		if stored.document.isEmpty() {
			count++
		}
	}
	return count
}
