package diskspace

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// isOnlyName reports whether path is the only name of the file with descriptor.
func isOnlyName(path string, descriptor uintptr) bool {
	var named, opened unix.Stat_t
	return unix.Fstat(int(descriptor), &opened) == nil && unix.Stat(path, &named) == nil &&
		named.Dev == opened.Dev && named.Ino == opened.Ino && opened.Nlink == 1
}

// transferFile copies the file at path into the empty file at targetPath, and durably gives that the name path. descriptor
// then refers to it, at the same offset. Concurrent reads and syncs may use either file, since both have all writes.
func transferFile(path string, descriptor uintptr, targetPath string) (err error) {
	var files [3]*os.File
	for i, name := range []string{path, targetPath, filepath.Dir(path)} {
		if files[i], err = os.OpenFile(name, []int{os.O_RDONLY, os.O_RDWR, os.O_RDONLY}[i], 0); err != nil {
			return err
		}
		defer files[i].Close()
	}
	source, target, directory := files[0], files[1], files[2]
	// The copy must not hide a failed writeback, which descriptor still reports after this sync.
	if err := source.Sync(); err != nil {
		return err
	}
	// A plain reader keeps the kernel from sharing extents, which would free those of the target.
	if _, err := io.Copy(target, struct{ io.Reader }{source}); err != nil {
		return err
	}
	offset, err := unix.Seek(int(descriptor), 0, io.SeekCurrent)
	if err != nil {
		return err
	}
	if _, err := target.Seek(offset, io.SeekStart); err != nil {
		return err
	}
	if err := target.Sync(); err != nil {
		return err
	}
	if err := os.Rename(targetPath, path); err != nil {
		return err
	}
	if err := errors.Join(directory.Sync(), unix.Dup3(int(target.Fd()), int(descriptor), unix.O_CLOEXEC)); err != nil {
		return errors.Join(errNameInDoubt, err)
	}
	return nil
}

func exchangeFiles(first, second string) error {
	return unix.Renameat2(unix.AT_FDCWD, first, unix.AT_FDCWD, second, unix.RENAME_EXCHANGE)
}
