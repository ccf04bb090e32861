package features_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/test/clustertest"
)

const titledCount = 3000

// startTitledCluster has titledCount records. A third have the title "running shoes", and the others the description.
func startTitledCluster(t *testing.T, nodeCount int) *testCluster {
	c := startNodes(t, localcluster.Config{NodeCount: nodeCount})
	_, err := c.Init(t.Context(), &lagboundv1.InitRequest{
		Shards: 2, Replicas: uint32(nodeCount), UnindexedFields: []string{"description"},
		Schema: &lagboundv1.Schema{
			Dimensions: dimensions, Fields: map[string]string{"title": "text", "description": "text", "price": "int64"},
			FieldOptions: map[string]*lagboundv1.FieldOptions{"title": {Weight: new(5.0), MeanLength: new(2.5)}},
		},
	})
	require.NoError(t, err)
	var puts []*lagboundv1.Operation
	for i := range titledCount {
		fields := client.Fields{"title": client.Text("wool coat"), "description": client.Text("running shoes")}
		if i%3 == 0 {
			fields["title"], fields["description"] = fields["description"], fields["title"]
		}
		puts = append(puts, &lagboundv1.Operation{
			Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: fmt.Sprint("m", i), Fields: fields,
		})
	}
	for batch := range slices.Chunk(puts, 1000) {
		c.write(batch)
	}
	return c
}

func (c *testCluster) countWords(ctx context.Context, text string) (int, error) {
	response, err := c.client.Count(ctx, &lagboundv1.CountRequest{Filter: client.Filter{"$text": client.MatchText(text)}})
	return int(response.GetCount()), err
}

func (c *testCluster) requireWordCount(expected int, text string) {
	c.t.Helper()
	count, err := c.countWords(c.t.Context(), text)
	require.NoError(c.t, err)
	require.Equal(c.t, expected, count, text)
}

// waitForIndexes waits until no node knows of a build.
func (c *testCluster) waitForIndexes() {
	for _, node := range c.GetNodes() {
		config := c.GetClientConfig()
		config.Endpoints, config.DisableRouting = []string{node.GRPCAddress}, true
		connection := clustertest.NewClient(c.t, config)
		c.waitUntil("no index is being built", func() bool {
			status, err := connection.Status(c.t.Context(), &lagboundv1.StatusRequest{Linearizable: true})
			return err == nil && !slices.ContainsFunc(status.GetIndexes(), func(index *lagboundv1.IndexStatus) bool {
				return index.State == lagboundv1.IndexState_INDEX_STATE_BUILDING || index.Rebuilding
			})
		})
	}
}

func (c *testCluster) findBestTitle(text string) string {
	response, err := c.client.Search(c.t.Context(), &lagboundv1.SearchRequest{Text: client.NewTextQuery(text)})
	require.NoError(c.t, err)
	require.NotEmpty(c.t, response.Records)
	return response.Records[0].Fields["title"].GetText()
}

func TestTextIndexChangesOnline(t *testing.T) {
	t.Parallel()
	c := startTitledCluster(t, 3)
	c.requireWordCount(titledCount/3, "shoes")

	ctx, cancel := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	readers.Go(func() {
		for {
			count, err := c.countWords(ctx, "shoes")
			if ctx.Err() != nil || !assert.NoError(t, err) || !assert.Contains(t, []int{titledCount / 3, titledCount}, count) {
				return
			}
		}
	})
	c.requireSuccess("index add description text")
	c.waitForIndexes()
	c.requireWordCount(titledCount, "shoes")
	require.Equal(t, "running shoes", c.findBestTitle("shoes"))

	c.requireHTTP("PUT", "/v1/indexes/description", `{"type": "text", "weight": 50}`)
	c.waitForIndexes()
	require.Equal(t, "wool coat", c.findBestTitle("shoes"))

	c.requireWordCount(0, "run")
	c.requireHTTP("PUT", "/v1/text", `{"language": "en"}`)
	c.requireSuccess("index drop description")
	c.waitForIndexes()
	c.requireWordCount(titledCount/3, "run")
	c.requireConsistent()
	cancel()
	readers.Wait()

	c.requireSuccess("index drop title")
	c.waitForIndexes()
	_, err := c.countWords(t.Context(), "shoes")
	require.ErrorContains(t, err, "needs an indexed field of type text")
	c.requireSuccess("index add title text")
	c.waitForIndexes()
	c.requireWordCount(titledCount/3, "run")
}

func TestNodeThatMissedARebuildBuildsTheTextIndex(t *testing.T) {
	t.Parallel()
	c := startTitledCluster(t, 3)
	absent := c.GetNodes()[2]
	require.NoError(t, absent.Stop(t.Context()))
	c.requireHTTP("PUT", "/v1/text", `{"language": "en"}`)
	c.waitUntil("stems match", func() bool {
		count, err := c.countWords(t.Context(), "run")
		return err == nil && count == titledCount/3
	})
	require.NoError(t, absent.Start())
	c.requireConsistent()
}

func TestBackupKeepsTextSettings(t *testing.T) {
	t.Parallel()
	source, directory := startTitledCluster(t, 1), t.TempDir()
	source.requireHTTP("PUT", "/v1/text", `{"language": "en", "synonyms": [["sneakers", "running shoes"]]}`)
	source.waitForIndexes()
	source.requireSuccess("backup " + directory)

	target := startNodes(t, localcluster.Config{NodeCount: 1})
	target.requireSuccess("restore --replicas 1 " + directory)
	target.requireWordCount(titledCount/3, "sneaker")
	expected, actual := source.getStatus(), target.getStatus()
	require.Equal(t, fmt.Sprint(expected.Schema, expected.Indexes), fmt.Sprint(actual.Schema, actual.Indexes))
	require.InDelta(t, 2.5, actual.Indexes[2].GetMeanLength(), 0)
}
