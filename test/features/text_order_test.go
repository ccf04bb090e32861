package features_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

const clearBannerBody = `{"filter": {"price": 1}, "fields": {"banner": null}}`

// startFullGroupedNode fills a node with listings of which each 50 consecutive ones share a title of 200 words.
// Each has "coat" in its title and "winter" in its banner.
func startFullGroupedNode(t *testing.T, memoryLimit int64) (c *testCluster, recordCount int) {
	const groupLength = 50
	c = startNodes(t, localcluster.Config{NodeCount: 1, MemoryLimit: memoryLimit})
	_, err := c.Init(t.Context(), &lagboundv1.InitRequest{Replicas: 1, Shards: 2, Schema: &lagboundv1.Schema{
		Dimensions: dimensions, Fields: map[string]string{"title": "text", "banner": "text", "price": "int64"},
	}})
	require.NoError(t, err)
	for group, random := 0, rand.New(rand.NewPCG(1, 1)); ; group++ {
		title := []byte("coat")
		for range 200 {
			title = fmt.Append(title, " w", random.IntN(50_000))
		}
		var puts []*lagboundv1.Operation
		for i := range groupLength {
			puts = append(puts, &lagboundv1.Operation{
				Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: fmt.Sprint("m", group*groupLength+i),
				Fields: client.Fields{"title": client.Text(string(title)), "banner": client.Text("winter"), "price": client.Int64(1)},
			})
		}
		if !c.writeUnlessFull(puts) {
			return c, c.requireAllTextsMatch()
		}
	}
}

func TestFullNodeOfGroupedTextsRebuildsRestoresAndRewritesThem(t *testing.T) {
	t.Parallel()
	c, recordCount := startFullGroupedNode(t, 128<<20)
	backup := filepath.Join(t.TempDir(), "backup")
	c.requireSuccess("backup " + backup)
	c.requireHTTP("POST", "/v1/updates", clearBannerBody)
	c.waitUntil("the update has cleared every banner", func() bool {
		count, err := c.countWords(t.Context(), "winter")
		require.NoError(t, err)
		return count == 0
	})
	require.Equal(t, recordCount, c.requireAllTextsMatch())

	node := c.GetNodes()[0]
	node.Kill()
	require.NoError(t, os.Remove(filepath.Join(node.DataDirectory, "current", "checkpoint")))
	require.NoError(t, node.Start())
	require.Equal(t, recordCount, c.requireAllTextsMatch())

	restored := startNodes(t, localcluster.Config{NodeCount: 1, MemoryLimit: 128 << 20})
	restored.requireSuccess("restore " + backup + " --expect-nodes 1 --replicas 1 --shards 2")
	require.Equal(t, recordCount, restored.requireAllTextsMatch())
}

// With a lower limit, the records fit only in their present order, as they may after an upgrade from release 0.6.0.
func TestOvercommittedNodeServesAndDropsATextField(t *testing.T) {
	t.Parallel()
	c, recordCount := startFullGroupedNode(t, 150<<20)
	node := c.GetNodes()[0]
	require.NoError(t, node.Stop(t.Context()))
	node.MemoryLimit = 128 << 20
	require.NoError(t, node.Start())
	require.Equal(t, recordCount, c.requireAllTextsMatch())

	_, response := c.sendHTTP("PATCH", "/v1/records/m0", `{"fields": {"banner": null}}`)
	require.Contains(t, response, "too little memory to index the remaining text")
	c.requireSuccess("patch m0 -f price=2")

	c.requireSuccess("index drop banner")
	found, err := c.client.Search(t.Context(), &lagboundv1.SearchRequest{Text: client.NewTextQuery("coat winter")})
	require.NoError(t, err)
	require.Equal(t, lagboundv1.TextMatch_TEXT_MATCH_ANY, found.TextMatch)
	c.requireWordCount(0, "winter")
	require.Equal(t, recordCount, c.requireAllTextsMatch())
}

func TestDroppedTextFieldMatchesNothingUntilItIsAddedAgain(t *testing.T) {
	t.Parallel()
	c := startTitledCluster(t, 3)
	for range 2 {
		c.requireSuccess("index add description text")
		c.waitForIndexes()
		c.requireWordCount(titledCount, "shoes")

		c.requireHTTP("DELETE", "/v1/indexes/description", "")
		found, err := c.client.Query(t.Context(), &lagboundv1.QueryRequest{
			Filter: client.Filter{"$text": client.MatchText("shoes")},
		})
		require.NoError(t, err)
		require.NotEmpty(t, found.Records)
		for _, match := range found.Records {
			require.Equal(t, "running shoes", match.Fields["title"].GetText())
		}
		c.requireWordCount(titledCount/3, "shoes")
		c.requireConsistent()
	}
}

func TestBlockedTextRebuildBlocksNoOtherChange(t *testing.T) {
	t.Parallel()
	// The titles of these records exceed the index memory.
	const recordCount, batchSize = 20_000, 200
	c, random := startNodes(t, localcluster.Config{NodeCount: 1, MemoryLimit: 128 << 20}), rand.New(rand.NewPCG(1, 1))
	_, err := c.Init(t.Context(), &lagboundv1.InitRequest{
		Replicas: 1, Shards: 2, UnindexedFields: []string{"title"}, Schema: &lagboundv1.Schema{
			Dimensions: dimensions, Fields: map[string]string{"title": "text", "banner": "text", "price": "int64"},
		},
	})
	require.NoError(t, err)
	writeBatch := func(start int) {
		puts := newLongTextPuts(random, start, batchSize)
		for _, put := range puts {
			put.Fields["banner"] = client.Text("winter")
		}
		c.write(puts)
	}
	for start := 0; start < recordCount; start += batchSize {
		writeBatch(start)
	}
	c.requireSuccess("index add title text --no-wait")
	isBlocked := func() bool { return strings.Contains(strings.Join(c.getStatus().Warnings, " "), "free index memory") }
	c.waitUntil("the rebuild waits for memory", isBlocked)

	c.requireConsistent()
	writeBatch(recordCount)
	c.requireWordCount(recordCount+batchSize, "winter")
	c.requireSuccess("index add promoted bool")
	c.requireSuccess("index drop promoted")
	c.waitUntil("the rebuild waits again", isBlocked)
	c.requireSuccess("index drop title")
	c.waitUntil("the drop has canceled the rebuild", func() bool { return !isBlocked() })
	c.requireConsistent()
}
