package textindex

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/rowtable"
	"github.com/lagbound/lagbound/internal/index/textindex/analyzer"
	"github.com/lagbound/lagbound/internal/index/textindex/bm25"
)

const valueField record.FieldID = 3

// maxTestValue bounds the values of the tests.
const maxTestValue = 1 << 24

// testTable is a Table of numbered records with one value each.
type testTable struct {
	lock      sync.RWMutex
	allocator memory.Allocator
	// ids and values are indexed by row, and rows by ID.
	ids, rows []uint32
	values    []int64
	// beforeRead, if not nil, runs before each use of the shared lock, except those that it causes itself.
	beforeRead func()
}

func newTestTable(idLimit int) *testTable {
	return &testTable{
		ids: make([]uint32, idLimit), values: make([]int64, idLimit), rows: slices.Repeat([]uint32{NoRow}, idLimit),
	}
}

func (t *testTable) RunShared(read func() error) error {
	if beforeRead := t.beforeRead; beforeRead != nil {
		t.beforeRead = nil
		beforeRead()
		t.beforeRead = beforeRead
	}
	t.lock.RLock()
	defer t.lock.RUnlock()
	return read()
}

func (t *testTable) RunExclusive(change func() error) error {
	t.lock.Lock()
	defer t.lock.Unlock()
	return change()
}

func (t *testTable) runSlice(step func()) error {
	return t.RunShared(func() error { step(); return nil })
}

func (t *testTable) newSource() rowtable.Source { return rowtable.Source{RunSlice: t.runSlice} }

func (t *testTable) GetKeys(rows []uint32, keys []record.Key) {
	for i, row := range rows {
		binary.BigEndian.PutUint32(keys[i][:], t.ids[row])
	}
}

func (t *testTable) FindRows(keys []record.Key, rows []uint32) {
	for i := range keys {
		rows[i] = t.rows[binary.BigEndian.Uint32(keys[i][:])]
	}
}

type filterFunc func(rows []uint32) []uint32

func (f filterFunc) Filter(rows []uint32) []uint32 { return f(rows) }
func (f filterFunc) MatchesAll() bool              { return false }

// valueBooster multiplies a score by a function that never falls as the table's value rises.
type valueBooster struct {
	table         *testTable
	maxValue      int64
	computeFactor func(value int64) float64
}

func newValueBooster(table *testTable, maxValue int64, computeFactor func(value int64) float64) Booster {
	return &valueBooster{table, maxValue, computeFactor}
}

func (b *valueBooster) GetBounds() (float64, []BoostInput) {
	maxFactor := b.computeFactor(b.maxValue)
	return maxFactor * (1 + 1e-12), []BoostInput{{
		Key: InputKey{1}, Fields: record.NewFieldSet(valueField),
		ReadValues: func(rows []uint32, values []int64, isPresent []bool) {
			for i, row := range rows {
				values[i], isPresent[i] = b.table.values[row], true
			}
		},
		ComputeShare: func(values ValueRange) float64 { return b.computeFactor(max(0, values.Max)) / maxFactor },
	}}
}

func (b *valueBooster) ComputeFactors(rows []uint32, factors []float64) {
	for i, row := range rows {
		factors[i] = float64(b.table.values[row])
	}
	for i, value := range factors {
		factors[i] = b.computeFactor(int64(value))
	}
}

type hit struct {
	id    uint32
	score float64
}

func compareHits(a, b hit) int { return cmp.Or(cmp.Compare(b.score, a.score), cmp.Compare(a.id, b.id)) }

// testCollector keeps the best score of each of the best limit records.
type testCollector struct {
	table *testTable
	limit int
	hits  []hit
}

func (c *testCollector) GetMinScore() float64 {
	if len(c.hits) < c.limit {
		return 0
	}
	return c.hits[c.limit-1].score
}

func (c *testCollector) OfferRows(rows []uint32, scores []float64) {
	ids := rows
	for i, row := range rows {
		ids[i] = c.table.ids[row]
	}
	for i, id := range ids {
		offered := hit{id, scores[i]}
		if offered.score < c.GetMinScore() || offered.score == c.GetMinScore() && id > c.hits[c.limit-1].id {
			continue
		}
		isSameRecord := func(other hit) bool { return other.id == offered.id }
		index, _ := slices.BinarySearchFunc(c.hits, offered, compareHits)
		if index < c.limit && !slices.ContainsFunc(c.hits[:index], isSameRecord) {
			c.hits = slices.Insert(slices.DeleteFunc(c.hits, isSameRecord), index, offered)
			c.hits = c.hits[:min(len(c.hits), c.limit)]
		}
	}
}

