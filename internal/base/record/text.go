package record

import "slices"

// TextSettings holds what applies to all text fields. A change replaces its slices and pointers, which copies of the
// schema share.
type TextSettings struct {
	// Language is the declared language, and Analyzer the name of its rules. An empty Analyzer is version 1 without a
	// language.
	Language string `json:"language,omitempty"`
	Analyzer string `json:"analyzer,omitempty"`
	// Synonyms lists groups of phrases that stand for each other in a query.
	Synonyms [][]string `json:"synonyms,omitempty"`
	// Index answers reads. NextIndex is being built, and then replaces it. Either may be nil.
	Index     *TextIndex `json:"index,omitempty"`
	NextIndex *TextIndex `json:"next_index,omitempty"`
	// IndexCount is the number of text indexes that the schema has ever had.
	IndexCount uint32 `json:"index_count,omitempty"`
}

// TextIndex has the parameters with which an index of the text fields is built. It is immutable.
type TextIndex struct {
	ID ComponentID `json:"id"`
	// Analyzer is TextSettings.Analyzer.
	Analyzer string  `json:"analyzer,omitempty"`
	Fields   []Field `json:"fields"`
	// Omitted has those of Fields that were dropped since the build. The nodes remove them from the index in place, which
	// needs no memory for a second one. It is the only member that differs between values with the same ID, and only grows.
	Omitted FieldSet `json:"omitted,omitempty"`
}

// ListFields returns Fields without Omitted. t may be nil.
func (t *TextIndex) ListFields() []Field {
	if t == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(t.Fields), func(field Field) bool { return t.Omitted.Contains(field.ID) })
}

// HasField reports whether the field id is in ListFields. t may be nil.
func (t *TextIndex) HasField(id FieldID) bool {
	return t != nil && !t.Omitted.Contains(id) && CollectFieldIDs(t.Fields).Contains(id)
}

func (t *TextIndex) hasParametersOf(other *TextIndex) bool {
	return t != nil && t.Analyzer == other.Analyzer && slices.Equal(t.ListFields(), other.Fields)
}

// GetTextReplacement returns NextIndex if Index answers reads meanwhile, and otherwise nil.
func (s *Schema) GetTextReplacement() *TextIndex {
	if s.Text.Index == nil {
		return nil
	}
	return s.Text.NextIndex
}

// HasDroppedTextFields reports whether the text index still answers for a field in Dropped.
func (s *Schema) HasDroppedTextFields() bool {
	return CollectFieldIDs(s.Text.Index.ListFields())&s.Dropped != 0
}

// OmitDroppedTextFields is PlanTextIndex, after it has made the text index omit the fields in Dropped.
func (s *Schema) OmitDroppedTextFields() {
	if s.HasDroppedTextFields() {
		reduced := *s.Text.Index
		reduced.Omitted |= CollectFieldIDs(reduced.Fields) & s.Dropped
		if s.Text.Index = &reduced; len(reduced.ListFields()) == 0 {
			s.Text.Index = nil
		}
	}
	s.PlanTextIndex()
}

// ListTextIndexes returns those of Index and NextIndex that exist.
func (s *Schema) ListTextIndexes() []*TextIndex {
	return slices.DeleteFunc([]*TextIndex{s.Text.Index, s.Text.NextIndex}, func(t *TextIndex) bool { return t == nil })
}

// PlanTextIndex must follow each change of the text fields, of their membership in Dropped, or of the analyzer.
// It sets NextIndex, unless Index already has the declared parameters.
func (s *Schema) PlanTextIndex() {
	declared := &TextIndex{Analyzer: s.Text.Analyzer}
	for _, field := range s.Fields {
		if field.LogicalType == Text && !s.Dropped.Contains(field.ID) {
			declared.Fields = append(declared.Fields, field)
		}
	}
	if s.Text.NextIndex.hasParametersOf(declared) && !s.Text.Index.hasParametersOf(declared) {
		return
	}
	if abandoned := s.Text.NextIndex; abandoned != nil {
		s.Text.NextIndex = nil
		s.CompleteComponent(abandoned.ID)
	}
	if len(declared.Fields) == 0 {
		s.Text.Index = nil
	} else if !s.Text.Index.hasParametersOf(declared) {
		declared.ID = NewComponentID(s.Text.IndexCount, TextFields)
		s.Text.NextIndex, s.Text.IndexCount = declared, s.Text.IndexCount+1
		s.BuildingComponents = append(slices.Clone(s.BuildingComponents), declared.ID)
	}
}

// InitializeTextIndex is PlanTextIndex for the schema of a new cluster, which has no record to index.
func (s *Schema) InitializeTextIndex() {
	if s.PlanTextIndex(); s.Text.NextIndex != nil {
		s.CompleteComponent(s.Text.NextIndex.ID)
	}
}

// completeTextIndex makes NextIndex answer reads, if it is the component id.
func (s *Schema) completeTextIndex(id ComponentID) {
	if next := s.Text.NextIndex; next != nil && next.ID == id {
		s.Text.Index, s.Text.NextIndex = next, nil
	}
}

// TextPresenceField marks a result of NewTextPresenceCondition.
const TextPresenceField FieldID = MaxFieldCount + 9

// NewTextPresenceCondition returns the condition that the text field id is not empty, or unless exists, is absent or
// empty. Filter.Matches needs a record whose TextPart was read.
func NewTextPresenceCondition(id FieldID, exists bool) Condition {
	return Condition{Field: TextPresenceField, HasExists: true, Exists: exists, In: []Value{NewInt64(int64(id))}}
}

// GetTextFieldID returns the field of a condition on TextPresenceField. For a malformed one it returns no field.
func (c *Condition) GetTextFieldID() FieldID {
	if len(c.In) != 1 {
		return MaxFieldCount
	}
	return FieldID(c.In[0].Int64)
}
