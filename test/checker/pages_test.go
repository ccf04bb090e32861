package checker

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// addSellers creates x1 and x2 of seller x, and y1 of seller y, and returns them in order of distance, after recordA.
func (s *script) addSellers() (x1, x2, y1 Record) {
	addRecord := func(id string, embedding Embedding) Record {
		content := Content{Seller: id[:1], Price: 100, Sizes: NewList("41", id, "41"), Embedding: embedding}
		s.addCreate(id, content)
		return Record{ID: id, Version: 1, Content: content, Distance: Distances{}.Compute(1, embedding)}
	}
	return addRecord("x1", 1), addRecord("x2", 1+ClusterCount), addRecord("y1", 2)
}

func TestFacetsAreChecked(t *testing.T) {
	sellers, top := Facet{Field: "seller", Limit: 5}, Facet{Field: "seller", Limit: 1}
	prices, sizes := Facet{Field: "price", Boundaries: []int64{100}}, Facet{Field: "sizes", Limit: 2}
	for name, test := range map[string]struct {
		facet    Facet
		result   FacetResult
		expected Promise
	}{
		"right values":             {sellers, FacetResult{Buckets: []Bucket{{"x", 2}, {"y", 1}}}, ""},
		"right ranges":             {prices, FacetResult{Buckets: []Bucket{{"[, 100)", 0}, {"[100, )", 3}}}, ""},
		"right list elements":      {sizes, FacetResult{Buckets: []Bucket{{"41", 3}, {"x1", 1}}}, ""},
		"incomplete with 2 values": {top, FacetResult{Buckets: []Bucket{{"x", 2}}, IsIncomplete: true}, P2},
		"tied value is omitted":    {sizes, FacetResult{Buckets: []Bucket{{"41", 3}, {"x2", 1}}}, P2},
		"top value is omitted":     {top, FacetResult{Buckets: []Bucket{{"y", 1}}}, P2},
		"list is short":            {sellers, FacetResult{Buckets: []Bucket{{"x", 2}}}, P2},
		"a node's share is lost":   {top, FacetResult{Buckets: []Bucket{{"x", 1}}, IsIncomplete: true}, P2},
		"record counts twice":      {sizes, FacetResult{Buckets: []Bucket{{"41", 6}, {"x1", 1}}}, P3},
		"values are misordered":    {sellers, FacetResult{Buckets: []Bucket{{"y", 1}, {"x", 2}}}, P3},
		"value is repeated":        {sellers, FacetResult{Buckets: []Bucket{{"x", 2}, {"x", 2}, {"y", 1}}}, P3},
		"deleted record counts":    {prices, FacetResult{Buckets: []Bucket{{"[, 100)", 1}, {"[100, )", 3}}}, P3},
		"range is omitted":         {prices, FacetResult{Buckets: []Bucket{{"[100, )", 3}}}, P3},
	} {
		requireFirstViolation(t, name, test.expected, func(s *script) {
			s.addSellers()
			s.addDelete()
			request := QueryRequest{Kind: Count, IsStrong: true, Facets: []Facet{test.facet}}
			s.addPages(request, Page{Call: s.newCall(""), Count: 3, Facets: []FacetResult{test.result}})
		})
	}
}

func TestFacetWithManyValuesMayBeIncomplete(t *testing.T) {
	for count, expected := range map[int]Promise{1: "", 2: P3} {
		requireFirstViolation(t, fmt.Sprint("count ", count), expected, func(s *script) {
			for i := range minIncompleteValueCount {
				s.addCreate(fmt.Sprint(i), Content{Seller: fmt.Sprint("s", i)})
			}
			request := QueryRequest{Kind: Count, IsStrong: true, Facets: []Facet{{Field: "seller", Limit: 1}}}
			results := []FacetResult{{Buckets: []Bucket{{"s7", count}}, IsIncomplete: true}}
			s.addPages(request, Page{Call: s.newCall(""), Count: minIncompleteValueCount + 1, Facets: results})
		})
	}
}

func requireFirstViolation(t *testing.T, name string, expected Promise, build func(*script)) {
	t.Helper()
	violations := append(checkScript(build), Violation{})
	require.Equal(t, expected, violations[0].Promise, "%s: %v", name, violations)
}

func TestSearchPagesAndGroupsAreChecked(t *testing.T) {
	x1, x2, y1 := new(script).addSellers()
	plain := QueryRequest{Kind: Search, Embedding: 1, Limit: 2, MaxPages: 5, IsStrong: true}
	grouped := plain
	grouped.GroupField, grouped.GroupLimit = "seller", 1
	exact := grouped
	exact.IsExact, exact.Limit = true, 4
	for name, test := range map[string]struct {
		request  QueryRequest
		pages    [][]Record
		expected Promise
	}{
		"right pages":                {plain, [][]Record{{recordA, x1}, {x2, y1}, {}}, ""},
		"a miss comes a page later":  {plain, [][]Record{{recordA, y1}, {x1, x2}, {}}, ""},
		"right groups":               {grouped, [][]Record{{recordA, x2}, {y1}}, ""},
		"right exact groups":         {exact, [][]Record{{recordA, x1, y1}}, ""},
		"record is repeated":         {plain, [][]Record{{recordA, x1}, {x1, x2}, {y1}}, P3},
		"record is skipped":          {plain, [][]Record{{recordA, x1}, {y1}}, P2},
		"full page has no cursor":    {plain, [][]Record{{recordA, x1}}, P2},
		"group spans pages":          {grouped, [][]Record{{recordA, x1}, {x2, y1}, {}}, P3},
		"group is omitted":           {grouped, [][]Record{{recordA, x1}, {}}, P2},
		"absent value is omitted":    {exact, [][]Record{{x1, y1}}, P2},
		"group has a farther record": {exact, [][]Record{{recordA, x2, y1}}, P2},
	} {
		requireFirstViolation(t, name, test.expected, func(s *script) {
			s.addSellers()
			var pages []Page
			for i, records := range test.pages {
				pages = append(pages, s.newPage(i+1 < len(test.pages), records...))
			}
			s.addPages(test.request, pages...)
		})
	}
	requireFirstViolation(t, "changed record is repeated", P3, func(s *script) {
		plain.Limit = 1
		first := s.newPage(true, recordA)
		s.addReprice(20, "", 2)
		s.addPages(plain, first, s.newPage(true, newRepriced(20, 2)))
	})
}
