package features_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

// consumer records, for each id, the versions in the order of the feed.
type consumer struct {
	cursor   string
	versions map[string][]uint64
}

func startConsumer(c *testCluster) *consumer {
	page, err := c.client.ReadChanges(c.t.Context(), &lagboundv1.ReadChangesRequest{})
	require.NoError(c.t, err)
	require.Empty(c.t, page.Changes)
	return &consumer{cursor: page.Cursor, versions: map[string][]uint64{}}
}

// readPage reports whether the page had changes.
func (r *consumer) readPage(c *testCluster, limit uint32) bool {
	page, err := c.client.ReadChanges(c.t.Context(), &lagboundv1.ReadChangesRequest{Cursor: r.cursor, Limit: &limit})
	require.NoError(c.t, err)
	require.LessOrEqual(c.t, len(page.Changes), int(limit))
	r.cursor = page.Cursor
	for _, change := range page.Changes {
		r.versions[change.Record.Id] = append(r.versions[change.Record.Id], change.Record.Version)
	}
	return len(page.Changes) > 0
}

func (r *consumer) readToEnd(c *testCluster, limit uint32) {
	for r.readPage(c, limit) {
	}
}

func TestFeedDeliversEachChangeOnceAcrossFailoverAndSplits(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3}, 1)
	c.putListings(50)
	current, delayed := startConsumer(c), startConsumer(c)
	expected, exists, random := map[string][]uint64{}, map[string]bool{}, rand.New(rand.NewPCG(3, 4))
	writeAndConsume := func() {
		var operations []*lagboundv1.Operation
		for range 100 {
			operation := &lagboundv1.Operation{Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: fmt.Sprint("k", random.IntN(40))}
			if exists[operation.Id] && random.IntN(3) == 0 {
				operation.Op = lagboundv1.OperationKind_OPERATION_KIND_DELETE
			}
			operations, exists[operation.Id] =
				append(operations, operation), operation.Op == lagboundv1.OperationKind_OPERATION_KIND_PUT
		}
		for i, version := range c.write(operations) {
			expected[operations[i].Id] = append(expected[operations[i].Id], version)
		}
		current.readToEnd(c, 33)
		require.Equal(t, expected, current.versions)
	}
	writeAndConsume()
	leader := c.getStatus().Shards[0].Leader
	for _, node := range c.GetNodes() {
		if node.Name == leader {
			node.Kill()
		}
	}
	writeAndConsume()

	// A fourth node makes the shard split, and replicas move to it.
	_, err := c.AddNode()
	require.NoError(t, err)
	require.NoError(t, c.StartNodes())
	c.waitUntil("the new node has replicas of a split shard", func() bool {
		writeAndConsume()
		status := c.getStatus()
		return len(status.Shards) > 1 && len(status.Nodes) == 4 && status.Nodes[3].RecordCount > 0
	})
	writeAndConsume()
	delayed.readToEnd(c, 1000)
	require.Equal(t, expected, delayed.versions)
}

func TestCursorSurvivesTheReplacementOfEveryReplica(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3}, 2)
	expected, delayed := startConsumer(c), startConsumer(c)
	c.putListings(500)
	expected.readToEnd(c, 1000)
	require.Len(t, expected.versions, 500)
	for _, node := range c.GetNodes() {
		node.Kill()
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		require.NoError(t, node.Start())
		require.NoError(t, c.WaitUntilReady(t.Context()))
	}
	delayed.readToEnd(c, 1000)
	require.Equal(t, expected.versions, delayed.versions)
	c.requireConsistent()
}

