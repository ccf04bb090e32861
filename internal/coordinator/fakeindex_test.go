package coordinator

import (
	"context"
	"slices"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/control/routing"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

func computeDistance(a, b record.Embedding) float32 {
	return vector.ComputeDistance(vector.L2, a.Decode(nil), b.Decode(nil))
}

func (d *fakeData) readRecord(key record.Key, withEmbedding bool, distanceFrom record.Embedding) *peerpb.StoredRecord {
	stored := &peerpb.StoredRecord{}
	row, found := d.rows[key]
	if !found {
		return stored
	}
	if stored.Record = row.base.Append(nil); withEmbedding {
		stored.Embedding = row.embedding
	}
	if len(distanceFrom) > 0 && row.base.HasEmbedding {
		stored.Distance = computeDistance(distanceFrom, row.embedding)
		stored.PreciseDistance = float64(stored.Distance)
	}
	return stored
}

// attachRecords takes the concatenated keys of all candidates.
func (s *fakeServer) attachRecords(scope *peerpb.Scope, keys, distanceFrom []byte) (records []*peerpb.StoredRecord) {
	first, size := int(scope.Attachment.GetFirstIndex()), 0
	for i := first; i < min(first+int(scope.Attachment.GetCount()), len(keys)/record.KeySize); i++ {
		stored := s.data.readRecord(record.Key(keys[i*record.KeySize:]), false, distanceFrom)
		if size += len(stored.Record); size > int(scope.Attachment.MaxBytes) || s.data.attachesNothing[s.node] {
			break
		}
		records = append(records, stored)
	}
	return records
}

func (s *fakeServer) Read(ctx context.Context, message *peerpb.ReadRequest) (*peerpb.ReadResponse, error) {
	return serveCall(ctx, s, message, func(response *peerpb.ReadResponse) {
		size := 0
		for keyBytes := range slices.Chunk(message.Keys, record.KeySize) {
			key, stored := record.Key(keyBytes), &peerpb.StoredRecord{}
			if refusal := s.checkRange(s.data.findShard(key.Hash()).keyRange, false); refusal != nil {
				response.Refusals = append(response.Refusals, refusal)
			} else {
				stored = s.data.readRecord(key, message.WithEmbedding, message.DistanceFrom)
			}
			if size += len(stored.Record) + len(stored.Embedding); size > int(message.MaxBytes) && len(response.Records) > 0 {
				return
			}
			response.Records = append(response.Records, stored)
		}
	})
}

// scanIndex visits the matching index rows of the ranges that the node serves.
func (s *fakeServer) scanIndex(
	scope *peerpb.Scope, visit func(record.Key, fakeRow),
) (served []record.Range, refusals []*peerpb.Refusal) {
	for _, keyRange := range scope.Ranges {
		if refusal := s.checkRange(keyRange.ToRange(), false); refusal != nil {
			refusals = append(refusals, refusal)
		} else {
			served = append(served, keyRange.ToRange())
		}
	}
	filter, err := record.DecodeFilter(scope.Filter)
	if err != nil {
		panic(err)
	}
	index := s.data.rows
	if s.data.frozenIndex != nil {
		index = s.data.frozenIndex
	}
	for key, row := range index {
		if routing.ContainsKey(served, key) && filter.MatchesFields(key, row.base.Fields) {
			visit(key, row)
		}
	}
	return served, refusals
}

func (s *fakeServer) Count(ctx context.Context, message *peerpb.CountRequest) (*peerpb.CountResponse, error) {
	return serveCall(ctx, s, message, func(response *peerpb.CountResponse) {
		_, response.Refusals = s.scanIndex(message.Scope, func(record.Key, fakeRow) { response.Count++ })
	})
}

// Search gives exact scans lower bounds that are loose enough to scramble the order.
func (s *fakeServer) Search(ctx context.Context, message *peerpb.SearchRequest) (*peerpb.SearchResponse, error) {
	if !concurrent.Sleep(ctx, s.data.searchDelay) {
		return nil, ctx.Err()
	}
	return serveCall(ctx, s, message, func(response *peerpb.SearchResponse) {
		if message.Grouping != nil && s.data.realIndex != nil {
			s.searchGroups(message, response)
			return
		}
		var candidates []rank
		if !message.Exact {
			response.ErrorMargin = s.data.errorMargin
		}
		compareRanks := new(searchRanking).compareRanks
		_, response.Refusals = s.scanIndex(message.Scope, func(key record.Key, row fakeRow) {
			if !row.base.HasEmbedding {
				return
			}
			distance := computeDistance(message.Embedding, row.embedding)
			if message.Exact {
				distance -= float32(key[15])
			} else {
				distance += s.data.distanceNoise * (float32(key[15])/128 - 1)
			}
			candidate := rank{Position: record.Position{Key: key}, distance: float64(distance)}
			if len(message.AfterKey) == 0 || compareRanks(candidate, rank{
				Position: record.Position{Key: record.Key(message.AfterKey)}, distance: float64(message.AfterDistance),
			}) > 0 {
				candidates = append(candidates, candidate)
			}
		})
		slices.SortFunc(candidates, compareRanks)
		if s.data.omitsCopies && !message.Exact {
			candidates = omitCopies(candidates, int(message.CopyLimit))
		}
		for _, candidate := range candidates[:min(len(candidates), int(message.Limit))] {
			response.CopySets = append(response.CopySets, candidate.copySet)
			response.Keys = append(response.Keys, candidate.Key[:]...)
			response.Distances = append(response.Distances, float32(candidate.distance))
		}
		response.Records = s.attachRecords(message.Scope, response.Keys, message.Embedding)
		if message.Scope.WithProfile {
			response.Profile = &lagboundv1.NodeProfile{Work: map[string]uint64{"records_read": uint64(len(response.Records))}}
		}
	})
}

func (s *fakeServer) Query(ctx context.Context, message *peerpb.QueryRequest) (*peerpb.QueryResponse, error) {
	return serveCall(ctx, s, message, func(response *peerpb.QueryResponse) {
		order := record.Order{
			HasField: message.OrderField != nil, Field: record.FieldID(message.GetOrderField()), Descending: message.Descending,
		}
		decoder := wire.NewDecoder(message.After)
		after := record.ReadPosition(&decoder)
		var positions []record.Position
		var served []record.Range
		served, response.Refusals = s.scanIndex(message.Scope, func(key record.Key, row fakeRow) {
			if position := order.GetPosition(key, row.base.Fields); len(message.After) == 0 || order.Compare(position, after) > 0 {
				positions = append(positions, position)
			}
		})
		slices.SortFunc(positions, order.Compare)
		var keys []byte
		for _, position := range positions[:min(len(positions), int(message.Limit))] {
			response.Positions, keys = position.Append(response.Positions), append(keys, position.Key[:]...)
		}
		response.Records = s.attachRecords(message.Scope, keys, nil)
		for _, keyRange := range served {
			response.Watermarks = append(response.Watermarks, &peerpb.Watermark{
				Range: peerpb.NewRange(keyRange), Sequence: s.data.version,
			})
		}
	})
}

// FindTextMatches serves only the probe of an index.
func (s *fakeServer) FindTextMatches(
	ctx context.Context, message *peerpb.FindTextMatchesRequest,
) (*peerpb.FindTextMatchesResponse, error) {
	return serveCall(ctx, s, message, func(response *peerpb.FindTextMatchesResponse) {
		_, response.Refusals = s.scanIndex(message.Scope, func(record.Key, fakeRow) {})
	})
}
