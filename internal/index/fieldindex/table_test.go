package fieldindex

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/test/testtier"
)

var testFields = []record.Field{{ID: 0, Name: "time", Type: record.Int64}, {ID: 1, Name: "owner", Type: record.Keyword}}

func newTestTable(t *testing.T, maxRows int) *Table {
	table, err := NewTable(memory.NewBudget("table", 64<<20), maxRows)
	require.NoError(t, err)
	t.Cleanup(table.Close)
	require.NoError(t, table.SetFields(testFields))
	return table
}

func getKey(number int) record.Key { return record.NewKey(fmt.Sprint(number)) }

// insertRow adds a row whose time is number and whose keyword is unique.
func insertRow(t *testing.T, table *Table, number int) {
	keyword := fmt.Sprint(number, strings.Repeat("-", number%60))
	fields := record.Fields{}.Append(0, record.NewInt64(int64(number))).Append(1, record.NewKeyword(keyword))
	if _, err := table.Insert(getKey(number), 1, fields); err != nil {
		t.Fatal(err)
	}
}

func requireValidStructure(t *testing.T, table *Table) {
	duplicateCount, corruptCount := table.CheckStructure(concurrent.NewWorkerPool(2), func() {})
	require.Zero(t, duplicateCount+corruptCount)
	for _, index := range []*orderedIndex{&table.keyIndex, &table.columns[0].index, &table.columns[1].index} {
		require.LessOrEqual(t, index.leaves.GetUsedCount(), countMaxLeaves(index.entryCount))
		require.LessOrEqual(t, index.pages.GetUsedCount(), countMaxPages(index.entryCount))
	}
}

func TestMemoryIsLevelUnderMonotonicChurn(t *testing.T) {
	testtier.RequireIntegration(t)
	const rowCount = 20000
	table := newTestTable(t, rowCount)
	for number := range 5 * rowCount {
		if number >= rowCount {
			table.Delete(table.FindRow(getKey(number - rowCount)))
		}
		if insertRow(t, table, number); number%rowCount == rowCount-1 {
			requireValidStructure(t, table)
			keywordBytes, _ := table.GetKeywordBytes()
			require.LessOrEqual(t, table.budget.Used()-keywordBytes, table.EstimateBytes(max(rowCount, table.GetRowLimit())))
			require.LessOrEqual(t, keywordBytes, int64(rowCount*GetKeywordCost(50)))
		}
	}
	require.Equal(t, rowCount, table.GetRowLimit())
	for i, number := range rand.New(rand.NewPCG(1, 1)).Perm(rowCount) {
		if table.Delete(table.FindRow(getKey(4*rowCount + number))); i%4000 == 0 {
			requireValidStructure(t, table)
		}
	}
	require.Zero(t, table.columns[1].dictionary.keywordCount)
	require.Equal(t, 1, table.columns[1].dictionary.cells.GetUsedCount())
	require.Equal(t, 1, table.keyIndex.leaves.GetUsedCount())
}

func TestFindRowsWithShortFingerprints(t *testing.T) {
	table := newTestTable(t, 1<<29) // leaves two fingerprint bits
	keys := make([]record.Key, 1000)
	for number := range keys {
		if keys[number] = getKey(number); number < 900 {
			insertRow(t, table, number)
		}
	}
	rows := make([]uint32, len(keys))
	table.FindRows(keys, rows)
	for number, row := range rows[:900] {
		require.EqualValues(t, number, row)
	}
	require.Equal(t, slices.Repeat([]uint32{NoRow}, 100), rows[900:])
}

func TestMatcherFollowsReusedKeywordID(t *testing.T) {
	table := newTestTable(t, 10)
	insertRow(t, table, 0)
	filter := record.Filter{{Field: 1, HasIn: true, In: []record.Value{record.NewKeyword("0")}}}
	matcher, err := table.NewMatcher([]record.Range{record.FullRange}, filter)
	require.NoError(t, err)
	table.Delete(0)
	insertRow(t, table, 1)
	insertRow(t, table, 0)
	require.NoError(t, matcher.Refresh())
	require.Equal(t, []uint32{1}, matcher.Filter([]uint32{0, 1}))
}

