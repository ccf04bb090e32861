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
	// Beside other requests, bulk deletes get bulkDeleteShare of the drain rate.
	bulkDeleteShare = 0.25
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

func (r Request) isBulkDelete() bool {
	return r.IsDeleteOnly && r.Weight >= minBulkDeleteCount*ComputeWeight(true, false, 0)
}

// getBulkDeleteDelay is positive if request must wait. A delete is so small that a few
// clients can log them much faster than any other change, and every other request would
// wait until they are applied. A refusal would make the node shed other writes too.
func (c *Controller) getBulkDeleteDelay(now, lastRead time.Time, request Request) time.Duration {
	if !request.isBulkDelete() || min(now.Sub(lastRead), now.Sub(c.lastInteractive)) >= foregroundIdleInterval {
		return 0
	}
	return min(c.nextBulkDelete.Sub(now), maxWait-request.Waited)
}

func (c *Controller) chargeBulkDelete(now time.Time, request Request) {
	if request.isBulkDelete() {
		c.nextBulkDelete = now.Add(convertToDuration(request.Weight, bulkDeleteShare*c.policy.DrainRate))
	}
}
