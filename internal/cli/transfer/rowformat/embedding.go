package rowformat

import (
	"fmt"
	"strings"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
)

// embeddingPrefix precedes the name of a named embedding in that of its column.
const embeddingPrefix = "embeddings."

// listEmbeddingColumns returns the columns of the named embeddings of schema.
func listEmbeddingColumns(schema *record.Schema) (columns []column) {
	for embedding := range schema.AllEmbeddings {
		if embedding.Name != record.DefaultEmbeddingName {
			columns = append(columns, column{role: embeddingRole, name: embeddingPrefix + embedding.Name})
		}
	}
	return columns
}

// getEmbeddingName takes a column with embeddingRole.
func (c column) getEmbeddingName() string {
	if name, isNamed := strings.CutPrefix(c.name, embeddingPrefix); isNamed {
		return name
	}
	return record.DefaultEmbeddingName
}

// isNamedEmbedding reports whether a put keeps the stored value of c unless its row has a null.
func (c column) isNamedEmbedding() bool {
	return c.role == embeddingRole && strings.HasPrefix(c.name, embeddingPrefix)
}

// setEmbedding removes the embedding of destination if values is empty.
func (b *rowBuilder) setEmbedding(destination column, values []float32) {
	if !destination.isNamedEmbedding() {
		b.operation.Embedding, b.operation.ClearEmbedding = values, len(values) == 0
		return
	}
	if b.operation.Embeddings == nil {
		b.operation.Embeddings = map[string]*lagboundv1.Embedding{}
	}
	b.operation.Embeddings[destination.getEmbeddingName()] = &lagboundv1.Embedding{Values: values}
}

// checkEmbeddings fails if a table with the columns of schema would drop an embedding of source.
func checkEmbeddings(schema *record.Schema, source *lagboundv1.Record) error {
	for name := range source.GetEmbeddings() {
		if _, found := schema.FindEmbedding(name); !found {
			return fmt.Errorf("embedding %q of record %q has no column, because the schema changed: restart the export",
				name, source.GetId())
		}
	}
	return nil
}
