package cluster

import "github.com/lagbound/lagbound/internal/apierror"

// Restore is the restore that is in progress or has finished. Its zero value
// means that none has begun.
type Restore struct {
	BackupID string `json:"backup_id"`
	// VersionFloor is at or above every version in the backup and in the cluster
	// when the restore began.
	VersionFloor uint64 `json:"version_floor"`
	Done         bool   `json:"done"`
}

// GetRestoringBackupID returns the backup whose restore is in progress, or "".
func (s *State) GetRestoringBackupID() string {
	if s.Restore.Done {
		return ""
	}
	return s.Restore.BackupID
}

// CheckWritable returns an error while a restore is in progress.
func (s *State) CheckWritable() error {
	if id := s.GetRestoringBackupID(); id != "" {
		return apierror.New(apierror.Unavailable, "backup %s is being restored; if that was interrupted, run `lagbound restore` again", id)
	}
	return nil
}
