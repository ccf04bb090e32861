package purge

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/cluster"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
)

const (
	expiryPollInterval  = 200 * time.Millisecond
	expiryRetryInterval = 2 * time.Second
	maxExpiryInterval   = 366 * 24 * 60 * 60
	secondsPerDay       = 24 * 60 * 60
	// defaultExpiryField holds expiry times by the definition of the default schema.
	defaultExpiryField = "expires_at"
)

// NewExpiry validates a schedule, which has either intervalSeconds or dailyAt.
func NewExpiry(field string, intervalSeconds uint64, dailyAt string) (metadata.Expiry, error) {
	expiry := metadata.Expiry{Field: field, IntervalSeconds: int64(intervalSeconds), DailyAt: dailyAt}
	switch {
	case field == "":
		return expiry, apierror.New(apierror.InvalidArgument, "field is empty, expected the name of an int64 or timestamp field")
	case (intervalSeconds == 0) == (dailyAt == ""):
		return expiry, apierror.New(apierror.InvalidArgument,
			"interval_seconds is %d and daily_at is %.16q, expected exactly one of them", intervalSeconds, dailyAt)
	case intervalSeconds > maxExpiryInterval:
		return expiry, apierror.New(apierror.InvalidArgument, "interval_seconds is %d, expected 1 to %d",
			intervalSeconds, maxExpiryInterval)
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
func (m *Manager) SetExpiry(ctx context.Context, expiry metadata.Expiry) (metadata.Expiry, error) {
	// A removal needs no clocks, so that it works before a recovered cluster has the nodes to start a purge.
	var now clusterTime
	if expiry.Field != "" {
		current, err := m.refreshState(ctx, cluster.RefreshTimeout)
		if err != nil {
			return metadata.Expiry{}, err
		}
		if now, err = m.readClusterTime(ctx); err != nil {
			if current.GetRestoringBackupID() == "" {
				return metadata.Expiry{}, err
			}
			// A restore checks no field, and needs a time only for NextRunAt, so it does not wait for clocks.
			now = clusterTime{lower: time.Now().Unix(), upper: time.Now().Unix()}
		}
		if !expiry.AllowExpiredMajority && !expiry.Suspended {
			check, err := m.checkNewField(ctx, current, expiry.Field, now)
			if err != nil {
				return metadata.Expiry{}, err
			}
			check.saveResult(&expiry, now)
		}
	}
	state, err := m.updateState(ctx, func(state *metadata.State) error {
		return replaceExpiry(state, expiry, now)
	})
	if err != nil {
		return metadata.Expiry{}, apierror.From(err, apierror.OutcomeUnknown)
	}
	return state.Expiry, nil
}

// updateState has its own timeout, because the check that precedes it takes as long as the indexes lag.
func (m *Manager) updateState(ctx context.Context, mutate func(*metadata.State) error) (*metadata.State, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return m.cluster.Update(ctx, mutate)
}

// replaceExpiry keeps the results of earlier checks if the field stays the same.
func replaceExpiry(state *metadata.State, expiry metadata.Expiry, now clusterTime) error {
	if expiry.Field == "" {
		state.Expiry = metadata.Expiry{}
		return nil
	}
	if _, err := findExpiryField(state.Schema, expiry.Field); err != nil {
		return err
	}
	previous := state.Expiry
	isSameField := expiry.Field == previous.Field
	expiry.Restored = state.GetRestoringBackupID() != ""
	if expiry.Restored && previous.Field == "" {
		state.Restore.CreatedExpiry = true
	}
	if isSameField && expiry.CheckedAt == 0 {
		expiry.AllowExpiredMajority = expiry.AllowExpiredMajority || previous.AllowExpiredMajority
		expiry.CheckedAt, expiry.RetainedCount = previous.CheckedAt, previous.RetainedCount
		expiry.Restored = previous.Restored
	}
	// Setting the same schedule again must not skip a purge that is due.
	expiry.LastPurgeID, expiry.NextRunAt = previous.LastPurgeID, previous.NextRunAt
	hasSameTimes := expiry.IntervalSeconds == previous.IntervalSeconds && expiry.OffsetSeconds == previous.OffsetSeconds
	if !isSameField || !hasSameTimes || isScheduleAhead(&previous, now.upper) {
		expiry.ScheduleAfter(time.Unix(now.lower, 0))
	}
	state.Expiry = expiry
	return nil
}

func findExpiryField(schema *record.Schema, name string) (record.Field, error) {
	field, _ := schema.FindField(name)
	if !canHoldTimes(field) || schema.Dropped.Contains(field.ID) {
		return field, apierror.New(apierror.InvalidArgument,
			"field is %.64q, expected an int64 or timestamp field that has an index", name)
	}
	return field, nil
}

// superviseExpiry starts the scheduled purges while this node leads.
func (m *Manager) superviseExpiry(ctx context.Context) {
	for concurrent.WaitForTick(ctx, expiryPollInterval) {
		state := m.cluster.GetState()
		if state == nil || !m.cluster.IsLeader() ||
			!isExpiryDue(state, time.Now().Unix()) && !isScheduleAhead(&state.Expiry, time.Now().Unix()) {
			m.obstacles.setExpiryFailure(nil)
			continue
		}
		err := m.startDueExpiry(ctx)
		if m.obstacles.setExpiryFailure(err); err != nil && ctx.Err() == nil {
			m.logger.Warn("could not start the scheduled purge", "error", err)
			concurrent.Sleep(ctx, expiryRetryInterval)
		} else if isScheduleAhead(&m.cluster.GetState().Expiry, time.Now().Unix()) {
			concurrent.Sleep(ctx, expiryRetryInterval) // This node's clock may be the only one that is behind.
		}
	}
}

func (m *Manager) startDueExpiry(ctx context.Context) error {
	// The state precedes the clock readings, so that a delay cannot make its schedule seem ahead of them.
	checked := m.cluster.GetState()
	now, err := m.readClusterTime(ctx)
	isAhead := isScheduleAhead(&checked.Expiry, now.upper)
	if err != nil || !canStartExpiry(checked) || (!isAhead && !isExpiryDue(checked, now.lower)) {
		return err
	}
	var check expiryCheck
	if !isAhead || needsConfirmation(&checked.Expiry) {
		if check, err = m.checkDuePurge(ctx, checked, now); err != nil {
			return err
		}
	}
	updated, err := m.updateState(ctx, func(state *metadata.State) error {
		switch {
		case state.Expiry != checked.Expiry || state.Restore != checked.Restore:
			return nil // The next poll checks the new schedule or records.
		case isAhead:
			rewindExpiry(&state.Expiry, check, now)
			return nil
		}
		return startExpiry(state, check, now)
	})
	if err != nil {
		return err
	}
	if check.refusal != "" && checked.Expiry.SuspensionReason == "" {
		m.logger.Warn("scheduled expiry is suspended", "reason", check.refusal)
	}
	if job := updated.FindPurge(updated.Expiry.LastPurgeID); job != nil && job.ID != checked.Expiry.LastPurgeID {
		m.logCreation(job)
	}
	return nil
}

// isScheduleAhead reports whether a clock has stepped back by more than an interval since NextRunAt was set.
// A smaller step delays one purge, rather than repeat a due time.
func isScheduleAhead(expiry *metadata.Expiry, unixSeconds int64) bool {
	return expiry.Field != "" && unixSeconds < expiry.NextRunAt-2*expiry.IntervalSeconds
}

// rewindExpiry continues a schedule that is ahead of now. Until its field is confirmed, the
// schedule keeps NextRunAt, which computeCutoff needs.
func rewindExpiry(expiry *metadata.Expiry, check expiryCheck, now clusterTime) {
	if needsConfirmation(expiry) {
		check.saveResult(expiry, now)
	}
	if !needsConfirmation(expiry) {
		expiry.ScheduleAfter(time.Unix(now.lower, 0))
	}
}

func isExpiryDue(state *metadata.State, unixSeconds int64) bool {
	return unixSeconds >= state.Expiry.NextRunAt && canStartExpiry(state)
}

func canStartExpiry(state *metadata.State) bool {
	return state.Expiry.Field != "" && !state.Expiry.Suspended && findExpiryPostponement(state) == ""
}

// findExpiryPostponement returns what a due purge must wait for, or "".
func findExpiryPostponement(state *metadata.State) string {
	if isPreviousExpiryActive(state) {
		return fmt.Sprintf("the previous one, purge %d, is still running", state.Expiry.LastPurgeID)
	}
	if field, _ := state.Schema.FindField(state.Expiry.Field); state.Schema.Building.Contains(field.ID) {
		return fmt.Sprintf("the index on %q is still being built", field.Name)
	}
	if err := state.CheckWritable(); err != nil {
		return apierror.From(err, apierror.Unavailable).Message
	}
	return ""
}

func isPreviousExpiryActive(state *metadata.State) bool {
	previous := state.FindPurge(state.Expiry.LastPurgeID)
	return previous != nil && isActive(previous)
}

// startExpiry adds the purge that is due at now, if one is and check permits it.
// Several missed due times give one purge.
func startExpiry(state *metadata.State, check expiryCheck, now clusterTime) error {
	if !isExpiryDue(state, now.lower) {
		return nil
	}
	state.Expiry.ScheduleAfter(time.Unix(now.lower, 0))
	check.saveResult(&state.Expiry, now)
	if check.refusal != "" {
		return nil
	}
	field, _ := state.Schema.FindField(state.Expiry.Field)
	lowerBound := min(check.purgeAbove, now.lower)
	filterJSON := fmt.Sprintf(`{%q:{"gt":%s,"lte":%s}}`,
		field.Name, formatTimeValue(field, lowerBound), formatTimeValue(field, now.lower))
	job, err := addJob(state, newIntervalFilter(field, lowerBound, now.lower), filterJSON, nil)
	state.Expiry.LastPurgeID = job.ID
	return err
}

// newIntervalFilter matches the values of field in (lower, upper], which are Unix seconds.
func newIntervalFilter(field record.Field, lower, upper int64) record.Filter {
	return record.Filter{{
		Field: field.ID, Lower: record.Bound{Value: convertTime(field, lower)},
		Upper: record.Bound{Value: convertTime(field, upper), Inclusive: true},
	}}
}

// ExcludeNonExpiring returns the filter that a purge applies. In the scheduled field and in
// defaultExpiryField, values below 1 mean "never", so a range up to a time starts at 1 by default.
func ExcludeNonExpiring(state *metadata.State, filter record.Filter) record.Filter {
	filter = slices.Clone(filter)
	for i, condition := range filter {
		filter[i].Alternatives = nil
		for _, alternative := range condition.Alternatives {
			filter[i].Alternatives = append(filter[i].Alternatives, ExcludeNonExpiring(state, alternative))
		}
	}
	firstTime := record.NewInt64(1)
	for _, field := range listExpiryFields(state) {
		for i, condition := range filter {
			isOpenBelow := !condition.HasIn && condition.Lower.Value.Type == record.Null &&
				condition.Upper.Value.Type == record.Int64
			upperBound := record.Condition{Upper: condition.Upper}
			if condition.Field == field.ID && isOpenBelow && upperBound.Matches(firstTime) {
				filter[i].Lower = record.Bound{Value: firstTime, Inclusive: true}
			}
		}
	}
	return filter
}
