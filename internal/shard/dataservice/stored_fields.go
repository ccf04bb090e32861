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
	err := b.service.config.Store.WithView(func(view *store.View) error {
		return view.ScanFields(func(fields record.Fields) error {
			fields.CollectTypes(types)
			return ctx.Err()
		})
	})
	if err != nil {
		return nil, apierror.From(err, apierror.Unavailable)
	}
	return &peerpb.ListStoredFieldsResponse{FieldTypes: types}, nil
}
