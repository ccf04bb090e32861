package dataservice

import (
	"bytes"
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// addChangedEmbeddings lists the embeddings in the Parts of change, and with withValues adds their values.
func addChangedEmbeddings(logged *peerpb.LoggedChange, change *store.Change, withValues bool) {
	for id, value := range change.Parts.All() {
		if !id.IsEmbedding() {
			continue
		}
		if logged.ChangedEmbeddingParts = append(logged.ChangedEmbeddingParts, uint32(id)); withValues {
			logged.Parts = record.Parts(logged.Parts).Append(id, value)
		}
	}
}

// addDefaultEmbedding adds the stored default embedding to a change of only other embeddings, because consumers take
// its absence from such a change for its removal. If a later change has replaced it, that change follows in the feed.
func addDefaultEmbedding(view *store.View, logged *peerpb.LoggedChange, id record.PartID) error {
	isLogged := id == record.EmbeddingPart && logged.EmbeddingChanged ||
		slices.Contains(logged.ChangedEmbeddingParts, uint32(id))
	if isLogged || !logged.EmbeddingChanged && len(logged.ChangedEmbeddingParts) == 0 {
		return nil
	}
	value, err := view.GetPart(record.NewKey(string(logged.Id)), id)
	if id == record.EmbeddingPart {
		logged.Embedding = bytes.Clone(value)
	} else {
		// The coordinator only iterates over the parts, so their order does not matter.
		logged.Parts = record.Parts(logged.Parts).Append(id, value)
	}
	return err
}
