package index

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/index/component"
	"github.com/lagbound/lagbound/internal/index/itemlog"
	"github.com/lagbound/lagbound/internal/index/itemlog/itemlogtest"
	"github.com/lagbound/lagbound/internal/index/rowtable"
	"github.com/lagbound/lagbound/internal/index/vectorindex"
)

// The IDs of the default fields, which are assigned in name order.
const (
	categoryField record.FieldID = iota
	expiresField
	priceField
	sellerField
	// newListConfig adds these.
	sizesField
	tagsField
)

var fullScope = Scope{Ranges: []record.Range{record.FullRange}}

func newConfig(t testing.TB, dimensions int, budgetBytes int64) Config {
	schema, err := record.NewSchema(dimensions, vector.L2, record.DefaultFieldTypes)
	require.NoError(t, err)
	return Config{Schema: schema, Budget: memory.NewBudget("index", budgetBytes), Workers: 2}
}

func newIndex(t testing.TB, config Config) *Index {
	x, err := New(config)
	require.NoError(t, err)
	t.Cleanup(x.Close)
	return x
}

func getKey(number int) record.Key {
	return record.NewKey(string(binary.AppendUvarint(nil, uint64(number))))
}

func newScope(conditions ...record.Condition) Scope {
	return Scope{Ranges: fullScope.Ranges, Filter: conditions}
}

// newRangeCondition matches the values from low up to, but not including, high.
func newRangeCondition(field record.FieldID, low, high int64) record.Condition {
	return record.Condition{
		Field: field, Lower: record.Bound{Value: record.NewInt64(low), Inclusive: true},
		Upper: record.Bound{Value: record.NewInt64(high)},
	}
}

func reclaimAll(x *Index) {
	for x.GetStats().TombstoneCount > 0 {
		x.Reclaim(time.Second)
	}
}

func fillCells(t testing.TB, x *Index) {
	for hasWorked := true; hasWorked; {
		var err error
		hasWorked, err = x.RunTask(component.FillCache)
		require.NoError(t, err)
	}
}

func requireValidStructure(t testing.TB, x *Index) {
	duplicateCount, unreachableCount, corruptCount := x.CheckStructure(nil)
	require.Equal(t, [3]int{}, [3]int{duplicateCount, unreachableCount, corruptCount})
}

// savedCheckpoint is the input of Load.
type savedCheckpoint struct {
	directory itemlog.Directory
	manifest  []byte
}

// writeCheckpoint saves the first checkpoint of x.
func writeCheckpoint(t testing.TB, x *Index, beforeSlice func()) savedCheckpoint {
	return saveCheckpoint(t, x, itemlogtest.NewDirectory(), beforeSlice)
}

// saveCheckpoint calls beforeSlice while the checkpoint is in progress.
func saveCheckpoint(t testing.TB, x *Index, directory itemlog.Directory, beforeSlice func()) savedCheckpoint {
	checkpoint := x.BeginCheckpoint()
	manifest, err := checkpoint.WriteLogs(directory, itemlogtest.RunBeforeTurns(beforeSlice))
	require.NoError(t, err)
	checkpoint.Commit()
	require.NoError(t, directory.RemoveUnlisted(x.ListLogs()...))
	return savedCheckpoint{directory, manifest}
}

func loadCheckpoint(t testing.TB, config Config, saved savedCheckpoint) *Index {
	config.Budget = memory.NewBudget("loaded index", config.Budget.Limit())
	x, err := Load(config, saved.directory, saved.manifest)
	require.NoError(t, err)
	t.Cleanup(x.Close)
	return x
}

// model is the reference implementation, and the generator of its inputs.
type model struct {
	*rand.Rand
	schema   *record.Schema
	keyCount int
	rows     map[record.Key]Change
	version  uint64
	// beforeSlice, if not nil, runs before each slice of the reads that check an index.
	beforeSlice func()
}

func (m *model) getReadContext(t *testing.T) context.Context {
	if m.beforeSlice == nil {
		return t.Context()
	}
	return editingContext{t.Context(), m.beforeSlice}
}

func newModel(seed uint64, schema *record.Schema, keyCount int) *model {
	return &model{Rand: rand.New(rand.NewPCG(seed, 1)), schema: schema, keyCount: keyCount, rows: map[record.Key]Change{}}
}

