// Package diskspace divides a node's free disk space among its consumers, and keeps
// the node running when none is left.
//
// Each Class of consumer must leave a minimum of available bytes, so the classes stop in a
// fixed order as the disk fills. The last bytes are held in preallocated files, which no
// other program can take. A write that fails with ENOSPC deletes one of them and is retried,
// and the rest of that file returns to the reserve at once.
package diskspace

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/safefile"
)

// Class is a consumer of disk space. Its value is the space that it must leave
// available, in percent of the headroom.
type Class int64

// The classes, in the order in which they stop. Raft entries, which include deletes, stop
// before the last: see IsExhausted.
const (
	// SurplusMemberLog is the part of AbsentMemberLog above GetRetentionLimit. It must not displace the change feed.
	SurplusMemberLog Class = 250
	ChangeFeed       Class = 200
	// AbsentMemberLog is the Raft log that is kept for other nodes.
	AbsentMemberLog Class = 150
	// ClientWrites covers all operations but deletes, and spilled responses.
	ClientWrites Class = 100
	// Snapshots covers the incoming snapshots of catch-up and repair.
	Snapshots Class = 50
	// Maintenance covers checkpoints, compactions and the cleaner.
	Maintenance Class = 0
)

const (
	// The headroom is the smaller of maxHeadroomBytes and 1/headroomDivisor of the disk.
	maxHeadroomBytes = 2 << 30
	headroomDivisor  = 10
	// The reserve files hold minReserveBytes plus 1/reserveDivisor of the base
	// store, up to what Snapshots must leave.
	minReserveBytes = 16 << 20
	reserveDivisor  = 4
	// Deletes free nothing until the store has filled and checkpointed a few segments. For those,
	// further files hold the size of the base store, up to maxDeleteBytes. They raise no threshold.
	maxDeleteBytes = 128 << 20
	// IsCriticalAfter is true below 1/criticalDivisor of the reserve.
	criticalDivisor = 8
	// ChangeFeed and AbsentMemberLog may each take 1/retentionDivisor of the disk.
	retentionDivisor = 4
	// reclaimDuration is how long garbage and retained changes are freed after a refused snapshot.
	reclaimDuration = 10 * time.Second
	// unlimitedBytes is the size of a file system that does not report its usage.
	unlimitedBytes = math.MaxInt64 / 2
)

// Budget is safe for concurrent use.
type Budget struct {
	fs      vfs.FS
	root    string
	logger  *slog.Logger
	reserve reserve
	// fillMutex keeps two calls of fillReserve from counting on the same free bytes.
	fillMutex sync.Mutex

	// usedBytes is the last argument of adjustReserve.
	usedBytes    atomic.Int64
	writtenBytes atomic.Int64
	// These are the last arguments of their setters.
	checkpointBytes, compactionBytes atomic.Int64
	// waiterCount is the number of file operations that wait for space.
	waiterCount    atomic.Int32
	exhaustedSince atomic.Pointer[time.Time]
	isLow          atomic.Bool
	lastRefusal    atomic.Pointer[time.Time]
	// These are the available bytes above the thresholds of IsExhausted and IsCriticalAfter.
	bytesUntilExhausted, bytesUntilCritical atomic.Int64
}

// Open returns the budget of the file system that holds the directory root, which the
// caller must have locked. It needs no free space.
func Open(fs vfs.FS, root string, logger *slog.Logger) *Budget {
	b := &Budget{fs: fs, root: root, logger: logger, reserve: reserve{fs: fs, directory: fs.PathJoin(root, reserveName)}}
	b.reserve.adoptFiles()
	return b
}

// SetCheckpointBytes keeps byteCount for Maintenance alone, in addition to the headroom and the reserve. It is what
// the store's next checkpoint has yet to write. Without that checkpoint, deletes free no space.
func (b *Budget) SetCheckpointBytes(byteCount int64) { b.checkpointBytes.Store(byteCount) }

