package peerpb

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStartTokenIsValidOnlyInItsProcess(t *testing.T) {
	before := time.Now()
	token := NewStartToken(t.Context())
	after := time.Now()
	start := after.Add(time.Hour)
	decoded := ApplyStartToken(start, token)
	require.False(t, decoded.Before(before) || decoded.After(after))
	require.Equal(t, tokenOrigin, ApplyStartToken(tokenOrigin, token))

	foreign := slices.Clone(token)
	foreign[0]++
	for _, invalid := range [][]byte{nil, foreign, token[:len(token)-1]} {
		require.Equal(t, start, ApplyStartToken(start, invalid))
	}
}

// With a later time in its token, the second call of a packet could not reuse the barrier that the first has sent.
func TestStartTokenHoldsTheRecordedStartTime(t *testing.T) {
	arrival := time.Now().Add(-time.Second)
	token := NewStartToken(WithStartTime(t.Context(), arrival))
	require.True(t, arrival.Equal(ApplyStartToken(time.Now(), token)))
}
