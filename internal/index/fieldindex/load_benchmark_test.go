package fieldindex

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
)

// BenchmarkBuildIndexes sorts the keys and one keyword column of 2,000,000 rows.
func BenchmarkBuildIndexes(b *testing.B) {
	for _, keywordCount := range []int{200, 100_000, 2_000_000} {
		b.Run(fmt.Sprint(keywordCount, " keywords"), func(b *testing.B) {
			rows, random := make([]LoadedRow, 2_000_000), rand.New(rand.NewPCG(1, 2))
			for i := range rows {
				keyword := record.NewKeyword(fmt.Sprint(random.IntN(keywordCount)))
				rows[i] = LoadedRow{Row: uint32(i), Key: getKey(i), Fields: record.Fields{}.Append(1, keyword)}
			}
			for b.Loop() {
				b.StopTimer()
				table, err := NewTable(memory.NewBudget("table", 1<<30), len(rows))
				require.NoError(b, err)
				require.NoError(b, table.SetFields(testFields[1:]))
				loader := table.NewRowLoader(1)
				require.NoError(b, loader.Grow(len(rows)))
				require.NoError(b, loader.SetRows(0, rows))
				b.StartTimer()
				require.NoError(b, loader.BuildIndexes(1, func(uint32) {}))
				table.Close()
			}
		})
	}
}
