package purge

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/cluster"
)

// indexBuildTimeout lets a schedule directly follow the AddIndex call that declares its field.
const indexBuildTimeout = 3 * time.Second

// expiryCheck is the result of checkValues. Its zero value, for a check that was
// skipped, permits a purge of every positive value that has passed.
type expiryCheck struct {
	// refusal is why no purge may start, or empty.
	refusal string
	// isConfirmed means that the field has held mostly future times, now or at an earlier check.
	isConfirmed bool
	// purgeAbove is the exclusive lower bound of the values that the purge may delete.
	purgeAbove int64
}

func (c expiryCheck) saveResult(expiry *cluster.Expiry, now time.Time) {
	expiry.SuspensionReason = c.refusal
	if c.isConfirmed {
		expiry.CheckedAt, expiry.Restored = max(expiry.CheckedAt, now.Unix()), false
	}
}

// checkValues refuses a field if more than half of its positive values had passed at checkedAt,
// or have at upperTime if checkedAt is 0. Such a field is likely a price or a creation time.
// A minority of slow clocks can lower now, which bounds the purge, but not upperTime.
func (m *Manager) checkValues(
	ctx context.Context, field record.Field, checkedAt int64, now, upperTime time.Time,
) (expiryCheck, error) {
	// Each of the two counts may wait for the lag bound.
	ctx, cancel := context.WithTimeout(ctx, requestTimeout+2*m.cluster.GetState().LagBound)
	defer cancel()
	cutoff := cmp.Or(checkedAt, upperTime.Unix())
	passedCount, err := m.countByFilter(ctx, newIntervalFilter(field, 0, cutoff))
	if err != nil {
		return expiryCheck{}, err
	}
	var laterCount uint64
	if passedCount > 0 || checkedAt == 0 {
		laterCount, err = m.countByFilter(ctx, newIntervalFilter(field, cutoff, math.MaxInt64))
	}
	switch {
	case err != nil:
		return expiryCheck{}, err
	case passedCount == 0:
		// Values up to cutoff that are written during the purge wait for the next check.
		return expiryCheck{isConfirmed: checkedAt != 0 || laterCount > 0, purgeAbove: min(cutoff, now.Unix())}, nil
	case passedCount <= laterCount:
		return expiryCheck{isConfirmed: true}, nil
	}
	return expiryCheck{refusal: fmt.Sprintf(
		"a purge would delete %d of the %d records with a positive %q, "+
			"expected at most half: their values are not above the Unix time %d; "+
			"choose a field that holds expiry times, "+
			"or set the schedule with allow_expired_majority (--allow-expired-majority) to delete those records",
		passedCount, passedCount+laterCount, field.Name, cutoff)}, nil
}

// isCheckRequired reports whether the values are checked at each due time of expiry.
func isCheckRequired(expiry *cluster.Expiry) bool {
	return !expiry.AllowExpiredMajority && (expiry.Field != defaultExpiryField || expiry.Restored)
}

// checkDuePurge checks the scheduled field, whose records may have been loaded after the schedule was set.
func (m *Manager) checkDuePurge(
	ctx context.Context, state *cluster.State, now, upperTime time.Time,
) (expiryCheck, error) {
	expiry := state.Expiry
	if !isCheckRequired(&expiry) {
		return expiryCheck{}, nil
	}
	field, _ := state.Schema.FindField(expiry.Field)
	checkedAt := expiry.CheckedAt
	if checkedAt > now.Unix() && expiry.SuspensionReason == "" {
		// The clocks have stepped back, so the previous due time stands for the last check.
		checkedAt = max(expiry.NextRunAt-expiry.IntervalSeconds, 0)
	}
	return m.checkValues(ctx, field, checkedAt, now, upperTime)
}

// checkNewField returns a refusal as an error. It leaves two cases to checkDuePurge: the
// field of a schedule that is not suspended, and any field during a restore.
func (m *Manager) checkNewField(
	ctx context.Context, state *cluster.State, name string, now, upperTime time.Time,
) (expiryCheck, error) {
	field, err := findExpiryField(state.Schema, name)
	isRunning := name == state.Expiry.Field && state.Expiry.SuspensionReason == ""
	if err != nil || isRunning || state.GetRestoringBackupID() != "" {
		return expiryCheck{}, err
	}
	if err := m.waitForIndex(ctx, field); err != nil {
		return expiryCheck{}, err
	}
	check, err := m.checkValues(ctx, field, 0, now, upperTime)
	if check.refusal != "" {
		return check, apierror.New(apierror.InvalidArgument, "%s", check.refusal)
	}
	return check, err
}

func (m *Manager) waitForIndex(ctx context.Context, field record.Field) error {
	ctx, cancel := context.WithTimeout(ctx, indexBuildTimeout)
	defer cancel()
	for m.cluster.GetState().Schema.Building.Contains(field.ID) {
		if !concurrent.WaitForTick(ctx, expiryPollInterval) {
			return apierror.New(apierror.Unavailable, "the index on %q is still being built, "+
				"so its expired records cannot be counted; status shows its progress", field.Name)
		}
	}
	return nil
}
