package diskspace

import (
	"errors"
	"math"
	"os"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/safefile"
)

// While freed space is lost, the reserve's blocks are used without being freed. A small file that cannot grow moves into
// a reserve file, a log starts another segment instead, and a file that is often replaced alternates between two inodes.

// temporarySuffix is what safefile.Replace appends to a name.
const temporarySuffix = ".tmp"

// errNameInDoubt means that a file's name may not lead to its later writes after a crash.
var errNameInDoubt = errors.New("a file was moved, but its name may not be durable")

// MustStartNewFile reports whether a log must start another file, because file cannot grow from size by byteCount.
// It must not run concurrently with a write to file.
func MustStartNewFile(file vfs.File, size, byteCount int64) bool {
	f, isLow := checkLowDisk(file)
	return isLow && f.mustBeReplaced(size, byteCount)
}

// GetMaxWriteBytes returns the size of a write for which MustStartNewSegment leaves room while freed space is lost.
// A larger one may wait for space. At other times it returns math.MaxInt. It makes no system call.
func (b *Budget) GetMaxWriteBytes() int {
	if !b.losesFreedSpace() {
		return math.MaxInt
	}
	return int(max(b.reserve.getLargestBytes(), minReserveFileBytes) / 2)
}

// GetMaxEntryBytes returns the size of the largest Raft entry that fits a new file, or math.MaxInt. It makes no system call.
func (b *Budget) GetMaxEntryBytes() int {
	byteCount := b.GetMaxWriteBytes()
	if byteCount == math.MaxInt {
		return byteCount
	}
	return byteCount + byteCount*3/4
}

// MeasureMaxWriteBytes returns the GetMaxWriteBytes of the budget of file, by a recent measurement.
// It returns math.MaxInt without one if a write of byteCount is within every limit.
func MeasureMaxWriteBytes(file vfs.File, byteCount int) int {
	if byteCount <= minReserveFileBytes/2 {
		return math.MaxInt
	}
	if f, isLow := checkLowDisk(file); isLow {
		return f.fs.budget.GetMaxWriteBytes()
	}
	return math.MaxInt
}

// MustStartNewSegment is MustStartNewFile for a write of unknown size, which may have half of a reserve file. The file
// ends with the write that reaches maxSize. Unless freed space is lost, only estimatedBytes are allocated beyond that.
func MustStartNewSegment(file vfs.File, size, maxSize, estimatedBytes int64) bool {
	f, isLow := checkLowDisk(file)
	if !isLow {
		return false
	}
	fileBytes := f.fs.budget.reserve.getLargestBytes()
	byteCount := fileBytes / 2
	if !f.fs.budget.losesFreedSpace() {
		byteCount = max(min(byteCount, maxSize-size), min(estimatedBytes, fileBytes))
	}
	return f.mustBeReplaced(size, byteCount)
}

// checkLowDisk returns true if file has a budget, and a recent measurement sets allocatesAhead.
func checkLowDisk(file vfs.File) (*budgetFile, bool) {
	f, hasBudget := file.(*budgetFile)
	if !hasBudget {
		return nil, false
	}
	b := f.fs.budget
	if time.Duration(time.Now().UnixNano()-b.measuredAt.Load()).Abs() > maxUsageAge {
		b.measureUsage()
	}
	return f, b.allocatesAhead.Load()
}

func (f *budgetFile) mustBeReplaced(size, byteCount int64) bool {
	b := f.fs.budget
	if byteCount <= 0 || byteCount > b.reserve.getLargestBytes() || size+byteCount <= f.allocatedBytes {
		return false
	}
	// A refusal shows whether freed space is lost, before a write depends on that.
	err := b.retryWithReserve(func() error { return f.Preallocate(size, byteCount) })
	return safefile.IsOutOfSpace(err) && b.losesFreedSpace() && !f.moveIntoReserveFile(size+byteCount)
}

// moveIntoReserveFile reports whether the file now has blocks for byteCount. It moves only a file that is known by the
// name from Create alone, because a reader of another name would miss the later writes.
func (f *budgetFile) moveIntoReserveFile(byteCount int64) bool {
	b := f.fs.budget
	if !f.fs.isEssential || !b.losesFreedSpace() || !isOnlyName(f.path, f.Fd()) {
		return false
	}
	// A file that has these blocks lacks something else.
	if isAllocated, _ := hasBlocks(f.File, byteCount); isAllocated {
		return false
	}
	info, err := f.Stat()
	if err != nil {
		return false
	}
	reservePath, exists := b.reserve.takeFile(max(byteCount, info.Size()))
	if !exists {
		return false
	}
	defer b.measureUsage()
	if err := transferFile(f.path, f.Fd(), reservePath); err != nil {
		b.logger.Warn("could not move a file into the reserve", "path", f.path, "error", err)
		if errors.Is(err, errNameInDoubt) {
			f.syncError.Store(&err)
		}
		_ = b.fs.Remove(reservePath) // It may have been renamed.
		return false
	}
	return true
}

// keepReplacedFile is Rename for a small temporary file, but gives the replaced file the temporary name. It
// returns false if it has done nothing.
func (f *budgetFS) keepReplacedFile(temporaryName, name string) bool {
	if !f.isEssential || temporaryName != name+temporarySuffix {
		return false
	}
	replaced, err := f.Open(name)
	if err != nil {
		return false
	}
	defer replaced.Close()
	info, err := replaced.Stat()
	if err != nil || info.Size() > maxReserveFileBytes || !isOnlyName(name, replaced.Fd()) || exchangeFiles(temporaryName, name) != nil {
		return false
	}
	f.budget.replacedFiles.Store(temporaryName, true)
	return true
}

// prepareRecycling reports whether name is from keepReplacedFile, and may be overwritten.
func (f *budgetFS) prepareRecycling(name string) bool {
	if !strings.HasSuffix(name, temporarySuffix) {
		return false
	}
	_, exists := f.budget.replacedFiles.LoadAndDelete(name)
	return exists && safefile.SyncDirectory(f.FS, f.PathDir(name)) == nil
}

// prepareSync removes a stale tail. It truncates only a longer file, because that frees its preallocated blocks.
func (f *budgetFile) prepareSync() error {
	if err := f.syncError.Load(); err != nil {
		return *err
	}
	if !f.hasStaleTail {
		return nil
	}
	info, err := f.Stat()
	if err != nil || info.Size() <= f.position {
		return err
	}
	return os.Truncate(f.path, f.position)
}
