package workload

import "github.com/lagbound/lagbound/internal/base/vector"

// float16Dataset has the embeddings that a cluster with the element type float16 returns.
type float16Dataset struct{ Dataset }

// RoundToFloat16 returns dataset with rounded embeddings, and the same queries.
func RoundToFloat16(dataset Dataset) Dataset { return float16Dataset{dataset} }

func (d float16Dataset) fillEmbedding(embedding []float32, listing Listing, number uint64, source stream) {
	var encoded [2 * vector.MaxDimensions]byte
	d.Dataset.fillEmbedding(embedding, listing, number, source)
	vector.DecodeFloat16(embedding[:0], vector.AppendFloat16(encoded[:0], embedding))
}
