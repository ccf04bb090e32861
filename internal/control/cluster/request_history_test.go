package cluster

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/shard/statemachine"
)

func TestRequestTakesEffectOnceAlsoBeyondTheHistory(t *testing.T) {
	state, mutationCount := newTestState(t, 3), 0
	apply := func(ctx context.Context) error {
		return state.mutateOnce(ctx, func(*State) error {
			mutationCount++
			return nil
		})
	}
	require.NoError(t, apply(WithRequestID(t.Context(), 1, state)))
	require.Empty(t, state.RequestIDs, "an earlier release cannot read them")
	for i := range state.Nodes {
		state.Nodes[i].EntryVersion = statemachine.Version4
	}

	abandoned := WithRequestID(t.Context(), 2, state)
	require.NoError(t, apply(WithRequestID(t.Context(), 2, state)))
	require.EqualValues(t, newestStateFormatVersion, state.getFormatVersion())
	for id := range uint64(requestHistoryLength) {
		require.NoError(t, apply(abandoned))
		require.NoError(t, apply(WithRequestID(t.Context(), 3+id, state)))
	}
	require.ErrorContains(t, apply(abandoned), "may be outdated")
	require.Equal(t, 2+requestHistoryLength, mutationCount)
	require.Len(t, state.RequestIDs, requestHistoryLength)
}
