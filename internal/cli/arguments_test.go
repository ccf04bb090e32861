package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

func TestInvalidUTF8IsRefused(t *testing.T) {
	_, requests := startFakeNode(t, &lagboundv1.WriteResponse{Results: []*lagboundv1.OperationResult{{}}}, nil)
	requireRefusal := func(expected string, arguments ...string) {
		result := runCommand("", arguments...)
		require.Equal(t, exitUsage, result.status, arguments)
		require.Contains(t, result.stderr, expected)
		require.Contains(t, result.stderr, "UTF-8")
		require.Empty(t, requests)
	}
	requireRefusal("argument 2", "delete", "m\xfcller")
	requireRefusal("argument 4", "put", "m1", "--field", "seller=M\xfcller")
	t.Setenv("LAGBOUND_FILTER", "{\"seller\": \"M\xf6ller\"}")
	requireRefusal("LAGBOUND_FILTER", "count")
}

func TestIntegersAreDecimal(t *testing.T) {
	_, requests := startFakeNode(t, &lagboundv1.WriteResponse{Results: []*lagboundv1.OperationResult{{}}}, nil)
	require.Zero(t, runCommand("", "delete", "m1", "--if-version", "010").status)
	require.EqualValues(t, 10, (<-requests).(*lagboundv1.WriteRequest).GetOperations()[0].GetIfVersion())
	for _, text := range []string{"0x10", "1_0", "-1", "18446744073709551616"} {
		result := runCommand("", "delete", "m1", "--if-version", text)
		require.Equal(t, exitUsage, result.status, text)
		require.Contains(t, result.stderr, "decimal", text)
	}
}
