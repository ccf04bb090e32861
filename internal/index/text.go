package index

import (
	"fmt"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/component"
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
		definitions = append(definitions,
			component.Definition{ID: textIndex.ID, PartID: record.TextPart, Kind: textKind{textIndex}})
	}
	return definitions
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
