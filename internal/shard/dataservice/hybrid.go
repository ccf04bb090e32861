package dataservice

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/textindex/textcomponent"
	"github.com/lagbound/lagbound/internal/index/vectorindex"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

const (
	// editedKeysPerStep bounds the memory of the condition that selects edited rows.
	editedKeysPerStep = 8192
	// maxHybridScanCount bounds the vector scans of one call whose edits the log has lost.
	maxHybridScanCount = 3
)

// editCheck follows the vector scan of a hybrid search. An edit between its text scan and that one can move a row from
// the ranking that has yet to be scanned into the other, so that neither proposes it.
type editCheck struct {
	// searchVectors and searchText scan index.
	searchVectors func(context.Context, index.SearchRequest) ([]index.Candidate, error)
	searchText    func(context.Context, textcomponent.SearchRequest) ([]textcomponent.Hit, error)
	index         *index.Index
	search        index.SearchRequest
	text          *peerpb.TextRanking
	// keys is peerpb.SearchResponse.EditedKeys.
	keys []byte
}

// scanVectors returns the result of search, and sets keys.
func (c *editCheck) scanVectors(ctx context.Context) ([]index.Candidate, error) {
	for range maxHybridScanCount {
		start, err := c.index.GetEditPosition()
		if err != nil {
			return nil, err
		}
		candidates, err := c.searchVectors(ctx, c.search)
		if err != nil {
			return nil, err
		}
		c.keys = c.keys[:0]
		edits, err := c.listEdits(ctx, start)
		if err != nil {
			return nil, err
		}
		for keys := range slices.Chunk(edits.Keys, editedKeysPerStep) {
			if err := c.addEditedKeys(ctx, index.Edits{Keys: keys, End: edits.End}, candidates); err != nil {
				return nil, err
			}
		}
		if edits.IsComplete {
			return candidates, nil
		}
	}
	return nil, apierror.NewOverloaded(time.Second,
		"each of %d vector scans of a hybrid search has overlapped more edits than this node's log holds", maxHybridScanCount)
}

// listEdits returns the edits since a text scan or the start of the vector scan, whichever is earlier.
func (c *editCheck) listEdits(ctx context.Context, vectorStart index.EditPosition) (index.Edits, error) {
	textStart := index.EditPosition{LogID: c.text.GetStart().GetLogId(), EditCount: c.text.GetStart().GetEditCount()}
	edits, err := c.index.ListEdits(ctx, c.search.Scope, textStart)
	if err == nil && !edits.IsComplete {
		// Another replica has scanned the text, or the edits since then are too many.
		limit := int(min(c.text.GetLimit(), peerpb.MaxCandidateCount))
		if err = c.addTextMatches(ctx, c.search.Scope, limit); err == nil {
			edits, err = c.index.ListEdits(ctx, c.search.Scope, vectorStart)
		}
	}
	return edits, err
}

// addEditedKeys adds those of edits that reach a ranking. candidates is the result of the vector scan.
func (c *editCheck) addEditedKeys(ctx context.Context, edits index.Edits, candidates []index.Candidate) error {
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
	hits, err := c.searchText(ctx, textcomponent.SearchRequest{Scope: scope, Limit: limit})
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
	neighbors, err := c.searchVectors(ctx, index.SearchRequest{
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
	check := editCheck{
		searchVectors: func(ctx context.Context, search index.SearchRequest) ([]index.Candidate, error) {
			return s.searchIndex(ctx, vectors, search)
		},
		searchText: func(ctx context.Context, search textcomponent.SearchRequest) ([]textcomponent.Hit, error) {
			return s.searchText(ctx, current, text.GetText(), search)
		},
		index: current, search: search, text: text,
	}
	candidates, err = check.scanVectors(ctx)
	return candidates, check.keys, err
}
