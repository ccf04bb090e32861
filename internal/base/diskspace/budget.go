// Package diskspace divides a node's free disk space among its consumers, and keeps
// the node running when none is left.
//
// Each Class of consumer must leave a minimum of available bytes, so the classes stop in a
// fixed order as the disk fills. The last bytes are held in preallocated files, which no
// other program can take. A write that fails with ENOSPC deletes one of them and is retried,
// and the rest of that file returns to the reserve at once.
//
// What the file system does counts over what statfs reports. If it refuses a write although it reports
// space, for a quota or a lack of inodes, only the reserve counts as available. If freed blocks do not
// become available, files move into the blocks of reserve files instead: see transfer.go.
package diskspace

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"os"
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
	// A refused write contradicts statfs if that reports more than refusalSlackBytes.
	refusalSlackBytes = 2 * maxReserveFileBytes
	// Releases stop once 1/lossDivisor of the reserve would be freed without becoming available.
	lossDivisor = 16
	// maxUsageAge is how old a measurement may be when it decides whether a file's space is allocated ahead.
	maxUsageAge = 10 * time.Millisecond
	// unlimitedBytes is the size of a file system that does not report its usage.
	unlimitedBytes = math.MaxInt64 / 2
)

// Budget is safe for concurrent use.
type Budget struct {
	fs      vfs.FS
	root    string
	logger  *slog.Logger
	reserve reserve
	// isRoot means that this process may use the blocks that the file system keeps for root.
	isRoot bool
	// fillMutex keeps two calls of fillReserve from counting on the same free bytes.
	fillMutex sync.Mutex

	// usedBytes is the last argument of adjustReserve.
	usedBytes    atomic.Int64
	writtenBytes atomic.Int64
	// These are the last arguments of their setters.
	checkpointBytes, compactionBytes, garbageBytes, firstCopyBytes atomic.Int64
	// waiterCount is the number of file operations that wait for space.
	waiterCount    atomic.Int32
	exhaustedSince atomic.Pointer[time.Time]
	isLow          atomic.Bool
	// allocatesAhead means that root may take the last blocks during a write, which could then not move to another file.
	allocatesAhead atomic.Bool
	// isOverstated is set from a refusal that contradicts statfs until fillReserve has preallocated all that any
	// Class needs.
	isOverstated atomic.Bool
	// ext4 keeps rootShareBytes of its free blocks for root. After root has used some, freed blocks refill that share
	// and do not become available. lostBytes is the most that root has used since the disk last had available
	// bytes, or the disk's size if that is unknown.
	rootShareBytes, lostBytes atomic.Int64
	// Only adjustReserve uses these two.
	deficits      deficitHistory
	hasSavedShare bool
	// replacedFiles holds the names of the results of keepReplacedFile.
	replacedFiles sync.Map
	// measuredAt is the time of the last measureUsage, in Unix nanoseconds.
	measuredAt  atomic.Int64
	lastRefusal atomic.Pointer[time.Time]
	// These are the available bytes above the thresholds of IsExhausted and IsCriticalAfter.
	bytesUntilExhausted, bytesUntilCritical atomic.Int64
}

// Open returns the budget of the file system that holds the directory root, which the
// caller must have locked. It needs no free space.
func Open(fs vfs.FS, root string, logger *slog.Logger) *Budget {
	b := &Budget{fs: fs, root: root, logger: logger, reserve: reserve{fs: fs, directory: fs.PathJoin(root, reserveName)}}
	b.isRoot = os.Geteuid() == 0
	b.loadRootShare()
	b.reserve.adoptFiles()
	return b
}

// SetCheckpointBytes keeps byteCount for Maintenance alone, in addition to the headroom and the reserve. It is what
// the store's next checkpoint has yet to write. Without that checkpoint, deletes free no space.
func (b *Budget) SetCheckpointBytes(byteCount int64) { b.checkpointBytes.Store(byteCount) }

// SetCompactionBytes is SetCheckpointBytes for the output of the next compaction of saved results and delete markers.
func (b *Budget) SetCompactionBytes(byteCount int64) { b.compactionBytes.Store(byteCount) }

