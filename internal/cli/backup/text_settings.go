package backup

import (
	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// TextSettings holds the text settings of the cluster that was backed up.
type TextSettings struct {
	Language string     `json:"language,omitempty"`
	Synonyms [][]string `json:"synonyms,omitempty"`
	// Fields has the options of each text field, by its name.
	Fields map[string]TextField `json:"fields,omitempty"`
}

// TextIndex describes the analyzer of the text index that answered, like the schema's fields with the same names.
type TextIndex struct {
	TextAnalyzerVersion uint32  `json:"text_analyzer_version,omitempty"`
	TextIndexLanguage   *string `json:"text_index_language,omitempty"`
}

func newTextIndex(schema *lagboundv1.Schema) TextIndex {
	if schema == nil {
		return TextIndex{}
	}
	return TextIndex{schema.TextAnalyzerVersion, schema.TextIndexLanguage}
}

// TextField holds the options of one text field.
type TextField struct {
	Weight     *float64 `json:"weight,omitempty"`
	MeanLength *float64 `json:"mean_length,omitempty"`
}

// newTextSettings returns nil for a cluster without text fields and settings.
func newTextSettings(status *lagboundv1.StatusResponse) *TextSettings {
	message := status.GetSchema().GetText()
	settings := &TextSettings{Language: message.GetLanguage(), Fields: map[string]TextField{}}
	for _, group := range message.GetSynonyms() {
		settings.Synonyms = append(settings.Synonyms, group.GetPhrases())
	}
	for _, index := range status.GetIndexes() {
		if index.Weight != nil || index.MeanLength != nil {
			settings.Fields[index.GetField()] = TextField{index.Weight, index.MeanLength}
		}
	}
	if message == nil && len(settings.Fields) == 0 {
		return nil
	}
	return settings
}

// addTo sets the text settings and field options of schema. s may be nil.
func (s *TextSettings) addTo(schema *lagboundv1.Schema) {
	if s == nil {
		return
	}
	schema.Text, schema.FieldOptions = &lagboundv1.TextSettings{Language: s.Language}, map[string]*lagboundv1.FieldOptions{}
	for _, phrases := range s.Synonyms {
		schema.Text.Synonyms = append(schema.Text.Synonyms, &lagboundv1.SynonymGroup{Phrases: phrases})
	}
	for name, field := range s.Fields {
		schema.FieldOptions[name] = &lagboundv1.FieldOptions{Weight: field.Weight, MeanLength: field.MeanLength}
	}
}

// getField returns no options for a field of another type. s may be nil.
func (s *TextSettings) getField(name string) TextField {
	if s == nil {
		return TextField{}
	}
	return s.Fields[name]
}
