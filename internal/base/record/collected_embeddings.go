package record

import (
	"maps"
	"slices"
)

// The results of CollectTypes also describe embeddings, under keys above all field IDs.
const (
	// dropCountKey has the highest DroppedEmbeddings.Count.
	dropCountKey = MaxFieldCount
	// A PartID plus firstEmbeddingKey has the dimensions of that embedding.
	firstEmbeddingKey = dropCountKey + 1
)

func (p Parts) collectEmbeddings(types map[uint32]uint32) {
	for id, value := range p.All() {
		if id.IsEmbedding() && len(value) > 0 {
			types[firstEmbeddingKey+uint32(id)] = uint32(len(value) / id.GetElementType().GetSize())
		}
	}
}

// CollectTypes adds the count of d to types.
func (d DroppedEmbeddings) CollectTypes(types map[uint32]uint32) {
	types[dropCountKey] = max(types[dropCountKey], uint32(d.Count))
}

// NeedsCollection reports whether the value of a part could add to types.
func NeedsCollection(id PartID, types map[uint32]uint32) bool {
	return id == TextPart || id.IsEmbedding() && !id.HasFixedSlot() && types[firstEmbeddingKey+uint32(id)] == 0
}

// MergeTypes adds the results of CollectTypes in source to types.
func MergeTypes(types, source map[uint32]uint32) {
	for key, code := range source {
		types[key] = max(types[key], code)
	}
}

// ListCollectedEmbeddings returns the embeddings in types in order of PartID, without names and metrics, and the
// highest count of dropped embeddings.
func ListCollectedEmbeddings(types map[uint32]uint32) (embeddings []EmbeddingSpec, dropCount uint64) {
	for _, key := range slices.Sorted(maps.Keys(types)) {
		if key >= firstEmbeddingKey {
			embeddings = append(embeddings, EmbeddingSpec{PartID: PartID(key - firstEmbeddingKey), Dimensions: int(types[key])})
		}
	}
	return embeddings, uint64(types[dropCountKey])
}
