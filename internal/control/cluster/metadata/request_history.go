package metadata

import (
	"context"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/callstart"
	"github.com/lagbound/lagbound/internal/base/record"
)

const (
	// RequestHistoryLength bounds the purges in State.RequestIDs, and separately the other requests.
	RequestHistoryLength = 256
	// requestSubjectMask selects the bits of a request ID that identify what the request changes.
	requestSubjectMask = 0xffff << 48
	// PurgeSubjectPrefix starts the subject of a request that creates a purge.
	PurgeSubjectPrefix = "purge/"
	// purgeRequestBit is set in the ID of such a request.
	purgeRequestBit = 1 << 47
)

// NewRequestID returns the ID of a request with the given hash that changes subject, such as one index.
func NewRequestID(subject string, hash uint64) uint64 {
	id := record.NewKey(subject).Hash()&requestSubjectMask | hash&^(requestSubjectMask|purgeRequestBit)
	if strings.HasPrefix(subject, PurgeSubjectPrefix) {
		id |= purgeRequestBit
	}
	return id
}

type requestKey struct{}

// requestAttempt is one of any number of attempts of a client's request.
type requestAttempt struct {
	id uint64
	// knownIDs is this node's State.RequestIDs when the attempt arrived.
	knownIDs []uint64
	// pausedAt is the start of a pause through which the attempt may have waited in its socket, or zero.
	pausedAt time.Time
}

// WithRequestID returns a context for one Update, which does nothing if an update with
// the same id has taken effect, at any node. It is refused if it would undo a request for the same
// subject that current, this node's state, lacks: its client may have abandoned it and sent that one.
func WithRequestID(ctx context.Context, id uint64, current *State) context.Context {
	return context.WithValue(ctx, requestKey{}, requestAttempt{id: id, knownIDs: current.RequestIDs})
}

// WithPause says that the request of WithRequestID may have waited unread since pausedAt.
func WithPause(ctx context.Context, pausedAt time.Time) context.Context {
	attempt, _ := ctx.Value(requestKey{}).(requestAttempt)
	attempt.pausedAt = pausedAt
	return context.WithValue(ctx, requestKey{}, attempt)
}

// DiscardUnorderedHistory forgets the requests that ctx follows, if the node
// learned of some at learnedAt, after a pause during which the request of ctx may have arrived.
func DiscardUnorderedHistory(ctx context.Context, learnedAt *time.Time) context.Context {
	attempt, _ := ctx.Value(requestKey{}).(requestAttempt)
	if attempt.pausedAt.IsZero() || learnedAt == nil || learnedAt.Before(attempt.pausedAt) {
		return ctx
	}
	return context.WithValue(ctx, requestKey{}, requestAttempt{id: attempt.id})
}

// GetRequestID returns the ID that WithRequestID gave ctx, or 0.
func GetRequestID(ctx context.Context) uint64 {
	attempt, _ := ctx.Value(requestKey{}).(requestAttempt)
	return attempt.id
}

// HasRequest reports whether s has recorded the request that WithRequestID gave ctx.
func (s *State) HasRequest(ctx context.Context) bool {
	attempt, hasID := ctx.Value(requestKey{}).(requestAttempt)
	return hasID && slices.Contains(s.RequestIDs, attempt.id)
}

// RequestTimes has, for each of State.RequestIDs, the callstart.ReadClock at which this node learned of it.
type RequestTimes map[uint64]int64

// Advance returns the times of requestIDs, of which this node has just learned those that t lacks.
func (t RequestTimes) Advance(requestIDs []uint64) RequestTimes {
	next, now := make(RequestTimes, len(requestIDs)), callstart.ReadClock()
	for _, id := range requestIDs {
		learnedAt, isKnown := t[id]
		if !isKnown {
			learnedAt = now
		}
		next[id] = learnedAt
	}
	return next
}

// CheckAttempt refuses an attempt that began before the oldest request in a full history.
// Another attempt may have taken effect and been forgotten while this one was on its way to the node.
func (t RequestTimes) CheckAttempt(ctx context.Context) error {
	attemptID, count, oldest := GetRequestID(ctx), 0, int64(math.MaxInt64)
	if _, isRecorded := t[attemptID]; isRecorded || attemptID == 0 {
		return nil
	}
	for id, learnedAt := range t {
		if (id^attemptID)&purgeRequestBit == 0 {
			count, oldest = count+1, min(oldest, learnedAt)
		}
	}
	if count < RequestHistoryLength {
		return nil
	}
	return callstart.CheckStartedAfter(ctx, oldest+1, fmt.Sprintf("%d requests may have overtaken this one", count))
}

// MutateOnce calls mutate and records the request of ctx, unless s has recorded it. A request that
// changes nothing is recorded too, because a late attempt of it could undo a later request.
func (s *State) MutateOnce(ctx context.Context, mutate func(*State) error) error {
	attempt, hasID := ctx.Value(requestKey{}).(requestAttempt)
	// Programs create purges at a high rate, so a purge must not evict the ID of another kind of request.
	var history, otherIDs []uint64
	for _, id := range s.RequestIDs {
		if (id^attempt.id)&purgeRequestBit == 0 {
			history = append(history, id)
		} else {
			otherIDs = append(otherIDs, id)
		}
	}
	isRecorded := func(id uint64) bool { return slices.Contains(history, id) }
	switch {
	case !hasID:
		return mutate(s)
	case isRecorded(attempt.id):
		return nil
	case len(history) == RequestHistoryLength &&
		(slices.Contains(attempt.knownIDs, attempt.id) || !slices.ContainsFunc(attempt.knownIDs, isRecorded)):
		return apierror.New(apierror.Unavailable,
			"%d other administrative requests overtook this one, so it may be outdated; send it again", RequestHistoryLength)
	}
	isOvertaken := slices.ContainsFunc(history, func(id uint64) bool {
		return (id^attempt.id)&requestSubjectMask == 0 && !slices.Contains(attempt.knownIDs, id)
	})
	s.RequestIDs = slices.Concat(otherIDs, AppendToHistory(history, attempt.id, RequestHistoryLength))
	unchanged := s.Clone()
	if err := mutate(s); err != nil || !isOvertaken || reflect.DeepEqual(s, unchanged) {
		return err
	}
	return apierror.New(apierror.Unavailable,
		"another request for the same schedule, index, node, restore or purge filter may be newer than this one; "+
			"send it again if it still applies")
}

// AppendToHistory returns a copy of the last maxLength elements of history followed by id.
func AppendToHistory(history []uint64, id uint64, maxLength int) []uint64 {
	return append(slices.Clone(history[max(0, len(history)+1-maxLength):]), id)
}
