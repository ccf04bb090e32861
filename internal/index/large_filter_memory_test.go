package index

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/test/testtier"
)

// The largest filter exceeds the whole scan budget of a small node, so the rest of that node's memory must hold it.
func TestLargestFilterCompilesToAFewBytesPerValue(t *testing.T) {
	testtier.RequireIntegration(t)
	const (
		conditionCount   = record.MaxAlternatives * record.MaxFieldCount
		valueCount       = record.MaxTotalFilterValues / conditionCount
		rowCount         = 100_000
		maxBytesPerValue = 100
	)
	for fieldType, newValue := range map[string]func(int) record.Value{
		"int64":   func(number int) record.Value { return record.NewInt64(int64(number)) },
		"keyword": func(number int) record.Value { return record.NewKeyword(fmt.Sprintf("%06d", number)) },
	} {
		t.Run(fieldType, func(t *testing.T) {
			schema, err := record.NewSchema(4, vector.L2, map[string]string{"value": fieldType})
			require.NoError(t, err)
			field := schema.Fields[0].ID
			x := newIndex(t, Config{Schema: schema, Budget: memory.NewBudget("index", 128<<20), Workers: 2})
			changes := make([]Change, rowCount)
			for i := range changes {
				changes[i] = Change{Key: getKey(i), Version: 1}
				changes[i].Fields = changes[i].Fields.Append(field, newValue(i))
			}
			require.NoError(t, x.Apply(changes))

			condition := record.Condition{Field: field, HasIn: true}
			for i := range valueCount {
				condition.In = append(condition.In, newValue(i*(rowCount/valueCount)))
			}
			alternatives := make([]record.Filter, record.MaxAlternatives)
			for i := range conditionCount {
				alternatives[i%len(alternatives)] = append(alternatives[i%len(alternatives)], condition)
			}
			scope := newScope(record.Condition{Field: record.OrField, Alternatives: alternatives})

			r, err := x.rows.OpenReader(context.Background(), &scope, 0)
			require.NoError(t, err)
			defer r.Close()
			initialHeapBytes := measureLiveHeap()
			require.NoError(t, r.Begin(scope, func() error {
				r.Matcher.Estimate()
				r.Matcher.EstimateScanNanoseconds()
				return nil
			}))
			require.Less(t, (measureLiveHeap()-initialHeapBytes)/record.MaxTotalFilterValues, int64(maxBytesPerValue))
			count, err := x.Count(t.Context(), scope)
			require.NoError(t, err)
			require.EqualValues(t, valueCount, count)
		})
	}
}
