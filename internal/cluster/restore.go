package cluster

import (
	"strings"

	"github.com/lagbound/lagbound/internal/apierror"
)

const restoreMessageSuffix = " is being restored; if that was interrupted, run `lagbound restore` again"

// Restore is the restore that is in progress or has finished. Its zero value
// means that none has begun.
type Restore struct {
	BackupID string `json:"backup_id"`
	// VersionFloor is at or above every version in the backup and in the cluster
	// when the restore began.
	VersionFloor uint64 `json:"version_floor"`
	Done         bool   `json:"done"`
}

// CheckWritable returns an error while a restore is in progress.
func (s *State) CheckWritable() error {
	if s.Restore.BackupID == "" || s.Restore.Done {
		return nil
	}
	return apierror.New(apierror.Unavailable, "backup %s"+restoreMessageSuffix, s.Restore.BackupID)
}

// IsRestoreWarning reports whether a status warning is that of an unfinished restore.
func IsRestoreWarning(warning string) bool { return strings.HasSuffix(warning, restoreMessageSuffix) }
