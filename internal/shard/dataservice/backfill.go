package dataservice

import (
	"context"
	"slices"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/builder"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/shard"
)

// BackfillServer implements peerpb.BackfillServer.
type BackfillServer struct {
	peerpb.UnimplementedBackfillServer
	service *Service
}

// NewBackfillServer returns a server for the index of service.
func NewBackfillServer(service *Service) *BackfillServer { return &BackfillServer{service: service} }

// GetProgress implements peerpb.BackfillServer.
func (b *BackfillServer) GetProgress(context.Context, *peerpb.GetProgressRequest) (*peerpb.GetProgressResponse, error) {
	var status builder.FieldStatus
	hasUnindexedReplicas := false
	if data := b.service.data.Load(); data != nil {
		// This check comes first, because the end of a rebuild may suspend a component.
		hasUnindexedReplicas = slices.ContainsFunc(data.Replicas.List(), func(replica *shard.Replica) bool {
			return replica.GetIndexStatus().Rebuilding
		})
		status = data.Builder.GetFieldStatus()
	}
	response := &peerpb.GetProgressResponse{
		SchemaVersion: status.SchemaVersion, Fraction: status.Fraction, BlockedReason: status.BlockedReason,
		// During a repeated backfill, admission would give the memory of a ready field to other writes.
		CompleteFields: uint64(status.Complete &^ status.Unsaved), UnsavedFields: uint64(status.Complete & status.Unsaved),
		HasUnindexedReplicas: hasUnindexedReplicas,
		HasUnsavedComponents: status.HasUnsavedComponents(), EmbeddingDrops: b.service.listEmbeddingDrops(),
	}
	for _, id := range status.CompleteComponents {
		response.CompleteComponents = append(response.CompleteComponents, uint32(id))
	}
	return response, nil
}

// EstimateField implements peerpb.BackfillServer.
func (b *BackfillServer) EstimateField(
	_ context.Context, request *peerpb.EstimateFieldRequest,
) (*peerpb.EstimateFieldResponse, error) {
	data := b.service.data.Load()
	if data == nil {
		return nil, apierror.From(builder.ErrNotLoaded, apierror.Unavailable)
	}
	var requiredBytes, availableBytes int64
	var err error
	if request.GetIsText() {
		requiredBytes, availableBytes, err = data.Builder.EstimateTextIndex(request.GetTextAnalyzer())
	} else {
		field := record.Field{ID: record.FieldID(request.GetFieldId()), Type: record.FieldType(request.GetFieldType())}
		requiredBytes, availableBytes, err = data.Builder.EstimateField(field)
	}
	if err != nil {
		return nil, apierror.From(err, apierror.Unavailable)
	}
	return &peerpb.EstimateFieldResponse{RequiredBytes: requiredBytes, AvailableBytes: availableBytes}, nil
}
