package operations

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

func TestIdleConnectionsDoNotExhaustDescriptors(t *testing.T) {
	const descriptorLimit = 256
	wrapper := filepath.Join(t.TempDir(), "lagbound")
	script := fmt.Sprintf("#!/bin/sh\nulimit -n %d && exec %q \"$@\"\n", descriptorLimit, os.Args[0])
	require.NoError(t, os.WriteFile(wrapper, []byte(script), 0o700))
	// A concurrent fork would inherit the open script, and make its execution fail with ETXTBSY.
	t.Parallel()
	c := startCluster(t, localcluster.Config{Binary: wrapper, NodeCount: 3})
	flooded := c.nodes[0]
	for _, address := range []string{flooded.HTTPAddress, flooded.GRPCAddress, flooded.PeerAddress} {
		for range descriptorLimit {
			connection, err := net.Dial("tcp", address)
			require.NoError(t, err)
			t.Cleanup(func() { _ = connection.Close() })
		}
	}
	status, body := c.sendRequest(http.MethodGet, "http://"+flooded.HTTPAddress+"/healthz", "", "")
	require.Equal(t, http.StatusOK, status, body)

	// The majority now needs new peer connections to the flooded node.
	c.nodes[1].Kill()
	c.nodes[2].Kill()
	require.NoError(t, c.nodes[1].Start())
	c.putRecords("a", 10)
	require.NotContains(t, readFile(t, flooded.LogPath), "too many open files")
}
