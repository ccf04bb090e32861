package safefile

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/failpoint"
)

// syncIntervalBytes spreads a large file's writeback over its creation, so
// that its final sync does not delay the Raft log's.
const syncIntervalBytes = 256 << 10

const temporarySuffix = ".tmp"

// Write replaces the file at path atomically and durably. If encode fails, the
// previous file stays in place.
func Write(fs vfs.FS, path string, format Format, encode func(io.Writer) error) error {
	return Replace(fs, path, format.Name, func(file io.Writer) error { return Encode(file, format, encode) })
}

// Replace is Write for a file with its own format. name prefixes its failpoints.
func Replace(fs vfs.FS, path, name string, write func(io.Writer) error) error {
	file, err := fs.Create(path+temporarySuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return replaceWithFile(fs, file, path, name, write)
}

// replaceWithFile writes, closes and renames file, which has the temporary name for path.
func replaceWithFile(fs vfs.FS, file vfs.File, path, name string, write func(io.Writer) error) (err error) {
	temporaryPath := path + temporarySuffix
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: syncIntervalBytes})
	if err = write(file); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("write %s: %w", path, errors.Join(err, fs.Remove(temporaryPath)))
	}
	failpoint.Reach(name + "/before-rename")
	if err := fs.Rename(temporaryPath, path); err != nil {
		return err
	}
	failpoint.Reach(name + "/after-rename")
	return SyncDirectory(fs, fs.PathDir(path))
}

// Read decodes the file at path. A missing file gives an error that matches
// fs.ErrNotExist.
func Read(fs vfs.FS, path string, format Format, decode func(io.Reader) error) error {
	file, err := fs.Open(path, vfs.SequentialReadsOption)
	if err != nil {
		return err
	}
	if err := errors.Join(Decode(file, format, decode), file.Close()); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}

// ReadPrefix is Read for a decode function that may stop before the end.
func ReadPrefix(fs vfs.FS, path string, format Format, decode func(io.Reader) error) error {
	errStopped := errors.New("stopped before the end")
	err := Read(fs, path, format, func(reader io.Reader) error { return cmp.Or(decode(reader), errStopped) })
	if errors.Is(err, errStopped) {
		return nil
	}
	return err
}

// WriteBytes is Write for content that is already in memory.
func WriteBytes(fs vfs.FS, path string, format Format, content []byte) error {
	return Write(fs, path, format, func(writer io.Writer) error {
		_, err := writer.Write(content)
		return err
	})
}

// ReadBytes returns the whole content of a small file.
func ReadBytes(fs vfs.FS, path string, format Format) (content []byte, err error) {
	err = Read(fs, path, format, func(reader io.Reader) (err error) {
		content, err = io.ReadAll(reader)
		return err
	})
	return content, err
}

// SyncDirectory makes the creates, renames and removals in a directory durable.
func SyncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// CreateDirectory creates a directory and any missing parents durably.
func CreateDirectory(fs vfs.FS, path string) error {
	parent := fs.PathDir(path)
	if _, err := fs.Stat(parent); err != nil && parent != path {
		if err := CreateDirectory(fs, parent); err != nil {
			return err
		}
	}
	if err := fs.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return SyncDirectory(fs, parent)
}

// Prefetch starts to read a part of file into the page cache. A scan that follows
// then waits for many concurrent reads instead of one at a time.
func Prefetch(file vfs.File, offset, end int64) {
	// Linux may shorten a longer request.
	const stepBytes = 128 << 10
	for ; offset < end; offset += stepBytes {
		_ = file.Prefetch(offset, min(stepBytes, end-offset)) // The read that follows reports any error.
	}
}
