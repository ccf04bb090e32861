package record

import (
	"fmt"
	"slices"
)

// integerTypes are the logical types that the stored values do not tell from Int64. The order is stored.
var integerTypes = []LogicalType{Float64, Bool, Timestamp, GeoPoint}

// firstIntegerTypeCode stands for integerTypes[0] in a LogicalTypeTable, and in the results of CollectTypes.
const firstIntegerTypeCode = textTypeCode + 1

// LogicalTypeTable has two bytes, the FieldID and a type code, for each field that has one of integerTypes. Each shard
// stores it before any value of such a field, so that a recovery which loses the declaration can still read the value.
// Fields are only ever added, so the longer of two tables extends the other.
type LogicalTypeTable string

// GetLogicalTypeTable returns the table of s.
func (s *Schema) GetLogicalTypeTable() LogicalTypeTable {
	table := make([]byte, 0, 2*MaxFieldCount)
	for i := range s.Fields {
		if index := slices.Index(integerTypes, s.Fields[i].LogicalType); index >= 0 {
			table = append(table, byte(s.Fields[i].ID), byte(firstIntegerTypeCode+index))
		}
	}
	return LogicalTypeTable(table)
}

// Extend returns the longer of t and other.
func (t LogicalTypeTable) Extend(other LogicalTypeTable) LogicalTypeTable {
	if len(other) > len(t) {
		return other
	}
	return t
}

// Validate returns an error unless GetLogicalTypeTable can return t.
func (t LogicalTypeTable) Validate() error {
	for i := 0; i < len(t); i += 2 {
		if i+1 == len(t) || t[i] >= MaxFieldCount || i > 0 && t[i] <= t[i-2] ||
			t[i+1] < firstIntegerTypeCode || int(t[i+1]) >= firstIntegerTypeCode+len(integerTypes) {
			return fmt.Errorf("the table of logical types is malformed at byte %d", i)
		}
	}
	return nil
}

// CollectTypes adds the code of each field in t to types, where it supersedes that of Int64.
func (t LogicalTypeTable) CollectTypes(types map[uint32]uint32) {
	for i := 0; i+1 < len(t); i += 2 {
		types[uint32(t[i])] = uint32(t[i+1])
	}
}
