package operations

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

func TestCommandsDoNotActOnAStaleSchema(t *testing.T) {
	t.Parallel()
	c, path := startCluster(t, localcluster.Config{NodeCount: 3}), filepath.Join(t.TempDir(), "rows.csv")
	stale := c.nodes[0]
	stale.Kill()
	requireSuccess(t, "index", "add", "brand", "keyword", "--endpoints", c.nodes[1].GRPCAddress)
	c.Kill()
	restartNodes(t, stale)

	require.NoError(t, os.WriteFile(path, []byte("id,brand\na,b1\n"), 0o600))
	for _, arguments := range [][]string{{"put", "a", "--field", "brand=b1"}, {"import", path}} {
		status, output := runCommand(append(arguments, "--endpoints", stale.GRPCAddress, "--timeout", "3s")...)
		require.NotZero(t, status, output)
		require.NotContains(t, output, "brand")
		require.Contains(t, output, "UNAVAILABLE")
	}
	status, body := c.sendRequest(http.MethodGet, stale.GetURL("/v1/status?linearizable=true"), "", "")
	require.Equal(t, http.StatusServiceUnavailable, status, body)
	status, body = c.sendRequest(http.MethodGet, stale.GetURL("/v1/status"), "", "")
	require.Equal(t, http.StatusOK, status, body)
}
