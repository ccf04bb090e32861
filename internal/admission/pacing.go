package admission

import "time"

const (
	// Once half of the window is used, what is left is released over paceHorizon,
	// which spans a few reports and builder turns.
	paceHorizon = 300 * time.Millisecond
	// paceBurst is how much of an unused pace may be spent at once.
	paceBurst = 10 * time.Millisecond

	// A write of minBulkDeleteCount or more deletes and nothing else is a bulk delete.
	minBulkDeleteCount = 8
	// Beside other requests, bulk deletes get bulkDeleteShare of the drain rate. Each
	// is delayed by at most maxBulkDeleteDelay, which bounds the memory that they hold.
	bulkDeleteShare    = 0.25
	maxBulkDeleteDelay = 500 * time.Millisecond
)

// windowPacer spreads the admissions of an overload evenly. Otherwise the room that a
// report opens is taken at the offered rate, and read barriers wait behind that burst.
type windowPacer struct {
	updatedAt time.Time
	balance   float64
}

// admitWrite charges weight if the pace allows it. room is the unused part of window.
func (p *windowPacer) admitWrite(now time.Time, weight, room, window uint64) bool {
	rate := float64(room) / paceHorizon.Seconds()
	p.balance, p.updatedAt = min(p.balance+rate*now.Sub(p.updatedAt).Seconds(), rate*paceBurst.Seconds()), now
	if room >= window/2 {
		p.balance = max(p.balance, 0)
	}
	if p.balance < 0 {
		return false
	}
	p.balance -= float64(weight)
	return true
}

// IsBulkDelete reports whether a write that consists of deletes and has weight is
// subject to Gate.ScheduleBulkDelete.
func IsBulkDelete(weight uint64) bool {
	return weight >= minBulkDeleteCount*ComputeWeight(true, false, 0)
}

// ScheduleBulkDelete returns how long a bulk delete should wait before it asks for
// admission. A delete is so small that a few clients can log them much faster than
// any other change, and every other request would wait until they are applied.
// lastRead is when the node last served a read.
func (g *Gate) ScheduleBulkDelete(now, lastRead time.Time, weight uint64) time.Duration {
	if !g.Policy.HasServingReplica || min(now.Sub(lastRead), now.Sub(g.lastInteractive)) >= foregroundIdleInterval {
		return 0
	}
	delay := min(max(g.nextBulkDelete.Sub(now), 0), maxBulkDeleteDelay)
	g.nextBulkDelete = now.Add(delay + min(convertToDuration(weight, bulkDeleteShare*g.Policy.DrainRate), maxBulkDeleteDelay))
	return delay
}