// generateValue favors ties, extremes and keywords with long common prefixes.
func (m *model) generateValue(field record.FieldID) record.Value {
	if m.schema.Fields[field].Type == record.Int64 {
		extremes := []int64{math.MinInt64, math.MinInt64 + 1, -1, 0, math.MaxInt64 - 1, math.MaxInt64}
		return record.NewInt64([]int64{extremes[m.IntN(len(extremes))], m.Int64N(20), m.Int64N(5000), int64(m.version)}[m.IntN(4)])
	}
	prefixes := []string{"", "\x00", "a", "same-prefix", strings.Repeat("x", 17), strings.Repeat("\xff", 252)}
	suffixes := []string{"", "\x00", fmt.Sprint(m.IntN(3)), fmt.Sprint(m.IntN(3 + 300*int(field)))}
	return record.NewKeyword(prefixes[m.IntN(len(prefixes))] + suffixes[m.IntN(len(suffixes))])
}

func (m *model) generateVector() []float32 {
	random := m.Rand
	if m.IntN(4) == 0 {
		random = rand.New(rand.NewPCG(m.Uint64N(3), 2)) // one of three shared vectors
	}
	values := make([]float32, m.schema.Dimensions)
	for i := range values {
		values[i] = float32(random.NormFloat64())
	}
	return values
}

// generateChanges returns random changes and applies them to the model.
func (m *model) generateChanges(count, deletePercent int) []Change {
	changes := make([]Change, count)
	for i := range changes {
		m.version++
		change := Change{Key: getKey(m.IntN(m.keyCount)), Version: m.version, Deleted: m.IntN(100) < deletePercent}
		old, exists := m.rows[change.Key]
		for _, field := range m.schema.Fields {
			if value := old.Fields.Get(field.ID); value.Type != record.Null && m.IntN(2) == 0 {
				change.Fields = change.Fields.Append(field.ID, value)
			} else if isPresent := m.IntN(8) > 0; isPresent && field.Type == record.KeywordList {
				change.Fields = change.Fields.Append(field.ID, m.generateList(field.ID))
			} else if isPresent {
				change.Fields = change.Fields.Append(field.ID, m.generateValue(field.ID))
			}
		}
		if change.EmbeddingChanged = !exists || m.IntN(4) == 0; change.EmbeddingChanged && m.IntN(5) > 0 {
			change.Embedding = change.Embedding.AppendValues(m.generateVector())
		}
		changes[i] = change
		if !change.EmbeddingChanged {
			change.Embedding = old.Embedding
		}
		if m.rows[change.Key] = change; change.Deleted {
			delete(m.rows, change.Key)
		}
	}
	return changes
}

func (m *model) generateScope() Scope {
	scope := fullScope
	if m.IntN(3) == 0 {
		scope.Ranges = slices.DeleteFunc(record.FullRange.Divide(1+m.IntN(12)), func(record.Range) bool { return m.IntN(2) == 0 })
		slices.Reverse(scope.Ranges)
	}
	scope.Filter = m.generateFilter(0)
	return scope
}

func (m *model) getMatches(scope Scope) []Change {
	return slices.DeleteFunc(slices.Collect(maps.Values(m.rows)), func(row Change) bool {
		return !slices.ContainsFunc(scope.Ranges, func(r record.Range) bool {
			return r.Contains(row.Key.Hash())
		}) || !scope.Filter.MatchesFields(row.Key, row.Fields)
	})
}

// requireSameRows checks that x holds exactly the model's rows.
func (m *model) requireSameRows(t *testing.T, x *Index) {
	require.Equal(t, len(m.rows), x.GetStats().RowCount)
	for key, row := range m.rows {
		if comparison, err := x.compareRecord(key, row.Version, row.Fields, row.Embedding); err != nil || comparison != Equal {
			t.Fatalf("row %x has comparison %d and error %v, expected Equal", key, comparison, err)
		}
	}
	requireValidStructure(t, x)
}

// requireSameAnswers checks random counts, queries and searches.
func (m *model) requireSameAnswers(t *testing.T, x *Index, scopeCount int) {
	for range scopeCount {
		scope := m.generateScope()
		matches := m.getMatches(scope)
		count, err := x.Count(m.getReadContext(t), scope)
		require.NoError(t, err)
		require.Equal(t, len(matches), count, "scope %+v", scope)
		m.requireSamePages(t, x, scope, matches)
		m.requireSameNeighbors(t, x, scope, matches)
		m.requireSameFacets(t, x, scope, matches)
		m.requireSameGroups(t, x, scope, matches)
	}
}

