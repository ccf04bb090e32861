package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
)

// R901
func TestNoSetOfEmbeddingsIsForgottenWhileASavedResultNeedsIt(t *testing.T) {
	state, now, changeCount := &State{Schema: &record.Schema{}}, time.Unix(1_800_000_000, 0), 0
	changeEmbeddings := func() {
		previous := *state.Schema
		state.Schema.DropCount++
		state.RecordFormerEmbeddings(&previous, now)
		changeCount++
		require.Len(t, state.ListFormerSchemas(now), changeCount)
	}
	for state.CheckEmbeddingChangeRate(now) == nil {
		changeEmbeddings()
	}
	require.Equal(t, 128, changeCount)
	for range record.MaxEmbeddingCount { // Drops are never refused.
		changeEmbeddings()
	}
	require.ErrorContains(t, state.CheckEmbeddingChangeRate(now.Add(lagboundv1.KeyRetention)), "128 times")
	require.NoError(t, state.CheckEmbeddingChangeRate(now.Add(lagboundv1.KeyRetention+time.Second)))

	now, changeCount = now.Add(formerEmbeddingsRetention), 0
	changeEmbeddings()
	require.Len(t, state.FormerEmbeddings, 1)
}
