package metadata

import (
	"time"

	"github.com/lagbound/lagbound/internal/base/apierror"
)

// ReservationTimeout bounds the time for which a restore is Unconfirmed.
const ReservationTimeout = 10 * time.Second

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
	// It, Aborting and CreatedExpiry are set only once every node applies statemachine.Version4.
	Compared    bool   `json:"compared,omitempty"`
	RecordCount uint64 `json:"record_count,omitempty"`
	// Aborting means that the records are being deleted, so the restore can no longer finish.
	Aborting bool `json:"aborting,omitempty"`
	// CreatedExpiry means that the cluster had no expiry schedule until one was set during the restore.
	CreatedExpiry bool `json:"created_expiry,omitempty"`
	Done          bool `json:"done"`
}

// SkippedVersions are those above After and up to Last. The abort of a restore without records has
// raised every shard to Last, but gave out none of them.
type SkippedVersions struct {
	After uint64 `json:"after"`
	Last  uint64 `json:"last"`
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
	switch id := s.GetRestoringBackupID(); {
	case id == "":
		return nil
	case s.Restore.Aborting:
		return apierror.New(apierror.Unavailable,
			"the restore of backup %s is being aborted; if that was interrupted, run `lagbound restore --abort` again", id)
	default:
		return apierror.New(apierror.Unavailable,
			"backup %s is being restored; if that was interrupted, run `lagbound restore` again, or `lagbound restore --abort`", id)
	}
}

// CheckReadable returns an error while the shards may hold part of a backup. A node's own copy of the
// state suffices, because no record is loaded before every node has stored the reservation.
func (s *State) CheckReadable() error { return s.CheckWritable() }

// ReleaseReservation ends the restore of backupID if it is unconfirmed, and so has stored no record.
func (s *State) ReleaseReservation(backupID string) {
	if s.Restore.Unconfirmed && s.Restore.BackupID == backupID {
		s.Restore = Restore{}
	}
}