// usage counts the reserve files as available, and maintenanceBytes, which the setters keep, as used.
type usage struct {
	totalBytes, availableBytes, maintenanceBytes int64
	// reportedBytes are available to this user according to statfs, and freeBytes to root.
	reportedBytes, freeBytes int64
}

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
	current := usage{
		totalBytes: unlimitedBytes, availableBytes: unlimitedBytes, reportedBytes: unlimitedBytes,
		maintenanceBytes: b.checkpointBytes.Load() + b.compactionBytes.Load(),
	}
	if reported, err := b.fs.GetDiskUsage(b.root); err == nil {
		current.totalBytes, current.reportedBytes = int64(reported.TotalBytes), int64(reported.AvailBytes)
		current.freeBytes = int64(reported.TotalBytes - reported.UsedBytes)
		current.availableBytes = b.reserve.heldBytes.Load() - current.maintenanceBytes
		if !b.isOverstated.Load() {
			current.availableBytes += current.reportedBytes
		}
	}
	if b.waiterCount.Load() > 0 {
		current.availableBytes = min(current.availableBytes, -current.maintenanceBytes)
	}
	if current.reportedBytes > 0 {
		b.rootShareBytes.Store(current.freeBytes - current.reportedBytes)
		b.lostBytes.Store(0)
	} else if missingBytes := b.rootShareBytes.Load() - current.freeBytes; missingBytes > 0 {
		b.raiseLostBytes(missingBytes)
	}
	b.measuredAt.Store(time.Now().UnixNano())
	b.isLow.Store(current.availableBytes <= current.getMinimumBytes(Snapshots))
	b.allocatesAhead.Store(b.IsLow() ||
		!b.isRoot && b.rootShareBytes.Load() > 0 && current.availableBytes <= current.getMinimumBytes(ChangeFeed))
	target := b.getReserveTarget(current)
	keptBytes := target / 2
	if b.losesFreedSpace() {
		keptBytes /= 2 // Neither checkpoints nor the cleaner run.
	}
	b.bytesUntilExhausted.Store(current.availableBytes - keptBytes)
	b.bytesUntilCritical.Store(current.availableBytes - target/criticalDivisor)
	if current.availableBytes >= keptBytes {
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
	if class == Maintenance && b.losesFreedSpace() {
		return 0
	}
	return current.availableBytes - current.getMinimumBytes(class)
}

// GetSurplusBytes returns how much Maintenance may write without freeing any. That leaves a quarter of the
// reserve for Raft entries, before IsExhausted is true.
func (b *Budget) GetSurplusBytes() int64 {
	current := b.measureUsage()
	if b.losesFreedSpace() {
		return 0
	}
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
	defer b.saveRootShare()
	b.refillRootShare()
	for !b.isOverstated.Load() && !b.losesFreedSpace() &&
		b.reserve.heldBytes.Load() > b.getHeldTarget(b.measureUsage())+maxReserveFileBytes {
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
		if b.isOverstated.Load() {
			target = current.getMinimumBytes(SurplusMemberLog) + current.maintenanceBytes
		}
		byteCount := min(fileBytes, current.reportedBytes) &^ (blockBytes - 1)
		if heldBytes+fileBytes > target || byteCount <= 0 {
			if b.isOverstated.CompareAndSwap(true, false) {
				b.logger.Info("the disk has the space that it reports again")
			}
			return nil
		}
		if err := b.reserve.addFile(byteCount); safefile.IsOutOfSpace(err) {
			b.recordRefusal(err)
			return nil
		} else if err != nil {
			// Without preallocation, nothing could show that a shortage has ended.
			b.isOverstated.Store(false)
			return fmt.Errorf("preallocate a file in %s: %w", b.reserve.directory, err)
		}
	}
}

// recordRefusal follows an operation that has failed for lack of space, and returns the usage.
func (b *Budget) recordRefusal(err error) usage {
	current := b.measureUsage()
	if current.reportedBytes > refusalSlackBytes && current.totalBytes != unlimitedBytes && b.isOverstated.CompareAndSwap(false, true) {
		b.logger.Warn("the disk refuses writes although it reports space, so it counts as full; check its inodes and quotas",
			"reported_bytes", current.reportedBytes, "error", err)
		return b.measureUsage()
	}
	return current
}

// recordLoss compares the usage before the release of a reserve file with that at the next refusal. After a start on
// a full disk, only that shows that root has used its share, if the saved share is absent or too small.
func (b *Budget) recordLoss(before, after usage) {
	isAboveShare := b.rootShareBytes.Load() == 0 || before.freeBytes > b.rootShareBytes.Load()+refusalSlackBytes
	if isAboveShare && after.reportedBytes == 0 && after.freeBytes-before.freeBytes >= minReserveFileBytes/2 {
		b.raiseLostBytes(after.totalBytes)
	}
}

func (b *Budget) raiseLostBytes(byteCount int64) {
	if b.isRoot {
		return
	}
	didLose := b.losesFreedSpace()
	if b.lostBytes.Store(max(byteCount, b.lostBytes.Load())); !didLose && b.losesFreedSpace() {
		b.logger.Warn("space that the node frees goes to the file system's share for root, so the node only spends its reserve")
	}
}

// losesFreedSpace reports whether nothing is gained by freeing blocks. It makes no system call.
func (b *Budget) losesFreedSpace() bool {
	lostBytes := b.lostBytes.Load()
	return lostBytes > 0 && lostBytes >= b.reserve.heldBytes.Load()/lossDivisor
}

// keepFreedSpace follows an operation that may have freed space, before another program takes it.
func (b *Budget) keepFreedSpace() {
	if b.IsLow() || b.isOverstated.Load() {
		_ = b.fillReserve() // MaintainReserve reports the error.
	}
}
