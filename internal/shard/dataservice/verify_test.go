package dataservice

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
)

const diskBytes = 100 << 30

type reportingDisk struct {
	vfs.FS
	usedBytes atomic.Uint64
}

func (d *reportingDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: diskBytes, AvailBytes: diskBytes - d.usedBytes.Load()}, nil
}

func (f *splitFixture) verifyWithin(timeout time.Duration, checksumID uint64) error {
	f.executeCommand(&statemachine.Checksum{ID: checksumID})
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	defer cancel()
	_, err := f.service.Verify(ctx, &peerpb.VerifyRequest{ChecksumId: checksumID, ShardIds: []uint64{parentID}})
	return err
}

func TestVerifyLeavesTheDiskReserve(t *testing.T) {
	f := startSplitFixture(t)
	f.disk.usedBytes.Store(diskBytes - 1<<30)
	require.ErrorContains(t, f.verifyWithin(waitTimeout, 1), "the disk has no room for a snapshot")
	f.disk.usedBytes.Store(diskBytes - 2<<30)
	require.NoError(t, f.verifyWithin(waitTimeout, 2))
}

func TestVerifyWaitsForAnEarlierOneUntilItsContextEnds(t *testing.T) {
	f := startSplitFixture(t)
	require.True(t, f.service.verification.TryAcquire(1))
	require.ErrorContains(t, f.verifyWithin(50*time.Millisecond, 1), "deadline exceeded")
	f.service.verification.Release(1)
	require.NoError(t, f.verifyWithin(waitTimeout, 2))
}

func TestVerifyDoesNotOmitTheChildOfALaterSplit(t *testing.T) {
	f := startSplitFixture(t)
	f.executeCommand(&statemachine.Checksum{ID: 1})
	f.executeCommand(f.newSplit(localNode))
	// The parent's index is ready again, so only the range differs from the checksum's.
	require.Eventually(t, func() bool { return f.replica.GetIndexStatus().Serving }, waitTimeout, time.Millisecond)
	_, err := f.service.Verify(t.Context(), &peerpb.VerifyRequest{ChecksumId: 1, ShardIds: []uint64{parentID}})
	require.ErrorContains(t, err, "shard 1 was split after its checksum")
	require.NoError(t, f.verifyWithin(waitTimeout, 2))
}

// A snapshot that is not claimed expires sooner than the longest lag bound.
func TestVerifyClaimsItsSnapshotBeforeItWaitsForTheIndex(t *testing.T) {
	f := allowWrites(startFixtureWithLagBound(t, time.Hour))
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer failpoint.SetHook(func(name string) {
		if name == "builder/before-apply" {
			<-ctx.Done()
		}
	})()
	defer cancel()
	_, failure := f.replica.Propose(newPutCommand(t), false).Wait(ctx)
	require.Nil(t, failure)
	_, err := f.service.Verify(ctx, &peerpb.VerifyRequest{ChecksumId: 1, ShardIds: []uint64{parentID}})
	require.ErrorContains(t, err, "has no snapshot for checksum 1")
	require.NoError(t, ctx.Err())
}

func TestChecksumReplacesOnlyAnEarlierAttemptOfItsCoordinator(t *testing.T) {
	f := startSplitFixture(t)
	abandonedID := peerpb.NewChecksumID(7, 1)
	// The last is a delayed command of an earlier attempt.
	keptIDs := []uint64{peerpb.NewChecksumID(6, 1), peerpb.NewChecksumID(7, 3), peerpb.NewChecksumID(7, 2)}
	for _, id := range append([]uint64{abandonedID}, keptIDs...) {
		f.executeCommand(&statemachine.Checksum{ID: id})
	}
	for _, id := range keptIDs {
		_, err := f.service.Verify(t.Context(), &peerpb.VerifyRequest{ChecksumId: id, ShardIds: []uint64{parentID}})
		require.NoError(t, err)
	}
	_, err := f.service.Verify(t.Context(), &peerpb.VerifyRequest{ChecksumId: abandonedID, ShardIds: []uint64{parentID}})
	require.ErrorContains(t, err, "has no snapshot for checksum")
}
