package client

import (
	"math"
	"time"

	"github.com/lagbound/lagbound/internal/base/fieldtype"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// Fields maps field names to values.
type Fields = map[string]*lagboundv1.Value

// Filter maps field names to conditions, all of which must hold. The name "$id"
// stands for the record's id, "$or" takes the result of AnyOf, and "$text" that of MatchText.
type Filter = map[string]*lagboundv1.Condition

// Scalar is a Go type that converts to a field value.
type Scalar interface {
	string | int | int64 | float64 | bool | time.Time
}

// Keyword returns a value for a keyword field.
func Keyword(value string) *lagboundv1.Value { return fieldtype.NewKeyword(value) }

// KeywordList returns a value for a keyword_list field.
func KeywordList(keywords ...string) *lagboundv1.Value { return fieldtype.NewKeywordList(keywords) }

// Int64 returns a value for an int64 field.
func Int64(value int64) *lagboundv1.Value { return fieldtype.NewInt64(value) }

// Float64 returns a value for a float64 field.
func Float64(value float64) *lagboundv1.Value { return fieldtype.NewFloat64(value) }

// Bool returns a value for a bool field.
func Bool(value bool) *lagboundv1.Value { return fieldtype.NewBool(value) }

// Timestamp returns a value for a timestamp field, without any fraction of a microsecond.
// time.UnixMicro(value.GetTimestampMicros()) converts it back. A node refuses a time outside the years 1 to 9999.
func Timestamp(value time.Time) *lagboundv1.Value {
	const maxSeconds = math.MaxInt64/1_000_000 - 1 // UnixMicro would overflow.
	seconds := min(max(value.Unix(), -maxSeconds), maxSeconds)
	return fieldtype.NewTimestamp(time.Unix(seconds, int64(value.Nanosecond())).UnixMicro())
}

// GeoPoint returns a value for a geo_point field.
func GeoPoint(latitude, longitude float64) *lagboundv1.Value {
	return fieldtype.NewGeoPoint(latitude, longitude)
}

// Text returns a value for a text field.
func Text(value string) *lagboundv1.Value { return fieldtype.NewText(value) }

// Null returns the value that clears a field in a patch.
func Null() *lagboundv1.Value { return &lagboundv1.Value{} }

func newValue[T Scalar](value T) *lagboundv1.Value {
	switch value := any(value).(type) {
	case string:
		return Keyword(value)
	case int:
		return Int64(int64(value))
	case float64:
		return Float64(value)
	case bool:
		return Bool(value)
	case time.Time:
		return Timestamp(value)
	default:
		return Int64(value.(int64))
	}
}

func newValueList[T Scalar](values []T) *lagboundv1.ValueList {
	list := &lagboundv1.ValueList{Values: make([]*lagboundv1.Value, len(values))}
	for i, value := range values {
		list.Values[i] = newValue(value)
	}
	return list
}

// Equal matches a field that equals value, or a list that has it.
func Equal[T Scalar](value T) *lagboundv1.Condition {
	return &lagboundv1.Condition{Eq: newValue(value)}
}

// In matches a field that equals one of values, or a list that has one.
func In[T Scalar](values ...T) *lagboundv1.Condition {
	return &lagboundv1.Condition{In: newValueList(values)}
}

// NotIn matches a field that is absent or equals none of values, or a list that has none.
func NotIn[T Scalar](values ...T) *lagboundv1.Condition {
	return &lagboundv1.Condition{NotIn: newValueList(values)}
}

// All matches a list that has every one of keywords.
func All(keywords ...string) *lagboundv1.Condition {
	return &lagboundv1.Condition{All: newValueList(keywords)}
}

// Exists matches a field that has a value or, if exists is false, one that is absent or an empty list.
func Exists(exists bool) *lagboundv1.Condition { return &lagboundv1.Condition{Exists: &exists} }

// Within matches a geo_point that is at most radiusMeters from a center.
func Within(latitude, longitude, radiusMeters float64) *lagboundv1.Condition {
	return &lagboundv1.Condition{Within: &lagboundv1.Circle{Lat: latitude, Lon: longitude, RadiusMeters: radiusMeters}}
}

// OrderByDistance returns a key that sorts a geo_point field by its distance from a point, nearest first.
func OrderByDistance(field string, latitude, longitude float64) *lagboundv1.OrderBy {
	return &lagboundv1.OrderBy{Field: field, Near: &lagboundv1.GeoPoint{Lat: latitude, Lon: longitude}}
}

// AnyOf is the condition of "$or". It matches a record that matches at least one of filters.
func AnyOf(filters ...Filter) *lagboundv1.Condition {
	condition := &lagboundv1.Condition{}
	for _, filter := range filters {
		condition.AnyOf = append(condition.AnyOf, &lagboundv1.Filter{Conditions: filter})
	}
	return condition
}

// NewTextQuery returns a text query with the default options, as for SearchRequest.Text.
func NewTextQuery(text string) *lagboundv1.TextQuery { return &lagboundv1.TextQuery{Query: text} }

// MatchText is the condition of "$text". It matches a record whose text fields have all terms of text.
// The result's Text field holds the other options.
func MatchText(text string) *lagboundv1.Condition {
	return &lagboundv1.Condition{Text: NewTextQuery(text)}
}

// SelectFields returns the WithFields of a query or search that returns only the named fields.
func SelectFields(names ...string) *lagboundv1.KeywordList {
	return &lagboundv1.KeywordList{Keywords: names}
}

// GreaterThan matches field > value.
func GreaterThan[T Scalar](value T) *lagboundv1.Condition {
	return &lagboundv1.Condition{Gt: newValue(value)}
}

// AtLeast matches field >= value.
func AtLeast[T Scalar](value T) *lagboundv1.Condition {
	return &lagboundv1.Condition{Gte: newValue(value)}
}

// LessThan matches field < value.
func LessThan[T Scalar](value T) *lagboundv1.Condition {
	return &lagboundv1.Condition{Lt: newValue(value)}
}

// AtMost matches field <= value.
func AtMost[T Scalar](value T) *lagboundv1.Condition {
	return &lagboundv1.Condition{Lte: newValue(value)}
}

// InRange matches start <= field < end.
func InRange[T Scalar](start, end T) *lagboundv1.Condition {
	return &lagboundv1.Condition{Gte: newValue(start), Lt: newValue(end)}
}

// HasEmbedding is the condition under lagboundv1.EmbeddingKey. It matches the records that have the embedding called
// name, or unless exists, those that lack it.
func HasEmbedding(name string, exists bool) *lagboundv1.Condition {
	return &lagboundv1.Condition{Name: name, Exists: &exists}
}
