package slowness

import "time"

// referenceWork is the processor time whose wait counts as a delay.
const referenceWork = 15 * time.Millisecond

// Contention measures how much of the processors other programs take. A timer's lateness misses most
// of that, because the operating system favors a thread that has slept.
type Contention struct {
	sampledAt, running, waiting time.Duration
	// Delay is how long referenceWork waited between the last two samples, beyond its own duration.
	// A process that fills its processors by itself waits about that long.
	Delay time.Duration
}

// AddSample takes the cumulative times for which the process's threads have run and waited.
func (c *Contention) AddSample(now, running, waiting time.Duration) {
	work := max(running-c.running, (now-c.sampledAt)/10, 1) // The ratio of a nearly idle process is noise.
	ratio := float64(waiting-c.waiting) / float64(work)
	*c = Contention{now, running, waiting, time.Duration(max(ratio-1, 0) * float64(referenceWork))}
}
