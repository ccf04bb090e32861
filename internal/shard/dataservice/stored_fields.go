package dataservice

import (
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
	err := b.service.config.Store.WithView(func(view *store.View) error {
		return view.ScanParts(record.FullRange, record.Key{}, isTextPart, collectTypes)
	})
	if err != nil {
		return nil, apierror.From(err, apierror.Unavailable)
	}
	return &peerpb.ListStoredFieldsResponse{FieldTypes: types}, nil
}
