package dataservice

import (
	"context"
	"errors"

	"github.com/lagbound/lagbound/internal/apierror"
	"github.com/lagbound/lagbound/internal/builder"
	"github.com/lagbound/lagbound/internal/concurrent"
	"github.com/lagbound/lagbound/internal/peerpb"
	"github.com/lagbound/lagbound/internal/shard"
	"github.com/lagbound/lagbound/internal/statemachine"
)

// StartChecksum implements peerpb.DataServer.
func (s *Service) StartChecksum(ctx context.Context, request *peerpb.StartChecksumRequest) (*peerpb.StartChecksumResponse, error) {
	keyRange := request.GetRange().ToRange()
	replica, refusal := s.findExactReplica(keyRange)
	if refusal == nil {
		refusal = s.execute(ctx, replica, keyRange, &statemachine.Checksum{ID: request.GetChecksumId()}, false)
	}
	if refusal != nil {
		return &peerpb.StartChecksumResponse{Refusal: refusal}, nil
	}
	info := describeShard(replica)
	if info.GetRange().ToRange() != keyRange {
		return &peerpb.StartChecksumResponse{Refusal: s.refuseRange(keyRange)}, nil
	}
	return &peerpb.StartChecksumResponse{Shard: info}, nil
}

// Verify implements peerpb.DataServer.
func (s *Service) Verify(ctx context.Context, request *peerpb.VerifyRequest) (*peerpb.VerifyResponse, error) {
	data := s.data.Load()
	if data == nil {
		return nil, apierror.New(apierror.Unavailable, "this node holds no replica yet")
	}
	var replicas []*shard.Replica
	var feeds []*builder.Feed
	for _, id := range request.GetShardIds() {
		replica := data.Replicas.Get(id)
		if replica == nil {
			return nil, apierror.New(apierror.Unavailable, "this node has no replica of shard %d", id)
		}
		replicas, feeds = append(replicas, replica), append(feeds, replica.GetFeed())
	}
	response := &peerpb.VerifyResponse{Checksums: make([]*peerpb.ShardChecksum, len(replicas))}
	errs := make([]error, len(replicas))
	concurrent.RunParallel(len(replicas), func(i int) {
		checksum := &peerpb.ShardChecksum{ShardId: request.GetShardIds()[i]}
		response.Checksums[i] = checksum
		if _, errs[i] = replicas[i].WaitForIndex(ctx, true, 0); errs[i] == nil {
			checksum.Checksum, checksum.RecordCount, errs[i] = replicas[i].ComputeChecksum(request.GetChecksumId())
		}
	})
	if err := errors.Join(errs...); err != nil {
		return nil, apierror.From(err, apierror.Unavailable)
	}
	findings, err := data.Builder.Verify(ctx, feeds)
	if err != nil {
		return nil, apierror.From(err, apierror.Unavailable)
	}
	response.MissingCount, response.StaleCount = findings.MissingCount, findings.StaleCount
	response.DuplicateCount, response.UnreachableCount = findings.DuplicateCount, findings.UnreachableCount
	return response, nil
}
