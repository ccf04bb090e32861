package transfer

import (
	"context"
	"fmt"
	"slices"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
)

// keyLifetime is how long a batch may be repeated under its idempotency key.
const keyLifetime = lagboundv1.KeyRepeatWindow

// UncertainPolicy decides about a row whose outcome is unknown, whose idempotency key may have expired, and
// whose record differs from it. Either the row was not applied, or another client has changed the record since.
type UncertainPolicy string

// The policies. The zero value is StopAtUncertain.
const (
	StopAtUncertain UncertainPolicy = "stop"
	RejectUncertain UncertainPolicy = "reject"
	SendUncertain   UncertainPolicy = "send"
)

// readWallClock returns a time whose differences include a suspend of this machine.
func readWallClock() time.Time { return time.Now().Round(0) }

// isKeyExpired also reports true if the clock was set back to before sentAt.
func isKeyExpired(sentAt time.Time) bool {
	age := readWallClock().Sub(sentAt)
	return age < 0 || age >= keyLifetime
}

// resolveUnknown settles the unknown outcomes among updates without their idempotency key.
func resolveUnknown(
	ctx context.Context, cluster Cluster, schema *record.Schema, updates []*update, policy UncertainPolicy,
) error {
	groups := map[*update][]*update{}
	var firstUpdates, uncertain []*update
	for _, group := range groupByID(slices.DeleteFunc(slices.Clone(updates), func(u *update) bool { return !u.isUnknown() })) {
		groups[group[0]], firstUpdates = group, append(firstUpdates, group[0])
	}
	err := readRecords(ctx, cluster, firstUpdates, true, func(first *update, stored *lagboundv1.Record) {
		outcome, isVersioned := outcomeUnknown, first.operation.SourceVersion != nil
		switch {
		// The record's source version prevents a second effect. That of a deleted record may have expired.
		case isVersioned && stored != nil:
			outcome = outcomeNotApplied
		case !isVersioned && matchesRecord(schema, groups[first], stored):
			outcome = outcomeApplied
		case policy == SendUncertain:
			outcome = outcomeNotApplied
		case policy == RejectUncertain:
			outcome = outcomeAbandoned
		default:
			uncertain = append(uncertain, groups[first]...)
		}
		for _, resolved := range groups[first] {
			resolved.outcome = outcome
		}
	})
	if err != nil || len(uncertain) == 0 {
		return err
	}
	return fmt.Errorf("at least %d rows, from id %q on, were in flight more than %.0f minutes ago, and their records differ: "+
		"either they were not imported, or another client has changed the records since; repeat the command with --resume and "+
		"--uncertain-rows send to import them, or --uncertain-rows reject to list them and keep the records",
		len(uncertain), uncertain[0].operation.Id, keyLifetime.Minutes())
}
