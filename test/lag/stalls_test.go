package lag

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
)

// minStallDuration is far above the time of a sleep and a sync on a machine that is merely busy.
const minStallDuration = 500 * time.Millisecond

type interval struct{ start, end time.Time }

func (i interval) getDuration() time.Duration { return i.end.Sub(i.start) }

// subtractStalls returns the duration of the parts of i that are outside stalls, which do not overlap.
func (i interval) subtractStalls(stalls []interval) time.Duration {
	remaining := i.getDuration()
	for _, stall := range stalls {
		remaining -= max(min(stall.end.Sub(i.start), i.getDuration())-max(stall.start.Sub(i.start), 0), 0)
	}
	return remaining
}

// recordStalls syncs a file in directory until ctx ends, and returns the intervals in which the disk or the processors
// stalled. All nodes share those, so no shard has a healthy majority then.
func recordStalls(ctx context.Context, directory string) (stalls []interval, err error) {
	file, err := os.CreateTemp(directory, "sync")
	if err != nil {
		return nil, err
	}
	for start := time.Now(); err == nil && concurrent.Sleep(ctx, 5*probeInterval); start = time.Now() {
		_, err = file.WriteAt([]byte{1}, 0)
		err = errors.Join(err, file.Sync())
		if current := (interval{start, time.Now()}); current.getDuration() > minStallDuration {
			stalls = append(stalls, current)
		}
	}
	return stalls, errors.Join(err, file.Close())
}
