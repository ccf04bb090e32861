package textcomponent_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/component"
	"github.com/lagbound/lagbound/internal/index/componenttest"
	"github.com/lagbound/lagbound/internal/index/rowtable"
	"github.com/lagbound/lagbound/internal/index/textindex/analyzer"
	"github.com/lagbound/lagbound/internal/index/textindex/bm25"
	"github.com/lagbound/lagbound/internal/index/textindex/textcomponent"
	"github.com/lagbound/lagbound/internal/index/textindex/textquery"
)

const priceField, titleField, unindexedField, descriptionField record.FieldID = 0, 2, 3, 5

func newKind(t *testing.T) textcomponent.Kind {
	english, err := analyzer.New("en@1")
	require.NoError(t, err)
	title, err := bm25.NewField(3, 4)
	require.NoError(t, err)
	description, err := bm25.NewField(1, 10)
	require.NoError(t, err)
	return textcomponent.Kind{
		Analyzer: english, Fields: []textcomponent.Field{{titleField, title}, {descriptionField, description}},
	}
}

func generateWord(random *rand.Rand, maxBits int) string {
	return fmt.Sprint("w", random.IntN(1<<random.IntN(maxBits)))
}

func generatePart(random *rand.Rand) []byte {
	if random.IntN(8) == 0 {
		random = rand.New(rand.NewPCG(random.Uint64N(3), 2))
	}
	var part record.Fields
	for _, field := range []record.FieldID{titleField, unindexedField, descriptionField}[:1+random.IntN(3)] {
		text := ""
		for range 1 + random.IntN(4*int(field)) {
			text += generateWord(random, 18) + " "
		}
		part = part.Append(field, record.NewKeyword(text))
	}
	return part
}

func generateDescription(random *rand.Rand) []byte {
	var text []byte
	for range 100 {
		text = fmt.Append(text, random.IntN(20_000), " ")
	}
	return record.Fields{}.Append(descriptionField, record.NewKeyword(string(text)))
}

func generateQuery(random *rand.Rand) textquery.Query {
	query := textquery.Query{RequiresAll: random.IntN(2) == 0}
	for range 1 + random.IntN(3) {
		query.Clauses = append(query.Clauses, textquery.Clause{{{Text: generateWord(random, 6), Weight: 1 + random.IntN(99)}}})
	}
	return query
}

// scoreParts ranks parts as a coordinator would, without the index.
func scoreParts(kind textcomponent.Kind, query textquery.Query, parts map[record.Key][]byte) (hits []textcomponent.Hit) {
	batch := bm25.NewBatch(kind.Analyzer, kind.ListParameters())
	batch.SelectInitials(new(query.CollectInitials()))
	for key, part := range parts {
		batch.Reset()
		batch.AddDocument(kind.AppendTexts(nil, part))
		if score := query.ComputeScore(batch.GetImpact); score > 0 {
			hits = append(hits, textcomponent.Hit{Key: key, Score: float64(score)})
		}
	}
	slices.SortFunc(hits, textcomponent.CompareHits)
	return hits
}

// requireAnswers checks two pages, the count and the distinct rows.
func requireAnswers(
	t *testing.T, c *textcomponent.Component, request textcomponent.SearchRequest, expected []textcomponent.Hit,
) {
	hits, err := c.Search(t.Context(), request)
	require.NoError(t, err)
	if len(hits) == request.Limit {
		request.After = &hits[len(hits)-1]
		secondPage, err := c.Search(t.Context(), request)
		require.NoError(t, err)
		hits = append(hits, secondPage...)
	}
	require.Equal(t, expected[:min(len(expected), 2*request.Limit)], hits)

	scope := request.Scope
	scope.Restrictions = append(slices.Clone(scope.Restrictions), c.NewFilter(request.Query))
	for _, mayLead := range []bool{true, false} {
		requireFilteredRows(t, c, scope, mayLead, expected)
	}
}

// requireFilteredRows checks the count and the distinct rows of scope, with the planner's choice or with a scan.
func requireFilteredRows(
	t *testing.T, c *textcomponent.Component, scope rowtable.Scope, mayLead bool, expected []textcomponent.Hit,
) {
	table, visitCounts := c.GetEnvironment().Rows, map[record.Key]int{}
	runRead := func(read func(*rowtable.Reader, rowtable.CollectionPlan) error) {
		rows, err := table.OpenReader(t.Context(), &scope, 0)
		require.NoError(t, err)
		defer rows.Close()
		var plan rowtable.CollectionPlan
		rows.LimitMatchesPerSlice(50)
		require.NoError(t, rows.BeginDistinct(scope, func() error {
			if rows.Matcher.Estimate(); mayLead {
				plan = rows.PlanCollection()
			}
			return nil
		}))
		require.NoError(t, read(rows, plan))
	}
	runRead(func(rows *rowtable.Reader, plan rowtable.CollectionPlan) error {
		count, err := rows.CountDistinctRows(plan)
		require.Len(t, expected, count)
		return err
	})
	runRead(func(rows *rowtable.Reader, plan rowtable.CollectionPlan) error {
		return rows.CollectDistinctRows(plan, func(matches []uint32) {
			for _, row := range matches {
				visitCounts[table.Columns.GetKey(row)]++
			}
		})
	})
	require.Len(t, visitCounts, len(expected))
	require.False(t, slices.ContainsFunc(expected, func(hit textcomponent.Hit) bool { return visitCounts[hit.Key] != 1 }))
}

func TestComponent(t *testing.T) {
	kind := newKind(t)
	componenttest.Run(t, componenttest.Subject{
		Kind: kind, GenerateValue: generatePart, GenerateLargeValue: generateDescription,
		CheckReads: func(t *testing.T, c component.Component, scope rowtable.Scope, parts map[record.Key][]byte) {
			random := rand.New(rand.NewPCG(uint64(len(parts)), 1))
			for _, limit := range []int{3, 100} {
				request := textcomponent.SearchRequest{Scope: scope, Query: generateQuery(random), Limit: limit}
				requireAnswers(t, c.(*textcomponent.Component), request, scoreParts(kind, request.Query, parts))
			}
		},
	})
}
