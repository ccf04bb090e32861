package index

import (
	"errors"
	"fmt"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/component"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
	"github.com/lagbound/lagbound/internal/index/textindex"
	"github.com/lagbound/lagbound/internal/index/textindex/textcomponent"
	"github.com/lagbound/lagbound/internal/index/textindex/textschema"
)

var errTextFieldRemoval = errors.New("a dropped field is being removed from the text index on this node; " +
	"counts and facets with a text wait for that, and searches and queries do not")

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

// EstimateTextIndex returns the memory of another text index with growth times the postings of the one which answers
// reads, and what is free for it. That includes the memory of an unfinished one, which it replaces.
func (x *Index) EstimateTextIndex(schema *record.Schema, growth float64) (requiredBytes, availableBytes int64, err error) {
	limits := x.GetStats().Limits
	fieldCount := 0
	for _, textIndex := range schema.ListTextIndexes() {
		fieldCount = max(fieldCount, len(textIndex.Fields))
	}
	err = x.rows.RunShortRead(func() error {
		fixedBytes := textindex.EstimateFixedBytes(x.config.Budget.Limit(), x.table.GetRowLimit(), fieldCount)
		requiredBytes = fixedBytes
		for _, m := range x.listCurrentMembers() {
			if m.PartID != record.TextPart {
				continue
			}
			footprint := m.GetFootprint()
			size := footprint.EstimateArrayBytes(x.table.GetRowLimit(), 0) + footprint.ValueBytes + footprint.RebuildBytes -
				footprint.FreeValueBytes
			if schema.Text.Index != nil && m.ID == schema.Text.Index.ID {
				requiredBytes = max(requiredBytes, size+int64((growth-1)*float64(footprint.LiveValueBytes)))
			} else {
				limits.KeywordBytesAvailable += size
			}
		}
		return nil
	})
	if schema.Text.Index == nil {
		return requiredBytes, limits.GetBackfillRoom(), err
	}
	return requiredBytes, limits.GetReplacementRoom(), err
}

// ListOutdatedKeys makes the text index of schema omit its dropped fields. It returns the keys of up to limit rows that
// still have one of those, which FillRows removes. It is a writer method.
func (x *Index) ListOutdatedKeys(schema *record.Schema, limit int) (keys []record.Key, err error) {
	textIndex := schema.Text.Index
	if textIndex == nil || textIndex.Omitted == 0 {
		return nil, nil
	}
	for _, m := range x.listCurrentMembers() {
		if text, ok := m.Component.(*textcomponent.Component); ok && m.ID == textIndex.ID {
			text.OmitFields(textIndex.Omitted)
			return text.ListOutdatedKeys(limit)
		}
	}
	return nil, nil
}

// CheckTextMatches returns an error while the text index of schema may match a row by a dropped field. Only a reader that
// checks each match against its record can then use it.
func (x *Index) CheckTextMatches(schema *record.Schema) error {
	textIndex := schema.Text.Index
	if textIndex == nil || textIndex.Omitted == 0 {
		return nil
	}
	return x.UseText(textIndex.ID, func(text *textcomponent.Component) error {
		if !text.HasRemoved(textIndex.Omitted) {
			return errTextFieldRemoval
		}
		return nil
	})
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
