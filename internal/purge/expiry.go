package purge

import (
	"context"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/apierror"
	"github.com/lagbound/lagbound/internal/cluster"
	"github.com/lagbound/lagbound/internal/concurrent"
	"github.com/lagbound/lagbound/internal/record"
)

const (
	expiryPollInterval = 200 * time.Millisecond
	maxExpiryInterval  = 366 * 24 * 60 * 60
	secondsPerDay      = 24 * 60 * 60
)

// NewExpiry validates a schedule, which has either intervalSeconds or dailyAt.
func NewExpiry(field string, intervalSeconds uint64, dailyAt string) (cluster.Expiry, error) {
	expiry := cluster.Expiry{Field: field, IntervalSeconds: int64(intervalSeconds), DailyAt: dailyAt}
	switch {
	case field == "":
		return expiry, apierror.New(apierror.InvalidArgument, "field is empty, expected the name of an int64 field")
	case (intervalSeconds == 0) == (dailyAt == ""):
		return expiry, apierror.New(apierror.InvalidArgument, "interval_seconds is %d and daily_at is %.16q, expected exactly one of them", intervalSeconds, dailyAt)
	case intervalSeconds > maxExpiryInterval:
		return expiry, apierror.New(apierror.InvalidArgument, "interval_seconds is %d, expected 1 to %d", intervalSeconds, maxExpiryInterval)
	case dailyAt != "":
		parsed, err := time.Parse("15:04", dailyAt)
		if err != nil {
			return expiry, apierror.New(apierror.InvalidArgument, "daily_at is %.16q, expected a UTC time such as 03:30", dailyAt)
		}
		expiry.IntervalSeconds, expiry.OffsetSeconds = secondsPerDay, int64(3600*parsed.Hour()+60*parsed.Minute())
	}
	return expiry, nil
}

// SetExpiry replaces the schedule, and returns it as stored. The zero Expiry
// removes it. A purge that is running continues.
func (m *Manager) SetExpiry(ctx context.Context, expiry cluster.Expiry) (cluster.Expiry, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	now, err := m.readMajorityTime(ctx)
	if err != nil {
		return cluster.Expiry{}, err
	}
	state, err := m.cluster.Update(ctx, func(state *cluster.State) error {
		previous := state.Expiry
		if state.Expiry = expiry; expiry.Field == "" {
			return nil
		}
		if _, err := findExpiryField(state.Schema, expiry.Field); err != nil {
			return err
		}
		// Setting the same schedule again must not skip a purge that is due.
		state.Expiry.LastPurgeID, state.Expiry.NextRunAt = previous.LastPurgeID, previous.NextRunAt
		if state.Expiry != previous {
			state.Expiry.ScheduleAfter(now)
		}
		return nil
	})
	if err != nil {
		return cluster.Expiry{}, apierror.From(err, apierror.OutcomeUnknown)
	}
	return state.Expiry, nil
}

func findExpiryField(schema *record.Schema, name string) (record.Field, error) {
	field, _ := schema.FindField(name)
	if field.Type != record.Int64 || schema.Dropped.Contains(field.ID) {
		return field, apierror.New(apierror.InvalidArgument, "field is %.64q, expected an int64 field that has an index", name)
	}
	return field, nil
}

// superviseExpiry starts the scheduled purges while this node leads.
func (m *Manager) superviseExpiry(ctx context.Context) {
	for concurrent.WaitForTick(ctx, expiryPollInterval) {
		if state := m.cluster.GetState(); state == nil || !isExpiryDue(state, time.Now()) || !m.cluster.IsLeader() {
			continue
		}
		if err := m.startDueExpiry(ctx); err != nil && ctx.Err() == nil {
			m.logger.Warn("could not start the scheduled purge", "error", err)
			concurrent.Sleep(ctx, progressInterval)
		}
	}
}

func (m *Manager) startDueExpiry(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	now, err := m.readMajorityTime(ctx)
	if err != nil || !isExpiryDue(m.cluster.GetState(), now) {
		return err
	}
	_, err = m.cluster.Update(ctx, func(state *cluster.State) error { return startExpiry(state, now) })
	return err
}

// readMajorityTime returns the latest time that the clocks of a majority of the
// metadata voters have reached. A purge cannot be undone, so no one clock decides it.
func (m *Manager) readMajorityTime(ctx context.Context) (time.Time, error) {
	state := m.cluster.GetState()
	if state == nil {
		return time.Time{}, apierror.New(apierror.Unavailable, "the node is not in an initialized cluster")
	}
	voters, reports := state.Metadata.Members, m.cluster.CollectReports(ctx)
	var times []int64
	for _, id := range voters {
		if report := reports[id]; report != nil {
			times = append(times, report.GetUnixSeconds())
		}
	}
	majorityCount := len(voters)/2 + 1
	if len(times) < majorityCount {
		return time.Time{}, apierror.New(apierror.Unavailable, "%d of the %d metadata voters reported their clocks, expected a majority", len(times), len(voters))
	}
	slices.Sort(times)
	return time.Unix(times[len(times)-majorityCount], 0), nil
}

// isExpiryDue postpones a purge until the previous one has ended, the field's
// index is ready and no restore is in progress.
func isExpiryDue(state *cluster.State, now time.Time) bool {
	expiry := &state.Expiry
	if expiry.Field == "" || now.Unix() < expiry.NextRunAt {
		return false
	}
	field, _ := state.Schema.FindField(expiry.Field)
	previous := state.FindPurge(expiry.LastPurgeID)
	return (previous == nil || !isActive(previous)) && !state.Schema.Building.Contains(field.ID) && state.CheckWritable() == nil
}

// startExpiry adds the purge that is due at now, if one is. Several missed due
// times give one purge.
func startExpiry(state *cluster.State, now time.Time) (err error) {
	if !isExpiryDue(state, now) {
		return nil
	}
	field, _ := state.Schema.FindField(state.Expiry.Field)
	state.Expiry.LastPurgeID, err = addJob(state, newExpiredFilter(field, now))
	state.Expiry.ScheduleAfter(now)
	return err
}

// newExpiredFilter excludes values below 1, which commonly mean "never".
func newExpiredFilter(field record.Field, now time.Time) record.Filter {
	return record.Filter{{
		Field: field.ID, Lower: record.Bound{Value: record.NewInt64(0)}, Upper: record.Bound{Value: record.NewInt64(now.Unix()), Inclusive: true},
	}}
}
