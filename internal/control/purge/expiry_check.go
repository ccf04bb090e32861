package purge

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
)

// indexBuildTimeout lets a schedule directly follow the AddIndex call that declares its field.
const indexBuildTimeout = 3 * time.Second

// expiryCheck is the result of checkValues. Its zero value, for a check that was
// skipped, permits a purge of every positive value that has passed.
type expiryCheck struct {
	// refusal is why no purge may start, or empty.
	refusal string
	// isConfirmed means that the field holds expiry times.
	isConfirmed bool
	// purgeAbove is the exclusive lower bound of the values that the purge may delete.
	purgeAbove int64
	// retainedCount becomes metadata.Expiry.RetainedCount.
	retainedCount uint64
}

// saveResult dates the check by now.upper, so that a value counts as passed if any clock that agrees had reached it.
func (c expiryCheck) saveResult(expiry *metadata.Expiry, now clusterTime) {
	expiry.SuspensionReason = c.refusal
	if c.isConfirmed {
		expiry.CheckedAt, expiry.RetainedCount, expiry.Restored = max(expiry.CheckedAt, now.upper), c.retainedCount, false
	}
}

// checkValues refuses a field that has more values in (0, cutoff] than above cutoff+marginSeconds.
// Such a field is likely a price or a creation time. previous is the result of the last check that passed.
func checkValues(
	ctx context.Context, count CountFunc, field record.Field, cutoff, marginSeconds int64, previous expiryCheck,
) (expiryCheck, error) {
	wasConfirmed := previous.isConfirmed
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
		return expiryCheck{purgeAbove: cutoff, isConfirmed: wasConfirmed || laterCount > 0}, nil
	case passedCount <= laterCount+previous.retainedCount:
		return expiryCheck{isConfirmed: true}, nil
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
	ctx context.Context, count CountFunc, field record.Field, expiry *metadata.Expiry, now clusterTime,
) (expiryCheck, error) {
	cutoff, marginSeconds := computeCutoff(expiry, now), int64(0)
	for {
		start := time.Now()
		check, err := checkValues(ctx, count, field, cutoff, marginSeconds, expiryCheck{})
		if check.refusal != "" && cutoff > now.upper {
			check.refusal += "; the clocks have stepped back from that time: " +
				"correct them, or clear the schedule first if they are correct"
		}
		if err != nil || !check.isConfirmed {
			return check, err
		}
		now, err = m.readClusterTime(ctx)
		if err != nil || now.upper <= cutoff+marginSeconds {
			return check, err
		}
		cutoff, marginSeconds = now.upper, max(marginSeconds, int64(2*time.Since(start)/time.Second))+1
	}
}

// computeCutoff returns the highest time that the cluster may have reached under expiry. A value
// that has passed therefore does not become a future time when the clocks step back.
func computeCutoff(expiry *metadata.Expiry, now clusterTime) int64 {
	if now.upper < expiry.NextRunAt-expiry.IntervalSeconds {
		return max(expiry.NextRunAt, expiry.CheckedAt)
	}
	return max(now.upper, expiry.CheckedAt)
}

// isCheckRequired reports whether the values are checked at each due time of expiry.
func isCheckRequired(expiry *metadata.Expiry) bool {
	return !expiry.AllowExpiredMajority && (expiry.Field != defaultExpiryField || expiry.Restored)
}

// needsConfirmation reports whether expiry awaits the first check that passes on some value.
func needsConfirmation(expiry *metadata.Expiry) bool {
	return expiry.CheckedAt == 0 && isCheckRequired(expiry)
}

// checkDuePurge checks the scheduled field, whose records may have been loaded after the schedule was set.
func (m *Manager) checkDuePurge(ctx context.Context, state *metadata.State, now clusterTime) (expiryCheck, error) {
	expiry := state.Expiry
	if !isCheckRequired(&expiry) {
		return expiryCheck{}, nil
	}
	field, _ := state.Schema.FindField(expiry.Field)
	checkedAt, previous := expiry.CheckedAt, expiryCheck{isConfirmed: true, retainedCount: expiry.RetainedCount}
	if checkedAt == 0 {
		return m.checkUnconfirmedField(ctx, m.countWithStoreFallback, field, &expiry, now)
	}
	if checkedAt > now.upper && expiry.SuspensionReason == "" {
		// The clocks have stepped back, so the previous due time stands for the last check.
		checkedAt, previous.retainedCount = max(expiry.NextRunAt-expiry.IntervalSeconds, 0), 0
	}
	// This count comes first, so that the next check covers every value that is written after this one.
	var retainedCount uint64
	if now.upper > now.lower {
		var err error
		if retainedCount, err = m.countWithStoreFallback(ctx, newIntervalFilter(field, now.lower, now.upper)); err != nil {
			return expiryCheck{}, err
		}
	}
	check, err := checkValues(ctx, m.countWithStoreFallback, field, checkedAt, 0, previous)
	check.retainedCount = retainedCount
	return check, err
}

// checkNewField returns a refusal as an error. It leaves two cases to checkDuePurge: any field during a restore,
// and the confirmed field of a schedule that is not suspended.
func (m *Manager) checkNewField(
	ctx context.Context, state *metadata.State, name string, now clusterTime,
) (expiryCheck, error) {
	field, err := findExpiryField(state.Schema, name)
	if err != nil || state.GetRestoringBackupID() != "" {
		return expiryCheck{}, err
	}
	var previous metadata.Expiry
	if name == state.Expiry.Field {
		previous = state.Expiry
		if !previous.Suspended && previous.SuspensionReason == "" && !needsConfirmation(&previous) {
			return expiryCheck{}, nil
		}
	}
	if err := m.waitForIndex(ctx, field); err != nil {
		return expiryCheck{}, err
	}
	check, err := m.checkUnconfirmedField(ctx, m.countByFilter, field, &previous, now)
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
