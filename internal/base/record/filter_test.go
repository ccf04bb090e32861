package record

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func newKeywords(keywords ...string) (values []Value) {
	for _, keyword := range keywords {
		values = append(values, NewKeyword(keyword))
	}
	return values
}

func TestFiltersOnListsKeysAndAlternatives(t *testing.T) {
	records := map[string]Fields{
		"absent": nil,
		"empty":  Fields{}.Append(0, NewKeywordList()),
		"blank":  Fields{}.Append(0, NewKeywordList("")),
		"a":      Fields{}.Append(0, NewKeywordList("a")).Append(1, NewInt64(0)),
		"bab":    Fields{}.Append(0, NewKeywordList("b", "a", "b")),
		"bb":     Fields{}.Append(0, NewKeywordList("b", "b")),
	}
	hasA, keyOfA := Condition{HasIn: true, In: newKeywords("a", "z")}, []Value{NewKeyValue(NewKey("a"))}
	isAbsent, isNotA := Condition{HasExists: true}, Condition{Field: KeyField, NotIn: keyOfA}
	for _, test := range []struct {
		filter   Filter
		expected []string
	}{
		{Filter{hasA}, []string{"a", "bab"}},
		{Filter{{HasIn: true}}, nil},
		{Filter{{All: newKeywords("a", "b")}}, []string{"bab"}},
		{Filter{{NotIn: newKeywords("", "b")}}, []string{"absent", "empty", "a"}},
		{Filter{isAbsent}, []string{"absent", "empty"}},
		{Filter{{HasExists: true, Exists: true, NotIn: newKeywords("a")}}, []string{"blank", "bb"}},
		{Filter{{Field: 1, HasExists: true, Exists: true}}, []string{"a"}},
		{Filter{{Field: KeyField, HasIn: true, In: keyOfA}}, []string{"a"}},
		{Filter{{Field: OrField}}, nil},
		{Filter{hasA, {Field: OrField, Alternatives: []Filter{nil}}}, []string{"a", "bab"}},
		{Filter{{Field: OrField, Alternatives: []Filter{{hasA, isNotA}, {isAbsent}}}}, []string{"absent", "empty", "bab"}},
	} {
		decoded, err := DecodeFilter(test.filter.Encode())
		require.NoError(t, err)
		require.Equal(t, test.filter, decoded)
		var matches []string
		for id, fields := range records {
			if decoded.MatchesFields(NewKey(id), fields) {
				matches = append(matches, id)
			}
		}
		require.ElementsMatch(t, test.expected, matches, "filter %+v", test.filter)
	}
}

func TestFilterEncodingVersions(t *testing.T) {
	// These are the bytes of release 0.3.0.
	require.Equal(t, []byte{1, 8, 0, 8, 0, 1, 2, 1, 'a', 0}, Filter{{Field: 2, HasIn: true, In: newKeywords("a")}}.Encode())
	// That release reads the second byte as the header of a value, and fails on type 3.
	for _, condition := range []Condition{{HasExists: true}, {All: newKeywords("a")}, {Field: KeyField}, {Field: OrField}} {
		require.True(t, condition.needsVersion2())
		require.EqualValues(t, 3, Filter{condition}.Encode()[1])
	}
	nested := Filter{{Field: 5}}
	for depth := 1; depth <= MaxAlternatives+1; depth++ {
		nested = Filter{{Field: OrField, Alternatives: []Filter{nested}}}
		_, err := DecodeFilter(nested.Encode())
		require.Equal(t, depth > MaxAlternatives, err != nil)
	}
	require.Equal(t, NewFieldSet(5), nested.GetFieldSet())
}
