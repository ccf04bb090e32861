package dataservice

import (
	"context"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/vectorindex"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

func decodeGrouping(message *peerpb.Grouping) *index.Grouping {
	if message == nil {
		return nil
	}
	return &index.Grouping{
		Grouping: record.Grouping{
			Field: record.FieldID(message.GetField()), Limit: int(message.GetLimit()), Seed: message.GetSeed(),
		},
		SpareLimit: int(message.GetSpareLimit()), MaxCandidateCount: peerpb.MaxCandidateCount,
	}
}

func encodeGroups(grouping *index.Grouping, candidates []index.Candidate) []uint64 {
	if grouping == nil {
		return nil
	}
	groups := make([]uint64, len(candidates))
	for i := range candidates {
		groups[i] = uint64(candidates[i].Group)
	}
	return groups
}

// searchIndex is vectors.Search, and also requires that the index has every value of the grouping's field.
func (s *Service) searchIndex(
	ctx context.Context, vectors *vectorindex.Index, search index.SearchRequest,
) (candidates []index.Candidate, err error) {
	if search.Grouping == nil {
		return vectors.Search(ctx, search)
	}
	err = s.data.Load().Builder.ReadIndex(record.NewFieldSet(search.Grouping.Field), func(*index.Index) (err error) {
		candidates, err = vectors.Search(ctx, search)
		return err
	})
	return candidates, err
}
