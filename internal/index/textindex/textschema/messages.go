package textschema

import (
	"fmt"
	"maps"
	"slices"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
)

// ListSynonyms returns the argument of SetSettings. message may be nil.
func ListSynonyms(message *lagboundv1.TextSettings) (groups [][]string) {
	for _, group := range message.GetSynonyms() {
		groups = append(groups, group.GetPhrases())
	}
	return groups
}

// ParseSchema gives schema, which has the fields of message, the text settings and field options of message.
func ParseSchema(schema *record.Schema, message *lagboundv1.Schema) error {
	for _, name := range slices.Sorted(maps.Keys(message.GetFieldOptions())) {
		field, isDeclared := schema.FindField(name)
		if !isDeclared {
			return fmt.Errorf("field_options has %.100q, which is not in the schema", name)
		}
		options := message.GetFieldOptions()[name]
		if options == nil || options.Weight == nil && options.MeanLength == nil {
			continue
		}
		if err := SetFieldOptions(&schema.Fields[field.ID], FieldOptions{options.Weight, options.MeanLength}); err != nil {
			return err
		}
	}
	if err := SetSettings(schema, message.GetText().GetLanguage(), ListSynonyms(message.GetText())); err != nil {
		return fmt.Errorf("text: %w", err)
	}
	return nil
}

// DescribeSettings returns nil if schema has no language and no synonyms.
func DescribeSettings(schema *record.Schema) *lagboundv1.TextSettings {
	if schema.Text.Language == "" && len(schema.Text.Synonyms) == 0 {
		return nil
	}
	message := &lagboundv1.TextSettings{Language: schema.Text.Language}
	for _, phrases := range schema.Text.Synonyms {
		message.Synonyms = append(message.Synonyms, &lagboundv1.SynonymGroup{Phrases: phrases})
	}
	return message
}

// DescribeFieldOptions returns the options of the fields that do not have the default ones, by name.
func DescribeFieldOptions(schema *record.Schema) map[string]*lagboundv1.FieldOptions {
	described := map[string]*lagboundv1.FieldOptions{}
	for _, field := range schema.Fields {
		if field.Weight != 0 || field.MeanLength != 0 {
			weight, meanLength := GetFieldParameters(field)
			described[field.Name] = &lagboundv1.FieldOptions{Weight: &weight, MeanLength: &meanLength}
		}
	}
	return described
}
