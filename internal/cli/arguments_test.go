package cli

import (
	"testing"

	"github.com/alecthomas/kong"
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

func TestListsAreAcceptedAsPeopleTypeThem(t *testing.T) {
	var parsed struct {
		Join  []string `type:"addresses"`
		Names []string `type:"names" arg:""`
	}
	parser := kong.Must(&parsed,
		kong.NamedMapper("addresses", newListMapper(splitAddresses)), kong.NamedMapper("names", newListMapper(splitNames)))
	_, err := parser.Parse([]string{"--join", "a:1, b:1 c:1,\r\n", "n1,", "node 2, n3", "--join=d:1"})
	require.NoError(t, err)
	require.Equal(t, []string{"a:1", "b:1", "c:1", "d:1"}, parsed.Join)
	require.Equal(t, []string{"n1", "node 2", "n3"}, parsed.Names)
}
