// Package retry decides whether, when and where a client repeats a failed attempt. It performs no I/O, and reads
// no clock or random source. The Python client has the same state machine, and both pass api/retry_scenarios.json.
package retry

import (
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
)

// overloadTimeout is how long a call retries consecutive Overloaded failures while its client exceeds State.Budget.
const overloadTimeout = time.Second

// State is the policy of one sequence of attempts, followed by the fields that NextAction updates.
type State struct {
	// IsAtMostOnce forbids a retry of a mutation that may have been applied.
	// IsRouted means that the first endpoint is the best for the request, even if it is overloaded.
	IsMutation, IsAtMostOnce, IsRouted bool
	// No retry starts after Timeout, so 0 allows none.
	Timeout, MaxBackoff, MaxAttemptTimeout time.Duration
	// ConnectTimeout, unless it is 0, applies after EndpointCount attempts if no node has ever responded.
	ConnectTimeout time.Duration
	EndpointCount  int
	// Budget, unless it is 0, bounds the backlog of calls, whose retries would sustain an overload after its cause.
	Budget int

	FailureCount            int
	Backoff, AttemptTimeout time.Duration
	// MayBeApplied means that any failure must be reported as OutcomeUnknown.
	MayBeApplied bool
	// IsUploadSerial means that an attempt has arrived too slowly, so the others must not share the link.
	IsUploadSerial bool
	// overloadDeadline is the value of Outcome.Elapsed at which overloadTimeout ends, or 0.
	overloadDeadline time.Duration
}

// Outcome describes a failed attempt.
type Outcome struct {
	Code   lagboundv1.ErrorCode
	Reason lagboundv1.ErrorReason
	// Duration is that of the attempt, and Elapsed is the time that counts toward the State's timeouts.
	RetryAfter, Duration, Elapsed time.Duration
	// IsUnreachable means that no node has ever responded to the client.
	IsUnreachable bool
	// CallCount is the number of the client's calls in progress that have a Budget.
	CallCount int
	// Jitter is a random number from 0 to 1, which adds up to half to the delay.
	Jitter float64
}

// Action is what follows a failed attempt. The zero value reports the failure.
type Action struct {
	ShouldRetry, KeepsEndpoint bool
	Delay                      time.Duration
}

// IsRetryable reports whether a request that failed with code may succeed later.
func IsRetryable(code lagboundv1.ErrorCode) bool {
	return code == apierror.Overloaded || code == apierror.Unavailable || code == apierror.OutcomeUnknown
}

// NextAction returns the state after outcome, and what to do next.
func NextAction(state State, outcome Outcome) (State, Action) {
	delay := max(state.Backoff, outcome.RetryAfter)
	delay += time.Duration(float64(delay) * outcome.Jitter / 2)
	state.FailureCount++
	state.Backoff = min(2*state.Backoff, state.MaxBackoff)
	state.MayBeApplied = state.MayBeApplied || state.IsMutation && outcome.Code == apierror.OutcomeUnknown
	state.IsUploadSerial = state.IsUploadSerial || outcome.Reason == lagboundv1.ErrorReason_ERROR_REASON_TRANSFER_TIMEOUT
	if outcome.Duration >= state.AttemptTimeout {
		// A growing timeout lets the call finish on a slow network or a starved node.
		state.AttemptTimeout = min(2*state.AttemptTimeout, state.MaxAttemptTimeout)
	}
	isOverloaded := outcome.Code == apierror.Overloaded
	if !isOverloaded {
		state.overloadDeadline = 0
	} else if state.overloadDeadline == 0 {
		state.overloadDeadline = outcome.Elapsed + overloadTimeout
	}
	exceedsBudget := isOverloaded && state.Budget > 0 && outcome.CallCount > state.Budget &&
		outcome.Elapsed >= state.overloadDeadline
	hasConnectTimedOut := outcome.IsUnreachable && state.FailureCount >= state.EndpointCount &&
		state.ConnectTimeout > 0 && outcome.Elapsed >= state.ConnectTimeout
	hasTimedOut := hasConnectTimedOut || outcome.Elapsed+delay >= state.Timeout
	if hasTimedOut || exceedsBudget || !IsRetryable(outcome.Code) || state.MayBeApplied && state.IsAtMostOnce {
		return state, Action{}
	}
	return state, Action{ShouldRetry: true, KeepsEndpoint: state.IsRouted && isOverloaded, Delay: delay}
}
