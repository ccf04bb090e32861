package record

import (
	"fmt"
	"slices"

	"github.com/lagbound/lagbound/internal/base/vector"
)

// DefaultEmbeddingName names the embedding that records and writes have under the key "embedding".
const DefaultEmbeddingName = "default"

// EmbeddingSpec is one declared embedding.
type EmbeddingSpec struct {
	Name string `json:"name"`
	// PartID also holds the element type.
	PartID     PartID        `json:"part_id"`
	Dimensions int           `json:"dimensions"`
	Metric     vector.Metric `json:"metric"`
}

// NewEmbeddingSpec validates its arguments. Schema.AddEmbedding assigns the serial number of the result's PartID.
func NewEmbeddingSpec(
	name string, dimensions int, metric vector.Metric, elementType vector.ElementType,
) (EmbeddingSpec, error) {
	if err := validateName("embedding", name); err != nil {
		return EmbeddingSpec{}, err
	}
	if dimensions < 1 || dimensions > MaxDimensions {
		return EmbeddingSpec{}, fmt.Errorf("dimensions is %d, expected 1 to %d", dimensions, MaxDimensions)
	}
	kind := Float32Embedding
	if elementType == vector.Float16 {
		kind = Float16Embedding
	}
	return EmbeddingSpec{Name: name, PartID: NewPartID(0, kind), Dimensions: dimensions, Metric: metric}, nil
}

// HasSameParameters reports whether e and other have equal dimensions, metrics and element types.
func (e EmbeddingSpec) HasSameParameters(other EmbeddingSpec) bool {
	return e.Dimensions == other.Dimensions && e.Metric == other.Metric && e.PartID.GetKind() == other.PartID.GetKind()
}

// DescribeParameters returns text such as "768 float32 dimensions with the metric cosine".
func (e EmbeddingSpec) DescribeParameters() string {
	return fmt.Sprintf("%d %s dimensions with the metric %s", e.Dimensions, e.PartID.GetElementType(), e.Metric)
}

// GetValueBytes returns the size of a stored value.
func (e EmbeddingSpec) GetValueBytes() int { return e.Dimensions * e.PartID.GetElementType().GetSize() }

// AllEmbeddings iterates over the declared embeddings, in ascending order of PartID.
func (s *Schema) AllEmbeddings(yield func(EmbeddingSpec) bool) {
	fixed := EmbeddingSpec{Name: DefaultEmbeddingName, PartID: EmbeddingPart, Dimensions: s.Dimensions, Metric: s.Metric}
	if s.Dimensions > 0 && !yield(fixed) {
		return
	}
	for _, embedding := range s.Embeddings {
		if !yield(embedding) {
			return
		}
	}
}

// ListEmbeddings returns the results of AllEmbeddings.
func (s *Schema) ListEmbeddings() []EmbeddingSpec { return slices.Collect(s.AllEmbeddings) }

// FindEmbedding returns the embedding called name.
func (s *Schema) FindEmbedding(name string) (EmbeddingSpec, bool) {
	for embedding := range s.AllEmbeddings {
		if embedding.Name == name {
			return embedding, true
		}
	}
	return EmbeddingSpec{}, false
}

// FindEmbeddingByPart returns the embedding whose values are the part id.
func (s *Schema) FindEmbeddingByPart(id PartID) (EmbeddingSpec, bool) {
	for embedding := range s.AllEmbeddings {
		if embedding.PartID == id {
			return embedding, true
		}
	}
	return EmbeddingSpec{}, false
}

// GetMaxDimensions returns the dimensions of the longest embedding, or 0 if there is none.
func (s *Schema) GetMaxDimensions() (dimensions int) {
	for embedding := range s.AllEmbeddings {
		dimensions = max(dimensions, embedding.Dimensions)
	}
	return dimensions
}

// HasOnlyFixedEmbedding reports whether the embeddings are those that releases before 0.6.0 assume.
func (s *Schema) HasOnlyFixedEmbedding() bool { return s.Dimensions > 0 && len(s.Embeddings) == 0 }

// AddEmbedding declares a result of NewEmbeddingSpec as a part that no record has.
func (s *Schema) AddEmbedding(embedding EmbeddingSpec) (EmbeddingSpec, error) {
	if _, exists := s.FindEmbedding(embedding.Name); exists {
		return embedding, fmt.Errorf("embedding %q is already declared", embedding.Name)
	}
	if len(s.ListEmbeddings()) == MaxEmbeddingCount {
		return embedding, fmt.Errorf("embedding %q exceeds the limit of %d embeddings, including %q; drop one first",
			embedding.Name, MaxEmbeddingCount, DefaultEmbeddingName)
	}
	s.LastEmbeddingSerial++
	embedding.PartID = NewPartID(s.LastEmbeddingSerial, embedding.PartID.GetKind())
	s.Embeddings = append(slices.Clip(s.Embeddings), embedding)
	s.DroppedEmbeddingNames = slices.DeleteFunc(slices.Clone(s.DroppedEmbeddingNames),
		func(name string) bool { return name == embedding.Name })
	return embedding, nil
}

// SetInitialEmbeddings gives a new cluster's empty schema results of NewEmbeddingSpec, with the default one first.
func (s *Schema) SetInitialEmbeddings(embeddings []EmbeddingSpec) error {
	for _, embedding := range embeddings {
		if embedding.Name == DefaultEmbeddingName && embedding.PartID == EmbeddingPart {
			s.Dimensions, s.Metric = embedding.Dimensions, embedding.Metric
		} else if _, err := s.AddEmbedding(embedding); err != nil {
			return err
		}
	}
	return nil
}

// DropEmbedding undeclares one of AllEmbeddings.
func (s *Schema) DropEmbedding(embedding EmbeddingSpec) {
	const maxNameCount = 32
	if embedding.PartID == EmbeddingPart {
		s.Dimensions, s.Metric = 0, 0
	}
	s.Embeddings = slices.DeleteFunc(slices.Clone(s.Embeddings), func(other EmbeddingSpec) bool { return other == embedding })
	names := append(slices.Clip(s.DroppedEmbeddingNames), embedding.Name)
	s.DropCount, s.DroppedEmbeddingNames = s.DropCount+1, names[max(0, len(names)-maxNameCount):]
}
