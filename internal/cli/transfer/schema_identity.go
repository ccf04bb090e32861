package transfer

import (
	"context"
	"fmt"
	"maps"
	"slices"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// SchemaIdentity says what the names in a transfer refer to. A field is never undeclared, but an embedding
// that is dropped and added again keeps only its name.
type SchemaIdentity struct {
	ClusterID string
	// Embeddings is from the same status as the transfer's schema. It is nil if the node reports none.
	Embeddings *lagboundv1.BackupEmbeddings
	// FetchEmbeddings returns the current value of Embeddings. It is required unless that is nil.
	FetchEmbeddings func(context.Context) (*lagboundv1.BackupEmbeddings, error)
}

// fetchNewestEmbeddings returns s.Embeddings, unless the cluster reports a newer schema.
func (s *SchemaIdentity) fetchNewestEmbeddings(ctx context.Context) (*lagboundv1.BackupEmbeddings, error) {
	if s.Embeddings == nil {
		return nil, nil
	}
	current, err := s.FetchEmbeddings(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the schema again: %w", err)
	}
	if current.GetSchemaVersion() <= s.Embeddings.SchemaVersion {
		return s.Embeddings, nil
	}
	return current, nil
}

// findDroppedEmbedding returns a name in serials that current does not declare with that serial number.
func findDroppedEmbedding(serials map[string]uint32, current *lagboundv1.BackupEmbeddings) (name string, isFound bool) {
	if current == nil {
		return "", false
	}
	for _, name := range slices.Sorted(maps.Keys(serials)) {
		if serial, isDeclared := current.Serials[name]; !isDeclared || serial != serials[name] {
			return name, true
		}
	}
	return "", false
}

// countUnusedSerials returns a number that each drop of an embedding raises, and that nothing else changes.
func countUnusedSerials(embeddings *lagboundv1.BackupEmbeddings) int {
	return int(embeddings.GetLastSerial()) + 1 - len(embeddings.GetSerials())
}
