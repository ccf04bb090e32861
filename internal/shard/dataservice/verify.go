package dataservice

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/builder"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/shard"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// StartChecksum implements peerpb.DataServer.
func (s *Service) StartChecksum(
	ctx context.Context, request *peerpb.StartChecksumRequest,
) (*peerpb.StartChecksumResponse, error) {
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
	return &peerpb.StartChecksumResponse{Shard: info, AllowsLogOrder: true}, nil
}

// Verify implements peerpb.DataServer.
func (s *Service) Verify(ctx context.Context, request *peerpb.VerifyRequest) (*peerpb.VerifyResponse, error) {
	data := s.data.Load()
	if data == nil {
		return nil, errNoReplicas
	}
	replicas := make([]*shard.Replica, len(request.GetShardIds()))
	for i, id := range request.GetShardIds() {
		if replicas[i] = data.Replicas.Get(id); replicas[i] == nil {
			return nil, apierror.New(apierror.Unavailable, "this node has no replica of shard %d", id)
		}
	}
	// The barrier names the cause if the replica is cut off from its leader.
	barriers := shard.PassBarriers(ctx, replicas, shard.BarrierRequest{Since: time.Now()})
	for _, barrier := range barriers {
		if barrier.Err != nil {
			return nil, apierror.From(barrier.Err, apierror.Unavailable)
		}
	}
	response := &peerpb.VerifyResponse{}
	var sources []builder.VerifySource
	var ranges []record.Range
	for i, replica := range replicas {
		// The snapshot would expire during the wait for the index, or while its task waits for a worker.
		snapshot, err := replica.TakeChecksumSnapshot(request.GetChecksumId())
		if err != nil {
			return nil, apierror.From(err, apierror.Unavailable)
		}
		closeSnapshot := sync.OnceValue(snapshot.Close)
		defer func() { _ = closeSnapshot() }() // For a task that does not run, because Verify has failed.
		checksum := &peerpb.ShardChecksum{ShardId: request.GetShardIds()[i], RecordCount: snapshot.State.RecordCount}
		response.Checksums, ranges = append(response.Checksums, checksum), append(ranges, snapshot.State.Range)
		sources = append(sources,
			builder.VerifySource{Feed: replica.GetFeed(), ScanRecords: func(visit store.RecordVisitor) (err error) {
				checksum.Checksum, err = snapshot.ComputeChecksum(visit)
				return errors.Join(err, closeSnapshot())
			}})
	}
	for i, replica := range replicas {
		if _, err := replica.WaitForIndex(ctx, false, barriers[i].Sequence); err != nil {
			return nil, apierror.From(err, apierror.Unavailable)
		}
	}
	// The check of the index's structure outlasts ctx. Retries wait here, where ctx frees their snapshots.
	if err := s.verification.Acquire(ctx, 1); err != nil {
		return nil, apierror.From(err, apierror.Unavailable)
	}
	defer s.verification.Release(1)
	findings, err := data.Builder.Verify(ctx, sources)
	if err != nil {
		return nil, apierror.From(err, apierror.Unavailable)
	}
	if err := s.config.Store.VerifySegments(ctx); err != nil {
		return nil, apierror.From(err, apierror.Unavailable)
	}
	if err := data.Replicas.VerifyRaftLog(ctx); err != nil {
		return nil, apierror.From(err, apierror.Unavailable)
	}
	for i, replica := range replicas {
		// The builder has not compared the rows of a child. The coordinator's next attempt includes it.
		if state := replica.GetState(); state.Range != ranges[i] {
			return nil, apierror.New(apierror.Unavailable, "shard %d was split after its checksum", state.ID)
		}
	}
	response.MissingCount, response.StaleCount = findings.MissingCount, findings.StaleCount
	response.DuplicateCount, response.UnreachableCount = findings.DuplicateCount, findings.UnreachableCount
	return response, nil
}
