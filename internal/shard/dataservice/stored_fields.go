package dataservice

import (
	"cmp"
	"context"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// ListStoredFields implements peerpb.BackfillServer.
func (b *BackfillServer) ListStoredFields(
	ctx context.Context, _ *peerpb.ListStoredFieldsRequest,
) (*peerpb.ListStoredFieldsResponse, error) {
	types := map[uint32]uint32{}
	collectTypes := func(_ record.Key, stored *record.Record, _ record.Embedding) (bool, error) {
		stored.Fields.CollectTypes(types)
		stored.Parts.CollectTypes(types)
		return true, ctx.Err()
	}
	isNeeded := func(id record.PartID) bool { return record.NeedsCollection(id, types) }
	response := &peerpb.ListStoredFieldsResponse{FieldTypes: types}
	err := b.service.config.Store.WithView(func(view *store.View) error {
		states, err := view.ListStates()
		for _, state := range states {
			state.LogicalTypes.CollectTypes(types)
			if dropped := state.EmbeddingDrop.Dropped; dropped.Count > 0 {
				response.DroppedEmbeddings = append(response.DroppedEmbeddings, dropped.Append(nil))
			}
		}
		return cmp.Or(err, view.ScanParts(record.FullRange, record.Key{}, isNeeded, collectTypes))
	})
	if err != nil {
		return nil, apierror.From(err, apierror.Unavailable)
	}
	return response, nil
}
