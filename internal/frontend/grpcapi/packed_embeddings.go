package grpcapi

import (
	"fmt"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
)

// float16ValuesField is the value of an entry of Operation.float16_embeddings, which unpackEmbeddings doubles in size.
const float16ValuesField = "lagbound.v1.Operation.Float16EmbeddingsEntry.value"

// unpackEmbeddings moves operation.Float16Embeddings to the members that the service reads.
func unpackEmbeddings(operation *lagboundv1.Operation) error {
	for name, encoded := range operation.Float16Embeddings {
		values, err := record.UnpackEmbedding(vector.Float16, encoded)
		if err != nil {
			return fmt.Errorf("float16_embeddings.%.64s %w", name, err)
		}
		_, isNamed := operation.Embeddings[name]
		switch isDefault := name == lagboundv1.DefaultEmbeddingName; {
		case isNamed || isDefault && len(operation.Embedding) > 0:
			return fmt.Errorf("embedding %.64q is set both as float32 and in float16_embeddings, expected one form", name)
		case isDefault:
			operation.Embedding = values
		case operation.Embeddings == nil:
			operation.Embeddings = map[string]*lagboundv1.Embedding{name: {Values: values}}
		default:
			operation.Embeddings[name] = &lagboundv1.Embedding{Values: values}
		}
	}
	operation.Float16Embeddings = nil
	return nil
}
