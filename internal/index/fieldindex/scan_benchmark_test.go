package fieldindex

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
)

// BenchmarkCount counts the matches among 2,097,152 rows with 200 keywords.
func BenchmarkCount(b *testing.B) {
	const rowCount, keywordCount = 1 << 21, 200
	table, err := NewTable(memory.NewBudget("table", 1<<30), rowCount)
	require.NoError(b, err)
	defer table.Close()
	require.NoError(b, table.SetFields(loadedFields))
	random, rows := rand.New(rand.NewPCG(1, 2)), make([]LoadedRow, 4096)
	newKeyword := func(number int) record.Value { return record.NewKeyword(fmt.Sprint("category-", number)) }
	loader := table.NewRowLoader(1)
	require.NoError(b, loader.Grow(rowCount))
	for first := 0; first < rowCount; first += len(rows) {
		for i := range rows {
			fields := record.Fields{}.Append(1, record.NewInt64(random.Int64N(1000))).Append(2, newKeyword(random.IntN(keywordCount)))
			rows[i] = LoadedRow{Row: uint32(first + i), Key: record.NewKey(fmt.Sprint(first + i)), Fields: fields}
		}
		require.NoError(b, loader.SetRows(0, rows))
	}
	require.NoError(b, loader.BuildIndexes(2, nil))

	cheap := record.Condition{Field: 1, Upper: record.Bound{Value: record.NewInt64(500)}}
	for _, memberCount := range []int{1, 10, 100} {
		members := record.Condition{Field: 2, HasIn: true}
		for number := range memberCount {
			members.In = append(members.In, newKeyword(number))
		}
		slices.SortFunc(members.In, record.Value.Compare)
		for _, filter := range []record.Filter{{members}, {cheap, members}} {
			b.Run(fmt.Sprintf("members=%d/conditions=%d", memberCount, len(filter)), func(b *testing.B) {
				var buffer []uint32
				for b.Loop() {
					matcher, err := table.NewMatcher([]record.Range{record.FullRange}, filter)
					require.NoError(b, err)
					count, isComplete := matcher.CountByRank()
					for start := 0; !isComplete && start < rowCount; start += ScanBatchSize {
						buffer = matcher.AppendMatches(buffer[:0], start)
						count += len(buffer)
					}
					require.Positive(b, count)
				}
			})
		}
	}
}
