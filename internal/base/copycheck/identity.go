package copycheck

import (
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FileIdentity is the metadata that tells a file from its copies. Times are Unix nanoseconds.
type FileIdentity struct {
	Inode uint64
	// BirthTime is 0 if the file system does not record it.
	BirthTime int64
	// ChangeTime follows every change of content or metadata. No program can set it.
	ChangeTime int64
	// ModificationTime follows every change of content. Copy tools can set it.
	ModificationTime int64
}

// IdentityFS is implemented by a file system that is not the operating system's,
// such as a simulated one, and has file identities. Its wrappers must return it from Unwrap.
type IdentityFS interface {
	GetFileIdentity(path string) (FileIdentity, error)
}

// getFileIdentity returns zero for a file of a file system that has no identities.
func getFileIdentity(fileSystem vfs.FS, path string) (FileIdentity, error) {
	for layer := fileSystem; layer != nil; layer = layer.Unwrap() {
		if source, ok := layer.(IdentityFS); ok {
			return source.GetFileIdentity(path)
		}
	}
	info, err := fileSystem.Stat(path)
	if err != nil {
		return FileIdentity{}, err
	}
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		return getSystemIdentity(path, stat), nil
	}
	return FileIdentity{}, nil
}
