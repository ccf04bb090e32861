package cluster

import "github.com/lagbound/lagbound/internal/base/apierror"

// Restore is the restore that is in progress or has finished. Its zero value
// means that none has begun.
type Restore struct {
	BackupID string `json:"backup_id"`
	// MinVersion is above every version that the cluster gave out before the restore.
	// A restored record with a lower version is stored with this one.
	MinVersion uint64 `json:"min_version,omitempty"`
	// VersionFloor is at or above MinVersion and every version in the backup.
	VersionFloor uint64 `json:"version_floor"`
	// Unconfirmed means that a node may still accept writes, so both versions may still rise.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
	// Compared means that the shards have held RecordCount records, which is all of the backup, and may be sealed.
	// It and Aborting are set only once every node applies statemachine.Version4.
	Compared    bool   `json:"compared,omitempty"`
	RecordCount uint64 `json:"record_count,omitempty"`
	// Aborting means that the records are being deleted, so the restore can no longer finish.
	Aborting bool `json:"aborting,omitempty"`
	Done     bool `json:"done"`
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
