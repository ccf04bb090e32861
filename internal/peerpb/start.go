package peerpb

import (
	"context"
	"time"
)

type startTimeKey struct{}

// WithStartTime records that a client's request has begun. The time reaches only
// the node's own data service, which then reuses any read barrier sent after it.
func WithStartTime(ctx context.Context) context.Context {
	return context.WithValue(ctx, startTimeKey{}, time.Now())
}

// GetStartTime returns the time of WithStartTime, or else the current time.
func GetStartTime(ctx context.Context) (start time.Time, isRecorded bool) {
	if start, isRecorded = ctx.Value(startTimeKey{}).(time.Time); !isRecorded {
		start = time.Now()
	}
	return start, isRecorded
}
