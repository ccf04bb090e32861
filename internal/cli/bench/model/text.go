package model

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

// The parameters of BM25F, as docs/text-search.md states them.
const bm25K1, bm25B, maxImpact = 1.2, 0.75, 255

// TextField holds the declared parameters of a text field.
type TextField struct{ Weight, MeanLength float64 }

func (f TextField) computeFrequency(words []workload.Word, word workload.Word) (frequency float64) {
	for _, other := range words {
		if other == word {
			frequency += f.Weight / (1 - bm25B + bm25B*float64(len(words))/f.MeanLength)
		}
	}
	return frequency
}

// TextScorer computes the part of a one-word search's score that depends on the listing.
type TextScorer struct{ Title, Description TextField }

func (s TextScorer) computeImpact(text *workload.Text, word workload.Word) float64 {
	frequency := s.Title.computeFrequency(text.Title, word) + s.Description.computeFrequency(text.Description, word)
	return maxImpact * frequency / (bm25K1 + frequency)
}

// TextAnswer is what a text search must find.
type TextAnswer struct {
	MatchCount uint64
	// impacts has the best Request.Limit impacts of the first word, in descending order.
	impacts []float64
}

func (a *TextAnswer) addImpacts(limit int, impacts ...float64) {
	for _, impact := range impacts {
		if len(a.impacts) < limit || impact > a.impacts[limit-1] {
			index, _ := slices.BinarySearchFunc(a.impacts, impact, func(a, b float64) int { return cmp.Compare(b, a) })
			a.impacts = slices.Insert(a.impacts, index, impact)[:min(limit, len(a.impacts)+1)]
		}
	}
}

// FindTextAnswers evaluates requests, which have a Text, on every listing. No write may be in flight.
func (m *Model) FindTextAnswers(ctx context.Context, scorer TextScorer, requests []*Request) ([]TextAnswer, error) {
	requestsByWord := map[workload.Word][]int{}
	for i, request := range requests {
		for _, word := range request.Text.Words {
			requestsByWord[word] = append(requestsByWord[word], i)
		}
	}
	parts := make([][]TextAnswer, runtime.GOMAXPROCS(0))
	concurrent.RunParallel(len(parts), func(worker int) {
		var text workload.Text
		var candidates []int
		parts[worker] = make([]TextAnswer, len(requests))
		for slot := uint32(worker); slot < m.slotCount.Load() && ctx.Err() == nil; slot += uint32(len(parts)) {
			listing, exists := m.GetListing(slot)
			if !exists {
				continue
			}
			m.generator.FillText(&text, listing)
			candidates = candidates[:0]
			for _, words := range [...][]workload.Word{text.Title, text.Description} {
				for _, word := range words {
					candidates = append(candidates, requestsByWord[word]...)
				}
			}
			slices.Sort(candidates)
			fields := m.generator.ComputeFields(listing)
			for _, i := range slices.Compact(candidates) {
				if request, answer := requests[i], &parts[worker][i]; request.Text.Matches(&text) && request.Filter.Matches(fields) {
					answer.MatchCount++
					answer.addImpacts(request.Limit, scorer.computeImpact(&text, request.Text.Words[0]))
				}
			}
		}
	})
	for _, part := range parts[1:] {
		for i, answer := range part {
			parts[0][i].MatchCount += answer.MatchCount
			parts[0][i].addImpacts(requests[i].Limit, answer.impacts...)
		}
	}
	return parts[0], ctx.Err()
}

// CheckTextAnswer checks the count of a search, and that one for a single word has the best matches. Several words
// have weights that the model does not know.
func (m *Model) CheckTextAnswer(
	scorer TextScorer, request *Request, expected TextAnswer, response *lagboundv1.SearchResponse,
) error {
	query, records := request.Text.ToProto().GetQuery(), response.GetRecords()
	if response.GetCount() != expected.MatchCount || len(records) != len(expected.impacts) {
		return fmt.Errorf("wrong text matches: %q has the count %d and %d records; expected %d and %d",
			query, response.GetCount(), len(records), expected.MatchCount, len(expected.impacts))
	}
	for i := 0; i < len(records) && len(request.Text.Words) == 1; i++ {
		identity, _ := workload.ParseID(records[i].GetId())
		listing, _ := m.GetListing(identity.Slot)
		text := m.generator.ComputeText(listing)
		// The index rounds an impact to an integer, and its fixed-point arithmetic adds a little.
		if impact := scorer.computeImpact(&text, request.Text.Words[0]); impact < expected.impacts[i]-1.1 {
			return fmt.Errorf("wrong text ranking: record %d for %q is %s, with the impact %.1f; expected %.1f",
				i, query, records[i].GetId(), impact, expected.impacts[i])
		}
	}
	return nil
}
