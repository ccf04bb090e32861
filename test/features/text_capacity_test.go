package features_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/test/clustertest"
)

// newLongTextPuts returns puts of m<start> and so on, whose price is their number modulo 100. Besides "coat", a text has
// 150 of 30,000 words, and 10 that no other has.
func newLongTextPuts(random *rand.Rand, start, count int) (puts []*lagboundv1.Operation) {
	for number := start; number < start+count; number++ {
		words := []string{"coat"}
		for i := range 160 {
			if word := fmt.Sprint("w", random.IntN(1+random.IntN(30_000))); i < 150 {
				words = append(words, word)
			} else {
				words = append(words, fmt.Sprint("x", random.Uint32()))
			}
		}
		puts = append(puts, &lagboundv1.Operation{
			Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: fmt.Sprint("m", number),
			Fields: client.Fields{"title": client.Text(strings.Join(words, " ")), "price": client.Int64(int64(number % 100))},
		})
	}
	return puts
}

// fillWithText returns the number of the first record that it has not sent.
func (c *testCluster) fillWithText(random *rand.Rand, start int) (end int) {
	const batchSize = 200
	for ; ; start += batchSize {
		if !c.writeUnlessFull(newLongTextPuts(random, start, batchSize)) {
			return start + batchSize
		}
	}
}

// writeUnlessFull returns false after CAPACITY_EXCEEDED. A single node has no election and gets no hedge, so only
// a timeout can give it an unknown outcome. The shortest is a leader's 5 s.
func (c *testCluster) writeUnlessFull(operations []*lagboundv1.Operation) bool {
	const minStallDuration = time.Second
	start := time.Now()
	response, err := c.client.Write(c.t.Context(), &lagboundv1.WriteRequest{Operations: operations})
	duration := time.Since(start)
	require.NoError(c.t, err)
	if err = client.GetFirstError(response); err == nil {
		return true
	}
	if len(c.GetNodes()) == 1 && duration < minStallDuration {
		require.Equal(c.t, client.CapacityExceeded, client.GetCode(err), "after %s: %v", duration, err)
	}
	c.requireLastFailure("CAPACITY_EXCEEDED", client.GetCode(err) == client.CapacityExceeded, err.Error())
	return false
}

// requireLastFailure requires that an operation's last attempt failed with codeName. The operation has that code,
// unless a timeout, a hedge or the failure of a leader has left the outcome of an earlier attempt unknown.
func (c *testCluster) requireLastFailure(codeName string, hasCode bool, message string) {
	if !hasCode {
		require.Regexp(c.t, "an attempt may have been applied, and .* failed with "+codeName, message)
	}
}

func (c *testCluster) requireAllTextsMatch() (recordCount int) {
	c.requireConsistent()
	recordCount = int(c.getStatus().RecordCount)
	c.requireWordCount(recordCount, "coat")
	clustertest.RequireMemoryWithinLimit(c.t, c.Cluster)
	return recordCount
}

func TestSmallNodeThatTextHasFilledPurgesRestartsAndRebuilds(t *testing.T) {
	t.Parallel()
	c, random := startNodes(t, localcluster.Config{NodeCount: 1, MemoryLimit: 128 << 20}), rand.New(rand.NewPCG(1, 1))
	_, err := c.Init(t.Context(), &lagboundv1.InitRequest{Replicas: 1, Shards: 2, Schema: &lagboundv1.Schema{
		Dimensions: dimensions, Fields: map[string]string{"title": "text", "price": "int64"},
	}})
	require.NoError(t, err)
	end := c.fillWithText(random, 0)
	fullCount := c.requireAllTextsMatch()
	t.Logf("%d records fit", fullCount)
	c.requireSuccess("patch m0 -f price=99")
	_, err = c.client.SetText(t.Context(), &lagboundv1.SetTextRequest{Text: &lagboundv1.TextSettings{Language: "en"}})
	require.Equal(t, client.CapacityExceeded, client.GetCode(err), "%v", err)

	c.requireSuccess(`purge --wait --filter {"price":{"lt":8}}`)
	c.waitUntil("the purge's memory is reused", func() bool {
		end = c.fillWithText(random, end)
		return int(c.getStatus().RecordCount) >= fullCount*97/100
	})
	refilledCount := c.requireAllTextsMatch()

	node := c.GetNodes()[0]
	for _, losesCheckpoint := range []bool{false, true} {
		if node.Kill(); losesCheckpoint {
			require.NoError(t, os.Remove(filepath.Join(node.DataDirectory, "current", "checkpoint")))
		}
		require.NoError(t, node.Start())
		require.Equal(t, refilledCount, c.requireAllTextsMatch())
	}
}
