package cluster

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
)

func TestRequestTakesEffectOnceAlsoBeyondTheHistory(t *testing.T) {
	state, mutationCount := newTestState(t, 3), 0
	apply := func(ctx context.Context) error {
		return state.MutateOnce(ctx, func(*metadata.State) error {
			mutationCount++
			return nil
		})
	}
	abandoned := metadata.WithRequestID(t.Context(), 2, state)
	require.NoError(t, apply(metadata.WithRequestID(t.Context(), 2, state)))
	var late context.Context
	for id := range uint64(metadata.RequestHistoryLength) {
		require.NoError(t, apply(abandoned))
		late = metadata.WithRequestID(t.Context(), 2, state)
		require.NoError(t, apply(metadata.WithRequestID(t.Context(), 3+id, state)))
	}
	require.ErrorContains(t, apply(abandoned), "may be outdated")
	require.ErrorContains(t, apply(late), "may be outdated", "its ID was evicted after it had arrived")
	require.Equal(t, 1+metadata.RequestHistoryLength, mutationCount)
	require.Len(t, state.RequestIDs, metadata.RequestHistoryLength)
}

func TestOvertakenRequestIsRefusedOnlyIfItChangesTheSameSubject(t *testing.T) {
	state := newTestState(t, 3)
	var learnedAt *time.Time
	newRequest := func(subject string, hash uint64) context.Context {
		return metadata.WithRequestID(t.Context(), metadata.NewRequestID(subject, hash), state)
	}
	checkRequest := func(ctx context.Context) error {
		return state.Clone().MutateOnce(metadata.DiscardUnorderedHistory(ctx, learnedAt), incrementPurgeID)
	}
	overtaken, unrelated := newRequest("expiry", 1), newRequest("index/price", 2)
	require.NoError(t, state.MutateOnce(newRequest("expiry", 3), incrementPurgeID))
	require.ErrorContains(t, checkRequest(overtaken), "may be newer")
	require.NoError(t, state.Clone().MutateOnce(overtaken, func(*metadata.State) error { return nil }))
	require.NoError(t, checkRequest(unrelated))

	later, laterTime := newRequest("expiry", 4), time.Now()
	learnedAt = &laterTime
	require.NoError(t, checkRequest(later))
	require.NoError(t, checkRequest(metadata.WithPause(later, learnedAt.Add(time.Second))))
	require.ErrorContains(t, checkRequest(metadata.WithPause(later, learnedAt.Add(-time.Second))), "may be newer")
}

func TestPurgesEvictNoOtherRequest(t *testing.T) {
	state := newTestState(t, 3)
	newRequest := func(subject string, hash uint64) context.Context {
		return metadata.WithRequestID(t.Context(), metadata.NewRequestID(subject, hash), state)
	}
	abandoned := newRequest(metadata.PurgeSubjectPrefix+"abandoned", 1)
	require.NoError(t, state.MutateOnce(newRequest("expiry", math.MaxUint64), incrementPurgeID))
	for hash := range uint64(2 * metadata.RequestHistoryLength) {
		require.NoError(t, state.MutateOnce(newRequest(metadata.PurgeSubjectPrefix+"seller", hash), incrementPurgeID))
	}
	require.Len(t, state.RequestIDs, metadata.RequestHistoryLength+1)

	expected := state.Clone()
	require.NoError(t, state.MutateOnce(newRequest("expiry", math.MaxUint64), incrementPurgeID))
	require.ErrorContains(t, state.MutateOnce(abandoned, incrementPurgeID), "may be outdated")
	require.Equal(t, expected.NextPurgeID, state.NextPurgeID)
}
