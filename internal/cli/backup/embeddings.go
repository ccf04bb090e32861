package backup

import (
	"maps"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// Embeddings are those of the newest schema under which a page was read. Embeddings may be added and dropped during a
// backup, so its parts may also hold values of dropped ones, which a restore omits.
type Embeddings struct {
	SchemaVersion uint64 `json:"schema_version"`
	// Declared includes the one named default.
	Declared map[string]Embedding `json:"declared"`
}

// Embedding is one declared embedding.
type Embedding struct {
	Dimensions  uint32 `json:"dimensions"`
	Metric      string `json:"metric"`
	ElementType string `json:"element_type"`
	// Serial distinguishes the embeddings that have had one name. A part with a lower LastEmbeddingSerial was read
	// before this one was added.
	Serial uint32 `json:"serial"`
}

// adoptEmbeddings replaces the embeddings of m if message is newer. message may be nil.
func (m *Manifest) adoptEmbeddings(message *lagboundv1.BackupEmbeddings) {
	if message == nil || m.Embeddings != nil && m.Embeddings.SchemaVersion >= message.SchemaVersion {
		return
	}
	m.Embeddings = &Embeddings{SchemaVersion: message.SchemaVersion, Declared: map[string]Embedding{}}
	for name, parameters := range message.Declared {
		m.Embeddings.Declared[name] = Embedding{
			parameters.GetDimensions(), parameters.GetMetric(), parameters.GetElementType(), message.Serials[name],
		}
	}
	initial := m.Embeddings.Declared[lagboundv1.DefaultEmbeddingName]
	m.Dimensions, m.Metric = initial.Dimensions, initial.Metric
}

// addTo takes a schema with the dimensions and the metric of the manifest. e may be nil.
func (e *Embeddings) addTo(schema *lagboundv1.Schema) {
	if e == nil {
		return
	}
	schema.NoDefaultEmbedding, schema.Embeddings = true, map[string]*lagboundv1.EmbeddingParameters{}
	for name, embedding := range e.Declared {
		if name == lagboundv1.DefaultEmbeddingName {
			schema.NoDefaultEmbedding, schema.ElementType = false, embedding.ElementType
			continue
		}
		schema.Embeddings[name] = &lagboundv1.EmbeddingParameters{
			Dimensions: embedding.Dimensions, Metric: embedding.Metric, ElementType: embedding.ElementType,
		}
	}
}

// removeDroppedValues takes a record of part. e may be nil.
func (e *Embeddings) removeDroppedValues(message *lagboundv1.Record, part Part) {
	if e == nil {
		return
	}
	isDropped := func(name string, _ *lagboundv1.Embedding) bool {
		embedding, isDeclared := e.Declared[name]
		return !isDeclared || embedding.Serial > part.LastEmbeddingSerial
	}
	if maps.DeleteFunc(message.Embeddings, isDropped); isDropped(lagboundv1.DefaultEmbeddingName, nil) {
		message.Embedding = nil
	}
}
