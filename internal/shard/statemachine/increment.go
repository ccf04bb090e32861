package statemachine

import (
	"slices"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
)

// The sums of many operations share one allocation of sumBlockBytes. maxSumBytes holds one field's.
const sumBlockBytes, maxSumBytes = 256, 16

// computeIncremented returns the new values of the fields that operation increments.
func (t *transaction) computeIncremented(operation *record.Operation, target *row) (record.Fields, *apierror.Error) {
	if len(operation.Increments) == 0 {
		return nil, nil
	}
	if cap(t.freeSums) < maxSumBytes {
		t.freeSums = make(record.Fields, 0, sumBlockBytes)
	}
	sums := t.freeSums
	for id, amount := range operation.Increments.All() {
		current := target.record.Fields.Get(id).Int64
		sum := current + amount.Int64
		if (sum > current) != (amount.Int64 > 0) {
			return nil, apierror.New(apierror.InvalidArgument,
				"increment adds %d to the value %d of record %q, and the sum is outside the int64 range",
				amount.Int64, current, operation.ID)
		}
		sums = sums.Append(id, record.NewInt64(sum))
	}
	t.freeSums = sums[len(sums):]
	return slices.Clip(sums), nil
}
