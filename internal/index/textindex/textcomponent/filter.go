package textcomponent

import (
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/rowtable"
	"github.com/lagbound/lagbound/internal/index/textindex"
	"github.com/lagbound/lagbound/internal/index/textindex/textquery"
)

// filter is a rowtable.Restriction.
type filter struct {
	index *textindex.Index
	query textquery.Query
}

// NewFilter returns the restriction of any read to the rows whose text matches query. It is valid for as long as
// the caller uses the component.
func (c *Component) NewFilter(query textquery.Query) rowtable.Restriction {
	return filter{c.index, query}
}

func (f filter) EstimateScratchBytes() int { return f.index.EstimateFilterBytes(f.query) }

func (f filter) OpenReader() (rowtable.RestrictionReader, error) {
	reader, err := f.index.OpenReader(f.query)
	if err != nil {
		return nil, err
	}
	return reader, nil
}

// NewPresenceTest returns the test, under the lock, whether a row has a text in the field id. It returns nil if the
// component has no such test.
func (c *Component) NewPresenceTest(id record.FieldID) func(row uint32) bool {
	index := slices.IndexFunc(c.kind.Fields, func(field Field) bool { return field.ID == id })
	if index < 0 || c.GetKind().Omitted.Contains(id) {
		return nil
	}
	return func(row uint32) bool { return c.index.HasField(row, index) }
}