func (m *model) requireSamePages(t *testing.T, x *Index, scope Scope, matches []Change) {
	order := record.Order{HasField: m.IntN(3) > 0, Field: record.FieldID(m.IntN(int(sizesField))), Descending: m.IntN(2) == 0}
	m.requireSamePagesInOrder(t, x, scope, matches, order)
}

func (m *model) requireSamePagesInOrder(t *testing.T, x *Index, scope Scope, matches []Change, order record.Order) {
	var expected []record.Position
	for _, row := range matches {
		expected = append(expected, order.GetPosition(row.Key, row.Fields))
	}
	slices.SortFunc(expected, order.Compare)
	request := QueryRequest{Scope: scope, Order: order}
	for {
		request.Limit = []int{1, 10, 100, 1000}[m.IntN(4)]
		page, err := x.Query(m.getReadContext(t), request)
		require.NoError(t, err)
		isSame := slices.EqualFunc(expected[:min(request.Limit, len(expected))], page, func(a, b record.Position) bool {
			return order.Compare(a, b) == 0
		})
		require.True(t, isSame, "request %+v returned %d of %d positions", request, len(page), len(expected))
		if len(page) < request.Limit {
			return
		}
		// The next page starts at the last result or at some later match.
		skipCount := min(len(expected), len(page)+m.IntN(2)*m.IntN(len(matches)))
		request.After, expected = &expected[skipCount-1], expected[skipCount:]
	}
}

// requireSameNeighbors checks that exact pages list every match once with a valid
// lower bound, and that an approximate search returns enough distinct matches.
func (m *model) requireSameNeighbors(t *testing.T, x *Index, scope Scope, matches []Change) {
	request := SearchRequest{Scope: scope, Embedding: m.generateVector(), Limit: 1 + m.IntN(20)}
	distances := map[record.Key]float32{}
	for _, row := range matches {
		if len(row.Embedding) > 0 {
			distances[row.Key] = vector.ComputeDistance(m.schema.Metric, request.Embedding, row.Embedding.Decode(nil))
		}
	}
	approximate, err := x.Search(m.getReadContext(t), request)
	require.NoError(t, err)
	require.True(t, slices.IsSortedFunc(approximate, vectorindex.CompareCandidates))
	require.Len(t, slices.Compact(approximate), min(request.Limit, len(distances)))
	for _, candidate := range approximate {
		distance, isMatch := distances[candidate.Key]
		require.True(t, isMatch)
		require.InDelta(t, distance, candidate.Distance, 0.2)
	}
	request.Exact, request.Limit = true, 1+len(distances)/3
	var all []Candidate
	for len(all)%request.Limit == 0 {
		page, err := x.Search(m.getReadContext(t), request)
		require.NoError(t, err)
		if all = append(all, page...); len(page) == 0 {
			break
		}
		request.After = &page[len(page)-1]
	}
	require.True(t, slices.IsSortedFunc(all, vectorindex.CompareCandidates))
	for _, candidate := range all {
		if distance, isMatch := distances[candidate.Key]; !isMatch || candidate.Distance > distance {
			t.Fatalf("candidate %+v: isMatch is %v and the distance is %v", candidate, isMatch, distance)
		}
		delete(distances, candidate.Key)
	}
	require.Empty(t, distances)
}

// openReader returns a reader that is closed at the end of the test.
func openReader(ctx context.Context, t testing.TB, x *Index) *rowtable.Reader {
	r := x.rows.OpenUnchargedReader(ctx)
	t.Cleanup(r.Close)
	return r
}

// inspect returns the internals of the default embedding's component.
func inspect(x *Index) vectorindex.Inspector {
	return x.listMembers()[0].Component.(*vectorindex.Index).Inspect()
}

func dropCells(t testing.TB, x *Index) {
	hasDropped, err := x.RunTask(component.DropCache)
	require.NoError(t, err)
	require.True(t, hasDropped)
}

// compareRecord is CompareRecords for one record that has no part but the default embedding.
func (x *Index) compareRecord(
	key record.Key, version uint64, fields record.Fields, embedding record.Embedding,
) (Comparison, error) {
	var results [1]Comparison
	stored := Change{Key: key, Version: version, Fields: fields, EmbeddingChanged: true, Embedding: embedding}
	err := x.CompareRecords([]Change{stored}, results[:])
	return results[0], err
}

// newHalfFullBudget has freeBytes left, and makes an index convert its codes as soon as it can.
func newHalfFullBudget(t testing.TB, freeBytes int64) *memory.Budget {
	budget := memory.NewBudget("index", 2*freeBytes)
	require.NoError(t, budget.TryReserve(freeBytes))
	return budget
}
