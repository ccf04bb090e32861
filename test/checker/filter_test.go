package checker

import (
	"testing"

	"github.com/stretchr/testify/require"
)

var sized = Content{Seller: "s1", Price: 10, Embedding: 1, Sizes: NewList("42", "41", "42")}

// filterCases says whether the record "b" with each content matches each filter.
var filterCases = []struct {
	content Content
	filter  Filter
	isMatch bool
}{
	{sized, Filter{AnySizes: []string{"40", "41"}}, true},
	{sized, Filter{AnySizes: []string{"4", "2"}}, false},
	{sized, Filter{AllSizes: []string{"41", "42"}}, true},
	{sized, Filter{AllSizes: []string{"41", "43"}}, false},
	{sized, Filter{ExcludedSizes: []string{"40"}}, true},
	{sized, Filter{ExcludedSizes: []string{"40", "41"}}, false},
	{sized, Filter{HasSizes: new(true), HasPrice: new(true), HasCategory: new(false)}, true},
	{sized, Filter{HasSizes: new(false)}, false},
	{sized, Filter{HasPrice: new(false)}, false},
	{sized, Filter{HasCategory: new(true)}, false},
	{Content{Sizes: NewList()}, Filter{HasSizes: new(false), ExcludedSizes: []string{"41"}}, true},
	{Content{Sizes: NewList()}, Filter{HasSizes: new(true)}, false},
	{sized, Filter{IDs: []string{"b", "c"}, ExcludedIDs: []string{"c"}}, true},
	{sized, Filter{IDs: []string{"c"}}, false},
	{sized, Filter{ExcludedIDs: []string{"b"}}, false},
	{sized, Filter{Alternatives: []Filter{{Seller: "s2"}, {IDs: []string{"b"}}}}, true},
	{sized, Filter{Alternatives: []Filter{{Seller: "s1"}, {PriceBelow: 11}}}, true},
	{sized, Filter{Alternatives: []Filter{{Seller: "s2"}, {Seller: "s1", MinPrice: 11}}}, false},
	{sized, Filter{Seller: "s2", Alternatives: []Filter{{Seller: "s1"}}}, false},
}

// listBrokenPromises checks a history that starts with the creation of "b".
func listBrokenPromises(content Content, build func(*script)) (promises []Promise) {
	s := &script{}
	s.addCreate("b", content)
	build(s)
	for _, violation := range Check(&s.History) {
		promises = append(promises, violation.Promise)
	}
	return promises
}

func TestOnlyTheRightAnswerToAFilterPasses(t *testing.T) {
	for _, test := range filterCases {
		stored := Record{ID: "b", Version: 1, Content: test.content}
		for count, records := range [][]Record{nil, {stored}, {stored, stored}} {
			var expected []Promise
			if count == 0 && test.isMatch {
				expected = []Promise{P2}
			} else if count == 2 || count == 1 && !test.isMatch {
				expected = []Promise{P3}
			}
			require.Equal(t, expected, listBrokenPromises(test.content, func(s *script) {
				s.addPages(QueryRequest{Kind: Count, Filter: test.filter}, Page{Call: s.newCall(""), Count: count})
			}), "count %d for %s", count, formatJSON(test.filter))
			actual := listBrokenPromises(test.content, func(s *script) {
				s.addQuery(QueryRequest{Kind: FieldQuery, Filter: test.filter, Limit: 10}, records...)
			})
			require.Equal(t, expected, actual[:min(1, len(actual))], "%d records for %s", count, formatJSON(test.filter))
		}
	}
}

func TestOnlyTheRightEffectOfAPurgePasses(t *testing.T) {
	for _, test := range filterCases {
		for isDeleted, read := range map[bool]Record{true: {ID: "b"}, false: {ID: "b", Version: 1, Content: test.content}} {
			promises := listBrokenPromises(test.content, func(s *script) {
				purge := s.addPurge()
				purge.Filter = test.filter
				s.finishPurge(purge)
				s.addRead(read)
			})
			require.Equal(t, isDeleted == test.isMatch, promises == nil,
				"deleted is %t for %s", isDeleted, formatJSON(test.filter))
		}
	}
}

func TestAReadMustReturnAListExactly(t *testing.T) {
	for _, altered := range []List{NewList("41", "42", "42"), NewList("42", "41"), NewList(), ""} {
		read := Record{ID: "b", Version: 1, Content: sized.applyPatch(Content{Sizes: altered}, SizesPart)}
		require.Equal(t, []Promise{P1}, listBrokenPromises(sized, func(s *script) { s.addRead(read) }), altered)
	}
}
