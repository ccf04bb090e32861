package record

import (
	"slices"

	"github.com/lagbound/lagbound/internal/base/geo"
)

// These values of Condition.Field name no declared field.
const (
	// KeyField marks a condition on the record's id. Its In and NotIn hold results of NewKeyValue.
	KeyField FieldID = MaxFieldCount + iota
	// OrField marks a disjunction, which has only Alternatives.
	OrField
)

// EmbeddingField marks a result of NewEmbeddingCondition.
const EmbeddingField FieldID = MaxFieldCount + 8

// NewEmbeddingCondition returns the condition that a record has the part id, or unless exists, lacks it.
func NewEmbeddingCondition(id PartID, exists bool) Condition {
	return Condition{Field: EmbeddingField, HasExists: true, Exists: exists, In: []Value{NewInt64(int64(id))}}
}

// GetPartID returns the embedding of a condition on EmbeddingField. For a malformed one it returns no embedding.
func (c *Condition) GetPartID() PartID {
	if len(c.In) != 1 {
		return PayloadPart
	}
	return PartID(c.In[0].Int64)
}

// ListEmbeddingParts returns the embedding of each condition on EmbeddingField.
func (f Filter) ListEmbeddingParts() (ids []PartID) {
	f.VisitConditions(func(c *Condition) {
		if c.Field == EmbeddingField {
			ids = append(ids, c.GetPartID())
		}
	})
	return ids
}

// NewKeyValue returns the value that stands for key in a condition on KeyField.
func NewKeyValue(key Key) Value { return Value{Type: Keyword, Keyword: key[:]} }

// Bound is one end of an interval. A Null Value leaves that end open.
type Bound struct {
	Value     Value
	Inclusive bool
}

// Condition restricts one field. All its parts must hold.
//
// A list satisfies In if it has any of the values, All if it has each, and NotIn if it has none.
// Lower and Upper are for the other types only, and All for lists only.
type Condition struct {
	Field FieldID
	// HasIn distinguishes an empty In, which matches nothing, from no In.
	HasIn bool
	// With HasExists, the value must be present if Exists, and absent otherwise.
	HasExists, Exists bool
	// In, NotIn and All are sorted and free of duplicates. For a list they hold Keyword values.
	In, NotIn, All []Value
	Lower, Upper   Bound
	// Within, if not nil, is the only part of a condition on a GeoPoint.
	Within *geo.Circle
	// Alternatives are the filters of which a disjunction needs one.
	Alternatives []Filter
}

// HasBounds reports whether c has a Lower or an Upper bound.
func (c *Condition) HasBounds() bool { return c.Lower.Value.Type != Null || c.Upper.Value.Type != Null }

// CountValues returns the number of values in In, NotIn and All.
func (c *Condition) CountValues() int { return len(c.In) + len(c.NotIn) + len(c.All) }

// Matches reports whether value satisfies c, which is no disjunction. An absent
// value satisfies only NotIn, an empty All, and a false Exists.
func (c *Condition) Matches(value Value) bool {
	switch {
	case c.Within != nil:
		return value.Type == Int64 && c.Within.Contains(geo.Point(value.Int64))
	case c.HasExists && c.Exists == value.IsAbsent():
		return false
	case value.IsAbsent():
		return !c.HasIn && len(c.All) == 0 && !c.HasBounds()
	case value.Type == KeywordList:
		return c.matchesList(value)
	}
	return c.Lower.admits(value, 1) && c.Upper.admits(value, -1) &&
		(!c.HasIn || containsValue(c.In, value)) && !containsValue(c.NotIn, value)
}

func (c *Condition) matchesList(list Value) bool {
	satisfiesIn := !c.HasIn
	for keyword := range list.Keywords() {
		element := Value{Type: Keyword, Keyword: keyword}
		if containsValue(c.NotIn, element) {
			return false
		}
		satisfiesIn = satisfiesIn || containsValue(c.In, element)
	}
	isMissing := func(required Value) bool { return !list.ContainsKeyword(required.Keyword) }
	return satisfiesIn && !slices.ContainsFunc(c.All, isMissing)
}

// admits reports whether value is on the side of b that sign gives.
func (b Bound) admits(value Value, sign int) bool {
	if b.Value.Type == Null {
		return true
	}
	order := value.Compare(b.Value)
	return order == sign || order == 0 && b.Inclusive
}

func containsValue(sorted []Value, value Value) bool {
	_, found := slices.BinarySearchFunc(sorted, value, Value.Compare)
	return found
}

// Filter is a conjunction of conditions on distinct fields. An empty Filter
// matches every record.
type Filter []Condition

// Matches reports whether the record stored under key satisfies every condition.
func (f Filter) Matches(key Key, stored *Record) bool {
	return f.matchesRecord(key, stored.Fields, stored)
}

// MatchesFields is Matches for a record whose parts are unknown. Every condition on a part counts as satisfied.
func (f Filter) MatchesFields(key Key, fields Fields) bool { return f.matchesRecord(key, fields, nil) }

func (f Filter) matchesRecord(key Key, fields Fields, stored *Record) bool {
	for i := range f {
		if !f[i].matchesRecord(key, fields, stored) {
			return false
		}
	}
	return true
}

func (c *Condition) matchesRecord(key Key, fields Fields, stored *Record) bool {
	switch c.Field {
	case KeyField:
		return c.Matches(NewKeyValue(key))
	case OrField:
		return slices.ContainsFunc(c.Alternatives, func(f Filter) bool { return f.matchesRecord(key, fields, stored) })
	case EmbeddingField:
		return stored == nil || stored.HasPart(c.GetPartID()) == c.Exists
	case TextPresenceField:
		return stored == nil || len(stored.Parts.GetText().Get(c.GetTextFieldID()).Keyword) > 0 == c.Exists
	default:
		return c.Matches(fields.Get(c.Field))
	}
}

// VisitConditions calls visit for each condition of f and of its alternatives.
func (f Filter) VisitConditions(visit func(*Condition)) {
	for i := range f {
		visit(&f[i])
		for _, alternative := range f[i].Alternatives {
			alternative.VisitConditions(visit)
		}
	}
}
