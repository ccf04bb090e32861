package lagboundv1

// These keys of a filter name no field, because no field's name starts with $.
const (
	// IDKey holds a condition on the record's id.
	IDKey = "$id"
	// OrKey holds a condition that has only AnyOf.
	OrKey = "$or"
	// TextKey holds a condition that has only Text.
	TextKey = "$text"
	// EmbeddingKey holds a condition that has only Name and Exists.
	EmbeddingKey = "$embedding"
	// ReleaseKey is ignored, also among the fields of a write. The Go client of release 0.5.0 sends it.
	ReleaseKey = "$requires_release_0.4.0"
)

// PartialKey is true among the fields of a record that lacks some. A write with it keeps the fields that it does not name.
const PartialKey = "$partial"

// InitReleaseKey is ignored among the schema's fields in an InitRequest. The Go client of release 0.5.0 sends it.
const InitReleaseKey = "$requires_release_0.5.0"

// RecordFormat is the ReadBackupRequest.RecordFormat of a caller that keeps everything in a Record.
const RecordFormat = 2

// IsReservedKey reports whether name is one of the keys above.
func IsReservedKey(name string) bool {
	return name == IDKey || name == OrKey || name == EmbeddingKey || name == TextKey ||
		name == ReleaseKey || name == PartialKey
}

// GetTypeName returns the type, as a Schema names it, of a field that holds v. It is empty for no kind.
func (v *Value) GetTypeName() string {
	switch v.GetKind().(type) {
	case *Value_Keyword:
		return "keyword"
	case *Value_KeywordList:
		return "keyword_list"
	case *Value_Int64:
		return "int64"
	case *Value_Float64, *Value_JsonNumber:
		return "float64"
	case *Value_Bool:
		return "bool"
	case *Value_TimestampMicros:
		return "timestamp"
	case *Value_GeoPoint:
		return "geo_point"
	case *Value_Text:
		return "text"
	}
	return ""
}
