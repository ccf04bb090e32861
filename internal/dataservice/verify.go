package dataservice

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/lagbound/lagbound/internal/apierror"
	"github.com/lagbound/lagbound/internal/builder"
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
	// A failure cancels nothing, so that each checksum releases its snapshot.
	var group errgroup.Group
	var findings builder.Findings
	for i, replica := range replicas {
		checksum := &peerpb.ShardChecksum{ShardId: request.GetShardIds()[i]}
		response.Checksums[i] = checksum
		group.Go(func() (err error) {
			if err = waitForIndexes(ctx, replica); err == nil {
				checksum.Checksum, checksum.RecordCount, err = replica.ComputeChecksum(request.GetChecksumId())
			}
			return err
		})
	}
	group.Go(func() (err error) {
		if err = waitForIndexes(ctx, replicas...); err == nil {
			findings, err = data.Builder.Verify(ctx, feeds)
		}
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, apierror.From(err, apierror.Unavailable)
	}
	response.MissingCount, response.StaleCount = findings.MissingCount, findings.StaleCount
	response.DuplicateCount, response.UnreachableCount = findings.DuplicateCount, findings.UnreachableCount
	return response, nil
}

// waitForIndexes returns when each replica has indexed every acknowledged change.
func waitForIndexes(ctx context.Context, replicas ...*shard.Replica) error {
	for _, replica := range replicas {
		if _, err := replica.WaitForIndex(ctx, true, 0); err != nil {
			return err
		}
	}
	return nil
}
