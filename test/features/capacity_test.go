package features_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

const listFieldCount = 16

func startNodeWithLists(t *testing.T) *testCluster {
	c, types := startNodes(t, localcluster.Config{NodeCount: 1, MemoryLimit: 128 << 20}), map[string]string{}
	for i := range listFieldCount {
		types[fmt.Sprint("list", i)] = "keyword_list"
	}
	_, err := c.Init(t.Context(), &lagboundv1.InitRequest{Schema: &lagboundv1.Schema{Fields: types}, Replicas: 1, Shards: 3})
	require.NoError(t, err)
	return c
}

// newListPuts returns puts of m<start> and so on, whose full lists all have the same keywords.
func newListPuts(start, count int) (puts []*lagboundv1.Operation) {
	var keywords []string
	for i := range record.MaxListLength {
		keywords = append(keywords, fmt.Sprint(i))
	}
	fields := client.Fields{}
	for i := range listFieldCount {
		fields[fmt.Sprint("list", i)] = client.KeywordList(keywords...)
	}
	for i := start; i < start+count; i++ {
		puts = append(puts, &lagboundv1.Operation{
			Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: fmt.Sprint("m", i), Fields: fields,
		})
	}
	return puts
}

func TestBatchOfExistingKeywordsIsNotRefusedAsNew(t *testing.T) {
	t.Parallel()
	c := startNodeWithLists(t)
	// The lists take a fifth of the index. As new keywords they would take two thirds.
	c.write(newListPuts(0, 400))
	require.Equal(t, "400\n", c.requireSuccess("count"))
	require.Less(t, c.getStatus().Nodes[0].RecordCapacity, uint64(2000), "the capacity is that for records like these")
}

func TestBackupOfAFullClusterFitsInAnIdenticalOne(t *testing.T) {
	t.Parallel()
	source, directory := startNodeWithLists(t), t.TempDir()
	for start := 0; ; start += 20 {
		response, err := source.client.Write(t.Context(), &lagboundv1.WriteRequest{Operations: newListPuts(start, 20)})
		require.NoError(t, err)
		if err := client.GetFirstError(response); err != nil {
			require.Equal(t, client.CapacityExceeded, client.GetCode(err), "%v", err)
			break
		}
	}
	source.requireSuccess("backup " + directory)

	target := startNodeWithLists(t)
	target.requireSuccess("restore " + directory)
	require.Equal(t, source.requireSuccess("count"), target.requireSuccess("count"))
	target.requireConsistent()
}
