// Package requesttrace carries what a request's calls have cost from the coordinator to the front end.
package requesttrace

import (
	"context"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// VolunteeredDuration is the length of a call from which a node returns its profile unasked.
const VolunteeredDuration = 10 * time.Millisecond

// Call is the profile of one call to a node.
type Call struct {
	// End is when the coordinator took the response.
	End     time.Time
	Profile *lagboundv1.NodeProfile
}

// Source has the profile of a request that has ended.
type Source interface {
	ListCalls() []Call
	BuildProfile() *lagboundv1.Profile
}

// Trace belongs to the goroutine that serves one request.
type Trace struct {
	// NeedsEveryProfile asks the nodes for the profiles of quick calls too.
	NeedsEveryProfile bool
	// MinReportedDuration is the length of the request below which Source is not used.
	MinReportedDuration time.Duration
	// Source is nil unless the request reads an index.
	Source Source
}

type contextKey struct{}

// WithTrace returns a context in which GetTrace returns trace.
func WithTrace(ctx context.Context, trace *Trace) context.Context {
	return context.WithValue(ctx, contextKey{}, trace)
}

// GetTrace returns the request's trace, or nil.
func GetTrace(ctx context.Context) *Trace {
	trace, _ := ctx.Value(contextKey{}).(*Trace)
	return trace
}
