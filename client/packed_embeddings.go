package client

import (
	"maps"

	"google.golang.org/protobuf/reflect/protoreflect"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/vector"
)

// packEmbeddings returns an equivalent of operation that has as float16 the embeddings that lose nothing by it.
// It needs no schema, which could be outdated, and does not modify operation.
func packEmbeddings(operation *lagboundv1.Operation) *lagboundv1.Operation {
	if len(operation.GetFloat16Embeddings()) > 0 {
		return operation
	}
	packed := operation
	pack := func(name string, values []float32) bool {
		encoded := vector.EncodeExactFloat16(values)
		if encoded == nil {
			return false
		}
		if packed == operation {
			packed = copyShallow(operation)
			packed.Embeddings, packed.Float16Embeddings = maps.Clone(operation.Embeddings), map[string][]byte{}
		}
		packed.Float16Embeddings[name] = encoded
		return true
	}
	if pack(lagboundv1.DefaultEmbeddingName, operation.GetEmbedding()) {
		packed.Embedding = nil
	}
	for name, embedding := range operation.GetEmbeddings() {
		// The cluster must refuse the default's name in Embeddings.
		if name != lagboundv1.DefaultEmbeddingName && pack(name, embedding.GetValues()) {
			delete(packed.Embeddings, name)
		}
	}
	return packed
}

func copyShallow(operation *lagboundv1.Operation) *lagboundv1.Operation {
	result := &lagboundv1.Operation{}
	source, target := operation.ProtoReflect(), result.ProtoReflect()
	source.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		target.Set(field, value)
		return true
	})
	target.SetUnknown(source.GetUnknown())
	return result
}