func TestCheckStructureFindsPlantedDamage(t *testing.T) {
	for name, damage := range map[string]func(*Table){
		"changed key":        func(table *Table) { table.rows.get(7).keyHigh ^= 1 << 63 },
		"changed int64":      func(table *Table) { table.columns[0].codes.Items[7] += 500 },
		"invalid keyword ID": func(table *Table) { table.columns[1].keywordIDs.Items[7] = 1 << 30 },
		"missing entry":      func(table *Table) { table.columns[0].index.remove(7) },
		"repeated entry":     func(table *Table) { table.columns[0].index.insert(7) },
		"dead row":           func(table *Table) { table.liveRows.set(7, false) },
		"wrong count":        func(table *Table) { table.keyIndex.root[0].entryCount++ },
		"repeated key":       func(table *Table) { insertRow(t, table, 7) },
	} {
		table := newTestTable(t, 2000)
		for number := range 1000 {
			insertRow(t, table, number)
		}
		damage(table)
		duplicateCount, corruptCount := table.CheckStructure(concurrent.NewWorkerPool(2), func() {})
		require.Equal(t, [2]bool{name == "repeated key", name != "repeated key"},
			[2]bool{duplicateCount > 0, corruptCount > 0}, name)
	}
}

func TestDroppedColumnLeavesItsKeywordMemoryToOthers(t *testing.T) {
	table := newTestTable(t, 20_000)
	for number := range 10_000 {
		insertRow(t, table, number)
	}
	cellCount := table.cells.GetLimit()
	require.NoError(t, table.SetFields(testFields[:1]))
	require.Equal(t, 1, table.cells.GetUsedCount())
	require.NoError(t, table.SetFields(testFields))
	for number := range 5000 {
		insertRow(t, table, 10_000+number)
	}
	require.Equal(t, cellCount, table.cells.GetLimit())
	requireValidStructure(t, table)
}

func TestBulkLoadSortsManyKeywords(t *testing.T) {
	rows := make([]LoadedRow, 20_000)
	for i := range rows {
		keyword := record.NewKeyword(fmt.Sprint(strings.Repeat("-", i%3*10), i))
		rows[i] = LoadedRow{Row: uint32(i), Key: getKey(i), Fields: record.Fields{}.Append(1, keyword)}
	}
	table := newTestTable(t, len(rows))
	loader := table.NewRowLoader(1)
	require.NoError(t, loader.Grow(len(rows)))
	require.NoError(t, loader.SetRows(0, rows))
	require.NoError(t, loader.BuildIndexes(3, func(uint32) {}))
	requireValidStructure(t, table)
	for _, row := range rows {
		table.Delete(row.Row)
	}
	require.Equal(t, 1, table.cells.GetUsedCount())
}

func TestBulkLoadSortsIntegersAndKeysThatTie(t *testing.T) {
	const rowCount, duplicateCount = 20_000, 50
	random := rand.New(rand.NewPCG(1, 1))
	for name, drawValue := range map[string]func() int64{
		"equal":       func() int64 { return 7 },
		"around zero": func() int64 { return random.Int64N(2000) - 1000 },
		"every width": func() int64 { return int64(random.Uint64()) >> random.IntN(64) },
		"extremes":    func() int64 { return []int64{math.MinInt64, 0, math.MaxInt64}[random.IntN(3)] },
	} {
		table := newTestTable(t, rowCount)
		var rows []LoadedRow
		for row := range rowCount {
			if row%1000 == 500 {
				continue
			}
			loaded := LoadedRow{Row: uint32(row), Key: getKey(row % (rowCount - duplicateCount))}
			copy(loaded.Key[1:4], "tie") // The first sort leaves 256 runs.
			if row%5 != 0 {
				loaded.Fields = loaded.Fields.Append(0, record.NewInt64(drawValue())).Append(1, record.NewKeyword(fmt.Sprint(row/2)))
			}
			rows = append(rows, loaded)
		}
		loader := table.NewRowLoader(1)
		require.NoError(t, loader.Grow(rowCount))
		require.NoError(t, loader.SetRows(0, rows))
		var duplicates []uint32
		require.NoError(t, loader.BuildIndexes(4, func(row uint32) { duplicates = append(duplicates, row) }))
		require.Len(t, duplicates, duplicateCount, name)
		require.EqualValues(t, rowCount-duplicateCount, slices.Min(duplicates), name)
		require.Equal(t, len(rows)-duplicateCount, table.GetRowCount(), name)
		requireValidStructure(t, table)
	}
}
