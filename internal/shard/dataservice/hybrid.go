package dataservice

import (
	"context"
	"math"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/textindex/textcomponent"
	"github.com/lagbound/lagbound/internal/index/vectorindex"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

// editCheck follows the vector scan of a hybrid search. An edit between its text scan and that one can move a row from
// the ranking that has yet to be scanned into the other, so that neither proposes it.
type editCheck struct {
	*Service
	index   *index.Index
	vectors *vectorindex.Index
	search  index.SearchRequest
	text    *peerpb.TextRanking
	// keys is peerpb.SearchResponse.EditedKeys.
	keys []byte
}

// findEditedKeys sets keys. candidates is the result of the vector scan, which began at vectorStart.
func (c *editCheck) findEditedKeys(ctx context.Context, vectorStart index.EditPosition, candidates []index.Candidate) error {
	textStart := index.EditPosition{LogID: c.text.GetStart().GetLogId(), EditCount: c.text.GetStart().GetEditCount()}
	edits, err := c.index.ListEdits(ctx, c.search.Scope, textStart)
	if err == nil && !edits.IsComplete {
		// Another replica has scanned the text, or the edits since then are too many.
		limit := int(min(c.text.GetLimit(), peerpb.MaxCandidateCount))
		if err = c.addTextMatches(ctx, c.search.Scope, limit); err == nil {
			edits, err = c.index.ListEdits(ctx, c.search.Scope, vectorStart)
		}
	}
	if err != nil || len(edits.Keys) == 0 {
		return err
	}
	condition := record.Condition{Field: record.KeyField, HasIn: true, In: make([]record.Value, len(edits.Keys))}
	for i, key := range edits.Keys {
		condition.In[i] = record.NewKeyValue(key)
	}
	edited := c.search.Scope
	edited.Filter, edited.Restrictions, edited.Profile = record.Filter{condition}, nil, nil
	if err := c.addTextMatches(ctx, edited, len(edits.Keys)); err != nil {
		return err
	}
	if err := c.addNeighbors(ctx, edited, len(edits.Keys), candidates); err != nil {
		return err
	}
	// These may have moved between the last two scans.
	repeated, err := c.index.ListEdits(ctx, edited, edits.End)
	if !repeated.IsComplete {
		repeated = edits
	}
	for _, key := range repeated.Keys {
		c.keys = append(c.keys, key[:]...)
	}
	return err
}

// addTextMatches adds those of the best limit rows of scope that reach the text ranking.
func (c *editCheck) addTextMatches(ctx context.Context, scope index.Scope, limit int) error {
	hits, err := c.searchText(ctx, c.index, c.text.GetText(), textcomponent.SearchRequest{Scope: scope, Limit: limit})
	for _, hit := range hits {
		if hit.Score >= c.text.GetMinScore() {
			c.keys = append(c.keys, hit.Key[:]...)
		}
	}
	return err
}

// addNeighbors adds those of the rowCount rows of scope that are as near as candidates.
func (c *editCheck) addNeighbors(ctx context.Context, scope index.Scope, rowCount int, candidates []index.Candidate) error {
	maxDistance := float32(math.Inf(1))
	if len(candidates) >= max(1, c.search.Limit) {
		maxDistance = candidates[len(candidates)-1].Distance
	}
	neighbors, err := c.vectors.Search(ctx, index.SearchRequest{
		Scope: scope, Embedding: c.search.Embedding, Limit: rowCount, Exact: c.search.Exact, IsExhaustive: !c.search.Exact,
		MaxDistance: c.search.MaxDistance,
	})
	for _, neighbor := range neighbors {
		if neighbor.Distance <= maxDistance {
			c.keys = append(c.keys, neighbor.Key[:]...)
		}
	}
	return err
}

// searchHybrid is searchIndex, and also returns peerpb.SearchResponse.EditedKeys unless text is nil.
func (s *Service) searchHybrid(
	ctx context.Context, current *index.Index, vectors *vectorindex.Index, search index.SearchRequest, text *peerpb.TextRanking,
) (candidates []index.Candidate, editedKeys []byte, err error) {
	if text == nil {
		candidates, err = s.searchIndex(ctx, vectors, search)
		return candidates, nil, err
	}
	start, err := current.GetEditPosition()
	if err != nil {
		return nil, nil, err
	}
	if candidates, err = s.searchIndex(ctx, vectors, search); err != nil {
		return nil, nil, err
	}
	check := editCheck{Service: s, index: current, vectors: vectors, search: search, text: text}
	err = check.findEditedKeys(ctx, start, candidates)
	return candidates, check.keys, err
}