// SetCompactionBytes is SetCheckpointBytes for the output of the next compaction of saved results and delete markers.
func (b *Budget) SetCompactionBytes(byteCount int64) { b.compactionBytes.Store(byteCount) }

// usage counts the reserve files as available, and maintenanceBytes, which the setters keep, as used.
type usage struct{ totalBytes, availableBytes, maintenanceBytes int64 }

func (u usage) getMinimumBytes(class Class) int64 {
	if class == Maintenance {
		return -u.maintenanceBytes
	}
	return min(maxHeadroomBytes, u.totalBytes/headroomDivisor) * int64(class) / 100
}

func (b *Budget) getReserveTarget(current usage) int64 {
	return min(minReserveBytes+b.usedBytes.Load()/reserveDivisor, current.getMinimumBytes(Snapshots))
}

// getHeldTarget returns the expected size of all reserve files.
func (b *Budget) getHeldTarget(current usage) int64 {
	withDeletes := b.getReserveTarget(current) + min(b.usedBytes.Load(), maxDeleteBytes)
	return min(withDeletes, current.getMinimumBytes(Snapshots)) + current.maintenanceBytes
}

// measureUsage also updates the results of the methods that make no system call.
func (b *Budget) measureUsage() usage {
	current := usage{unlimitedBytes, unlimitedBytes, b.checkpointBytes.Load() + b.compactionBytes.Load()}
	if reported, err := b.fs.GetDiskUsage(b.root); err == nil {
		current.totalBytes = int64(reported.TotalBytes)
		current.availableBytes = int64(reported.AvailBytes) + b.reserve.heldBytes.Load() - current.maintenanceBytes
	}
	b.isLow.Store(current.availableBytes <= current.getMinimumBytes(Snapshots))
	target := b.getReserveTarget(current)
	b.bytesUntilExhausted.Store(current.availableBytes - target/2)
	b.bytesUntilCritical.Store(current.availableBytes - target/criticalDivisor)
	if current.availableBytes >= target/2 {
		if b.exhaustedSince.Swap(nil) != nil {
			b.logger.Info("the disk has space for Raft entries again", "available_bytes", current.availableBytes)
		}
	} else if b.exhaustedSince.CompareAndSwap(nil, new(time.Now())) {
		b.logger.Warn("the disk has no space for Raft entries", "available_bytes", current.availableBytes)
	}
	return current
}

// GetSpareBytes returns how much more class may write. It is negative if class must free space.
func (b *Budget) GetSpareBytes(class Class) int64 {
	current := b.measureUsage()
	return current.availableBytes - current.getMinimumBytes(class)
}

// GetSurplusBytes returns how much Maintenance may write without freeing any. That leaves a quarter of the
// reserve for Raft entries, before IsExhausted is true.
func (b *Budget) GetSurplusBytes() int64 {
	current := b.measureUsage()
	return current.availableBytes - b.getReserveTarget(current)*3/4
}

// GetHeadroomBytes returns the space that ClientWrites must leave.
func (b *Budget) GetHeadroomBytes() int64 { return b.measureUsage().getMinimumBytes(ClientWrites) }

// IsMemberLogTooLarge reports whether a Raft log of byteCount must discard entries that an absent member needs.
func (b *Budget) IsMemberLogTooLarge(byteCount int64) bool {
	if byteCount > b.GetRetentionLimit() {
		return b.GetSpareBytes(SurplusMemberLog) < 0
	}
	return b.GetSpareBytes(AbsentMemberLog) < 0
}

// GetRetentionLimit returns the most bytes that ChangeFeed or AbsentMemberLog may hold.
func (b *Budget) GetRetentionLimit() int64 { return b.measureUsage().totalBytes / retentionDivisor }

// GetCapacity returns the size of the node's files at which ClientWrites stops, given
// their present size. It is 0 if the file system does not report its usage.
func (b *Budget) GetCapacity(usedBytes int64) int64 {
	current := b.measureUsage()
	if current.totalBytes == unlimitedBytes {
		return 0
	}
	return max(usedBytes+current.availableBytes-current.getMinimumBytes(ClientWrites), 0)
}

