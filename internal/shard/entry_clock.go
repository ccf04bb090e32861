package shard

import "time"

// maxCountedCommitDelay bounds each interval that an entryClock counts while an entry is in flight. Saved results
// age from their entry's time, so a slow commit would otherwise shorten their retention after the acknowledgement.
const maxCountedCommitDelay = time.Second

// entryClock measures the time between a leader's entries, by which saved results expire.
type entryClock struct {
	// lastTerm is that of the previous entry, and lastTime is the start of the time that no entry has counted.
	lastTerm uint64
	lastTime time.Time
}

// takeElapsed returns the elapsed time of an entry that is proposed now.
func (c *entryClock) takeElapsed(term uint64, now time.Time, hasEntryInFlight bool) time.Duration {
	if term != c.lastTerm {
		c.lastTerm, c.lastTime = term, now
	}
	if hasEntryInFlight {
		c.skipCommitDelay(now)
	}
	elapsed := now.Sub(c.lastTime).Truncate(time.Millisecond)
	c.lastTime = c.lastTime.Add(elapsed)
	return elapsed
}

// skipCommitDelay is called if an entry has been in flight from the previous proposal until now.
func (c *entryClock) skipCommitDelay(now time.Time) {
	if now.Sub(c.lastTime) > maxCountedCommitDelay {
		c.lastTime = now.Add(-maxCountedCommitDelay)
	}
}
