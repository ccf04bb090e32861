package node

import (
	"errors"
	"io/fs"
	"strings"

	"github.com/lagbound/lagbound/internal/base/safefile"
)

// rollbackMarkers are empty files, named like their formats, that make release 0.5.0 treat the
// data directory as a copy: its replicas await all other voters, and a first election begins a branch.
var rollbackMarkers = []safefile.Format{{Name: "unconfirmed", Version: 2}, {Name: "branch-pending", Version: 1}}

// isOriginFile reports whether name, in the Raft directory, holds the file identities by which releases up
// to 0.5.0 detect copies.
func isOriginFile(name string) bool { return strings.HasPrefix(name, "origin") }

// updateRollbackMarkers keeps rollbackMarkers until isFinalized, in place of the origin files.
func (d *dataDirectory) updateRollbackMarkers(isFinalized bool) error {
	for _, format := range rollbackMarkers {
		path := d.getPath(format.Name)
		content, err := safefile.ReadBytes(d.fs, path, format)
		if isFinalized {
			err = d.fs.RemoveAll(path)
		} else if err != nil || len(content) > 0 {
			err = safefile.WriteBytes(d.fs, path, format, nil)
		}
		if err != nil {
			return err
		}
	}
	names, err := d.fs.List(d.getPath(raftName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if isOriginFile(name) {
			err = errors.Join(err, d.fs.Remove(d.fs.PathJoin(d.getPath(raftName), name)))
		}
	}
	return err
}
