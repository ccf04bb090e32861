package fieldindex

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/test/testtier"
)

var loadedFields = []record.Field{{ID: 1, Name: "number", Type: record.Int64}, {ID: 2, Name: "keyword", Type: record.Keyword}}

// drawValue favors the extremes of int64, and keywords with a common prefix.
func drawValue(random *rand.Rand, fieldType record.FieldType) record.Value {
	switch {
	case random.IntN(8) == 0:
		return record.Value{}
	case fieldType == record.Keyword:
		return record.NewKeyword(fmt.Sprint("common-prefix-", random.IntN(200)))
	default:
		return record.NewInt64([]int64{math.MinInt64, -2, math.MaxInt64 - 3}[random.IntN(3)] + random.Int64N(4))
	}
}

// loadTable bulk loads rowCount rows, of which some repeat a key.
func loadTable(t *testing.T, random *rand.Rand, rowCount int) (*Table, []LoadedRow) {
	table, err := NewTable(memory.NewBudget("table", 64<<20), 1<<20)
	require.NoError(t, err)
	t.Cleanup(table.Close)
	require.NoError(t, table.SetFields(loadedFields))
	rows := make([]LoadedRow, rowCount)
	for i := range rows {
		// Many keys differ only in their last byte.
		rows[i].Row, rows[i].Key = uint32(i), record.Key{byte(random.Uint32()), 15: byte(random.Uint32())}
		for _, field := range loadedFields {
			if value := drawValue(random, field.Type); value.Type != record.Null {
				rows[i].Fields = rows[i].Fields.Append(field.ID, value)
			}
		}
	}
	loader := table.NewRowLoader(1)
	require.NoError(t, loader.Grow(rowCount))
	require.NoError(t, loader.SetRows(0, rows))
	require.NoError(t, loader.BuildIndexes(2, func(uint32) {}))
	return table, rows
}

func TestBulkLoadKeepsFirstRowOfEachKey(t *testing.T) {
	for _, rowCount := range []int{0, 1, 124, 620, 7000, 30_000} {
		table, rows := loadTable(t, rand.New(rand.NewPCG(1, 2)), rowCount)
		firstRows := map[record.Key]uint32{}
		for i, row := range slices.Backward(rows) {
			firstRows[row.Key] = uint32(i)
		}
		require.Equal(t, len(firstRows), table.GetRowCount())
		for key, row := range firstRows {
			require.Equal(t, row, table.FindRow(key))
			require.True(t, table.HasFields(row, rows[row].Fields))
			if row%2 == 0 {
				table.Delete(row)
			}
		}
		duplicateCount, corruptCount := table.CheckStructure(concurrent.NewWorkerPool(2), func() {})
		require.Zero(t, duplicateCount+corruptCount)
	}
}

func drawCondition(random *rand.Rand, field record.Field) record.Condition {
	condition := record.Condition{Field: field.ID, HasIn: random.IntN(3) == 0}
	var values []record.Value
	for range []int{0, 1, 3, 120}[random.IntN(4)] {
		if value := drawValue(random, field.Type); value.Type != record.Null {
			values = append(values, value)
		}
	}
	slices.SortFunc(values, record.Value.Compare)
	if values = slices.CompactFunc(values, func(a, b record.Value) bool { return a.Compare(b) == 0 }); condition.HasIn {
		condition.In = values
	} else {
		condition.NotIn = values
	}
	for _, bound := range []*record.Bound{&condition.Lower, &condition.Upper} {
		if random.IntN(2) == 0 {
			*bound = record.Bound{Value: drawValue(random, field.Type), Inclusive: random.IntN(2) == 0}
		}
	}
	return condition
}

func TestScanAgreesWithFilter(t *testing.T) {
	testtier.RequireIntegration(t)
	random := rand.New(rand.NewPCG(1, 2))
	table, rows := loadTable(t, random, 2*ScanBatchSize+100)
	for range 1500 {
		filter := record.Filter{drawCondition(random, loadedFields[0]), drawCondition(random, loadedFields[1])}
		filter = [...]record.Filter{filter[:1], filter[1:], filter}[random.IntN(3)]
		matcher, err := table.NewMatcher([]record.Range{record.FullRange}, filter)
		require.NoError(t, err)
		var expected, found []uint32
		for i, row := range rows {
			if table.IsLive(uint32(i)) && filter.MatchesFields(row.Key, row.Fields) {
				expected = append(expected, uint32(i))
			}
		}
		for start := 0; start < len(rows); start += ScanBatchSize {
			found = matcher.AppendMatches(found, start)
		}
		require.True(t, slices.Equal(expected, found), "filter %+v matches %d rows, expected %d", filter, len(found), len(expected))
		if count, ok := matcher.CountByRank(); ok {
			require.Equal(t, len(expected), count, "filter %+v", filter)
		}
	}
}
