package dataservice

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
	"github.com/lagbound/lagbound/internal/storage/store"
)

const (
	// An open snapshot keeps overwritten data on disk, so abandoned ones expire.
	leaseDuration = time.Minute
	maxLeaseCount = 16
)

var errSourceVersionsRefused = apierror.New(apierror.InvalidArgument,
	"record_format is below %d, but the cluster holds source versions, which a client before release 0.6.0 "+
		"would drop from a backup; upgrade the client", lagboundv1.RecordFormat,
).WithReason(lagboundv1.ErrorReason_ERROR_REASON_RECORD_FORMAT_REQUIRED)

// BackupServer implements peerpb.BackupServer. It is safe for concurrent use.
type BackupServer struct {
	peerpb.UnimplementedBackupServer
	service *Service

	// openToken is held while a snapshot is opened, which writes to the disk, and by Close.
	openToken chan struct{}
	// mutex guards leases, which is nil after Close.
	mutex  sync.Mutex
	leases map[uint64]*lease
}

// lease is an open snapshot of one key range.
type lease struct {
	keyRange record.Range
	expiry   *time.Timer
	// mutex guards snapshot, which is nil once the lease has ended.
	mutex    sync.Mutex
	snapshot *store.Snapshot
}

// NewBackupServer returns a server that must be closed before the store is.
func NewBackupServer(service *Service) *BackupServer {
	return &BackupServer{service: service, openToken: make(chan struct{}, 1), leases: map[uint64]*lease{}}
}

// Close ends every lease.
func (b *BackupServer) Close() error {
	b.openToken <- struct{}{}
	defer func() { <-b.openToken }()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	var err error
	for _, held := range b.leases {
		err = errors.Join(err, held.close())
	}
	b.leases = nil
	return err
}

func (l *lease) close() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.expiry.Stop()
	snapshot := l.snapshot
	l.snapshot = nil
	return snapshot.Close()
}

func (b *BackupServer) endLease(id uint64) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	held := b.leases[id]
	if held == nil {
		return nil
	}
	delete(b.leases, id)
	return held.close()
}

// OpenSnapshot implements peerpb.BackupServer.
func (b *BackupServer) OpenSnapshot(
	ctx context.Context, request *peerpb.OpenSnapshotRequest,
) (*peerpb.OpenSnapshotResponse, error) {
	keyRange := request.GetRange().ToRange()
	replica, refusal := b.service.findReplica(record.Range{First: keyRange.First, Last: keyRange.First})
	if refusal != nil {
		return &peerpb.OpenSnapshotResponse{Refusal: refusal}, nil
	}
	var response *peerpb.OpenSnapshotResponse
	_, err := replica.ReadBarrier(ctx)
	if err == nil {
		response, err = b.startLease(ctx, replica.GetState().ID, keyRange, request.GetRefusesSourceVersions())
	}
	if err != nil {
		return &peerpb.OpenSnapshotResponse{Refusal: b.service.refuse(keyRange, err)}, nil
	}
	return response, nil
}

