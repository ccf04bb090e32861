package features_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/test/clustertest"
)

// sendWithKey sends no Idempotency-Key if key is empty.
func (c *testCluster) sendWithKey(method, url, key, body string) (status int, _ string, _ error) {
	request, err := http.NewRequestWithContext(c.t.Context(), method, url, strings.NewReader(body))
	if err != nil {
		return 0, "", err
	}
	if key != "" {
		request.Header.Set("Idempotency-Key", key)
	}
	response, err := c.GetHTTPClient().Do(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return response.StatusCode, string(content), err
}

// sendUntilServed repeats a request at one node while its failure is retryable, and returns the first other response.
func (c *testCluster) sendUntilServed(node *localcluster.Node, method, path, key, body string) string {
	for deadline := time.Now().Add(clustertest.WaitTimeout); ; time.Sleep(clustertest.PollInterval) {
		status, response, err := c.sendWithKey(method, node.GetURL(path), key, body)
		isRetryable := err != nil || status == http.StatusTooManyRequests || status >= http.StatusInternalServerError
		if !isRetryable || !assert.True(c.t, time.Now().Before(deadline), "%s %s: %s, %v", method, path, response, err) {
			return response
		}
	}
}

// W480, W481, W526 and R425: a node that has missed schema changes answers as a current one does, or refuses.
func TestNodeThatMissedSchemaChangesAnswersLikeACurrentOne(t *testing.T) {
	t.Parallel()
	c, random := startCluster(t, localcluster.Config{NodeCount: 3}, 2), rand.New(rand.NewPCG(1, 2))
	c.requireSuccess("index add title text --wait")
	stale, current := c.GetNodes()[0], c.GetNodes()[1]
	change := func(method, path, body string) {
		require.NotContains(t, c.sendUntilServed(current, method, path, "", body), `"error"`)
	}
	for round := range 3 {
		require.NoError(t, stale.Signal(syscall.SIGSTOP))
		dimensionCount, synonym := 2+random.IntN(3), fmt.Sprint("couch", round)
		embedding := "[1" + strings.Repeat(",0", dimensionCount-1) + "]"
		change("DELETE", "/v1/embeddings/default", "")
		change("PUT", "/v1/embeddings/default", fmt.Sprintf(`{"dimensions": %d}`, dimensionCount))
		change("PUT", "/v1/text", fmt.Sprintf(`{"synonyms": [["sofa", %q]]}`, synonym))
		for _, id := range []string{"cleared", "protected", "read"} {
			change("PUT", "/v1/records/"+id, `{"fields": {"title": "green sofa"}, "embedding": `+embedding+"}")
		}
		requests := []struct{ method, path, body, expected string }{
			{"PATCH", "/v1/records/cleared", `{"embedding": null}`, `"applied":true`},
			{"PUT", "/v1/records/protected", `{}`, "INVALID_ARGUMENT"},
			{"PUT", "/v1/records/created", `{"embedding": ` + embedding + "}", `"applied":true`},
			{"GET", "/v1/records/read", "", `"embedding":` + embedding},
			{"POST", "/v1/search", fmt.Sprintf(`{"text": %q, "consistency": "strong"}`, synonym), `"id":"read"`},
		}
		var calls sync.WaitGroup
		for _, index := range random.Perm(len(requests)) {
			request := requests[index]
			calls.Go(func() {
				assert.Contains(t, c.sendUntilServed(stale, request.method, request.path, "", request.body), request.expected)
			})
		}
		time.Sleep(100 * time.Millisecond) // The requests reach the paused node's socket.
		require.NoError(t, stale.Signal(syscall.SIGCONT))
		calls.Wait()
		require.NotContains(t, c.sendUntilServed(current, "GET", "/v1/records/cleared", "", ""), `"embedding"`)
	}
}

// R422
func TestRepeatKeepsItsResultThroughChangesOfEmbeddings(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1}, 1)
	c.requireSuccess("embedding add v2 --dimensions 2")
	writes := [][3]string{
		{"PUT", "/v1/records/a", `{"embeddings": {"v2": [1, 0]}}`},
		{"PATCH", "/v1/records/a", `{"increment": {"price": 1}, "embeddings": {"v2": [0, 1]}}`},
		{"PUT", "/v1/records/b", `{"source_version": 7}`},
	}
	sendWrites := func(keyPrefix string) (responses []string) {
		for i, write := range writes {
			responses = append(responses, c.sendUntilServed(c.GetNodes()[0], write[0], write[1], fmt.Sprint(keyPrefix, i), write[2]))
		}
		return responses
	}
	expected := sendWrites("first")
	require.NotContains(t, strings.Join(expected, ""), `"error"`)
	for _, command := range []string{
		"embedding drop default", "embedding drop v2", "embedding add v2 --dimensions 3",
		"embedding add v3 --dimensions 2", "embedding drop v3", "embedding add v4 --dimensions 2", "embedding drop v4",
	} {
		c.waitUntil(command, func() bool { // An add waits for the previous build.
			status, _, _ := runCommand(c.addFlags(command))
			return status == 0
		})
		require.Equal(t, expected, sendWrites("first"), command)
	}
	require.Contains(t, sendWrites("second")[1], "has 2 dimensions, expected 3")
	require.Contains(t, c.requireSuccess("get a --json"), `"price":1`)
}
