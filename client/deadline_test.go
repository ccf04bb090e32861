package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// expiredContext has passed its deadline, but its timer has not fired.
type expiredContext struct{ context.Context }

func (expiredContext) Deadline() (time.Time, bool) { return time.Unix(0, 0), true }

func TestAttemptAtTheDeadlineDoesNotHideTheRefusal(t *testing.T) {
	refusal, interruption := newError(Overloaded, "refused"), newError(Unavailable, "context deadline exceeded")
	require.Same(t, interruption, selectFailure(t.Context(), refusal, interruption))
	require.Same(t, refusal, selectFailure(expiredContext{t.Context()}, refusal, interruption))
}