// change puts a record, or deletes it if document is nil.
type change struct {
	id       uint32
	document Document
	value    int64
}

// fixture drives an index as the builder does.
type fixture struct {
	t     testing.TB
	table *testTable
	index *Index
}

// newConfig has a title of weight 3 and a description. It checks that the test releases all memory.
func newConfig(t testing.TB, table *testTable, budgetBytes int64, meanLengths [2]float64) Config {
	english, err := analyzer.New("en@2")
	require.NoError(t, err)
	config := Config{Analyzer: english, Table: table, Budget: memory.NewBudget("text", budgetBytes), MaxRows: len(table.ids)}
	for i, weight := range []float64{3, 1} {
		field, err := bm25.NewField(weight, meanLengths[i])
		require.NoError(t, err)
		config.Fields = append(config.Fields, field)
	}
	t.Cleanup(func() { assert.Zero(t, config.Budget.Used()) })
	return config
}

var listingLengths = [2]float64{7.6, 40}

func newFixture(t testing.TB, idLimit int, budgetBytes int64, meanLengths [2]float64) *fixture {
	table := newTestTable(idLimit)
	index, err := New(newConfig(t, table, budgetBytes, meanLengths))
	require.NoError(t, err)
	t.Cleanup(index.Close)
	require.NoError(t, index.GrowRows(idLimit))
	return &fixture{t, table, index}
}

func (f *fixture) prepareChanges(changes []change) (*Prepared, error) {
	documents := make([]Document, len(changes))
	for i := range changes {
		documents[i] = changes[i].document
	}
	return f.index.Prepare(documents)
}

// publishChange requires the exclusive lock.
func (f *fixture) publishChange(prepared *Prepared, index int, published change) {
	table, row := f.table, f.table.rows[published.id]
	if row == NoRow {
		row = table.allocator.Allocate()
	}
	table.rows[published.id], table.ids[row], table.values[row] = row, published.id, published.value
	if f.index.HasDocument(row, published.document) {
		f.index.MarkEdited(row, record.NewFieldSet(valueField))
	} else {
		prepared.Publish(index, row)
	}
	if published.document == nil {
		table.allocator.Release(row)
		table.rows[published.id] = NoRow
	}
}

func (f *fixture) applyChanges(changes []change) error {
	prepared, err := f.prepareChanges(changes)
	if err != nil {
		return err
	}
	return f.publishChanges(prepared, changes)
}

func (f *fixture) publishChanges(prepared *Prepared, changes []change) error {
	defer prepared.Release()
	return f.table.RunExclusive(func() error {
		for i := range changes {
			f.publishChange(prepared, i, changes[i])
		}
		return nil
	})
}

func (f *fixture) runMergeSteps(maxStepCount, maxGarbagePercent int) {
	for range maxStepCount {
		if hasWorked, err := f.index.RunMergeStep(maxGarbagePercent); err != nil || !hasWorked {
			require.NoError(f.t, err)
			return
		}
	}
}

func (f *fixture) finishMerges() { f.runMergeSteps(1<<30, MaxGarbagePercent) }

func (f *fixture) compactRows() {
	table := f.table
	_ = table.RunExclusive(func() error {
		table.allocator.Compact(len(table.ids), func(source, destination uint32) {
			table.ids[destination], table.values[destination] = table.ids[source], table.values[source]
			table.rows[table.ids[source]] = destination
			f.index.MoveRow(source, destination)
		})
		return nil
	})
}

func loadIndex(config Config, directory Directory, manifest []byte) (*Index, error) {
	index, err := New(config)
	if err != nil {
		return nil, err
	}
	if err = index.GrowRows(config.MaxRows); err == nil {
		err = index.LoadCheckpoint(directory, manifest)
	}
	if err != nil {
		index.Close()
	}
	return index, err
}

func (f *fixture) commitCheckpoint(directory Directory) {
	f.index.CommitCheckpoint()
	require.NoError(f.t, f.index.RemoveObsoleteFiles(directory))
}
