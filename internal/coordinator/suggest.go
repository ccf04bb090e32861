package coordinator

import (
	"context"
	"slices"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/routing"
	"github.com/lagbound/lagbound/internal/coordinator/request"
	"github.com/lagbound/lagbound/internal/index/textindex/bm25"
	"github.com/lagbound/lagbound/internal/index/textindex/expansion"
	"github.com/lagbound/lagbound/internal/index/textindex/termstats"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

const (
	// suggestionBatchSize bounds the completions that one call tries.
	suggestionBatchSize = peerpb.MaxTextQueryCount
	// A match of a candidate may have other words with the same stems. The request then excludes those, and reads
	// refinedMatchCount further matches.
	refinedMatchCount = 4
	// A match may also be stale, or come from an index without word terms. For up to maxRetriedCandidates candidates, a
	// request then reads retryMatchCount matches.
	maxRetriedCandidates, retryMatchCount = 16, 64
	// runMatchCount bounds the records from which a Japanese or Korean word is completed.
	runMatchCount = 64
)

// Suggest implements lagboundv1.LagboundServer.
func (s Service) Suggest(ctx context.Context, message *lagboundv1.SuggestRequest) (*lagboundv1.SuggestResponse, error) {
	return readUnlessIsolated(ctx, s.Coordinator, (*Coordinator).Suggest, message)
}

// Suggest completes the last word of a text. It returns only suggestions whose words a current record has.
func (c *Coordinator) Suggest(ctx context.Context, message *lagboundv1.SuggestRequest) (*lagboundv1.SuggestResponse, error) {
	ctx = peerpb.WithStartTime(ctx, time.Now())
	session, err := c.startSession()
	if err != nil {
		return nil, err
	}
	defer session.memory.release()
	limit, err := request.ParseSuggest(session.schema, message)
	if err != nil {
		return nil, err
	}
	response := &lagboundv1.SuggestResponse{}
	selection := &request.Selection{Text: &request.TextQuery{Text: message.Prefix}}
	_, err = session.runWithText(ctx, selection, func(ctx context.Context, assignments []routing.Assignment) (err error) {
		kind := session.text.kind
		finder := suggestionFinder{
			session: session, assignments: assignments, words: bm25.NewBatch(kind.Analyzer.RemoveStemming(), kind.ListParameters()),
		}
		response.Suggestions, err = finder.findSuggestions(ctx, message.Prefix, limit)
		return err
	})
	if err != nil {
		return nil, err
	}
	return response, nil
}

// suggestionCandidate is a suggestion with the keys of some records that the indexes match with it.
type suggestionCandidate struct {
	expansion.Suggestion
	keys        []record.Key
	isConfirmed bool
	// isRefined says that Excluded has grown since keys was set, and isRetried that keys has had retryMatchCount matches.
	isRefined, isRetried bool
	// substitute, unless it is empty, is a confirmed suggestion with another word of the same stem.
	substitute string
}

// suggestionFinder confirms the completions that the term statistics propose.
type suggestionFinder struct {
	*session
	assignments []routing.Assignment
	// words splits a record into unstemmed words.
	words        *bm25.Batch
	retriedCount int
}

func (f *suggestionFinder) findSuggestions(ctx context.Context, prefix string, limit int) (texts []string, _ error) {
	suggestions, err := f.text.parser.IterateSuggestions(f.text.statistics, prefix, termstats.MaxCompletions)
	if err != nil {
		return nil, apierror.From(err, apierror.InvalidArgument)
	}
	if completer := f.text.parser.NewRunCompleter(f.text.statistics, prefix); completer != nil {
		if texts, err = f.completeRun(ctx, completer, limit); err != nil || len(texts) > 0 {
			return texts, err
		}
	}
	var batch []*suggestionCandidate
	// The most frequent completions of a single word usually suffice.
	batchSize := min(limit, suggestionBatchSize)
	for suggestion := range suggestions {
		if batch = append(batch, &suggestionCandidate{Suggestion: suggestion}); len(batch) < batchSize {
			continue
		}
		if texts, err = f.appendConfirmed(ctx, texts, batch, limit); err != nil || len(texts) == limit {
			return texts, err
		}
		batch, batchSize = nil, min(4*batchSize, suggestionBatchSize)
	}
	return f.appendConfirmed(ctx, texts, batch, limit)
}

// completeRun takes the suggestions from up to runMatchCount records.
func (f *suggestionFinder) completeRun(ctx context.Context, completer *expansion.RunCompleter, limit int) ([]string, error) {
	candidate := &suggestionCandidate{Suggestion: completer.Suggestion}
	if err := f.findMatches(ctx, []*suggestionCandidate{candidate}, runMatchCount); err != nil {
		return nil, err
	}
	read := baseRead{assignments: f.assignments, ignoresPayload: true, keys: candidate.keys}
	err := f.readRecords(ctx, read, func(_ int, base record.Record, _ *peerpb.StoredRecord) error {
		if f.text.analyzeRecord(f.words, &base); !slices.ContainsFunc(completer.Words, f.lacksWord) {
			completer.AddRecord(f.text.texts)
		}
		return nil
	})
	return completer.ListSuggestions(limit), err
}

// appendConfirmed extends texts to at most limit elements. It reads no record for the candidates beyond that.
func (f *suggestionFinder) appendConfirmed(
	ctx context.Context, texts []string, candidates []*suggestionCandidate, limit int,
) ([]string, error) {
	if err := f.findMatches(ctx, candidates, 1); err != nil {
		return nil, err
	}
	candidates = slices.DeleteFunc(candidates, func(candidate *suggestionCandidate) bool { return len(candidate.keys) == 0 })
	for len(candidates) > 0 && len(texts) < limit {
		group := candidates[:min(len(candidates), limit-len(texts))]
		candidates = candidates[len(group):]
		if err := f.confirmWithRetry(ctx, group); err != nil {
			return nil, err
		}
		for _, candidate := range group {
			text := candidate.substitute
			if candidate.isConfirmed {
				text = candidate.Text
			}
			if text != "" && !slices.Contains(texts, text) {
				texts = append(texts, text)
			}
		}
	}
	return texts, nil
}

// confirmWithRetry ends, because the Excluded of a candidate has a limit on its terms.
func (f *suggestionFinder) confirmWithRetry(ctx context.Context, candidates []*suggestionCandidate) error {
	for len(candidates) > 0 {
		if err := f.confirmCandidates(ctx, candidates); err != nil {
			return err
		}
		var refined, retried []*suggestionCandidate
		for _, candidate := range candidates {
			switch {
			case candidate.isConfirmed || len(candidate.keys) == 0:
			case candidate.isRefined:
				refined = append(refined, candidate)
			case !candidate.isRetried && f.retriedCount < maxRetriedCandidates:
				retried, candidate.isRetried, f.retriedCount = append(retried, candidate), true, f.retriedCount+1
			}
		}
		if err := f.findMatches(ctx, refined, refinedMatchCount); err != nil {
			return err
		}
		if err := f.findMatches(ctx, retried, retryMatchCount); err != nil {
			return err
		}
		candidates = slices.Concat(refined, retried)
	}
	return nil
}

// findMatches sets the keys of each candidate to at most matchCount matches.
func (f *suggestionFinder) findMatches(ctx context.Context, candidates []*suggestionCandidate, matchCount int) error {
	if err := f.text.finishStep(); err != nil || len(candidates) == 0 {
		return err
	}
	queries := make([]*peerpb.TextQuery, len(candidates))
	for i, candidate := range candidates {
		queries[i], candidate.keys, candidate.isRefined = request.NewTextMessage(f.text.componentID, candidate.Query), nil, false
		if len(candidate.Excluded.Clauses) > 0 {
			queries[i].ExcludedQuery = candidate.Excluded.AppendEncoding(nil)
		}
	}
	gather := routing.Gather[[][]byte]{
		Router: f.router, CallTimeout: f.indexTimeout, RetryTimeout: f.retryTimeout,
		NewCall: func(ranges []record.Range) routing.Call[[][]byte] {
			message := &peerpb.FindTextMatchesRequest{
				Scope: newScope(&request.Selection{}, ranges), Queries: queries, Limit: uint32(matchCount),
			}
			return routing.NewCall(routing.FindTextMatchesMethod, message,
				func(response *peerpb.FindTextMatchesResponse) ([][]byte, error) { return response.Keys, nil })
		},
	}
	parts, failures := gather.Run(ctx, f.assignments)
	for _, part := range parts {
		if len(part.Response) != len(candidates) {
			return newMalformedResponseError("text matches")
		}
		for i, keys := range part.Response {
			for ; len(keys) >= record.KeySize && len(candidates[i].keys) < matchCount; keys = keys[record.KeySize:] {
				candidates[i].keys = append(candidates[i].keys, record.Key(keys))
			}
		}
	}
	return f.checkFailures(failures)
}

// iterateWords yields the words of the last analyzed record.
func (f *suggestionFinder) iterateWords(yield func(string) bool) {
	for i := range f.words.GetTermCount() {
		if !yield(string(f.words.GetTerm(i))) {
			return
		}
	}
}

// lacksWord tests the last analyzed record.
func (f *suggestionFinder) lacksWord(word string) bool { return f.words.GetImpact(word) == 0 }

// confirmCandidates reads the records of the candidates' keys, and marks the candidates whose words one of them has.
func (f *suggestionFinder) confirmCandidates(ctx context.Context, candidates []*suggestionCandidate) error {
	read, owners := baseRead{assignments: f.assignments, ignoresPayload: true}, []*suggestionCandidate(nil)
	for _, candidate := range candidates {
		read.keys = append(read.keys, candidate.keys...)
		owners = append(owners, slices.Repeat([]*suggestionCandidate{candidate}, len(candidate.keys))...)
	}
	return f.readRecords(ctx, read, func(index int, base record.Record, _ *peerpb.StoredRecord) error {
		if candidate := owners[index]; !candidate.isConfirmed {
			f.text.analyzeRecord(f.words, &base)
			candidate.isConfirmed = !slices.ContainsFunc(candidate.Words, f.lacksWord)
			if !candidate.isConfirmed && f.text.parser.ExcludeOtherWords(&candidate.Suggestion, f.iterateWords) {
				candidate.isRefined = true
			}
			if statistics := f.text.statistics; candidate.substitute == "" && statistics.HasSampledWords() &&
				!candidate.isConfirmed && !slices.ContainsFunc(candidate.Words[:len(candidate.Words)-1], f.lacksWord) {
				candidate.substitute = f.text.parser.FindSubstitute(statistics, candidate.Suggestion, f.iterateWords)
			}
		}
		return nil
	})
}
