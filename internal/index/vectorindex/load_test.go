package vectorindex_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/itemlog"
)

// A row that is saved after it has got a reused slot meets the slot's item of an earlier checkpoint.
// Only their generations show that the item holds the embedding of another row.
func TestLoadedRowNeverGetsTheEmbeddingOfAnother(t *testing.T) {
	const rowCount, editedCount = 200, 10
	schema, err := record.NewSchema(dimensions, vector.L2, nil)
	require.NoError(t, err)
	config := index.Config{Schema: schema, Budget: memory.NewBudget("index", 64<<20), Workers: 1}
	x, err := index.New(config)
	require.NoError(t, err)
	random, directory := rand.New(rand.NewPCG(1, 1)), itemlog.Directory{FS: vfs.NewMem(), Path: "/segments"}
	// versions holds each row's possible states, of which the first has no embedding.
	versions := make([][]index.Change, rowCount)
	for row := range versions {
		versions[row] = []index.Change{{Key: record.NewKey(fmt.Sprint(row)), EmbeddingChanged: true}}
	}
	replaceEmbeddings := func(count int) {
		changes := make([]index.Change, count)
		for row := range changes {
			changes[row] = versions[row][0]
			changes[row].Embedding = record.Embedding{}.AppendValues(generateValues(random))
			versions[row] = append(versions[row], changes[row])
		}
		random.Shuffle(count, func(i, j int) { changes[i], changes[j] = changes[j], changes[i] })
		require.NoError(t, x.Apply(changes))
		for x.GetStats().TombstoneCount > 0 {
			x.Reclaim(time.Second)
		}
	}
	saveCheckpoint := func(afterBegin func()) []byte {
		checkpoint := x.BeginCheckpoint()
		afterBegin()
		manifest, err := checkpoint.WriteLogs(directory, func(work func() error) error { return work() })
		require.NoError(t, err)
		checkpoint.Commit()
		return manifest
	}
	replaceEmbeddings(rowCount)
	saveCheckpoint(func() {})
	replaceEmbeddings(editedCount)
	manifest := saveCheckpoint(func() { replaceEmbeddings(rowCount); replaceEmbeddings(rowCount) })
	x.Close()

	x, err = index.Load(config, directory, manifest)
	require.NoError(t, err)
	defer x.Close()
	for row, states := range versions {
		results := make([]index.Comparison, len(states))
		for i := range states {
			require.NoError(t, x.CompareRecords(states[i:i+1], results[i:i+1]))
		}
		require.Contains(t, results, index.Equal, "row %d", row)
	}
}
