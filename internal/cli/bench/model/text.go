package model

import "github.com/lagbound/lagbound/internal/cli/workload"

// The parameters of BM25F, as docs/guides/text-search.md states them.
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
