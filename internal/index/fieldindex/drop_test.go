package fieldindex

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/test/testtier"
)

func TestDropReleasesKeywordsInSlices(t *testing.T) {
	testtier.RequireIntegration(t)
	const rowCount, keptField, droppedField = 100_000, 0, 1
	fields := []record.Field{{ID: keptField, Type: record.Keyword}, {ID: droppedField, Type: record.Keyword}}
	budget := memory.NewBudget("table", 64<<20)
	table, err := NewTable(budget, rowCount)
	require.NoError(t, err)
	require.NoError(t, table.SetFields(fields))
	getFields := func(i int) record.Fields { return record.Fields{}.Append(keptField, record.NewKeyword(fmt.Sprint(i))) }
	rows := make([]uint32, rowCount)
	for i := range rows {
		rows[i], err = table.Insert(record.NewKey(fmt.Sprint(i)), 1,
			getFields(i).Append(droppedField, record.NewKeyword(fmt.Sprintf("%30d", i))))
		require.NoError(t, err)
	}
	usedCount := table.cells.GetUsedCount()
	require.NoError(t, table.SetFields(fields[:1]))
	require.Greater(t, table.cells.GetUsedCount(), usedCount-2*releasedCellsPerSlice)
	_, freeBytes := table.GetKeywordBytes()
	require.Greater(t, freeBytes, int64(2*rowCount*cellBytes), "the memory counts as free at once")

	for hasWorked := true; hasWorked; {
		_, hasWorked = table.CompactKeywords(64, 1)
	}
	require.Equal(t, 1+rowCount, table.cells.GetLimit())
	for i, row := range rows {
		require.True(t, table.HasFields(row, getFields(i)), "row %d", i)
	}

	require.NoError(t, table.SetFields(nil))
	require.True(t, table.HasDroppedKeywords())
	table.Close()
	require.Zero(t, budget.Used())
}
