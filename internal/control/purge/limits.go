package purge

import (
	"context"
	"time"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/cluster"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
)

// minMillisecondTime is the year 5138 in Unix seconds, and 1973 in milliseconds.
const minMillisecondTime = 100_000_000_000

// checkMaxCount refuses a filter that matches more than request.MaxCount records now, unless its job exists.
func (m *Manager) checkMaxCount(ctx context.Context, request JobRequest) error {
	state, err := m.refreshState(ctx, cluster.RefreshTimeout)
	if err != nil || state.HasRequest(ctx) {
		return err
	}
	count, err := m.countByFilter(ctx, request.GetEffectiveFilter(state))
	if err == nil && count > *request.MaxCount {
		return apierror.New(apierror.InvalidArgument,
			"filter matches %d records, above the max_count of %d; nothing was changed", count, *request.MaxCount)
	}
	return err
}

// checkCutoffUnit refuses a range on an expiry field that includes now and ends at a time in milliseconds.
func checkCutoffUnit(state *metadata.State, filter record.Filter, now time.Time) (err error) {
	for _, field := range listExpiryFields(state) {
		if field.LogicalType == record.Timestamp {
			continue
		}
		filter.VisitConditions(func(condition *record.Condition) {
			bounds := record.Condition{Lower: condition.Lower, Upper: condition.Upper}
			cutoff := condition.Upper.Value.Int64
			if condition.Field == field.ID && cutoff >= minMillisecondTime && bounds.Matches(record.NewInt64(now.Unix())) {
				err = apierror.New(apierror.InvalidArgument,
					"the upper bound %d on %q looks like a time in milliseconds, and would delete records that have not "+
						"expired; expected Unix seconds such as %d, or max_count (--max-count) if the bound is intended",
					cutoff, field.Name, now.Unix())
			}
		})
	}
	return err
}

// listExpiryFields returns the fields that are known to hold expiry times.
func listExpiryFields(state *metadata.State) (fields []record.Field) {
	for _, name := range []string{defaultExpiryField, state.Expiry.Field} {
		if field, found := state.Schema.FindField(name); found && canHoldTimes(field) {
			fields = append(fields, field)
		}
	}
	return fields
}
