// Package textquery defines a resolved text query: the terms and integer weights that a coordinator sends to the
// nodes, and stores in a cursor. Query.ComputeScore is the definition of a match and of its score.
package textquery

import (
	"encoding/binary"
	"fmt"

	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/index/textindex/analyzer"
	"github.com/lagbound/lagbound/internal/index/textindex/bm25"
)

const (
	// MaxShortClauses bounds the terms of a suggestion and of a synonym, and the clauses that the previous release takes.
	MaxShortClauses = 32
	// MaxTerms bounds the terms of all alternatives together.
	MaxTerms = 1024
	// MaxScore bounds the score of a valid query. A float32 holds every score exactly.
	MaxScore = 1 << 24
)

// ComputeMaxWeight bounds the weight of an alternative in a query of clauseCount clauses, so that it stays within
// MaxScore. It is bm25.MaxTermWeight for up to 128 clauses.
func ComputeMaxWeight(clauseCount int) int {
	return min(bm25.MaxTermWeight, MaxScore/bm25.MaxImpact/max(1, clauseCount))
}

// Term is an analyzed term with a positive weight.
type Term struct {
	Text   string
	Weight int
}

// Alternative matches a document that has all its terms, and scores the sum of their weights times their impacts.
// Its weights add up to at most ComputeMaxWeight.
type Alternative []Term

// Clause stands for one typed term, with its synonyms, corrections and completions. It matches if any alternative
// does, and scores as the best of them.
type Clause []Alternative

// Query scores the sum of its clauses. Without clauses it matches nothing.
type Query struct {
	Clauses []Clause
	// RequiresAll makes a match need every clause instead of one.
	RequiresAll bool
	// Prefix, unless it is empty, makes each word that begins with it an alternative of the last clause, also one that is
	// newer than the query. It is not part of the encoding.
	Prefix string
}

// GetCompletionWeight returns the weight of a word that only Prefix matches. q must have a clause.
func (q Query) GetCompletionWeight() int {
	weight := ComputeMaxWeight(len(q.Clauses))
	for _, alternative := range q.Clauses[len(q.Clauses)-1] {
		if len(alternative) == 1 {
			weight = min(weight, alternative[0].Weight)
		}
	}
	return weight
}

// ComputeScore returns the score of a document, or 0 if it does not match. getImpact returns 0 for an absent term.
func (q Query) ComputeScore(getImpact func(term string) uint8) int {
	return q.ComputePrefixScore(getImpact, 0)
}

// ComputePrefixScore is ComputeScore for a document whose words that begin with Prefix have at most completionImpact.
func (q Query) ComputePrefixScore(getImpact func(term string) uint8, completionImpact uint8) (score int) {
	for i, clause := range q.Clauses {
		clauseScore := 0
		if i == len(q.Clauses)-1 && completionImpact > 0 {
			clauseScore = q.GetCompletionWeight() * int(completionImpact)
		}
		for _, alternative := range clause {
			clauseScore = max(clauseScore, alternative.computeScore(getImpact))
		}
		if clauseScore == 0 && q.RequiresAll {
			return 0
		}
		score += clauseScore
	}
	return score
}

func (a Alternative) computeScore(getImpact func(term string) uint8) (score int) {
	for _, term := range a {
		impact := getImpact(term.Text)
		if impact == 0 {
			return 0
		}
		score += term.Weight * int(impact)
	}
	return score
}

// CollectInitials returns the first bytes of the terms of a valid query.
func (q Query) CollectInitials() (initials analyzer.Initials) {
	if q.Prefix != "" {
		initials.AddTerm(q.Prefix)
	}
	for _, clause := range q.Clauses {
		for _, alternative := range clause {
			for _, term := range alternative {
				initials.AddTerm(term.Text)
			}
		}
	}
	return initials
}

// CountTerms returns the number of terms in all alternatives.
func (q Query) CountTerms() (termCount int) {
	for _, clause := range q.Clauses {
		for _, alternative := range clause {
			termCount += len(alternative)
		}
	}
	return termCount
}

// Validate checks the limits on which the index's arithmetic depends.
func (q Query) Validate() error {
	if q.CountTerms() > MaxTerms {
		return fmt.Errorf("text query has %d terms, but the limit is %d", q.CountTerms(), MaxTerms)
	}
	for i, clause := range q.Clauses {
		if len(clause) == 0 {
			return fmt.Errorf("clause %d of the text query has no alternative", i)
		}
		for _, alternative := range clause {
			if err := alternative.validate(ComputeMaxWeight(len(q.Clauses))); err != nil {
				return fmt.Errorf("clause %d of the text query: %w", i, err)
			}
		}
	}
	return nil
}

func (a Alternative) validate(maxWeight int) error {
	totalWeight := 0
	for _, term := range a {
		if term.Text == "" || len(term.Text) > analyzer.MaxTermBytes {
			return fmt.Errorf("a term has %d bytes, but must have 1 to %d", len(term.Text), analyzer.MaxTermBytes)
		}
		if term.Weight < 1 || term.Weight > bm25.MaxTermWeight {
			return fmt.Errorf("term %q has weight %d, but must have 1 to %d", term.Text, term.Weight, bm25.MaxTermWeight)
		}
		totalWeight += term.Weight
	}
	if totalWeight < 1 || totalWeight > maxWeight {
		return fmt.Errorf("an alternative has total weight %d, but must have 1 to %d", totalWeight, maxWeight)
	}
	return nil
}

// AppendEncoding appends the input of Decode to buffer.
func (q Query) AppendEncoding(buffer []byte) []byte {
	buffer = binary.AppendUvarint(wire.AppendBool(buffer, q.RequiresAll), uint64(len(q.Clauses)))
	for _, clause := range q.Clauses {
		buffer = binary.AppendUvarint(buffer, uint64(len(clause)))
		for _, alternative := range clause {
			buffer = binary.AppendUvarint(buffer, uint64(len(alternative)))
			for _, term := range alternative {
				buffer = binary.AppendUvarint(wire.AppendBytes(buffer, term.Text), uint64(term.Weight))
			}
		}
	}
	return buffer
}

// Decode returns a valid query, or an error.
func Decode(encoding []byte) (Query, error) {
	decoder := wire.NewDecoder(encoding)
	// The limit on all counts together bounds what a malformed encoding can allocate.
	remainingCount := 3 * MaxTerms
	readCount := func() int {
		count := decoder.ReadUvarint()
		if count > uint64(remainingCount) {
			decoder.Fail()
			return 0
		}
		remainingCount -= int(count)
		return int(count)
	}
	query := Query{RequiresAll: decoder.ReadBool()}
	for range readCount() {
		clause := make(Clause, readCount())
		for i := range clause {
			for range readCount() {
				clause[i] = append(clause[i], Term{Text: string(decoder.ReadBytes()), Weight: int(decoder.ReadUvarint())})
			}
		}
		query.Clauses = append(query.Clauses, clause)
	}
	if err := decoder.Finish(); err != nil {
		return Query{}, fmt.Errorf("decode text query: %w", err)
	}
	return query, query.Validate()
}
