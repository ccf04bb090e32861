package safefile

import (
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/failpoint"
)

const (
	// SpareSuffix ends the name of the file that WriteRecycling keeps beside its path.
	SpareSuffix = ".spare"
	// previousSuffix names a second link to the file that is being replaced. It may
	// still be the current file after a crash, so it is never overwritten.
	previousSuffix = ".previous"
)

// WriteRecycling is Write for a large file that is replaced often. It keeps the replaced
// file and overwrites it the next time, because freeing and allocating its blocks delays
// every sync on the file system. Stale bytes may follow the stream.
func WriteRecycling(filesystem vfs.FS, path string, format Format, encode func(io.Writer) error) error {
	previousPath, sparePath := path+previousSuffix, path+SpareSuffix
	if err := filesystem.Remove(previousPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	file, err := filesystem.ReuseForWrite(sparePath, path+temporarySuffix, vfs.WriteCategoryUnspecified)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = filesystem.Create(path+temporarySuffix, vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return err
	}
	// The first write has no file to keep, and not every file system has links.
	isLinked := filesystem.Link(path, previousPath) == nil
	counter := &countingWriter{}
	err = replaceWithFile(filesystem, file, path, format.Name, func(writer io.Writer) error {
		return Encode(io.MultiWriter(counter, writer), format, encode)
	})
	if !isLinked {
		return err
	}
	failpoint.Reach(format.Name + "/before-recycle")
	if info, statErr := filesystem.Stat(previousPath); err != nil || statErr != nil || info.Size() > 2*counter.size {
		return errors.Join(err, statErr, filesystem.Remove(previousPath))
	}
	return filesystem.Rename(previousPath, sparePath)
}

type countingWriter struct{ size int64 }

func (w *countingWriter) Write(data []byte) (int, error) {
	w.size += int64(len(data))
	return len(data), nil
}
