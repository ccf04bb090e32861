package transfer

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
)

// openOutputFile opens or creates the file at path, which will replace destination.
// The file is locked until it is closed, and is no more accessible than destination.
func openOutputFile(path, destination string) (*os.File, error) {
	mode := fs.FileMode(0o600)
	replaced, err := os.Stat(destination)
	if errors.Is(err, fs.ErrNotExist) {
		mode = 0o666
	} else if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, mode)
	if err != nil {
		return nil, err
	}
	if !tryLockFile(file) {
		return nil, errors.Join(fmt.Errorf("another export is writing %s, expected one at a time", path), file.Close())
	}
	if replaced != nil {
		copyPermissions(file, replaced)
	}
	return file, nil
}

// tryLockFile also fails if the lock's previous holder has renamed the file. It
// succeeds on a file system without locks.
func tryLockFile(file *os.File) bool {
	if errors.Is(syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK) {
		return false
	}
	opened, openedErr := file.Stat()
	current, currentErr := os.Stat(file.Name())
	return openedErr == nil && currentErr == nil && os.SameFile(opened, current)
}

// copyPermissions ignores errors, which leave a new file accessible only to its owner.
// The owner keeps write access, which a resumed export needs.
func copyPermissions(file *os.File, source fs.FileInfo) {
	mode, owner := source.Mode().Perm()|0o600, source.Sys().(*syscall.Stat_t)
	if file.Chown(-1, int(owner.Gid)) != nil {
		mode &^= 0o070
	}
	_ = file.Chmod(mode)
	_ = file.Chown(int(owner.Uid), -1)
}

// renameIfAbsent fails with fs.ErrExist if destination exists. The check and the rename
// are one atomic step, except on a file system that lacks that operation, such as NFS.
func renameIfAbsent(source, destination string) error {
	err := renameExclusively(source, destination)
	if !errors.Is(err, errors.ErrUnsupported) && !errors.Is(err, syscall.EINVAL) {
		return os.NewSyscallError("rename "+source, err)
	}
	if _, err := os.Lstat(destination); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, fs.ErrExist)
	}
	return os.Rename(source, destination)
}
