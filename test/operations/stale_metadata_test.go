package operations

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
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

func TestSoleMetadataVoterExitsWithoutItsReplica(t *testing.T) {
	t.Parallel()
	node := startCluster(t, localcluster.Config{NodeCount: 1}).nodes[0]
	node.Kill()
	directory := filepath.Join(node.DataDirectory, "current", "cluster")
	require.NoError(t, os.Remove(filepath.Join(directory, "cluster-register")))
	require.NoError(t, node.Start())
	require.ErrorContains(t, node.Wait(newContext(t)), "cluster-register is missing")
	require.FileExists(t, filepath.Join(directory, "cluster-state"))
}

func TestTransfersNeedNoMetadataMajority(t *testing.T) {
	t.Parallel()
	c, directory := newCluster(t, localcluster.Config{NodeCount: 5}), t.TempDir()
	require.NoError(t, c.StartNodes())
	requireSuccess(t, "init", "--shards", "1", "--expect-nodes", "5", "--endpoints", c.nodes[0].GRPCAddress)
	requireSuccess(t, "expiry", "set", "expires_at", "--every", "1h", "--endpoints", c.nodes[0].GRPCAddress)
	for _, node := range c.nodes[2:] {
		node.Kill()
	}
	waitUntil(t, func(collect *assert.CollectT) {
		status, output := runCommand("put", "a", "{}", "--endpoints", c.nodes[0].GRPCAddress)
		require.Zero(collect, status, output)
	})
	knownPath, unknownPath := filepath.Join(directory, "known.jsonl"), filepath.Join(directory, "unknown.jsonl")
	require.NoError(t, os.WriteFile(knownPath, []byte(`{"id":"a","price":1}`), 0o600))
	// Another node could have declared this field, so its row is neither rejected nor stored as the price.
	require.NoError(t, os.WriteFile(unknownPath, []byte(`{"id":"a","Price":1}`), 0o600))
	backupPath := filepath.Join(directory, "backup")
	var commands sync.WaitGroup
	for expected, arguments := range map[string][]string{
		"Imported rows: 1. Rejected rows: 0.":     {"import", knownPath, "--checkpoint", knownPath + ".checkpoint"},
		"(?s)Rejected rows: 0.*date: UNAVAILABLE": {"import", unknownPath, "--checkpoint", unknownPath + ".checkpoint"},
		"Exported records: 1.":                    {"export"},
		"(?s)Records: 1.*may be out of date":      {"backup", backupPath},
	} {
		commands.Go(func() {
			status, output := runCommand(append(arguments, "--endpoints", c.nodes[0].GRPCAddress, "--timeout", "10s")...)
			assert.Regexp(t, expected, output)
			assert.Equal(t, slices.Contains(arguments, unknownPath), status != 0, output)
		})
	}
	commands.Wait()

	empty := newCluster(t, localcluster.Config{NodeCount: 1})
	require.NoError(t, empty.StartNodes())
	target := empty.nodes[0].GRPCAddress
	output := requireSuccess(t, "restore", backupPath, "--replicas", "1", "--endpoints", target)
	require.Contains(t, output, "is suspended, because the schedule may have been cleared")
	require.Contains(t, output, "Records: 1.")
	require.Contains(t, requireSuccess(t, "status", "--endpoints", target), "scheduled expiry is suspended")

	// R106: the suspension also survives a further backup, whose metadata is confirmed.
	for _, arguments := range [][]string{{"backup", backupPath + "2"}, {"delete", "a"}, {"expiry", "clear"}} {
		requireSuccess(t, append(arguments, "--endpoints", target)...)
	}
	require.Contains(t, requireSuccess(t, "restore", backupPath+"2", "--endpoints", target), "is suspended, because")
}
