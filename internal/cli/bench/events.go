package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lagbound/lagbound/internal/base/concurrent"
)

// Event names a period of the run, such as that of a fault which another program injects.
type Event struct {
	Name  string
	Start time.Duration
	End   time.Duration
}

func (e Event) String() string { return fmt.Sprintf("%s@%s-%s", e.Name, e.Start, e.End) }

// MarshalText is the inverse of UnmarshalText.
func (e Event) MarshalText() ([]byte, error) { return []byte(e.String()), nil }

// UnmarshalText parses NAME@START-END.
func (e *Event) UnmarshalText(text []byte) error {
	name, times, _ := strings.Cut(string(text), "@")
	startText, endText, _ := strings.Cut(times, "-")
	start, startErr := time.ParseDuration(startText)
	end, endErr := time.ParseDuration(endText)
	if name == "" || startErr != nil || endErr != nil {
		return fmt.Errorf("the value is %q; expected NAME@START-END, such as slow@2m-3m", text)
	}
	*e = Event{name, start, end}
	return nil
}

// waitForStartTime fails if Config.StartTime has passed, because the events would not match their periods.
func (r *runner) waitForStartTime(ctx context.Context) error {
	start := r.config.StartTime
	if !start.IsZero() && time.Now().After(start) {
		return fmt.Errorf("--start-time passed %s before the load ended", time.Since(start).Round(time.Millisecond))
	}
	concurrent.Sleep(ctx, time.Until(start))
	return context.Cause(ctx)
}

// startEvents marks the periods of the events and of the burst, in group.
func (r *runner) startEvents(ctx context.Context, group *errgroup.Group, m measurement) {
	events := slices.Clone(r.config.Events)
	if burst := r.config.Burst; burst.Factor > 0 {
		events = append(events, Event{"burst", burst.Start, burst.Start + burst.Length})
	}
	type boundary struct {
		name     string
		time     time.Duration
		isActive bool
	}
	var starts, ends []boundary
	for _, event := range events {
		starts, ends = append(starts, boundary{event.Name, event.Start, true}), append(ends, boundary{event.Name, event.End, false})
	}
	// An end precedes a start at the same time, so that consecutive events share no period.
	boundaries := slices.Concat(ends, starts)
	slices.SortStableFunc(boundaries, func(a, b boundary) int { return cmp.Compare(a.time, b.time) })
	group.Go(func() error {
		for _, next := range boundaries {
			if concurrent.Sleep(ctx, time.Until(m.start.Add(next.time))) {
				m.recorder.setEvent(next.name, next.isActive)
			}
		}
		return nil
	})
}
