// Package textschema validates the text settings of a schema, and derives from them what indexes and queries need.
package textschema

import (
	"cmp"
	"fmt"
	"sync"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/textindex/analyzer"
	"github.com/lagbound/lagbound/internal/index/textindex/bm25"
	"github.com/lagbound/lagbound/internal/index/textindex/textcomponent"
)

// analyzers maps a name to its *analyzer.Analyzer, so that a process has one stem cache for each language.
var analyzers sync.Map

// getAnalyzer takes a record.TextSettings.Analyzer.
func getAnalyzer(name string) (*analyzer.Analyzer, error) {
	if shared, isCached := analyzers.Load(name); isCached {
		return shared.(*analyzer.Analyzer), nil
	}
	created, err := analyzer.New(cmp.Or(name, analyzer.FormatName("", analyzer.Version1)))
	if err != nil {
		return nil, err
	}
	shared, _ := analyzers.LoadOrStore(name, created)
	return shared.(*analyzer.Analyzer), nil
}

// SetSettings replaces the language and the synonyms. An empty language selects no stemming. PlanIndex and
// CheckSynonyms must follow.
func SetSettings(schema *record.Schema, language string, synonyms [][]string) error {
	if err := analyzer.CheckLanguage(language); err != nil {
		return err
	}
	schema.Text.Language, schema.Text.Synonyms = language, nil
	if len(synonyms) > 0 {
		schema.Text.Synonyms = synonyms
	}
	return nil
}

// FieldOptions holds the keys of a text field's declaration. A nil member selects its default.
type FieldOptions struct{ Weight, MeanLength *float64 }

// SetFieldOptions validates and replaces the options of a text field.
// PlanIndex must follow.
func SetFieldOptions(field *record.Field, options FieldOptions) error {
	if field.LogicalType != record.Text {
		return fmt.Errorf("field %q has type %s, but only a text field takes weight and mean_length",
			field.Name, field.GetTypeName())
	}
	weight := *cmp.Or(options.Weight, new(float64(bm25.DefaultFieldWeight)))
	meanLength := *cmp.Or(options.MeanLength, new(float64(bm25.DefaultMeanLength)))
	if _, err := bm25.NewField(weight, meanLength); err != nil {
		return fmt.Errorf("field %q: %w", field.Name, err)
	}
	// A default is stored as 0, so that declaring it explicitly starts no build.
	field.Weight, field.MeanLength = 0, 0
	if weight != bm25.DefaultFieldWeight {
		field.Weight = weight
	}
	if meanLength != bm25.DefaultMeanLength {
		field.MeanLength = meanLength
	}
	return nil
}

// GetFieldParameters returns the weight and the mean length of a text field, with the defaults applied.
func GetFieldParameters(field record.Field) (weight, meanLength float64) {
	return cmp.Or(field.Weight, bm25.DefaultFieldWeight), cmp.Or(field.MeanLength, bm25.DefaultMeanLength)
}

// NewKind returns the analyzer and the fields of textIndex. It fails if this release does not know the analyzer.
func NewKind(textIndex *record.TextIndex) (kind textcomponent.Kind, err error) {
	if kind.Analyzer, err = getAnalyzer(textIndex.Analyzer); err != nil {
		return kind, err
	}
	kind.Omitted = textIndex.Omitted
	for _, field := range textIndex.Fields {
		parameters, err := bm25.NewField(GetFieldParameters(field))
		if err != nil {
			return kind, fmt.Errorf("field %q: %w", field.Name, err)
		}
		kind.Fields = append(kind.Fields, textcomponent.Field{ID: field.ID, Parameters: parameters})
	}
	return kind, nil
}

// CountPostings returns the postings that textIndex has for the values of record.TextPart in parts.
func CountPostings(textIndex *record.TextIndex, parts []record.Fields) (count int, _ error) {
	kind, err := NewKind(textIndex)
	if err != nil {
		return 0, err
	}
	batch := bm25.NewBatch(kind.Analyzer, kind.ListParameters())
	for _, part := range parts {
		batch.Reset()
		count += batch.AddDocument(kind.AppendTexts(nil, part))
	}
	return count, nil
}
