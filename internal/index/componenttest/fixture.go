package componenttest

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/component"
	"github.com/lagbound/lagbound/internal/index/rowtable"
)

const defaultBudgetBytes = 64 << 20

// fixture is an index and its model.
type fixture struct {
	model
	t       *testing.T
	subject Subject
	// definitions lists the default embedding, and then the instances of the subject.
	definitions []component.Definition
	config      index.Config
	index       *index.Index
}

func newFixture(t *testing.T, subject Subject, seed uint64, budgetBytes int64) *fixture {
	schema, err := record.NewSchema(defaultDimensions, vector.L2, map[string]string{"price": "int64", "seller": "keyword"})
	require.NoError(t, err)
	f := &fixture{t: t, subject: subject, definitions: index.ListComponents(schema), model: model{
		random: rand.New(rand.NewPCG(seed, 1)), generateValue: subject.GenerateValue, records: map[record.Key]index.Change{},
	}}
	for i, id := range componentIDs {
		f.definitions = append(f.definitions, component.Definition{ID: id, PartID: partIDs[i], Kind: subject.Kind})
	}
	f.config = index.Config{
		Schema: schema, Budget: memory.NewBudget("index", budgetBytes), Workers: 2,
		ListComponents: func(*record.Schema) []component.Definition { return f.definitions },
	}
	f.index, err = index.New(f.config)
	require.NoError(t, err)
	t.Cleanup(f.closeIndex)
	return f
}

func (f *fixture) closeIndex() {
	f.index.Close()
	assert.Zero(f.t, f.config.Budget.Used(), "bytes that Close did not release")
}

func (f *fixture) applyRandomChanges(count, deletePercent int) []index.Change {
	changes := f.generateChanges(count, deletePercent)
	require.NoError(f.t, f.index.Apply(changes))
	return changes
}

// putRecords gives every part to the keys from first up to end.
func (f *fixture) putRecords(first, end int) {
	var changes []index.Change
	for number := first; number < end; number++ {
		changes = append(changes, f.commitChange(f.generatePut(getKey(number), f.random.Int64N(priceLimit))))
	}
	for batch := range slices.Chunk(changes, 1000) {
		require.NoError(f.t, f.index.Apply(batch))
	}
}

// deleteRecords deletes about percent of the records.
func (f *fixture) deleteRecords(percent int) {
	var changes []index.Change
	for _, stored := range f.listRecords() {
		if f.random.IntN(100) < percent {
			changes = append(changes, f.commitChange(index.Change{Key: stored.Key, Deleted: true}))
		}
	}
	require.NoError(f.t, f.index.Apply(changes))
}

// fillRows backfills records with the subject's parts.
func (f *fixture) fillRows(records []index.Change) {
	for i := range records {
		records[i].EmbeddingChanged, records[i].Embedding = false, nil
	}
	require.NoError(f.t, f.index.FillRows(records))
}

// setInstanceCount keeps or adds the first count instances of the subject, and drops the others.
func (f *fixture) setInstanceCount(count int) {
	require.NoError(f.t, f.index.SetComponents(f.definitions[:1+count]))
}

func (f *fixture) useSubject(instance int, use func(component.Component)) {
	require.NoError(f.t, f.index.UseComponent(componentIDs[instance], func(c component.Component) error {
		use(c)
		return nil
	}))
}

func sweepTombstones(x *index.Index) {
	for x.GetStats().TombstoneCount > 0 {
		x.Reclaim(time.Second)
	}
}

// runMaintenance completes a compaction, the sweeps and the caches.
func runMaintenance(x *index.Index) error {
	for {
		x.StartCompaction()
		hasWorked, err := x.Compact()
		if err == nil && !hasWorked {
			hasWorked, err = x.RunTask(component.FillCache)
		}
		if err != nil || !hasWorked && x.GetStats().TombstoneCount == 0 {
			return err
		}
		if !hasWorked {
			sweepTombstones(x)
		}
	}
}

func (f *fixture) runMaintenance() { require.NoError(f.t, runMaintenance(f.index)) }

func (f *fixture) compareRecord(stored index.Change) index.Comparison {
	var results [1]index.Comparison
	require.NoError(f.t, f.index.CompareRecords([]index.Change{stored}, results[:]))
	return results[0]
}

func (f *fixture) requireValidStructure() {
	duplicateCount, unreachableCount, corruptCount := f.index.CheckStructure(nil)
	require.Equal(f.t, [3]int{}, [3]int{duplicateCount, unreachableCount, corruptCount},
		"the counts of duplicate, unreachable and corrupt entries")
}

// requireExact checks that the index holds exactly the model's records, and answers accordingly.
func (f *fixture) requireExact() {
	require.Equal(f.t, len(f.records), f.index.GetStats().RowCount)
	for _, stored := range f.records {
		if comparison := f.compareRecord(stored); comparison != index.Equal {
			require.Failf(f.t, "a row differs from its record", "comparison %d of %+v", comparison, stored)
		}
	}
	f.requireValidStructure()
	for i, id := range partIDs {
		for _, scope := range []rowtable.Scope{{Ranges: []record.Range{record.FullRange}}, newPriceScope(10, 40)} {
			f.useSubject(i, func(c component.Component) { f.subject.CheckReads(f.t, c, scope, f.listParts(scope, id)) })
		}
	}
}
