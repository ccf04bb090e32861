package node

import (
	"errors"
	"io/fs"
	"strings"
)

// isOriginFile reports whether name, in the Raft directory, holds the file identities by which releases up
// to 0.5.0 detect copies.
func isOriginFile(name string) bool { return strings.HasPrefix(name, "origin") }

// removeObsoleteFiles deletes the origin files, and the markers by which those releases remember a copy.
func (d *dataDirectory) removeObsoleteFiles() error {
	names, err := d.fs.List(d.getPath(raftName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if isOriginFile(name) {
			err = errors.Join(err, d.fs.Remove(d.fs.PathJoin(d.getPath(raftName), name)))
		}
	}
	return errors.Join(err, d.fs.RemoveAll(d.getPath("unconfirmed")), d.fs.RemoveAll(d.getPath("branch-pending")))
}
