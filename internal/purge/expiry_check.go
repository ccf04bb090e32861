package purge

import (
	"context"
	"time"

	"github.com/lagbound/lagbound/internal/apierror"
	"github.com/lagbound/lagbound/internal/concurrent"
	"github.com/lagbound/lagbound/internal/record"
)

// indexBuildTimeout lets a schedule directly follow the AddIndex call that declares its field.
const indexBuildTimeout = 3 * time.Second

// CheckExpiryField refuses a field, other than the scheduled one, if more than half of its
// positive values have passed. Such a field is likely a price or a creation time.
func (m *Manager) CheckExpiryField(ctx context.Context, name string, countByFilter func(context.Context, record.Filter) (uint64, error)) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	state, err := m.cluster.Refresh(ctx)
	if err != nil {
		return apierror.From(err, apierror.Unavailable)
	}
	field, err := findExpiryField(state.Schema, name)
	if err != nil || name == state.Expiry.Field {
		return err
	}
	if err := m.waitForIndex(ctx, field); err != nil {
		return err
	}
	now, err := m.readMajorityTime(ctx)
	if err != nil {
		return err
	}
	expiredCount, err := countByFilter(ctx, newExpiredFilter(field, now))
	if err != nil {
		return err
	}
	unexpiredCount, err := countByFilter(ctx, record.Filter{{Field: field.ID, Lower: record.Bound{Value: record.NewInt64(now.Unix())}}})
	if err != nil || expiredCount <= unexpiredCount {
		return err
	}
	return apierror.New(apierror.InvalidArgument,
		"the first purge would delete %d of the %d records with a positive %q, expected at most half: their values are not above the current Unix time, %d; "+
			"choose a field that holds expiry times, or set allow_expired_majority (--allow-expired-majority) to delete those records",
		expiredCount, expiredCount+unexpiredCount, name, now.Unix())
}

func (m *Manager) waitForIndex(ctx context.Context, field record.Field) error {
	ctx, cancel := context.WithTimeout(ctx, indexBuildTimeout)
	defer cancel()
	for m.cluster.GetState().Schema.Building.Contains(field.ID) {
		if !concurrent.WaitForTick(ctx, expiryPollInterval) {
			return apierror.New(apierror.Unavailable, "the index on %q is still being built, so its expired records cannot be counted; status shows its progress", field.Name)
		}
	}
	return nil
}
