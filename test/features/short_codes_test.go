package features_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

func TestNodeHoldsMoreRecordsThanInt8CodesAllow(t *testing.T) {
	t.Parallel()
	// The smallest node holds 21,600 of these with int8 codes.
	const embeddingLength, recordCount, batchSize, searchCount = 768, 24_000, 200, 30
	c := startNodes(t, localcluster.Config{NodeCount: 1, MemoryLimit: memory.MinLimit})
	_, err := c.Init(t.Context(), &lagboundv1.InitRequest{
		Schema: &lagboundv1.Schema{Dimensions: embeddingLength}, Shards: 1, Replicas: 1,
	})
	require.NoError(t, err)
	generator := workload.NewGenerator(workload.Config{
		Seed: 1, PartitionCount: 1, Dataset: workload.NewClusteredDataset(1, embeddingLength),
	})
	var operations []*lagboundv1.Operation
	for slot := range uint32(recordCount) {
		operations = append(operations, &lagboundv1.Operation{
			Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: fmt.Sprint("m", slot),
			Embedding: generator.ComputeEmbedding(workload.Listing{Identity: workload.Identity{Slot: slot}}),
		})
		if len(operations) == batchSize {
			c.write(operations)
			operations = nil
		}
	}
	c.waitUntil("the codes are converted", func() bool {
		return strings.Contains(c.requireHTTP("GET", "/metrics", ""), "lagbound_short_code_ratio{embedding=\"default\"} 1\n")
	})
	c.requireConsistent()
	foundCount := 0
	for number := range uint64(searchCount) {
		request := &lagboundv1.SearchRequest{Embedding: generator.ComputeQuery(number), K: new(uint32(10))}
		found, err := c.client.Search(t.Context(), request)
		require.NoError(t, err)
		request.Exact = true
		expected, err := c.client.Search(t.Context(), request)
		require.NoError(t, err)
		isMissed := func(r *lagboundv1.Record) bool { return r.GetDistance() > expected.Records[9].GetDistance() }
		foundCount += len(slices.DeleteFunc(found.Records, isMissed))
	}
	require.GreaterOrEqual(t, foundCount, searchCount*10*97/100)
}
