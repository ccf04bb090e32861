package purge

import (
	"math"

	"github.com/lagbound/lagbound/internal/base/fieldtype"
	"github.com/lagbound/lagbound/internal/base/record"
)

// canHoldTimes reports whether field is a timestamp, or an int64, which then holds Unix seconds.
func canHoldTimes(field record.Field) bool {
	return field.LogicalType == record.Timestamp || field.Type == record.Int64 && field.LogicalType == ""
}

// convertTime returns the stored value of field for a time that is not negative. It saturates instead of overflowing.
func convertTime(field record.Field, unixSeconds int64) record.Value {
	const microsPerSecond = 1_000_000
	if field.LogicalType == record.Timestamp {
		return record.NewInt64(min(unixSeconds, math.MaxInt64/microsPerSecond) * microsPerSecond)
	}
	return record.NewInt64(unixSeconds)
}

// formatTimeValue returns the result of convertTime as JSON.
func formatTimeValue(field record.Field, unixSeconds int64) []byte {
	return fieldtype.AppendJSON(nil, fieldtype.Get(field).EncodeMessage(convertTime(field, unixSeconds)))
}
