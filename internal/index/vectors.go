package index

import (
	"context"
	"fmt"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/component"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
	"github.com/lagbound/lagbound/internal/index/vectorindex"
	"github.com/lagbound/lagbound/internal/index/vectorindex/hnsw"
)

// SearchRequest is the argument of Search.
type SearchRequest = vectorindex.SearchRequest

// Candidate is a result of Search.
type Candidate = vectorindex.Candidate

// Grouping limits the candidates that share a value.
type Grouping = vectorindex.Grouping

// UseVectors is UseComponent for the index of an embedding.
func (x *Index) UseVectors(id component.ID, read func(*vectorindex.Index) error) error {
	return x.UseComponent(id, func(found component.Component) error {
		vectors, ok := found.(*vectorindex.Index)
		if !ok {
			return fmt.Errorf("index component %d has type %T, expected a vector index", id, found)
		}
		return read(vectors)
	})
}

// CountVectors returns the number of distinct values of the embedding id.
func (x *Index) CountVectors(id record.PartID) (count int, err error) {
	err = x.UseVectors(component.ID(id), func(vectors *vectorindex.Index) error {
		return x.rows.RunShortRead(func() error {
			count = vectors.CountVectors()
			return nil
		})
	})
	return count, err
}

// embeddingColumn implements fieldindex.PartColumn.
type embeddingColumn struct {
	*vectorindex.Index
	member *member
}

func (c embeddingColumn) IsDropped() bool { return c.member.isDropped.Load() }

// findPartColumn returns nil unless the embedding or text field of condition has a complete index.
func (x *Index) findPartColumn(condition *record.Condition) fieldindex.PartColumn {
	if condition.Field == record.TextPresenceField {
		return x.findTextColumn(condition.GetTextFieldID())
	}
	id := condition.GetPartID()
	for _, m := range x.listCurrentMembers() {
		if vectors, ok := m.Component.(*vectorindex.Index); ok && m.PartID == id && !m.isPending.Load() {
			return embeddingColumn{Index: vectors, member: m}
		}
	}
	return nil
}

// Search is vectorindex.Index.Search for the default embedding.
func (x *Index) Search(ctx context.Context, request SearchRequest) (candidates []Candidate, err error) {
	err = x.UseVectors(DefaultEmbeddingID, func(vectors *vectorindex.Index) (err error) {
		candidates, err = vectors.Search(ctx, request)
		return err
	})
	return candidates, err
}

// VisitHints is vectorindex.Index.VisitHints for the part that FindHintedPart returns for each change of the running
// batch, from start up to end. Only Overlap.AfterPrepare may call it.
func (x *Index) VisitHints(start, end int, visit func(changeIndex int, hint hnsw.Hint)) {
	for start < end {
		partID, runEnd := findHintedRun(x.batch.changes[:end], start)
		// An embedding without an index has no hints.
		_ = x.UseVectors(component.ID(partID), func(vectors *vectorindex.Index) error {
			vectors.VisitHints(x.batch.writeNumbers, start, runEnd, visit)
			return nil
		})
		start = runEnd
	}
}

// findHintedRun returns the end of the changes from start on that have the same hinted part, or none.
func findHintedRun(changes []Change, start int) (partID record.PartID, end int) {
	isKnown := false
	for end = start; end < len(changes); end++ {
		if id, exists := changes[end].FindHintedPart(); exists && isKnown && id != partID {
			break
		} else if exists {
			partID, isKnown = id, true
		}
	}
	return partID, end
}
