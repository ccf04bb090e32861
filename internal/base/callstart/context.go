package callstart

import (
	"context"
	"math"

	"github.com/lagbound/lagbound/internal/base/apierror"
)

type headerKey struct{}

// WithHeader returns a context that holds the values of a write's lagboundv1.CallStartHeader.
func WithHeader(ctx context.Context, values []string) context.Context {
	if len(values) == 0 {
		return ctx
	}
	return context.WithValue(ctx, headerKey{}, values)
}

// ReadClock returns the milliseconds since the start of this process.
func ReadClock() int64 { return processClock.readMilliseconds() }

// CheckStartedAfter refuses a request whose header in ctx does not prove IsAfter, and accepts one without the header.
// The error has a new reading, since an old one makes a call seem older than it is.
func CheckStartedAfter(ctx context.Context, milliseconds int64, cause string) error {
	if ctx.Value(headerKey{}) == nil || IsAfter(ctx, milliseconds) {
		return nil
	}
	err := apierror.New(apierror.Unavailable, "%s since Lagbound-Call-Start, so it may be outdated; send it again", cause)
	err.NodeTime = formatTime(processClock.id, ReadClock())
	return err
}

// IsAfter reports whether the header in ctx proves that its call began at or after milliseconds, a result of ReadClock.
// If the header has several times on this clock, the earliest counts.
func IsAfter(ctx context.Context, milliseconds int64) bool {
	values, _ := ctx.Value(headerKey{}).([]string)
	return processClock.hasStartBetween(values, milliseconds, ReadClock()) &&
		!processClock.hasStartBetween(values, math.MinInt64, milliseconds-1)
}
