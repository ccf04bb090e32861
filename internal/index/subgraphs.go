package index

import (
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
)

// SubgraphKeyword selects the rows of a subgraph.
type SubgraphKeyword struct {
	Field record.FieldID
	Value record.Value
}

// subgraph is a second index of the rows with one keyword. Its searches use no cells, and it has no checkpoint.
type subgraph struct {
	SubgraphKeyword
	index *Index
}

// AddSubgraphs must precede the first Apply. A subgraph makes a search for its keyword an unfiltered one, but
// links and stores each of its rows twice, so no node adds any. journal/cells.md compares them with cells.
func (x *Index) AddSubgraphs(keywords []SubgraphKeyword) error {
	for _, keyword := range keywords {
		child, err := New(x.config)
		if err != nil {
			return err
		}
		child.isSubgraph = true
		x.subgraphs = append(x.subgraphs, subgraph{keyword, child})
	}
	return nil
}

// applyToSubgraphs follows the application of changes to x.
func (x *Index) applyToSubgraphs(changes []Change) error {
	for _, s := range x.subgraphs {
		var selected []Change
		for _, change := range changes {
			wasMember := s.index.table.FindRow(change.Key) != noRow
			isMember := !change.Deleted && change.Fields.Get(s.Field).Compare(s.Value) == 0
			switch {
			case isMember && !wasMember && !change.EmbeddingChanged:
				change.Embedding, change.EmbeddingChanged = x.decodeEmbedding(change.Key), true
			case wasMember && !isMember:
				change = Change{Key: change.Key, Deleted: true}
			case !isMember:
				continue
			}
			selected = append(selected, change)
		}
		if err := s.index.Apply(selected); err != nil {
			return err
		}
	}
	return nil
}

func (x *Index) decodeEmbedding(key record.Key) record.Embedding {
	slot := x.links.getSlot(x.table.FindRow(key))
	if slot == noSlot {
		return nil
	}
	values := make([]float32, x.config.Schema.Dimensions)
	x.graph.GetCodes().DecodeSlot(slot, values)
	return record.Embedding{}.AppendValues(values)
}

// selectIndex returns a subgraph that holds every match of filter, or x.
func (x *Index) selectIndex(filter record.Filter) *Index {
	for _, s := range x.subgraphs {
		if slices.ContainsFunc(filter, func(c record.Condition) bool {
			return c.Field == s.Field && len(c.In) == 1 && c.In[0].Compare(s.Value) == 0
		}) {
			return s.index
		}
	}
	return x
}
