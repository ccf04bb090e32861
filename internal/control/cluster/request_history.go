package cluster

import (
	"context"
	"slices"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
)

// requestHistoryLength bounds State.RequestIDs.
const requestHistoryLength = 256

type requestKey struct{}

// requestAttempt is one of any number of attempts of a client's request.
type requestAttempt struct {
	id uint64
	// knownIDs is this node's State.RequestIDs when the attempt arrived.
	knownIDs []uint64
}

// WithRequestID returns a context for one Update, which does nothing if an update with
// the same id has taken effect, at any node. current is this node's state.
func WithRequestID(ctx context.Context, id uint64, current *State) context.Context {
	return context.WithValue(ctx, requestKey{}, requestAttempt{id, current.RequestIDs})
}

// mutateOnce calls mutate and records the request of ctx, unless s has recorded it. A request that
// changes nothing is recorded too, because a late attempt of it could undo a later request.
func (s *State) mutateOnce(ctx context.Context, mutate func(*State) error) error {
	attempt, hasID := ctx.Value(requestKey{}).(requestAttempt)
	isRecorded := func(id uint64) bool { return slices.Contains(s.RequestIDs, id) }
	switch {
	case !hasID || !s.IsUpgraded(statemachine.Version4):
		return mutate(s)
	case isRecorded(attempt.id):
		return nil
	case len(s.RequestIDs) == requestHistoryLength && !slices.ContainsFunc(attempt.knownIDs, isRecorded):
		return apierror.New(apierror.Unavailable,
			"%d other administrative requests overtook this one, so it may be outdated; send it again", requestHistoryLength)
	}
	s.RequestIDs = appendToHistory(s.RequestIDs, attempt.id, requestHistoryLength)
	return mutate(s)
}

// appendToHistory returns a copy of the last maxLength elements of history followed by id.
func appendToHistory(history []uint64, id uint64, maxLength int) []uint64 {
	return append(slices.Clone(history[max(0, len(history)+1-maxLength):]), id)
}
