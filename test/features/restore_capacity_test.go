package features_test

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/cli/backup"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

func TestIndexThatWasBuildingIsAddedAfterTheRestore(t *testing.T) {
	t.Parallel()
	source, directory := startCluster(t, localcluster.Config{NodeCount: 1, MemoryLimit: 128 << 20}, 1), t.TempDir()
	source.requireSuccess("index drop seller")
	source.putLongSellers(source.getStatus().Nodes[0].RecordCapacity * 2 / 3)
	config := newBackupConfig(source, directory)
	config.PartBytes = 0
	// A waiting backfill holds no memory, like a dropped index, but only a race with creates leads to one.
	config.FetchStatus = func(context.Context) (*lagboundv1.StatusResponse, bool, error) {
		status := source.getStatus()
		for _, index := range status.Indexes {
			if index.Field == "seller" {
				index.State = lagboundv1.IndexState_INDEX_STATE_BUILDING
			}
		}
		return status, true, nil
	}
	_, err := backup.Create(t.Context(), config)
	require.NoError(t, err)
	expectedCount := source.requireSuccess("count")
	source.Kill()

	identical := startNodes(t, localcluster.Config{NodeCount: 1, MemoryLimit: 128 << 20})
	identical.requireSuccess("restore --replicas 1 " + directory)
	require.Equal(t, expectedCount, identical.requireSuccess("count"))
	require.Contains(t, identical.requireSuccess("status"), "seller is dropped")
	identical.Kill()

	larger := startNodes(t, localcluster.Config{NodeCount: 1, MemoryLimit: 512 << 20})
	larger.requireSuccess("restore --replicas 1 " + directory)
	larger.waitUntil("the index is ready", func() bool {
		return !strings.Contains(larger.requireSuccess("status"), "seller is")
	})
}

func TestRestorePlacesUnevenShardsByTheirRecords(t *testing.T) {
	t.Parallel()
	const shardCount, recordsPerShard = 6, 400
	source, directory := startCluster(t, localcluster.Config{NodeCount: 1}, 1), t.TempDir()
	remainingCounts := [shardCount]int{recordsPerShard, recordsPerShard, 0, 0, recordsPerShard, recordsPerShard}
	var puts []*lagboundv1.Operation
	for i := 0; len(puts) < 4*recordsPerShard; i++ {
		id := fmt.Sprint("m", i)
		if shardIndex := record.NewKey(id).Hash() / (math.MaxUint64/shardCount + 1); remainingCounts[shardIndex] > 0 {
			remainingCounts[shardIndex]--
			puts = append(puts, &lagboundv1.Operation{Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: id})
		}
	}
	for batch := range slices.Chunk(puts, record.MaxBatchSize) {
		source.write(batch)
	}
	source.requireSuccess("backup " + directory)
	schema := source.getStatus().Schema
	source.Kill()

	for name, isExisting := range map[string]bool{"new cluster": false, "existing cluster": true} {
		t.Run(name, func(t *testing.T) {
			target := startNodes(t, localcluster.Config{NodeCount: 4})
			if isExisting {
				_, err := target.Init(t.Context(), &lagboundv1.InitRequest{Schema: schema, Shards: shardCount, ExpectNodes: 4})
				require.NoError(t, err)
			}
			target.requireSuccess(fmt.Sprintf("restore --expect-nodes 4 --shards %d %s", shardCount, directory))
			target.waitUntil("each node holds three of the four shards that have records", func() bool {
				return !slices.ContainsFunc(target.getStatus().Nodes, func(node *lagboundv1.NodeStatus) bool {
					return node.RecordCount != 3*recordsPerShard
				})
			})
		})
	}
}
