package index

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/vectorindex"
	"github.com/lagbound/lagbound/test/testtier"
)

const copyLimit = rerankCount - 2

// copyFixture is an index in which many rows have the embedding stock, with the embeddings of its base records.
type copyFixture struct {
	*catalog
	t          *testing.T
	index      *Index
	stock      []float32
	embeddings map[record.Key]record.Embedding
	readCount  int
	// afterRead, if not nil, runs once between a read of base records and its use.
	afterRead func()
}

// newCopyFixture gives the copies the numbers from rowCount on.
func newCopyFixture(t *testing.T, rowCount, copyCount int) *copyFixture {
	f := &copyFixture{
		catalog: newCatalog(rowCount, 64), t: t, index: newIndex(t, newConfig(t, 64, 256<<20)),
		embeddings: map[record.Key]record.Embedding{},
	}
	f.stock = f.generateVector(0)
	f.stock[0] = 0
	var changes []Change
	for _, number := range f.Perm(rowCount + copyCount) {
		change := f.generateListing(number, true)
		if number >= rowCount {
			change.Embedding = record.Embedding{}.AppendValues(f.stock)
		}
		changes = append(changes, change)
	}
	f.applyChanges(changes...)
	fillCells(t, f.index)
	return f
}

func (f *copyFixture) applyChanges(changes ...Change) {
	for _, change := range changes {
		f.embeddings[change.Key] = change.Embedding
	}
	require.NoError(f.t, f.index.Apply(changes))
}

// makeNearCopy gives a row an embedding that has the code of stock.
func (f *copyFixture) makeNearCopy(number int) record.Key {
	change, values := f.generateListing(number, true), slices.Clone(f.stock)
	values[0] = 1e-4
	change.Embedding = record.Embedding{}.AppendValues(values)
	f.applyChanges(change)
	return change.Key
}

func (f *copyFixture) readEmbeddings(keys []record.Key, visit func([]byte)) error {
	for _, key := range keys {
		visit(f.embeddings[key])
		f.readCount++
	}
	if afterRead := f.afterRead; afterRead != nil {
		f.afterRead = nil
		afterRead()
	}
	return nil
}

// searchNear does what a node does for a coordinator, and returns the work of its last search.
func (f *copyFixture) searchNear(center []float32, request SearchRequest) (candidates []Candidate, work vectorindex.Work) {
	request.Embedding, request.Limit = f.generateAround([][]float32{center}, 0.05, 1)[0], rerankCount
	request.CopyLimit, request.Work = copyLimit, &work
	require.NoError(f.t, f.index.UseVectors(DefaultEmbeddingID, func(x *vectorindex.Index) (err error) {
		for hasGained := true; hasGained && err == nil; {
			work = vectorindex.Work{}
			candidates, err = x.Search(f.t.Context(), request)
			require.NoError(f.t, err)
			hasGained, err = x.CheckCopies(f.t.Context(), candidates, copyLimit, f.readEmbeddings)
		}
		return err
	}))
	return candidates, work
}

func countCopies(candidates []Candidate) int {
	return len(slices.DeleteFunc(slices.Clone(candidates), func(c Candidate) bool { return c.CopySet == 0 }))
}

func TestSearchAmongCopiesDoesTheWorkOfAPlainOne(t *testing.T) {
	testtier.RequireIntegration(t)
	testtier.SkipUnderRaceDetector(t)
	t.Parallel()
	const rowCount, searchCount = 40_000, 20
	copyCount := 60_000
	if testtier.IsLong {
		copyCount = 200_000
	}
	// The work depends on where a query lies, so the control has the same embedding in one row.
	f, control := newCopyFixture(t, rowCount, copyCount), newCopyFixture(t, rowCount, 1)
	for _, percent := range []int64{100, 30, 10} {
		request := SearchRequest{Scope: newScope(newRangeCondition(priceField, 0, priceLimit*percent/100))}
		var plain, stock vectorindex.Work
		for range searchCount {
			_, work := control.searchNear(f.stock, request)
			plain.Add(work)
			candidates, work := f.searchNear(f.stock, request)
			stock.Add(work)
			require.Len(t, candidates, rerankCount)
			require.Equal(t, copyLimit, countCopies(candidates))
		}
		t.Logf("%d%%: %+v with the copies, %+v without", percent, stock, plain)
		require.LessOrEqual(t, stock.CodeCount+stock.BitCodeCount/10, 3*(plain.CodeCount+plain.BitCodeCount/10), "%d%%", percent)
	}
	require.Equal(t, copyCount, f.readCount)
}

func TestRowsWithTheCodeOfCopiesAreNotOmitted(t *testing.T) {
	t.Parallel()
	const rowCount, copyCount = 500, 2000
	f := newCopyFixture(t, rowCount, copyCount)
	requireCandidate := func(key record.Key) {
		candidates, _ := f.searchNear(f.stock, SearchRequest{Scope: fullScope})
		require.True(t, slices.ContainsFunc(candidates, func(c Candidate) bool { return c.Key == key && c.CopySet == 0 }))
		require.Equal(t, copyLimit, countCopies(candidates))
		f.applyChanges(Change{Key: key, Deleted: true})
	}
	requireCandidate(f.makeNearCopy(rowCount))
	// This row was a copy at the last check.
	requireCandidate(f.makeNearCopy(rowCount + 1))
	// This one changes between the read of its base record and the end of its check.
	var changes []Change
	for number := -3; number < 0; number++ {
		changes = append(changes, Change{Key: getKey(number), EmbeddingChanged: true, Embedding: f.embeddings[getKey(rowCount+2)]})
	}
	f.applyChanges(changes...)
	f.afterRead = func() {
		values := slices.Clone(f.stock)
		values[0] = 1e-4
		f.applyChanges(Change{Key: getKey(-1), EmbeddingChanged: true, Embedding: record.Embedding{}.AppendValues(values)})
	}
	requireCandidate(getKey(-1))
}

func TestCopiesAreFoundAgainAfterAllHaveChangedSlightly(t *testing.T) {
	t.Parallel()
	const rowCount, copyCount, batchSize = 500, 3000, 250
	f := newCopyFixture(t, rowCount, copyCount)
	values := slices.Clone(f.stock)
	values[0] = 1e-4
	var counts []int
	for first := rowCount; first < rowCount+copyCount; first += batchSize {
		var changes []Change
		for number := first; number < first+batchSize; number++ {
			changes = append(changes, Change{
				Key: getKey(number), EmbeddingChanged: true, Embedding: record.Embedding{}.AppendValues(values),
			})
		}
		f.applyChanges(changes...)
		candidates, _ := f.searchNear(f.stock, SearchRequest{Scope: fullScope})
		counts = append(counts, countCopies(candidates))
	}
	require.Equal(t, copyLimit, counts[len(counts)-1], "copies after each batch: %v", counts)
}

func TestCopiesCountByGroup(t *testing.T) {
	t.Parallel()
	f := newCopyFixture(t, 500, 2000)
	grouping := &Grouping{Grouping: record.Grouping{Field: sellerField, Limit: 1}, SpareLimit: 2, MaxCandidateCount: 1000}
	candidates, _ := f.searchNear(f.stock, SearchRequest{Scope: fullScope, Grouping: grouping})
	groups := map[record.Group]bool{}
	for _, candidate := range candidates {
		if candidate.CopySet != 0 {
			groups[candidate.Group] = true
		}
	}
	require.Len(t, groups, copyLimit, fmt.Sprint(candidates))
}
