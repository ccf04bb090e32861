package admission

import "time"

const (
	// A shard becomes saturated once writes have waited for minWaitShare of the time, as a mean over saturationHorizon.
	minWaitShare      = 0.75
	saturationHorizon = time.Second
	// A write that has waited within waitLifetime counts as waiting.
	waitLifetime = 100 * time.Millisecond
	// It stays so until no write has waited for saturationLifetime, or a minority refuses what the majority could take.
	saturationLifetime = 10 * time.Second
	// Clients shed refused writes, so an overload may look like the latter. If the shard is soon saturated again,
	// it stays so for as long as that has gone on, up to maxSaturationHold.
	maxSaturationHold = 20 * time.Second
)

// saturation says whether the writers ask for all that the majority can take. Only then may a minority limit them:
// they either slow down, or are refused anyway. See journal/minority-limits.md.
type saturation struct {
	isSaturated bool
	waitShare   float64
	// offeredRate is a mean of the weight per second that is admitted or refused, and offeredWeight the sum since updatedAt.
	offeredRate   float64
	offeredWeight uint64
	// waitedAt is when a foreground write last had to wait.
	waitedAt, updatedAt time.Time
	// hasRefused means that a minority's limit has refused a write since updatedAt.
	hasRefused bool
	// The shard has been saturated from firstAt to lastAt, with gaps of less than saturationLifetime.
	firstAt, lastAt, heldUntil time.Time
}

// IsSaturated reports whether the writers ask for all that the majority can take.
func (c *Controller) IsSaturated() bool { return c.saturation.isSaturated }

// update takes the weight per second that the majority drains.
func (s *saturation) update(now time.Time, drainRate float64) {
	elapsed := min(now.Sub(s.updatedAt), 2*waitLifetime)
	if elapsed <= 0 {
		return
	}
	decay := computeDecay(elapsed, saturationHorizon)
	s.offeredRate += (float64(s.offeredWeight)/elapsed.Seconds() - s.offeredRate) * (1 - decay)
	if s.waitShare *= decay; now.Sub(s.waitedAt) < waitLifetime {
		s.waitShare += 1 - decay
	}
	switch overload := s.offeredRate / max(drainRate, 1); {
	case s.isSaturated:
		s.lastAt = now
		if s.hasRefused && overload < 1 && now.After(s.heldUntil) || now.Sub(s.waitedAt) >= saturationLifetime {
			s.isSaturated, s.waitShare = false, 0
		}
	case s.waitShare*max(overload, 1) >= minWaitShare:
		if now.Sub(s.lastAt) >= saturationLifetime {
			s.firstAt = now
		}
		s.isSaturated, s.heldUntil = true, now.Add(min(now.Sub(s.firstAt), maxSaturationHold))
	}
	s.updatedAt, s.offeredWeight, s.hasRefused = now, 0, false
}