// ShouldReclaim reports whether class has no spare bytes, or a snapshot waits for space.
func (b *Budget) ShouldReclaim(class Class) bool {
	refusal := b.lastRefusal.Load()
	return refusal != nil && time.Since(*refusal) < reclaimDuration || b.GetSpareBytes(class) <= 0
}

// RequestSnapshotBytes returns an error unless Snapshots may write byteCount more.
func (b *Budget) RequestSnapshotBytes(byteCount int64) error {
	if spareBytes := b.GetSpareBytes(Snapshots); spareBytes < byteCount {
		b.lastRefusal.Store(new(time.Now()))
		return fmt.Errorf("the disk has %d bytes above its reserve, and snapshots need %d", spareBytes, byteCount)
	}
	return nil
}

// IsLow reports whether Snapshots has no spare bytes, so that any write may use the reserve. It makes no system call.
func (b *Budget) IsLow() bool { return b.isLow.Load() }

// IsExhausted reports whether the node must refuse Raft entries, because only half of the
// reserve is left, which checkpoints and the cleaner need. It makes no system call.
func (b *Budget) IsExhausted() bool { return b.exhaustedSince.Load() != nil }

// IsExhaustedAfter returns what IsExhausted will once pendingBytes more are written. It makes no system call.
func (b *Budget) IsExhaustedAfter(pendingBytes int64) bool {
	return pendingBytes > b.bytesUntilExhausted.Load()
}

// IsCriticalAfter reports whether, once pendingBytes more are written, the node must also refuse the entries that
// a new leader needs for reads. The remaining space is for votes and for a restart. It makes no system call.
func (b *Budget) IsCriticalAfter(pendingBytes int64) bool {
	return pendingBytes > b.bytesUntilCritical.Load()
}

// GetExhaustedDuration returns how long IsExhausted has been true.
func (b *Budget) GetExhaustedDuration() time.Duration {
	if since := b.exhaustedSince.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

// MaintainReserve adjusts the reserve every second until ctx ends. getUsedBytes returns the size of the base store.
func (b *Budget) MaintainReserve(ctx context.Context, getUsedBytes func() int64) {
	for hasFailed := false; ctx.Err() == nil; concurrent.WaitForTick(ctx, time.Second) {
		err := b.adjustReserve(getUsedBytes())
		// A file system that cannot preallocate fails every time.
		if err != nil && !hasFailed {
			b.logger.Warn("could not reserve disk space", "error", err)
		}
		hasFailed = err != nil
	}
}

// adjustReserve creates or deletes reserve files. A lack of space is not an error.
func (b *Budget) adjustReserve(usedBytes int64) error {
	b.usedBytes.Store(usedBytes)
	for b.reserve.heldBytes.Load() > b.getHeldTarget(b.measureUsage())+maxReserveFileBytes {
		b.reserve.releaseFile()
	}
	return b.fillReserve()
}

// fillReserve moves free space into the reserve, up to its target. While that is not reached,
// it leaves no free block, which another program could take.
func (b *Budget) fillReserve() error {
	b.fillMutex.Lock()
	defer b.fillMutex.Unlock()
	for {
		current, heldBytes := b.measureUsage(), b.reserve.heldBytes.Load()
		target := b.getHeldTarget(current)
		fileBytes := chooseFileBytes(target)
		byteCount := min(fileBytes, current.availableBytes+current.maintenanceBytes-heldBytes) &^ (blockBytes - 1)
		if heldBytes+fileBytes > target || byteCount <= 0 {
			return nil
		}
		if err := b.reserve.addFile(byteCount); safefile.IsOutOfSpace(err) {
			return nil
		} else if err != nil {
			return fmt.Errorf("preallocate a file in %s: %w", b.reserve.directory, err)
		}
	}
}

// keepFreedSpace follows an operation that may have freed space, before another program takes it.
func (b *Budget) keepFreedSpace() {
	if b.IsLow() {
		_ = b.fillReserve() // MaintainReserve reports the error.
	}
}
