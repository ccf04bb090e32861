package fieldindex

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
)

func TestParallelWritesMayStopEarlyAndReuseRows(t *testing.T) {
	const keyCount, writeCount = 3000, 500
	table, random := newTestTable(t, keyCount), rand.New(rand.NewPCG(1, 2))
	expected := map[record.Key]record.Fields{}
	performWrite := func(write PlannedWrite) (err error) {
		expected[write.Key] = write.Fields
		switch {
		case write.Deleted:
			table.Delete(write.Row)
			delete(expected, write.Key)
		case write.Row == NoRow:
			_, err = table.Insert(write.Key, 1, write.Fields)
		default:
			_, err = table.Update(write.Row, 1, write.Fields)
		}
		return err
	}
	for range 40 {
		var writes []PlannedWrite
		for _, number := range random.Perm(keyCount)[:writeCount] {
			write := PlannedWrite{Key: getKey(number), Row: table.FindRow(getKey(number))}
			write.Deleted = write.Row != NoRow && random.IntN(3) == 0
			write.Fields = write.Fields.Append(0, record.NewInt64(random.Int64N(3)))
			if random.IntN(4) > 0 {
				write.Fields = write.Fields.Append(1, record.NewKeyword(fmt.Sprint(random.IntN(keyCount))))
			}
			writes = append(writes, write)
		}
		require.NoError(t, table.ReserveParallelWrites(writeCount))
		table.PlanParallelWrites(writes).Perform(concurrent.NewWorkerPool(3), func() {}, func() {
			for _, write := range writes[:writeCount-random.IntN(100)] {
				require.NoError(t, performWrite(write))
			}
		})
		requireValidStructure(t, table)
	}
	require.Equal(t, len(expected), table.GetRowCount())
	for key, fields := range expected {
		require.True(t, table.HasFields(table.FindRow(key), fields))
	}
}
