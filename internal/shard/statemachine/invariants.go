package statemachine

import (
	"fmt"

	"github.com/lagbound/lagbound/internal/base/invariant"
)

// checkEffects compares the transaction's effects with the state that it began from.
func (t *transaction) checkEffects() {
	previous, next := t.previous, t.state
	if next.AppliedIndex < previous.AppliedIndex || next.Sequence < previous.Sequence || next.Version < previous.Version ||
		next.ClockMillis < previous.ClockMillis || next.Range.First != previous.Range.First ||
		next.Range.Last > previous.Range.Last {
		invariant.Failf("a shard's state goes back from %+v to %+v", previous, next)
	}
	var changedCount uint64
	for i := range t.rows {
		changed := &t.rows[i]
		if !changed.recordChanged {
			continue
		}
		changedCount++
		if !next.Range.Contains(changed.key.Hash()) || changed.exists && changed.record.Version > next.Version {
			invariant.Failf("record %x has version %d in the shard %+v", changed.key, changed.record.Version, next)
		}
	}
	if changedCount > next.Sequence-previous.Sequence {
		invariant.Failf("shard %d changed %d records, and logged %d changes",
			next.ID, changedCount, next.Sequence-previous.Sequence)
	}
}

// checkInvariants requires that the transaction is between two entries.
func (t *transaction) checkInvariants() {
	t.checkEffects()
	if next := t.state; invariant.Expensive && invariant.Cluster != nil {
		replicated := *next
		replicated.Raft = nil
		invariant.Cluster.CheckAgreement(fmt.Sprintf("shard %d at index %d", next.ID, next.AppliedIndex), fmt.Sprint(replicated))
	}
}
