package peerpb

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStartTokenIsValidOnlyInItsProcess(t *testing.T) {
	before := time.Now()
	token := NewStartToken()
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
