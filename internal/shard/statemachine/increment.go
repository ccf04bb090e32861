package statemachine

import (
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
)

// computeIncremented returns the new values of the fields that operation increments.
func computeIncremented(operation *record.Operation, target *row) (sums record.Fields, _ *apierror.Error) {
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
	return sums, nil
}
