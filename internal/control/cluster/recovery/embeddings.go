package recovery

import (
	"fmt"
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
)

// repeatLostEmbeddingChanges gives schema the drops that the survivors' shards have committed, and declares the
// embeddings whose values they hold although schema never had them. It returns the names of those. Their metric is
// unknown, so it is l2, which accepts every value.
func repeatLostEmbeddingChanges(
	schema *record.Schema, types map[uint32]uint32, drops []record.DroppedEmbeddings,
) (names []string) {
	stored, loggedDropCount := record.ListCollectedEmbeddings(types)
	knownSerial, newest := schema.LastEmbeddingSerial, schema.GetDroppedEmbeddings()
	for _, dropped := range drops {
		if dropped.Count > newest.Count {
			newest = dropped
		}
	}
	hasLostDrop := max(newest.Count, loggedDropCount) > schema.DropCount
	for _, embedding := range schema.ListEmbeddings() {
		if newest.Contains(embedding.PartID) {
			schema.DropEmbedding(embedding)
		}
	}
	schema.LastEmbeddingSerial = max(knownSerial, newest.LastSerial)
	for _, embedding := range stored {
		serial := embedding.PartID.GetSerialNumber()
		if serial <= knownSerial || newest.Contains(embedding.PartID) {
			continue
		}
		schema.LastEmbeddingSerial = max(schema.LastEmbeddingSerial, serial)
		embedding.Name, embedding.Metric = fmt.Sprint(recoveredEmbeddingPrefix, serial), vector.L2
		for _, exists := schema.FindEmbedding(embedding.Name); exists; _, exists = schema.FindEmbedding(embedding.Name) {
			embedding.Name += "_"
		}
		// Only a lost drop that no surviving shard has committed can exceed the limit.
		schema.Embeddings, names = append(slices.Clip(schema.Embeddings), embedding), append(names, embedding.Name)
	}
	if hasLostDrop {
		// Every shard then replaces its set, also by one that lacks a drop which was only logged.
		schema.DropCount = max(newest.Count, loggedDropCount, schema.DropCount) + 1
	}
	if hasLostDrop || len(names) > 0 {
		schema.Version++
	}
	return names
}
