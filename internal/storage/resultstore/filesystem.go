package resultstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/safefile"
)

const (
	tableSuffix        = ".sst"
	blobSuffix         = ".blob"
	markerNamePrefix   = "marker."
	compactionCategory = "pebble-compaction"
	// retryDelay follows a failed flush or compaction, which Pebble repeats at once.
	retryDelay = 500 * time.Millisecond
)

// pebbleFS corrects Pebble's handling of file errors (journal/library-contracts.md).
type pebbleFS struct {
	vfs.FS
	config Config
	// hasBackgroundError delays the next table.
	hasBackgroundError atomic.Bool
}

// Create applies retryDelay, because Pebble's event listeners run under its mutex.
func (p *pebbleFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(path, tableSuffix) && p.hasBackgroundError.Swap(false) {
		time.Sleep(retryDelay)
	}
	if err := cmp.Or(p.checkCompactionSpace(path, category), p.syncBeforeMarkerChange(path)); err != nil {
		return nil, err
	}
	file, err := p.FS.Create(path, category)
	if err == nil && strings.HasSuffix(path, blobSuffix) {
		file = blobFile{file, pebbleLogger{p.config}}
	}
	return file, err
}

// checkCompactionSpace fails a compaction between two tables, so that Pebble deletes the earlier ones.
// A compaction that waited for space would keep them.
func (p *pebbleFS) checkCompactionSpace(path string, category vfs.DiskWriteCategory) error {
	if category != compactionCategory || !strings.HasSuffix(path, tableSuffix) || p.config.GetAvailableBytes == nil {
		return nil
	}
	// Pebble ends a table at up to twice its target size.
	if availableBytes := p.config.GetAvailableBytes(); availableBytes < 2*p.config.MaxTableBytes {
		return fmt.Errorf("the disk has %d bytes for a table of up to %d: %w",
			availableBytes, 2*p.config.MaxTableBytes, syscall.ENOSPC)
	}
	return nil
}

func (p *pebbleFS) Remove(path string) error {
	if err := p.syncBeforeMarkerChange(path); err != nil {
		return err
	}
	return p.FS.Remove(path)
}

// syncBeforeMarkerChange orders the creation of a manifest, the creation of the marker that
// names it, and the removal of the previous marker. Pebble syncs only after all three.
func (p *pebbleFS) syncBeforeMarkerChange(path string) error {
	if !strings.HasPrefix(p.PathBase(path), markerNamePrefix) {
		return nil
	}
	return safefile.SyncDirectory(p.FS, p.config.Directory)
}

func (p *pebbleFS) OpenDir(path string) (vfs.File, error) {
	directory, err := p.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return directoryFile{directory, pebbleLogger{p.config}}, nil
}

// directoryFile reports a failed sync as a failure of the store. Pebble would panic.
type directoryFile struct {
	vfs.File
	logger pebbleLogger
}

func (f directoryFile) Sync() error {
	if err := f.File.Sync(); err != nil {
		f.logger.Fatalf("sync the directory of saved results: %v", err)
	}
	return nil
}

// Open reports a damaged blob footer, for which Pebble would panic.
func (p *pebbleFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasSuffix(path, blobSuffix) {
		err := p.checkBlobFooter(path)
		if pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) {
			// The cause is not wrapped, so that Pebble does not recognize it.
			err = fmt.Errorf("%w: %s: %s", safefile.ErrCorrupt, path, err.Error())
			p.config.OnFailure(err)
		}
		if err != nil {
			return nil, err
		}
	}
	return p.FS.Open(path, options...)
}

func (p *pebbleFS) checkBlobFooter(path string) error {
	file, err := p.FS.Open(path)
	if err != nil {
		return err
	}
	defer file.Close() // It is the only resource of the readers below.
	readable, err := sstable.NewSimpleReadable(file)
	if err == nil {
		_, err = blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	}
	return err
}

// blobFile returns no error from a write. Pebble would panic for one near the end of the
// file, and otherwise leave the partial file on disk after each attempt.
type blobFile struct {
	vfs.File
	logger pebbleLogger
}

// Write waits while the disk is full.
func (f blobFile) Write(data []byte) (int, error) {
	for remaining := data; ; time.Sleep(retryDelay) {
		count, err := f.File.Write(remaining)
		if !safefile.IsOutOfSpace(err) {
			return len(data), f.stopOnError(err)
		}
		f.logger.Errorf("a write of saved results failed, and will be retried: %v", err)
		remaining = remaining[count:]
	}
}

func (f blobFile) SyncData() error { return f.stopOnError(f.File.SyncData()) }
func (f blobFile) Close() error    { return f.stopOnError(f.File.Close()) }

func (f blobFile) stopOnError(err error) error {
	if err != nil {
		f.logger.Fatalf("write a blob file of saved results: %v", err)
	}
	return err
}

// checkBlobFiles complements Pebble's check of its tables. Its first read of a
// missing or incomplete blob file would panic.
func (p *pebbleFS) checkBlobFiles(db *pebble.DB) error {
	names, err := listBlobFiles(db)
	if err != nil {
		return err
	}
	errs := map[string]error{}
	for name := range names {
		errs[name] = p.checkBlobFooter(p.PathJoin(p.config.Directory, name))
	}
	// A compaction may have deleted files since the first listing.
	names, err = listBlobFiles(db)
	for name := range names {
		if errs[name] != nil {
			return fmt.Errorf("%s: %w", p.PathJoin(p.config.Directory, name), classifyError(errs[name]))
		}
	}
	return err
}

// listBlobFiles returns the names that tables refer to. A file's ID is its number,
// because a TargetGarbageRatio of 1 turns off rewrites.
func listBlobFiles(db *pebble.DB) (map[string]bool, error) {
	levels, err := db.SSTables()
	names := map[string]bool{}
	for _, table := range slices.Concat(levels...) {
		for _, id := range table.GetBlobReferenceFiles() {
			names[fmt.Sprintf("%06d%s", uint64(id), blobSuffix)] = true
		}
	}
	return names, err
}

// removeOptionsFiles deletes Pebble's record of its options, which holds no data. Pebble
// writes it again, and would refuse to open with a damaged one.
func removeOptionsFiles(config Config) error {
	names, err := config.FS.List(config.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if strings.HasPrefix(name, "OPTIONS-") {
			err = errors.Join(err, config.FS.Remove(config.FS.PathJoin(config.Directory, name)))
		}
	}
	return err
}

var fileNumberPattern = regexp.MustCompile(`\d+`)

// skipFileNumbers makes Pebble continue from a random file number. Nothing but its name ties
// a table or blob file to a manifest, so a file from another Open must not have the same one.
// Pebble deletes the temporary file, and uses only higher numbers.
func skipFileNumbers(config Config) error {
	const maxSkippedCount = 1 << 36
	if err := safefile.CreateDirectory(config.FS, config.Directory); err != nil {
		return err
	}
	names, err := config.FS.List(config.Directory)
	if err != nil {
		return err
	}
	var highest uint64
	for _, name := range names {
		if number, err := strconv.ParseUint(fileNumberPattern.FindString(name), 10, 63); err == nil {
			highest = max(highest, number)
		}
	}
	name := fmt.Sprintf("temporary.%06d.dbtmp", highest+1+rand.Uint64N(maxSkippedCount))
	file, err := config.FS.Create(config.FS.PathJoin(config.Directory, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}
