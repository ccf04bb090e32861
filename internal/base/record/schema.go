package record

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/lagbound/lagbound/internal/base/vector"
)

// FieldID identifies a field in stored data. A field is never undeclared, so its ID is also its index in
// Schema.Fields and in a FieldSet. An embedding, which can be dropped, has a PartID instead.
type FieldID uint16

// FieldType is the physical type of a field's values. Its values are stored on disk.
type FieldType uint8

const (
	// Null marks a field that a patch clears. No field is declared with it.
	Null FieldType = 0
	// Int64 is a signed 64-bit integer.
	Int64 FieldType = 1
	// Keyword is a UTF-8 string, compared bytewise.
	Keyword FieldType = 2
	// KeywordList is a sequence of up to MaxListLength keywords. It has no order to sort by.
	KeywordList FieldType = 3
)

func (t FieldType) String() string {
	return [...]string{Null: "null", Int64: "int64", Keyword: "keyword", KeywordList: "keyword_list"}[t]
}

// Field is one declared field.
type Field struct {
	ID   FieldID   `json:"id"`
	Name string    `json:"name"`
	Type FieldType `json:"type"`
	// LogicalType is empty if the field is declared with the name of Type.
	LogicalType LogicalType `json:"logical_type,omitempty"`
	// Weight and MeanLength are the parameters of BM25F for a Text field. 0 stands for the default.
	Weight     float64 `json:"weight,omitempty"`
	MeanLength float64 `json:"mean_length,omitempty"`
}

// GetTypeName returns the type with which the field is declared.
func (f Field) GetTypeName() string { return cmp.Or(string(f.LogicalType), f.Type.String()) }

// Schema describes every record of a cluster. It is immutable once shared. A copy is modified by replacing its
// slices, maps and pointers, apart from Fields.
type Schema struct {
	// Dimensions and Metric are those of the EmbeddingPart, or 0 if that is not declared. Embeddings has the others.
	Dimensions int             `json:"dimensions"`
	Metric     vector.Metric   `json:"metric"`
	Embeddings []EmbeddingSpec `json:"embeddings,omitempty"`
	// LastEmbeddingSerial is the highest serial number of an embedding's PartID, and DropCount the number of
	// embeddings that were ever dropped.
	LastEmbeddingSerial uint32 `json:"last_embedding_serial,omitempty"`
	DropCount           uint64 `json:"drop_count,omitempty"`
	// DroppedEmbeddingNames has the names of the last few, apart from those that were added again.
	DroppedEmbeddingNames []string `json:"dropped_embedding_names,omitempty"`
	// Fields[i].ID is i.
	Fields []Field `json:"fields"`
	// Building holds the fields whose index is unfinished, and Dropped those without
	// one. Both kinds are stored like the others, but cannot be queried.
	Building FieldSet `json:"building,omitempty"`
	Dropped  FieldSet `json:"dropped,omitempty"`
	// AddCounts has the number of times that a field's index was added again after a drop. From it, a node learns that it
	// has missed both, and so that admission has not kept the field's values within its memory.
	AddCounts map[FieldID]uint32 `json:"add_counts,omitempty"`
	// BuildingComponents holds the indexes of parts that the nodes are filling, and that no read uses yet.
	BuildingComponents []ComponentID `json:"building_components,omitempty"`
	Text               TextSettings  `json:"text,omitzero"`
	// Version rises with each change.
	Version uint64 `json:"version,omitempty"`
}

// DefaultFieldTypes declares the fields of a cluster without a schema file.
var DefaultFieldTypes = map[string]string{
	"seller": "keyword", "category": "keyword", "price": "int64", "expires_at": "int64",
}

var namePattern = regexp.MustCompile(`^[\pL_][\pL\pN_.-]*$`)

// validateName checks the name of a field or an embedding, as noun says.
func validateName(noun, name string) error {
	if !namePattern.MatchString(name) || utf8.RuneCountInString(name) > 64 {
		return fmt.Errorf("%s name %.100q is invalid: expected a letter or _, then up to 63 letters, digits, _, . or -",
			noun, name)
	}
	return nil
}

// NewSchema validates its arguments and assigns field IDs in name order.
// fieldTypes maps each name to "keyword", "keyword_list" or "int64".
func NewSchema(dimensions int, metric vector.Metric, fieldTypes map[string]string) (*Schema, error) {
	if dimensions < 1 || dimensions > MaxDimensions {
		return nil, fmt.Errorf("dimensions is %d, expected 1 to %d", dimensions, MaxDimensions)
	}
	schema := &Schema{Dimensions: dimensions, Metric: metric}
	if err := schema.AddFields(fieldTypes); err != nil {
		return nil, err
	}
	return schema, nil
}

// AddFields declares fields in name order.
func (s *Schema) AddFields(fieldTypes map[string]string) error {
	for _, name := range slices.Sorted(maps.Keys(fieldTypes)) {
		if err := s.AddField(name, fieldTypes[name]); err != nil {
			return err
		}
	}
	return nil
}

// AddField declares a field under the next ID.
func (s *Schema) AddField(name, typeName string) error {
	index := slices.Index(ListTypeNames(), typeName)
	if index < 0 {
		return fmt.Errorf("field %.100q has type %.16q, expected one of: %s", name, typeName, strings.Join(ListTypeNames(), ", "))
	}
	field := declarableTypes[index]
	field.ID, field.Name = FieldID(len(s.Fields)), name
	if err := validateName("field", name); err != nil {
		return err
	}
	if _, exists := s.FindField(name); exists {
		return fmt.Errorf("field %q is already declared", name)
	}
	if len(s.Fields) == MaxFieldCount {
		return fmt.Errorf("field %q exceeds the limit of %d fields", name, MaxFieldCount)
	}
	s.Fields = append(s.Fields, field)
	return nil
}

// FindField returns the field called name.
func (s *Schema) FindField(name string) (Field, bool) {
	for _, field := range s.Fields {
		if field.Name == name {
			return field, true
		}
	}
	return Field{}, false
}

// ComputeMaxFieldsBytes returns an upper bound on the encoded Fields of a record.
func (s *Schema) ComputeMaxFieldsBytes() int {
	const headerBytes, int64Bytes = 4, 10
	size := 0
	for _, field := range s.Fields {
		switch field.Type {
		case KeywordList:
			return MaxFieldsBytes
		case Keyword:
			size += headerBytes + MaxKeywordBytes
		default:
			size += headerBytes + int64Bytes
		}
	}
	return size
}
