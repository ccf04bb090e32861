package purge

import (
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

// maxClockSpreadSeconds bounds the difference between the readMajorityTimes of a check that confirms a field.
const maxClockSpreadSeconds = 5

// expiryCheck is the result of checkValues. Its zero value, for a check that was
// skipped, permits a purge of every positive value that has passed.
type expiryCheck struct {
	// refusal is why no purge may start, or empty.
	refusal string
	// confirmedAt is a Unix time at which the field held mostly future times, or 0 if none is known.
	confirmedAt int64
	// purgeAbove is the exclusive lower bound of the values that the purge may delete.
	purgeAbove int64
}

func (c expiryCheck) saveResult(expiry *cluster.Expiry, now time.Time) {
	expiry.SuspensionReason = c.refusal
	if c.confirmedAt != 0 {
		expiry.CheckedAt, expiry.Restored = max(expiry.CheckedAt, c.confirmedAt, now.Unix()), false
	}
}

// checkValues refuses a field that has more values in (0, cutoff] than above cutoff+marginSeconds.
// Such a field is likely a price or a creation time. wasConfirmed means that it has passed a check on some value.
func checkValues(
	ctx context.Context, count CountFunc, field record.Field, cutoff, marginSeconds int64, wasConfirmed bool,
) (expiryCheck, error) {
	passedCount, err := count(ctx, newIntervalFilter(field, 0, cutoff))
	if err != nil {
		return expiryCheck{}, err
	}
	var laterCount uint64
	if passedCount > 0 || !wasConfirmed {
		laterCount, err = count(ctx, newIntervalFilter(field, cutoff+marginSeconds, math.MaxInt64))
	}
	switch {
	case err != nil:
		return expiryCheck{}, err
	case passedCount == 0:
		// Values up to cutoff that are written during the purge wait for the next check.
		check := expiryCheck{purgeAbove: cutoff}
		if wasConfirmed || laterCount > 0 {
			check.confirmedAt = cutoff
		}
		return check, nil
	case passedCount <= laterCount:
		return expiryCheck{confirmedAt: cutoff}, nil
	}
	return expiryCheck{refusal: fmt.Sprintf(
		"a purge would delete %d of the %d records with a positive %q, "+
			"expected at most half: their values are not above the Unix time %d; "+
			"choose a field that holds expiry times, "+
			"or set the schedule with allow_expired_majority (--allow-expired-majority) to delete those records",
		passedCount, passedCount+laterCount, field.Name, cutoff)}, nil
}

// checkUnconfirmedField confirms a field only with values that are still future times after they were counted,
// which excludes creation times written meanwhile. If the clocks have passed the lower bound
// of that count, it repeats the check with a bound that allows for its duration.
func (m *Manager) checkUnconfirmedField(
	ctx context.Context, count CountFunc, field record.Field, cutoff int64,
) (expiryCheck, error) {
	var marginSeconds int64
	for {
		start := time.Now()
		check, err := checkValues(ctx, count, field, cutoff, marginSeconds, false)
		if err != nil || check.confirmedAt == 0 {
			return check, err
		}
		lowerTime, upperTime, err := m.readMajorityTimes(ctx, m.cluster.GetState().Nodes)
		if err != nil {
			return expiryCheck{}, err
		}
		if upperTime.Unix() <= cutoff+marginSeconds {
			check.confirmedAt = min(cutoff, lowerTime.Unix())
			if upperTime.Unix()-lowerTime.Unix() > maxClockSpreadSeconds {
				check.confirmedAt = 0 // Either time may be wrong, and would mislead later checks.
			}
			return check, nil
		}
		cutoff, marginSeconds = upperTime.Unix(), max(marginSeconds, int64(2*time.Since(start)/time.Second))+1
	}
}

// computeCutoff returns the time up to which values may have passed. That is upperTime, which slow clocks on a
// minority cannot lower, unless expiry shows that the clocks have been at a later time.
func computeCutoff(expiry *cluster.Expiry, upperTime time.Time) int64 {
	cutoff := upperTime.Unix()
	if cutoff < expiry.NextRunAt-expiry.IntervalSeconds {
		cutoff = expiry.NextRunAt
	}
	return max(cutoff, expiry.CheckedAt)
}

// isCheckRequired reports whether the values are checked at each due time of expiry.
func isCheckRequired(expiry *cluster.Expiry) bool {
	return !expiry.AllowExpiredMajority && (expiry.Field != defaultExpiryField || expiry.Restored)
}

// needsConfirmation reports whether expiry awaits the first check that passes on some value.
func needsConfirmation(expiry *cluster.Expiry) bool {
	return expiry.CheckedAt == 0 && isCheckRequired(expiry)
}

// checkDuePurge checks the scheduled field, whose records may have been loaded after the schedule was set.
func (m *Manager) checkDuePurge(
	ctx context.Context, state *cluster.State, upperTime time.Time,
) (expiryCheck, error) {
	expiry := state.Expiry
	if !isCheckRequired(&expiry) {
		return expiryCheck{}, nil
	}
	field, _ := state.Schema.FindField(expiry.Field)
	checkedAt := expiry.CheckedAt
	if checkedAt == 0 {
		return m.checkUnconfirmedField(ctx, m.countWithStoreFallback, field, upperTime.Unix())
	}
	if checkedAt > upperTime.Unix() && expiry.SuspensionReason == "" {
		// The clocks have stepped back, so the previous due time stands for the last check.
		checkedAt = max(expiry.NextRunAt-expiry.IntervalSeconds, 0)
	}
	return checkValues(ctx, m.countWithStoreFallback, field, checkedAt, 0, true)
}

// checkNewField returns a refusal as an error. It leaves two cases to checkDuePurge: any field during a restore,
// and the field of a schedule that is not suspended, unless the clocks stepped back before it was confirmed.
func (m *Manager) checkNewField(
	ctx context.Context, state *cluster.State, name string, upperTime time.Time,
) (expiryCheck, error) {
	field, err := findExpiryField(state.Schema, name)
	if err != nil || state.GetRestoringBackupID() != "" {
		return expiryCheck{}, err
	}
	cutoff := upperTime.Unix()
	if previous := &state.Expiry; name == previous.Field {
		cutoff = computeCutoff(previous, upperTime)
		if previous.SuspensionReason == "" && !needsConfirmation(previous) {
			return expiryCheck{}, nil
		}
		if previous.SuspensionReason == "" && cutoff == upperTime.Unix() {
			// This may confirm the field. After a refusal or an error, the next due time repeats it.
			check, _ := m.checkUnconfirmedField(ctx, m.countByFilter, field, cutoff)
			return expiryCheck{confirmedAt: check.confirmedAt}, nil
		}
	}
	if err := m.waitForIndex(ctx, field); err != nil {
		return expiryCheck{}, err
	}
	check, err := m.checkUnconfirmedField(ctx, m.countByFilter, field, cutoff)
	if check.refusal != "" {
		if cutoff > upperTime.Unix() {
			check.refusal += fmt.Sprintf("; the clocks have stepped back to %d: "+
				"correct them, or clear the schedule first if they are correct", upperTime.Unix())
		}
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
