package postings

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/index/textindex/textquery"
)

// generateQuery uses a term's ID as its one byte of text.
func generateQuery(random *rand.Rand, segment *Segment) (query textquery.Query, entries []*Entry) {
	query.RequiresAll = random.IntN(2) == 0
	termLimit := 1 + random.IntN(modelTermCount)
	for range random.IntN(5) {
		clause := make(textquery.Clause, max(1, random.IntN(8)-3))
		for i := range clause {
			for range max(1, random.IntN(8)-4) {
				termID := random.IntN(termLimit)
				clause[i] = append(clause[i], textquery.Term{Text: string(rune(termID)), Weight: 1 + random.IntN(170)})
				entries = append(entries, segment.FindEntry(uint32(termID)))
			}
		}
		query.Clauses = append(query.Clauses, clause)
	}
	return query, entries
}

// summingSink adds up the scores of each document, so that a repeated candidate is an error.
type summingSink struct {
	minScore int
	scores   []int
}

func (s *summingSink) GetMinScore() int { return s.minScore }

func (s *summingSink) AddCandidates(documents, scores []int32) {
	for i, document := range documents {
		s.scores[document] += max(1, int(scores[i]))
	}
}

func checkRandomQuery(t *testing.T, random *rand.Rand, segment *Segment, model []modelDocument, minClauseCount int) {
	query, entries := generateQuery(random, segment)
	for len(query.Clauses) < minClauseCount {
		more, moreEntries := generateQuery(random, segment)
		query.Clauses, entries = append(query.Clauses, more.Clauses...), append(entries, moreEntries...)
	}
	expected := make([]int, len(model))
	for document := range model {
		expected[document] = query.ComputeScore(func(term string) uint8 { return model[document][term[0]] })
	}
	evaluator := NewEvaluator(query)
	defer evaluator.Close()
	require.GreaterOrEqual(t, evaluator.ComputeBound(entries), slices.Max(expected))
	requireScores := func(operation string, actual []int, isIncluded func(document int) bool) {
		for document, score := range actual {
			if expectedScore := expected[document] * toInt(isIncluded(document)); score != expectedScore {
				t.Fatalf("%s: document=%d score=%d expected=%d query=%#v", operation, document, score, expectedScore, query)
			}
		}
	}
	for _, minScore := range []int{0, random.IntN(1 + slices.Max(expected)), slices.Max(expected)} {
		sink := summingSink{minScore, make([]int, len(model))}
		evaluator.CollectCandidates(segment, entries, &sink)
		requireScores("CollectCandidates", sink.scores, func(document int) bool { return expected[document] >= minScore })
	}

	documents, sink := generateDocuments[int32](random, len(model)), summingSink{scores: make([]int, len(model))}
	scored, matches := make(Bitmap, len(segment.live)), make(Bitmap, len(segment.live))
	addDocuments(scored, documents)
	sink.AddCandidates(evaluator.ScoreDocuments(segment, entries, documents))
	requireScores("ScoreDocuments", sink.scores, scored.Contains)
	evaluator.FindMatches(segment, entries, matches)
	for document, score := range expected {
		if matches.Contains(document) != (score > 0) {
			t.Fatalf("FindMatches: document=%d score=%d query=%#v", document, score, query)
		}
	}
}

func TestEvaluatorEqualsExhaustiveScoring(t *testing.T) {
	defer func() { kernels = selectKernels() }()
	for _, set := range append(slices.Clone(instructionSets), instructionSet{"portable", true, portableKernels}) {
		t.Run(set.name, func(t *testing.T) {
			if !set.isSupported {
				t.Skipf("the processor lacks %s", set.name)
			}
			kernels = set.kernels
			random, pool := rand.New(rand.NewPCG(4, 4)), newTestPool(t, 1<<30, 0)
			for _, documentCount := range []int{1, 40, 700, 5000, MaxDocuments} {
				model := generateModel(random, documentCount)
				segment := buildSegment(t, pool, model, 0)
				for range min(600, 6_000_000/documentCount) {
					checkRandomQuery(t, random, segment, model, 0)
				}
				for range 6 {
					checkRandomQuery(t, random, segment, model, 3*maxLeadCount)
				}
			}
		})
	}
}

func TestBuffersStayWithinTheirEstimate(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	model := generateModel(random, MaxDocuments)
	segment := buildSegment(t, newTestPool(t, 1<<30, 0), model, 0)
	// The pool may return any evaluator, which has then served other queries.
	for range 100 {
		query, entries := generateQuery(random, segment)
		e := NewEvaluator(query)
		e.CollectCandidates(segment, entries, &summingSink{scores: make([]int, len(model))})
		a, b := e.candidates, e.alternativeCandidates
		size := 4*(cap(a.documents)+cap(a.scores)+cap(b.documents)+cap(b.scores)+cap(e.bestScores)) +
			2*(cap(a.buffer)+cap(a.impacts)) + 8*(cap(e.passedBitmap)+cap(e.clauseBitmap))
		require.Same(t, a.listBuffers, b.listBuffers)
		require.LessOrEqual(t, size, EstimateEvaluatorBytes(textquery.Query{Prefix: "a"}, MaxDocuments, MaxDocuments))
		e.Close()
	}
}
