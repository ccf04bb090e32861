package index

import (
	"fmt"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/component"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
	"github.com/lagbound/lagbound/internal/index/textindex"
	"github.com/lagbound/lagbound/internal/index/textindex/textcomponent"
	"github.com/lagbound/lagbound/internal/index/textindex/textschema"
)

// textKind is a component.Kind that resolves its parameters only in Open, which can report an error.
type textKind struct{ *record.TextIndex }

func (k textKind) Open(environment component.Environment) (component.Component, error) {
	kind, err := textschema.NewKind(k.TextIndex)
	if err != nil {
		return nil, err
	}
	return kind.Open(environment)
}

func appendTextDefinitions(definitions []component.Definition, schema *record.Schema) []component.Definition {
	for _, textIndex := range schema.ListTextIndexes() {
		definitions = append(definitions, component.Definition{
			ID: textIndex.ID, PartID: record.TextPart, Kind: textKind{textIndex}, IsBuilding: textIndex != schema.Text.Index,
		})
	}
	return definitions
}

// EstimateTextIndex returns the memory of another text index that is as large as the one which answers reads, and what
// is free for it. That includes the memory of an unfinished one, which it replaces.
func (x *Index) EstimateTextIndex(schema *record.Schema) (requiredBytes, availableBytes int64, err error) {
	availableBytes = x.GetStats().GetBackfillRoom()
	fieldCount := 0
	for _, textIndex := range schema.ListTextIndexes() {
		fieldCount = max(fieldCount, len(textIndex.Fields))
	}
	err = x.rows.RunShortRead(func() error {
		fixedBytes := textindex.EstimateFixedBytes(x.config.Budget.Limit(), x.table.GetRowLimit(), fieldCount)
		requiredBytes = fixedBytes
		for _, m := range x.listCurrentMembers() {
			if schema.Text.Index != nil && m.ID == schema.Text.Index.ID {
				requiredBytes += m.GetFootprint().LiveValueBytes
			} else if m.PartID == record.TextPart {
				availableBytes += fixedBytes + m.GetFootprint().ValueBytes
			}
		}
		return nil
	})
	return requiredBytes, availableBytes, err
}

// UseText is UseComponent for a text index.
func (x *Index) UseText(id component.ID, read func(*textcomponent.Component) error) error {
	return x.UseComponent(id, func(found component.Component) error {
		text, ok := found.(*textcomponent.Component)
		if !ok {
			return fmt.Errorf("index component %d has type %T, expected a text index", id, found)
		}
		return read(text)
	})
}

// textColumn implements fieldindex.PartColumn.
type textColumn struct {
	hasValue func(row uint32) bool
	member   *member
}

func (c textColumn) HasValue(row uint32) bool { return c.hasValue(row) }
func (c textColumn) IsDropped() bool          { return c.member.isDropped.Load() }

// findTextColumn returns nil unless a complete text index has the field id.
func (x *Index) findTextColumn(id record.FieldID) fieldindex.PartColumn {
	for _, m := range x.listCurrentMembers() {
		if text, ok := m.Component.(*textcomponent.Component); ok && !m.isPending.Load() {
			if hasValue := text.NewPresenceTest(id); hasValue != nil {
				return textColumn{hasValue, m}
			}
		}
	}
	return nil
}
