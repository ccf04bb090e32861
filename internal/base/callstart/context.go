package callstart

import "context"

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

// IsAfter reports whether the header in ctx proves that its call began at or after milliseconds, a result of ReadClock.
func IsAfter(ctx context.Context, milliseconds int64) bool {
	values, _ := ctx.Value(headerKey{}).([]string)
	return processClock.hasStartBetween(values, milliseconds, ReadClock())
}
