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

// IsAfterProcessStart reports whether the header in ctx proves that its call began after this process did.
func IsAfterProcessStart(ctx context.Context) bool {
	values, _ := ctx.Value(headerKey{}).([]string)
	return processClock.hasStartBetween(values, 0, processClock.readMilliseconds())
}
