package operations

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

const mixedFilesMessage = "files are from different times or data directories"

// directoryCopy maps the paths in a node's current data to their contents.
type directoryCopy map[string]string

func copyStoppedNode(t *testing.T, node *localcluster.Node) directoryCopy {
	files, root := directoryCopy{}, filepath.Join(node.DataDirectory, "current")
	require.NoError(t, fs.WalkDir(os.DirFS(root), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path] = readFile(t, filepath.Join(root, path))
		}
		return err
	}))
	return files
}

// restoreMix takes the paths with one of prefixes from other, and the rest from base.
func restoreMix(t *testing.T, node *localcluster.Node, base, other directoryCopy, prefixes ...string) {
	require.NoError(t, os.RemoveAll(node.DataDirectory))
	for isOther, files := range map[bool]directoryCopy{false: base, true: other} {
		for path, content := range files {
			if slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(path, prefix) }) == isOther {
				path = filepath.Join(node.DataDirectory, "current", path)
				require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
				require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
			}
		}
	}
}

// A single node has no peer that could report its files as out of date. Package store
// tests the mixes of the store's own files.
func TestNodeRefusesEveryMixOfItsParts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1})
	node := c.nodes[0]
	writeAndCopy := func(c *testCluster, prefix string) directoryCopy {
		c.putRecords(prefix, 100)
		require.NoError(t, c.nodes[0].Stop(newContext(t)))
		return copyStoppedNode(t, c.nodes[0])
	}
	requireRecordCount := func(expected int) {
		require.NoError(t, node.Start())
		require.NoError(t, node.WaitUntilReady(newContext(t)))
		result, err := c.client.Verify(newContext(t), &lagboundv1.VerifyRequest{})
		require.NoError(t, err)
		require.True(t, result.GetConsistent(), "%v", result)
		require.EqualValues(t, expected, result.GetRecordCount())
	}
	requireRefusal := func(base, other directoryCopy, prefixes ...string) {
		restoreMix(t, node, base, other, prefixes...)
		logBytes := len(readFile(t, node.LogPath))
		require.NoError(t, node.Start())
		require.ErrorAs(t, node.Wait(newContext(t)), new(*localcluster.ExitError), "parts %v", prefixes)
		require.Contains(t, readFile(t, node.LogPath)[logBytes:], mixedFilesMessage, "parts %v", prefixes)
	}
	older := writeAndCopy(c, "a")
	requireRecordCount(100)
	requireSuccess(t, "index", "add", "color", "keyword", "--endpoints", node.GRPCAddress)
	newer := writeAndCopy(c, "b")
	unrelated := writeAndCopy(startCluster(t, localcluster.Config{NodeCount: 1}), "c")

	parts := []string{"raft/", "store/", "cluster/cluster-state", "cluster/cluster-register"}
	for i, first := range parts {
		for _, second := range parts[i:] {
			requireRefusal(newer, unrelated, first, second)
			if first != "raft/" || second != "store/" {
				requireRefusal(newer, older, first, second)
			}
			if !strings.HasPrefix(first, "cluster/") {
				requireRefusal(older, newer, first, second)
			}
		}
	}
	requireRefusal(newer, unrelated, "identity")

	// Newer metadata is committed, so the older directory would receive it anyway.
	for _, prefix := range []string{"cluster/", "cluster/cluster-state", "cluster/cluster-register", "checkpoint"} {
		restoreMix(t, node, older, newer, prefix)
		requireRecordCount(100)
		node.Kill()
	}
	for _, other := range []directoryCopy{older, unrelated} {
		require.Contains(t, other, "checkpoint")
		restoreMix(t, node, newer, other, "checkpoint")
		requireRecordCount(200)
		node.Kill()
	}

	// A copy from before init has no metadata, and is the only copy all the same.
	requireRefusal(newer, nil, "cluster/")
}

// With an older data log, the replayed writes would be skipped as retries. With older
// saved results, a retry would be applied again.
func TestNodeWithMixedStoreFilesIsReplaced(t *testing.T) {
	t.Parallel()
	for _, olderPart := range []string{"log", "results"} {
		t.Run(olderPart, func(t *testing.T) {
			c := startCluster(t, localcluster.Config{NodeCount: 3})
			node := c.nodes[0]
			node.Kill()
			older := copyStoppedNode(t, node)
			require.NoError(t, node.Start())
			putPayload := func(payload string) {
				request := &lagboundv1.PutRequest{Id: "retried", Payload: payload, IdempotencyKey: payload}
				_, err := c.client.Put(newContext(t), request)
				require.NoError(t, err)
			}
			putPayload("1")
			putPayload("2")
			const checkpointPath, batchSize = "store/directory.checkpoint", 10
			// Only live bytes make a checkpoint due, so the ids are distinct.
			ctx, fillerCount := newContext(t), 0
			for readFile(t, filepath.Join(node.DataDirectory, "current", checkpointPath)) == older[checkpointPath] {
				request := &lagboundv1.WriteRequest{}
				for range batchSize {
					fillerCount++
					request.Operations = append(request.Operations, &lagboundv1.Operation{
						Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: fmt.Sprint("filler", fillerCount),
						Payload: `"` + strings.Repeat("x", 60_000) + `"`,
					})
				}
				c.writeAll(request)
				require.NoError(t, ctx.Err(), "the node wrote no checkpoint")
			}
			node.Kill()
			newer := copyStoppedNode(t, node)
			if olderPart == "log" {
				newer[checkpointPath] = older[checkpointPath]
			}
			restoreMix(t, node, newer, older, "store/"+olderPart)

			require.NoError(t, node.Start())
			waitForLog(t, node, "(?s)is set aside[^\n]*"+mixedFilesMessage+"[^\n]*saved results.*msg=started")
			c.requireHealthy(1 + fillerCount)
			putPayload("1")
			c.requireHealthy(1 + fillerCount)
			_, body := c.sendRequest("GET", node.GetURL("/v1/records/retried"), "", "")
			require.Contains(t, body, `"payload":2`)
		})
	}
}