func (b *BackupServer) startLease(
	ctx context.Context, shardID uint64, keyRange record.Range, refusesSourceVersions bool,
) (*peerpb.OpenSnapshotResponse, error) {
	select {
	case b.openToken <- struct{}{}:
		defer func() { <-b.openToken }()
	case <-ctx.Done():
		return nil, fmt.Errorf("wait for the opening of another snapshot: %w", ctx.Err())
	}
	b.mutex.Lock()
	isClosed, leaseCount := b.leases == nil, len(b.leases)
	b.mutex.Unlock()
	if isClosed {
		return nil, errors.New("the node is shutting down")
	}
	if leaseCount >= maxLeaseCount {
		return nil, apierror.NewOverloaded(time.Second,
			"backups hold %d snapshots on this node, which is the limit; an unused one expires after %s", maxLeaseCount, leaseDuration)
	}
	snapshot, err := b.service.config.Store.OpenSnapshot(shardID)
	if err != nil {
		return nil, err
	}
	if !snapshot.State.Range.Contains(keyRange.First) {
		return nil, errors.Join(fmt.Errorf("shard %d was split", shardID), snapshot.Close())
	}
	if refusesSourceVersions && snapshot.State.Markers.HasSourceVersions {
		return nil, cmp.Or(snapshot.Close(), error(errSourceVersionsRefused))
	}
	keyRange.Last = min(keyRange.Last, snapshot.State.Range.Last)
	id := rand.Uint64()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// An expired lease has no caller to report a failure of Close to.
	b.leases[id] = &lease{
		keyRange: keyRange, snapshot: snapshot, expiry: time.AfterFunc(leaseDuration, func() { _ = b.endLease(id) }),
	}
	return &peerpb.OpenSnapshotResponse{LeaseId: id, Range: peerpb.NewRange(keyRange), MaxVersion: snapshot.State.Version}, nil
}

// ReadSnapshot implements peerpb.BackupServer.
func (b *BackupServer) ReadSnapshot(
	_ context.Context, request *peerpb.ReadSnapshotRequest,
) (*peerpb.ReadSnapshotResponse, error) {
	if size := len(request.GetAfterKey()); size != record.KeySize {
		return nil, newMalformedError("after_key", fmt.Errorf("%d bytes, expected %d", size, record.KeySize))
	}
	b.mutex.Lock()
	held := b.leases[request.GetLeaseId()]
	b.mutex.Unlock()
	if held == nil {
		return nil, errLeaseEnded
	}
	budget := b.service.config.Requests
	if err := budget.TryReserve(2 * peerpb.SnapshotPageBytes); err != nil {
		return nil, apierror.NewOverloaded(100*time.Millisecond, "%v", err)
	}
	defer budget.Release(2 * peerpb.SnapshotPageBytes)
	response, err := held.readPage(record.Key(request.GetAfterKey()))
	if err == nil && response.Done {
		err = b.endLease(request.GetLeaseId())
	}
	if err != nil {
		return nil, apierror.From(err, apierror.Unavailable)
	}
	return response, nil
}

var errLeaseEnded = apierror.New(apierror.NotFound,
	"the snapshot is closed: it was read to its end, was unused for %s, or its node restarted", leaseDuration)

func (l *lease) readPage(after record.Key) (*peerpb.ReadSnapshotResponse, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.snapshot == nil {
		return nil, errLeaseEnded
	}
	l.expiry.Reset(leaseDuration)
	return readSnapshotPage(l.snapshot, l.keyRange, after)
}

// Restore implements peerpb.BackupServer.
func (b *BackupServer) Restore(ctx context.Context, request *peerpb.RestoreRequest) (*peerpb.RestoreResponse, error) {
	if err := checkOperationsSize(request.GetOperations()); err != nil {
		return nil, err
	}
	command, err := statemachine.NewRestore(request.GetOperations(), request.GetVersionFloor(), request.GetVersionLimit())
	if err != nil {
		return nil, newMalformedError("operations", err)
	}
	s, keyRange := b.service, request.GetRange().ToRange()
	replica, refusal := s.findExactReplica(keyRange)
	if refusal != nil {
		return &peerpb.RestoreResponse{Refusal: refusal}, nil
	}
	result, refusal := s.waitForResult(ctx, keyRange, s.propose(replica, command, true))
	state := replica.GetState()
	switch {
	case refusal != nil:
	case len(result.Errors) > 0:
		refusal = s.refuse(keyRange, result.Errors[0].Error)
	case state.Range != keyRange:
		// After a split, the result would not hold for all of the requested range.
		refusal = s.refuseRange(keyRange)
	}
	return &peerpb.RestoreResponse{
		Refusal: refusal, RecordCount: state.RecordCount, MaxVersion: state.Version,
		HasDeleteMarkers: len(state.Markers.Generations) > 0,
	}, nil
}
