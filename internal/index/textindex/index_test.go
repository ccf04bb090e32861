package textindex

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/index/rowtable"
	"github.com/lagbound/lagbound/internal/index/textindex/postings"
	"github.com/lagbound/lagbound/internal/index/textindex/textquery"
)

func runSeeds(t *testing.T, seedCount uint64, test func(t *testing.T, m *model)) {
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			m := newModel(t, seed)
			defer m.finishBatch()
			test(t, m)
		})
	}
}

func newTitle(format string, arguments ...any) Document {
	return Document{fmt.Appendf(nil, format, arguments...), nil}
}

func newTermQuery(term string) textquery.Query {
	return textquery.Query{Clauses: []textquery.Clause{{{{Text: term, Weight: 1}}}}}
}

func TestIndexFollowsAModel(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, m *model) {
		for range 20 {
			query := generateRequest(m.random).query
			reader, err := m.index.OpenReader(query)
			require.NoError(t, err)
			m.checkIndex()
			m.checkRowReads(reader, query)
			m.runWriterSteps(m.random.IntN(100))
			m.checkRowReads(reader, query)
			reader.Close()
		}
		m.finishBatch()
		m.runMergeSteps(1<<30, 0)
		stats := m.index.GetStats()
		assert.Zero(t, stats.DeletedDocumentCount)
		assert.Len(t, m.countFrequencies(), stats.TermCount)
		var referenceCount int64
		for _, bucket := range m.index.dictionary.GetHistogram() {
			referenceCount += bucket.ReferenceCount
		}
		assert.EqualValues(t, stats.PostingCount, referenceCount)
		budget := m.index.config.Budget
		assert.Equal(t, budget.Used(),
			stats.SegmentBytes+stats.DictionaryBytes+EstimateFixedBytes(budget.Limit(), modelIDLimit, 0))
		assert.Len(t, m.index.segments, stats.SegmentCount)
	})
}

func TestHasDocumentDistinguishesFieldsAndSpellings(t *testing.T) {
	f := newFixture(t, 2, 64<<20, listingLengths)
	require.NoError(t, f.applyChanges([]change{{document: newTitle("wool coat")}}))
	assert.True(t, f.index.HasDocument(0, newTitle("wool coat")))
	others := []Document{nil, newTitle("Wool coat"), {nil, []byte("wool coat")}, {[]byte("wool"), []byte(" coat")}}
	for _, other := range others {
		assert.False(t, f.index.HasDocument(0, other), "%q", other)
	}
	assert.False(t, f.index.HasDocument(1, newTitle("wool coat")))
}

func TestCheckStructureFindsDamage(t *testing.T) {
	for name, damage := range map[string]func(*Index){
		"wrong document":      func(x *Index) { x.rows.Items[0].document++ },
		"wrong posting count": func(x *Index) { x.rows.Items[0].postingCount++; x.rows.Items[1].postingCount-- },
		"cleared live bit":    func(x *Index) { x.segments[0].GetLiveBitmap()[0] = 1 },
	} {
		f := newFixture(t, 2, 64<<20, listingLengths)
		require.NoError(t, f.applyChanges([]change{{id: 0, document: newTitle("a b")}, {id: 1, document: newTitle("b c")}}))
		damage(f.index)
		violationCount, err := f.index.CheckStructure(func() {})
		require.NoError(t, err)
		assert.Positive(t, violationCount, name)
	}
}

func TestSegmentsReachTheDocumentLimit(t *testing.T) {
	const recordCount = 2*postings.MaxDocuments + 100
	f := newFixture(t, recordCount, 1<<30, listingLengths)
	changes := make([]change, recordCount)
	for id := range changes {
		changes[id] = change{id: uint32(id), document: newTitle("coat w%d", id%50)}
	}
	require.NoError(t, f.applyChanges(changes[:postings.MaxDocuments]))
	require.NoError(t, f.applyChanges(changes[postings.MaxDocuments:]))
	f.finishMerges()
	assert.Equal(t, postings.MaxDocuments, f.index.segments[0].GetLiveCount())
	actual := f.readAnswer(request{query: newTermQuery("coat"), limit: 1})
	assert.Equal(t, []int{recordCount, recordCount, 0}, []int{actual.count, len(actual.visitedIDs), int(actual.hits[0].id)})
}

