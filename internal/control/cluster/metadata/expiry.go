package metadata

import (
	"time"
)

// Expiry is a schedule of purges that delete the records whose Field, in Unix
// seconds, has passed. Its zero value is no schedule.
type Expiry struct {
	Field string `json:"field"`
	// Purges are due every IntervalSeconds, at OffsetSeconds past a multiple of it
	// in Unix time.
	IntervalSeconds int64 `json:"interval_seconds"`
	OffsetSeconds   int64 `json:"offset_seconds"`
	// DailyAt is the UTC time that the user gave instead of an interval, or empty.
	DailyAt string `json:"daily_at,omitempty"`
	// NextRunAt is in Unix seconds. It changes in the update that creates a purge,
	// so each due time starts at most one.
	NextRunAt   int64  `json:"next_run_at"`
	LastPurgeID uint64 `json:"last_purge_id,omitempty"`

	// Suspended stops checks and purges until the schedule is set again.
	Suspended bool `json:"suspended,omitempty"`
	// AllowExpiredMajority turns off the check of Field's values before each purge.
	AllowExpiredMajority bool `json:"allow_expired_majority,omitempty"`
	// CheckedAt is the highest Unix time of a check that found values and passed, or 0.
	// If slow clocks could lower it, values that had passed by then would count as newly expired.
	CheckedAt int64 `json:"checked_at,omitempty"`
	// RetainedCount is the number of values up to CheckedAt that its purge kept, because the slower clocks had not
	// reached them. Release 0.5.0 drops it, which can only suspend the schedule.
	RetainedCount uint64 `json:"retained_count,omitempty"`
	// Restored means that no such check has followed the last restore.
	Restored bool `json:"restored,omitempty"`
	// SuspensionReason is why the last due time started no purge, or empty.
	SuspensionReason string `json:"suspension_reason,omitempty"`
}

// MarkRestored discards the checks and the permission that applied to the records before a restore.
func (e *Expiry) MarkRestored() {
	e.Restored, e.AllowExpiredMajority, e.SuspensionReason = e.Field != "", false, ""
	e.CheckedAt, e.RetainedCount = 0, 0
}

// ScheduleAfter sets NextRunAt to the first due time after now.
func (e *Expiry) ScheduleAfter(now time.Time) {
	e.NextRunAt = ((now.Unix()-e.OffsetSeconds)/e.IntervalSeconds+1)*e.IntervalSeconds + e.OffsetSeconds
}
