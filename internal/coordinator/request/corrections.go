package request

import (
	"context"

	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
)

type correctionsKey struct{}

// WithCorrections passes the corrections of a write's embeddings from its decoder to the service, which has the schema.
func WithCorrections(ctx context.Context, corrections vector.Corrections) context.Context {
	if len(corrections) == 0 {
		return ctx
	}
	return context.WithValue(ctx, correctionsKey{}, corrections)
}

// GetCorrections returns the argument of WithCorrections, or nil.
func GetCorrections(ctx context.Context) vector.Corrections {
	corrections, _ := ctx.Value(correctionsKey{}).(vector.Corrections)
	return corrections
}

// CorrectEmbeddings returns a copy of message with the corrections of the embeddings that schema stores as float16,
// or message itself if there are none.
func CorrectEmbeddings(
	schema *record.Schema, message *lagboundv1.Operation, corrections vector.Corrections,
) *lagboundv1.Operation {
	if len(corrections) == 0 {
		return message
	}
	result := message
	for embedding := range schema.AllEmbeddings {
		values, isDefault := message.GetEmbeddings()[embedding.Name].GetValues(), embedding.Name == record.DefaultEmbeddingName
		if isDefault {
			values = message.GetEmbedding()
		}
		corrected := corrections.Find(values)
		if corrected == nil || embedding.PartID.GetElementType() != vector.Float16 {
			continue
		}
		if result == message {
			result = proto.CloneOf(message)
		}
		if isDefault {
			result.Embedding = corrected
		} else {
			result.Embeddings[embedding.Name].Values = corrected
		}
	}
	return result
}