func TestFullIndexRefusesTextAndReclaimsDeletes(t *testing.T) {
	f, random := newFixture(t, 60000, 6<<20, listingLengths), rand.New(rand.NewPCG(1, 1))
	budget := f.index.config.Budget
	generateBatch := func(firstID int) []change {
		changes := make([]change, 2000)
		for i := range changes {
			title := newTitle("%x %s", random.Uint64(), generateText(random, 40))
			changes[i] = change{id: uint32(firstID + i), document: title}
		}
		return changes
	}
	recordCount := 0
	for ; ; recordCount += 2000 {
		before := f.index.GetStats()
		if err := f.applyChanges(generateBatch(recordCount)); err != nil {
			require.ErrorIs(t, err, memory.ErrExhausted)
			after := f.index.GetStats()
			after.DictionaryBytes = before.DictionaryBytes
			require.Equal(t, before, after)
			break
		}
		f.finishMerges()
	}
	otherBytes := budget.Limit() - budget.Used()
	require.NoError(t, budget.TryReserve(otherBytes))
	defer budget.Release(otherBytes)

	var deletes []change
	for id := 0; id < recordCount; id += 2 {
		deletes = append(deletes, change{id: uint32(id)})
	}
	require.NoError(t, f.applyChanges(deletes))
	f.finishMerges()
	stats := f.index.GetStats()
	assert.LessOrEqual(t, 100*stats.DeletedDocumentCount, (MaxGarbagePercent+1)*stats.DocumentCount)
	assert.Less(t, budget.Used(), budget.Limit()-1<<20)
	require.NoError(t, f.applyChanges(generateBatch(0)))
}

func TestFewLargeDeletedDocumentsAreReclaimed(t *testing.T) {
	f := newFixture(t, 1000, 64<<20, listingLengths)
	var longText strings.Builder
	changes := make([]change, 1000)
	for id := range changes {
		fmt.Fprint(&longText, id, " ")
		changes[id] = change{id: uint32(id), document: newTitle("coat")}
	}
	changes[0].document = newTitle("%s", &longText)
	require.NoError(t, f.applyChanges(append(changes, change{id: 0})))
	f.finishMerges()
	assert.Equal(t, 1, f.index.GetStats().TermCount)
}

func TestMergeThatDropsManyTermsReleasesThemAll(t *testing.T) {
	const documentCount, termsPerDocument = 100, 1000
	f := newFixture(t, documentCount, 1<<30, listingLengths)
	var creates, deletes []change
	for id := range uint32(documentCount) {
		var text strings.Builder
		for i := range uint32(termsPerDocument) {
			fmt.Fprint(&text, id*termsPerDocument+i, " ")
		}
		creates, deletes = append(creates, change{id: id, document: newTitle("%s", &text)}), append(deletes, change{id: id})
	}
	require.NoError(t, f.applyChanges(creates))
	f.finishMerges()
	require.NoError(t, f.applyChanges(deletes[1:]))
	f.finishMerges()
	assert.Equal(t, termsPerDocument, f.index.GetStats().TermCount)
}

func TestBoostBoundsSkipOldSegmentsUntilAnEdit(t *testing.T) {
	f := newFixture(t, 1000, 64<<20, listingLengths)
	for id := range uint32(1000) {
		require.NoError(t, f.applyChanges([]change{{id, newTitle("coat"), 1000 * int64(id)}}))
		f.finishMerges()
	}
	reader, err := f.index.OpenReader(newTermQuery("coat"))
	require.NoError(t, err)
	defer reader.Close()
	findBest := func() (id uint32, testedCount int) {
		scope := rowtable.Source{RunSlice: f.table.runSlice, Filter: filterFunc(func(rows []uint32) []uint32 {
			testedCount += len(rows)
			return rows
		})}
		collector := &testCollector{table: f.table, limit: 1}
		require.NoError(t,
			reader.Search(scope, newValueBooster(f.table, maxTestValue, request{hasBoost: true}.computeFactor), collector))
		return collector.hits[0].id, testedCount
	}
	// The first searches earn the credit for the levels.
	for range 5 {
		findBest()
	}
	id, testedCount := findBest()
	assert.EqualValues(t, 999, id)
	assert.Less(t, testedCount, 100)
	require.NoError(t, f.applyChanges([]change{{5, newTitle("coat"), 2_000_000}}))
	id, _ = findBest()
	assert.EqualValues(t, 5, id)
}

func TestBoostBoundsCoverTheRestOfAHalfPublishedBatch(t *testing.T) {
	f, asked := newFixture(t, 3, 64<<20, listingLengths), request{query: newTermQuery("coat"), limit: 1, hasBoost: true}
	require.NoError(t, f.applyChanges([]change{{0, newTitle("coat"), 1000}}))
	changes := []change{{1, newTitle("coat"), 1}, {2, newTitle("coat"), 2000}}
	prepared, err := f.prepareChanges(changes)
	require.NoError(t, err)
	defer prepared.Release()
	for i, expectedID := range []uint32{0, 2} {
		f.publishChange(prepared, i, changes[i])
		assert.Equal(t, expectedID, f.readAnswer(asked).hits[0].id)
	}
}
