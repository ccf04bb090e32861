package features_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/backup"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

func TestEmbeddingsSurviveExportAndBackup(t *testing.T) {
	t.Parallel()
	c, directory := startCluster(t, localcluster.Config{NodeCount: 1}, 2), t.TempDir()
	c.requireSuccess("embedding add image --dimensions 3 --metric l2 --element-type float16")
	c.requireSuccess("embedding add Text.v2 --dimensions 2")
	c.requireSuccess("index add embeddings.image int64")
	c.requireSuccess("put m0 --embedding 1,2,3,4 --named-embedding image=0.1,0,-3 --named-embedding Text.v2=1e-40,1")
	c.requireSuccess("put m1 --named-embedding image=1,1,1 --named-embedding Text.v2=1,1 -f embeddings.image=7")
	c.requireSuccess("patch m1 --named-embedding Text.v2=null")
	c.requireSuccess("put m2 -f price=1")
	require.Regexp(t, `EMBEDDING image +0.099975586,0,-3 \(3 dimensions\)`, c.requireSuccess("get m0"))
	require.Regexp(t, `EMBEDDING image\nm1 .* 1,1,1\n`,
		c.requireSuccess("search --using image --like-id m0 --consistency strong --with-embedding"))
	require.Contains(t, c.requireSuccess("status"), "image: 3 dimensions, l2, float16")
	require.Contains(t, c.requireHTTP("GET", "/metrics", ""), `lagbound_indexed_vectors{embedding="image"} 2`)

	for round, elementType := range []string{"float32", "", "float16"} {
		if round > 0 {
			c.requireSuccess("embedding drop default")
		}
		if elementType == "float16" {
			c.requireSuccess("embedding add default --dimensions 1 --element-type float16")
			c.requireSuccess("patch m0 --embedding 5")
		}
		for _, extension := range []string{"jsonl", "csv", "parquet"} {
			expected, path := c.readListings(3), filepath.Join(directory, fmt.Sprint(round, ".", extension))
			c.requireSuccess("export " + path)
			for _, stored := range expected {
				c.requireSuccess("delete " + stored.Id)
			}
			c.requireSuccess("import --mode replace --checkpoint " + path + ".checkpoint " + path)
			imported := c.readListings(3)
			for i := range imported {
				expected[i].Version = imported[i].Version
			}
			requireEqualRecords(t, expected, imported)
		}
		_, err := c.newStub().ReadBackup(t.Context(), &lagboundv1.ReadBackupRequest{})
		require.ErrorContains(t, err, "upgrade the client")
		location := filepath.Join(directory, fmt.Sprint("backup", round))
		c.requireSuccess("backup " + location)
		restored := startNodes(t, localcluster.Config{NodeCount: 1})
		restored.requireSuccess("restore --replicas 1 " + location)
		requireEqualRecords(t, c.readListings(3), restored.readListings(3))
		require.Equal(t, c.getStatus().Schema.String(), restored.getStatus().Schema.String())
		require.Equal(t, "m1", restored.listMatches("/v1/search", `"using": "image", "like_id": "m0"`))
		restored.requireConsistent()
		restored.Kill()
	}

	path := filepath.Join(directory, "unknown.csv")
	require.NoError(t, os.WriteFile(path, []byte("id,embeddings.photo\nm0,1\n"), 0o600))
	c.requireFailure("import --checkpoint "+path+".checkpoint "+path, "embeddings.Text.v2")
	other := startCluster(t, localcluster.Config{NodeCount: 1}, 1)
	other.requireFailure("restore "+filepath.Join(directory, "backup0"), `embedding "Text.v2"`)
}

// setEmbedding gives m0 and so on a named embedding whose values all equal the record's number plus 1.
func (c *testCluster) setEmbedding(name string, dimensions, count int) {
	var operations []*lagboundv1.Operation
	for i := range count {
		operations = append(operations, &lagboundv1.Operation{
			Op: lagboundv1.OperationKind_OPERATION_KIND_PATCH, Id: fmt.Sprint("m", i),
			Embeddings: map[string]*lagboundv1.Embedding{name: {Values: slices.Repeat([]float32{float32(i + 1)}, dimensions)}},
		})
	}
	c.write(operations)
}

func (c *testCluster) waitUntilEmbeddingsRemoved() {
	c.waitUntil("the dropped values are removed", func() bool {
		return !slices.ContainsFunc(c.getStatus().Shards, func(shard *lagboundv1.ShardStatus) bool {
			return slices.ContainsFunc(shard.Replicas, func(replica *lagboundv1.ReplicaStatus) bool {
				return replica.RemovingEmbeddings || replica.State != lagboundv1.ReplicaState_REPLICA_STATE_SERVING
			})
		})
	})
}

// TestBackupOmitsEmbeddingsThatAreDroppedDuringIt changes the embeddings inside the first of two snapshots.
func TestBackupOmitsEmbeddingsThatAreDroppedDuringIt(t *testing.T) {
	t.Parallel()
	const count = 3000
	c, directory := startCluster(t, localcluster.Config{NodeCount: 1}, 2), t.TempDir()
	c.putListings(count)
	for _, name := range []string{"kept", "replaced"} {
		c.requireSuccess("embedding add --metric l2 --dimensions 2 " + name)
		c.setEmbedding(name, 2, count)
	}
	config := newBackupConfig(c, directory)
	var change sync.Once
	config.PartBytes, config.OnProgress = 0, func(doneCount, _ uint64) {
		if doneCount == 0 {
			return
		}
		change.Do(func() {
			c.requireSuccess("embedding drop default")
			c.requireSuccess("embedding drop replaced")
			c.requireSuccess("embedding add --metric l2 --dimensions 3 replaced")
			c.setEmbedding("replaced", 3, count)
		})
	}
	_, err := backup.Create(t.Context(), config)
	require.NoError(t, err)

	restored := startNodes(t, localcluster.Config{NodeCount: 1})
	restored.requireSuccess("restore --replicas 1 " + directory)
	require.Equal(t, c.getStatus().Schema.String(), restored.getStatus().Schema.String())
	expected, replacedCount := c.readListings(count), 0
	actual := restored.readListings(count)
	for i, stored := range actual {
		if stored.Version == expected[i].Version {
			replacedCount++
		} else {
			expected[i].Version = stored.Version
			delete(expected[i].Embeddings, "replaced")
		}
	}
	requireEqualRecords(t, expected, actual)
	require.InDelta(t, count/2, replacedCount, count/10)
	restored.requireConsistent()
}
