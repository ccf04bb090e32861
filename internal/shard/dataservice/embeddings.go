package dataservice

import (
	"context"
	"slices"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/builder"
	"github.com/lagbound/lagbound/internal/index/vectorindex"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

var errDroppedEmbedding = apierror.New(apierror.InvalidArgument, apierror.DroppedEmbeddingMessage)

// checkNotDropped keeps a coordinator with an older schema from waiting for an index that no replica will have.
func (s *Service) checkNotDropped(ids ...record.PartID) error {
	schema := s.data.Load().Builder.GetSchema()
	if len(ids) > 0 && schema.DropCount > 0 && slices.ContainsFunc(ids, schema.GetDroppedEmbeddings().Contains) {
		return errDroppedEmbedding
	}
	return nil
}

// useEmbedding calls read with the index of the embedding id.
func (s *Service) useEmbedding(current *index.Index, id record.PartID, read func(*vectorindex.Index) error) error {
	if err := s.checkNotDropped(id); err != nil {
		return err
	}
	return current.UseVectors(record.ComponentID(id), read)
}

// EstimateEmbedding implements peerpb.BackfillServer.
func (b *BackfillServer) EstimateEmbedding(
	_ context.Context, request *peerpb.EstimateEmbeddingRequest,
) (*peerpb.EstimateEmbeddingResponse, error) {
	data := b.service.data.Load()
	if data == nil {
		return nil, apierror.From(builder.ErrNotLoaded, apierror.Unavailable)
	}
	var estimate index.EmbeddingEstimate
	embedding := record.EmbeddingSpec{Dimensions: int(request.GetDimensions()), Metric: vector.Metric(request.GetMetric())}
	err := data.Builder.ReadIndex(0, func(current *index.Index) (err error) {
		estimate, err = current.EstimateEmbedding(embedding)
		return err
	})
	if err != nil {
		return nil, apierror.From(err, apierror.Unavailable)
	}
	// The index may lack records that the replicas hold.
	var storedCount uint64
	for _, replica := range data.Replicas.List() {
		storedCount += replica.GetState().RecordCount
	}
	return &peerpb.EstimateEmbeddingResponse{
		RequiredBytes: estimate.RequiredBytes, AvailableBytes: estimate.AvailableBytes,
		RecordCount: max(storedCount, uint64(estimate.RowCount)), RecordCapacity: uint64(estimate.RecordCapacity),
	}, nil
}

func (s *Service) listEmbeddingDrops() (drops []*peerpb.EmbeddingDrop) {
	for _, replica := range s.findReplicas(record.FullRange) {
		if state := replica.GetState(); state.EmbeddingDrop.Dropped.Count > 0 {
			drops = append(drops, &peerpb.EmbeddingDrop{
				FirstHash: state.Range.First, LastHash: state.Range.Last, DropCount: state.EmbeddingDrop.Dropped.Count,
			})
		}
	}
	return drops
}