func TestFeedThroughCommandAndHTTP(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1}, 1)
	command := "changes --no-follow --cursor-file " + filepath.Join(t.TempDir(), "cursor")
	require.Empty(t, c.requireSuccess(command))
	c.write([]*lagboundv1.Operation{
		{Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: "a", Embedding: []float32{1, 2, 3, 0.1}, Payload: "1"},
		{
			Op: lagboundv1.OperationKind_OPERATION_KIND_PATCH, Id: "a",
			Fields: map[string]*lagboundv1.Value{"price": client.Int64(5)}, Payload: "[\n2]",
		},
	})
	lines := strings.Split(strings.TrimSpace(c.requireSuccess(command+" --json --with-embedding --with-payload")), "\n")
	require.Len(t, lines, 2)
	for i, line := range lines {
		lines[i] = regexp.MustCompile(`"committed_at":"[^"]+",`).ReplaceAllString(line, "")
	}
	require.JSONEq(t,
		`{"record": {"id": "a", "version": 1, "fields": {}, "embedding": [1, 2, 3, 0.1]}, "deleted": false, "created": true, "embedding_changed": true, "superseded": true}`, lines[0])
	require.JSONEq(t,
		`{"record": {"id": "a", "version": 2, "fields": {"price": 5}, "payload": [2]}, "deleted": false, "created": false, "embedding_changed": false, "superseded": false}`, lines[1])

	var page struct{ Cursor string }
	_, response := c.sendHTTP(http.MethodPost, "/v1/changes", "{}")
	require.NoError(t, json.Unmarshal([]byte(response), &page))
	purged := make(chan int, 1)
	go func() {
		status, _, _ := runCommand(c.addFlags(`purge --filter {"price":5}`))
		purged <- status
	}()
	_, response = c.sendHTTP(http.MethodPost, "/v1/changes", `{"wait_ms": 30000, "cursor": "`+page.Cursor+`"}`)
	require.Regexp(t, `"deleted":true.*"purge_id":"1"`, response)
	require.Zero(t, <-purged)
	require.Equal(t, "delete a version 3\n", c.requireSuccess(command))

	for body, expectedMessage := range map[string]string{
		`{"cursor": "A` + page.Cursor + `"}`: "expected the unchanged cursor", `{"limit": 0}`: "limit is 0",
		`{"wait_ms": 30001}`: "wait_ms is 30001", `{"partition": {"index": 8, "count": 8}}`: "partition.index is 8",
		`{"partition": {"count": 8}}`:                "index is missing",
		`{"partition": {"index": 0, "count": 1025}}`: "partition.count is 1025", `{"partition": {"index": 0}}`: "count is 0",
		`{"partition": {"index": 0, "count": 2}, "cursor": "` + page.Cursor + `"}`: "but cursor has 0 and 1",
		`{"cursor": null}`: "cursor is null", `{"cursor": ""}`: "cursor is empty",
	} {
		status, response := c.sendHTTP(http.MethodPost, "/v1/changes", body)
		require.Equal(t, http.StatusBadRequest, status)
		require.Contains(t, response, expectedMessage)
	}
	_, _, stderr := runCommand(c.addFlags("changes --no-follow --cursor="))
	require.Contains(t, stderr, "--cursor is empty")
	startCluster(t, localcluster.Config{NodeCount: 1}, 1).requireFailure("changes --cursor "+page.Cursor, "another cluster")
}

func TestCursorExpiresOnlyPastRetention(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1}, 1)
	node, old := c.GetNodes()[0], startConsumer(c)
	// A graceful stop writes a checkpoint, after which only retention keeps the log.
	restart := func() {
		require.NoError(t, node.Stop(t.Context()))
		require.NoError(t, node.Start())
		require.NoError(t, c.WaitUntilReady(t.Context()))
	}
	c.putListings(500)
	restart()
	current := &consumer{cursor: old.cursor, versions: map[string][]uint64{}}
	current.readToEnd(c, 1000)
	require.Len(t, current.versions, 500)

	node.Arguments = append(node.Arguments, "--change-retention", "200ms")
	restart()
	c.waitUntil("the old cursor has expired", func() bool {
		status, _ := c.sendHTTP(http.MethodPost, "/v1/changes", `{"cursor": "`+old.cursor+`"}`)
		return status == http.StatusGone
	})
	c.requireFailure("changes --cursor "+old.cursor, "CURSOR_EXPIRED")
	// A cursor at the end of the log needs nothing that was truncated.
	current.readToEnd(c, 1000)
}

func TestChangesDoNotExpireWhileTheirShardIsUnavailable(t *testing.T) {
	t.Parallel()
	const retention = 12 * time.Second
	c := startCluster(t, localcluster.Config{NodeCount: 3}, 1)
	delayed, nodes := startConsumer(c), c.GetNodes()
	c.putListings(500)
	// A graceful stop writes a checkpoint, after which only retention keeps the log.
	c.requireConsistent()
	for _, node := range nodes {
		require.NoError(t, node.Stop(t.Context()))
		node.Arguments = append(node.Arguments, "--change-retention", retention.String())
	}
	require.NoError(t, nodes[0].Start())
	require.NoError(t, nodes[1].Start())
	c.waitUntil("the shard is available", func() bool {
		_, err := c.client.ReadChanges(t.Context(), &lagboundv1.ReadChangesRequest{})
		return err == nil
	})
	time.Sleep(2 * time.Second) // Each node dates its changes at its first check of retention.
	require.NoError(t, nodes[1].Signal(syscall.SIGSTOP))
	time.Sleep(retention)
	require.NoError(t, nodes[1].Signal(syscall.SIGCONT))
	time.Sleep(time.Second)
	delayed.readToEnd(c, 1000)
	require.Len(t, delayed.versions, 500)
}

func TestFollowingCommandEndsOnInterrupt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1}, 1)
	process := exec.CommandContext(t.Context(), os.Args[0],
		strings.Fields(c.addFlags("changes --cursor "+startConsumer(c).cursor))...)
	var stderr strings.Builder
	process.Stderr = &stderr
	stdout, err := process.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, process.Start())
	c.requireSuccess("put a -f price=1")
	line, err := bufio.NewReader(stdout).ReadString('\n')
	require.NoError(t, err)
	require.Equal(t, "set    a version 1 price=1\n", line)
	require.NoError(t, process.Process.Signal(os.Interrupt))
	require.NoError(t, process.Wait(), stderr.String())
	require.Contains(t, stderr.String(), "Continue with: --cursor ")
}
