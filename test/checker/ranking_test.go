package checker

import "testing"

// addLocatedRecords creates a promoted record, and a nearer one in location and embedding, both of seller x.
func (s *script) addLocatedRecords() (promoted, near Record) {
	addRecord := func(id string, embedding Embedding, values TypedValues, factor float64) Record {
		content := Content{Seller: "x", Embedding: embedding, Typed: values}
		s.addCreate(id, content)
		distance := Distances{}.Compute(1, embedding)
		return Record{ID: id, Version: 1, Content: content, Distance: distance, Score: (1 - distance/2) * factor}
	}
	return addRecord("promoted", 2, TypedValues{Promoted: True, Location: Location{1_000_000, 1}}, 4),
		addRecord("near", 1, TypedValues{Promoted: False, Location: Location{1, 1}}, 1)
}

func TestBoostsOrdersCirclesAndSummariesAreChecked(t *testing.T) {
	promoted, near := new(script).addLocatedRecords()
	unboosted := promoted
	unboosted.Score /= 4
	base := QueryRequest{Kind: FieldQuery, Filter: Filter{Seller: "x"}, Limit: 1, IsStrong: true}
	boosted, byDistance, byList, inCircle := base, base, base, base
	boosted.Kind, boosted.Embedding, boosted.IsExact = Search, 1, true
	boosted.Boosts = []Boost{{Weight: 3, Filter: &Filter{Typed: TypedFilter{Promoted: True}}}}
	byDistance.Order = []OrderKey{{Field: "location", Near: Location{2, 2}}}
	byList.Order = []OrderKey{{Field: "promoted", IsDescending: true}, byDistance.Order[0]}
	inCircle.Filter.Typed = TypedFilter{Center: Location{2, 2}, RadiusMeters: 111_000}
	summarized := boosted
	summarized.HasSummary = true
	for name, test := range map[string]struct {
		request  QueryRequest
		record   Record
		count    int
		expected Promise
	}{
		"right boost":          {boosted, promoted, 0, ""},
		"boost is ignored":     {boosted, near, 0, P2},
		"score lacks a factor": {boosted, unboosted, 0, P3},
		"right distance order": {byDistance, near, 0, ""},
		"nearest is omitted":   {byDistance, promoted, 0, P2},
		"right order list":     {byList, promoted, 0, ""},
		"first key is ignored": {byList, near, 0, P2},
		"inside the circle":    {inCircle, near, 0, ""},
		"outside the circle":   {inCircle, promoted, 0, P3},
		"right count":          {summarized, promoted, 2, ""},
		"count of the page":    {summarized, promoted, 1, P2},
	} {
		requireFirstViolation(t, name, test.expected, func(s *script) {
			s.addLocatedRecords()
			s.addPages(test.request, Page{Call: s.newCall(""), Records: []Record{test.record}, HasCursor: true, Count: test.count})
		})
	}
}
