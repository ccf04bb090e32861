package checker

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

const cohortSize = 40

// addCohort replaces recordA by records that differ only in their embeddings, and returns them by distance from 1.
func (s *script) addCohort() (records []Record) {
	s.addDelete()
	for i := range Embedding(cohortSize) {
		content := Content{Seller: "x", Price: 10, ExpiresAt: 1, Embedding: 2 + i}
		records = append(records, Record{
			ID: fmt.Sprint("m", i), Version: 1, Content: content, Distance: Distances{}.Compute(1, content.Embedding),
		})
		s.addCreate(records[i].ID, content)
	}
	s.passLagBound()
	slices.SortFunc(records, func(a, b Record) int { return cmp.Compare(a.Distance, b.Distance) })
	return records
}

func TestEqualRecordsFormOneCohort(t *testing.T) {
	s := &script{}
	s.addCohort()
	s.addCount(cohortSize)
	a := &analysis{history: &s.History}
	a.groupByKey()
	a.buildCohorts()
	require.Len(t, a.cohorts, 2, "the deleted id and the cohort")
}

func TestEachMemberOfACohortIsRequired(t *testing.T) {
	exact := QueryRequest{Kind: Search, Embedding: 1, IsExact: true, Limit: cohortSize - 1}
	for omittedIndex := range cohortSize {
		for _, request := range []QueryRequest{exact, {Kind: FieldQuery, Limit: cohortSize}} {
			expected := P2
			if request.IsExact && omittedIndex == cohortSize-1 {
				expected = ""
			}
			requireFirstViolation(t, fmt.Sprint(request.Kind, omittedIndex), expected, func(s *script) {
				s.addQuery(request, slices.Delete(s.addCohort(), omittedIndex, omittedIndex+1)...)
			})
		}
	}
}

func TestCountsOfCohortsAreExact(t *testing.T) {
	for name, test := range map[string]struct {
		filter        Filter
		change        func(*script)
		expectedCount int
	}{
		"unchanged":   {Filter{}, func(*script) {}, cohortSize},
		"excluded id": {Filter{Alternatives: []Filter{{ExcludedIDs: []string{"m7"}}}}, func(*script) {}, cohortSize - 1},
		"delete":      {Filter{}, func(s *script) { s.addWrite(Write{Kind: Delete, ID: "m7"}, "", 5, true) }, cohortSize - 1},
		"put after a purge": {Filter{}, func(s *script) {
			s.finishPurge(s.addPurge())
			s.addCreate("n", s.Writes[len(s.Writes)-1].Content)
		}, 1},
	} {
		for difference, expected := range map[int]Promise{-1: P2, 0: "", 1: P3} {
			request := QueryRequest{Kind: Count, IsStrong: true, Filter: test.filter}
			request.Facets = []Facet{{Field: "seller", Limit: 1}}
			right, actual := test.expectedCount, test.expectedCount+difference
			for _, counts := range [][2]int{{actual, right}, {right, actual}} {
				requireFirstViolation(t, name, expected, func(s *script) {
					s.addCohort()
					test.change(s)
					facets := []FacetResult{{Buckets: []Bucket{{"x", counts[1]}}}}
					s.addPages(request, Page{Call: s.newCall(""), Count: counts[0], Facets: facets})
				})
			}
		}
	}
}
