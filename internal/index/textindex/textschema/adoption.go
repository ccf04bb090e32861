package textschema

import (
	"cmp"
	"fmt"
	"slices"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/textindex/analyzer"
)

// AdoptSettings gives schema the language, synonyms and field options of message, and returns the names of those that
// it lacked. It keeps those that message lacks, and fails if both have one and they differ.
// PlanIndex and CheckSynonyms must follow.
func AdoptSettings(schema *record.Schema, message *lagboundv1.Schema) (adoptedNames []string, _ error) {
	requested := &record.Schema{Fields: slices.Clone(schema.Fields)}
	for i := range requested.Fields {
		requested.Fields[i].Weight, requested.Fields[i].MeanLength = 0, 0
	}
	if err := ParseSchema(requested, message); err != nil {
		return nil, err
	}
	if _, err := getAnalyzer(formatName(message.GetTextIndexLanguage(), analyzer.Version1)); err != nil {
		return nil, fmt.Errorf("text_index_language: %w", err)
	}
	language, synonyms := schema.Text.Language, schema.Text.Synonyms
	if other := requested.Text.Language; other != "" && other != language {
		if language != "" {
			return nil, fmt.Errorf("the language is %q, but the cluster exists already with %q", other, language)
		}
		language, adoptedNames = other, append(adoptedNames, "the language")
	}
	if other := requested.Text.Synonyms; len(other) > 0 && !slices.EqualFunc(other, synonyms, slices.Equal) {
		if len(synonyms) > 0 {
			return nil, fmt.Errorf("the %d groups of synonyms differ from the %d with which the cluster exists already",
				len(other), len(synonyms))
		}
		synonyms, adoptedNames = other, append(adoptedNames, "the synonyms")
	}
	for i, other := range requested.Fields {
		field := &schema.Fields[i]
		if cmp.Or(other.Weight, other.MeanLength) == 0 || other == *field {
			continue
		}
		if cmp.Or(field.Weight, field.MeanLength) != 0 {
			return nil, fmt.Errorf("field %q has %s, but the cluster exists already with %s",
				field.Name, formatOptions(other), formatOptions(*field))
		}
		*field, adoptedNames = other, append(adoptedNames, fmt.Sprintf("the weight and mean_length of %q", field.Name))
	}
	if len(adoptedNames) == 0 {
		return nil, nil
	}
	return adoptedNames, SetSettings(schema, language, synonyms)
}

// ListMissingSettings is AdoptSettings without a change of schema.
func ListMissingSettings(schema *record.Schema, message *lagboundv1.Schema) ([]string, error) {
	copied := *schema
	copied.Fields = slices.Clone(schema.Fields)
	return AdoptSettings(&copied, message)
}

func formatOptions(field record.Field) string {
	weight, meanLength := GetFieldParameters(field)
	return fmt.Sprintf("the weight %v and the mean_length %v", weight, meanLength)
}
