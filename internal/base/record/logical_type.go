package record

import (
	"cmp"
	"slices"
)

// LogicalType gives the values of a physical FieldType another meaning. The store, filters and
// indexes see only the physical values, which have the same order. Package fieldtype converts them.
type LogicalType string

// These are stored in the metadata, and are the types' public names.
const (
	Float64   LogicalType = "float64"
	Bool      LogicalType = "bool"
	Timestamp LogicalType = "timestamp"
	// GeoPoint has no order of its own: see Condition.Within and Order.Near.
	GeoPoint LogicalType = "geo_point"
	// The values of Text are in the record's TextPart instead of its Fields.
	Text LogicalType = "text"
)

var declarableTypes = []Field{
	{Type: Keyword},
	{Type: KeywordList},
	{Type: Int64},
	{Type: Int64, LogicalType: Float64},
	{Type: Int64, LogicalType: Bool},
	{Type: Int64, LogicalType: Timestamp},
	{Type: Int64, LogicalType: GeoPoint},
	{Type: Keyword, LogicalType: Text},
}

// ListTypeNames returns the types with which a field can be declared.
func ListTypeNames() (names []string) {
	for _, field := range declarableTypes {
		names = append(names, field.GetTypeName())
	}
	return names
}

// HasLogicalTypes reports whether releases before 0.6.0 would misread some field, or lose the text settings.
func (s *Schema) HasLogicalTypes() bool {
	return slices.ContainsFunc(s.Fields, func(field Field) bool { return field.LogicalType != "" }) ||
		s.Text.Language != "" || len(s.Text.Synonyms) > 0
}

// textTypeCode stands for Text in the results of CollectTypes, in which the lower codes are FieldTypes.
const textTypeCode = 4

// CollectTypes is Fields.CollectTypes for the values in the TextPart, and for ListCollectedEmbeddings.
func (p Parts) CollectTypes(types map[uint32]uint32) {
	p.collectEmbeddings(types)
	for id := range p.GetText().All() {
		types[uint32(id)] = textTypeCode
	}
}

// GetCollectedTypeName returns a type that can read the values for which CollectTypes gave code.
// Any type can for the code 0 of a field without values.
func GetCollectedTypeName(code uint32) string {
	if code == textTypeCode {
		return string(Text)
	} else if code >= firstIntegerTypeCode {
		return string(integerTypes[code-firstIntegerTypeCode])
	}
	return cmp.Or(FieldType(code), Int64).String()
}
