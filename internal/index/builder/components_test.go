package builder_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/builder"
	"github.com/lagbound/lagbound/internal/index/component"
	"github.com/lagbound/lagbound/internal/index/vectorindex"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
	"github.com/lagbound/lagbound/internal/storage/store"
)

const (
	imageID         component.ID = 1
	imageDimensions int          = 512
)

var imagePart = record.NewPartID(1, record.Float32Embedding)

// listComponents gives each schema with an odd version a second embedding.
func listComponents(schema *record.Schema) []component.Definition {
	image := component.Definition{
		ID: imageID, PartID: imagePart, Kind: vectorindex.Kind{Dimensions: imageDimensions, Metric: vector.L2},
	}
	return append(index.ListComponents(schema), image)[:1+schema.Version%2]
}

func newSchema(version uint64) *record.Schema {
	schema := *machinetest.Schema
	schema.Version = version
	return &schema
}

func startNodeWithSchema(t *testing.T, fs vfs.FS, version uint64, budgetBytes int64) *testNode {
	return startNodeWithIndex(t, fs, builder.Retention{}, index.Config{
		Schema: newSchema(version), ListComponents: listComponents, Budget: memory.NewBudget("index", budgetBytes), Workers: 2,
	})
}

func (n *testNode) setSchemaVersion(version uint64) {
	n.builder.SetSchema(newSchema(version))
	require.Eventually(n.t, func() bool { return n.builder.GetFieldStatus().SchemaVersion == version },
		waitTimeout, time.Millisecond)
}

// newImagePatches returns upserts that set the image of the ids from start up to end, or remove it if generation is 0.
func newImagePatches(start, end, generation int) (patches []record.Operation) {
	for number := start; number < end; number++ {
		var image record.Embedding
		random := rand.New(rand.NewPCG(uint64(number), uint64(generation)))
		if generation > 0 {
			values := []float32{random.Float32(), random.Float32(), random.Float32(), random.Float32()}
			image = image.AppendValues(slices.Repeat(values, imageDimensions/len(values)))
		}
		patch := machinetest.NewOperation(record.Patch, fmt.Sprint(number))
		patch.Upsert, patch.Parts = true, patch.Parts.Append(imagePart, image)
		patches = append(patches, patch)
	}
	return patches
}

// countImages returns the number of results of an exact search.
func (n *testNode) countImages() (count int, err error) {
	err = n.builder.ReadIndex(0, func(x *index.Index) error {
		return x.UseVectors(imageID, func(images *vectorindex.Index) error {
			candidates, err := images.Search(n.t.Context(), index.SearchRequest{
				Scope:     index.Scope{Ranges: []record.Range{record.FullRange}},
				Embedding: make([]float32, imageDimensions), Limit: 20_000, Exact: true,
			})
			count = len(candidates)
			return err
		})
	})
	return count, err
}

func (n *testNode) requireImageCount(expected int) {
	n.waitUntilIndexed()
	require.Eventually(n.t, func() bool { return !n.builder.GetFieldStatus().HasPendingComponents },
		waitTimeout, time.Millisecond)
	n.requireConsistent()
	count, err := n.countImages()
	require.NoError(n.t, err)
	require.Equal(n.t, expected, count)
}

func TestComponentIsReplayedRebuiltAndVerified(t *testing.T) {
	fs := vfs.NewMem()
	node := startNodeWithSchema(t, fs, 1, 64<<20)
	defer func() { node.close() }()
	node.waitUntilIndexed()
	node.applyInBatches(newImagePatches(0, 300, 1))
	node.requireImageCount(300)
	require.NoError(t, node.store.Flush())
	node.close()

	node = startNodeWithSchema(t, fs, 1, 64<<20)
	node.requireImageCount(300)
	require.NoError(t, node.builder.SaveCheckpoint(t.Context()))
	node.applyInBatches(slices.Concat(newImagePatches(0, 100, 0), newImagePatches(100, 200, 2)))
	require.NoError(t, node.store.Flush())
	node.close()

	node = startNodeWithSchema(t, fs, 1, 64<<20)
	node.requireImageCount(200)
	require.NoError(t, node.store.WithView(func(view *store.View) error {
		return view.ScanRecords(record.FullRange, record.Key{},
			func(key record.Key, stored *record.Record, _ record.Embedding) (bool, error) {
				wrong := index.Change{Key: key, Version: stored.Version, Parts: newImagePatches(0, 1, 3)[0].Parts}
				return true, node.builder.ApplyToIndex([]index.Change{wrong})
			})
	}))
	require.Equal(t, builder.Findings{StaleCount: 300}, node.verify())
	node.feeds[0].Reset(node.state)
	node.requireImageCount(200)
}

func TestComponentBackfillKeepsServingAndResumesFromACheckpoint(t *testing.T) {
	const recordCount = 1500
	fs := vfs.NewMem()
	node := startNodeWithSchema(t, fs, 0, 64<<20)
	defer func() { node.close() }()
	node.applyInBatches(newImagePatches(0, recordCount, 1))
	node.waitUntilIndexed()
	var priceEdits []record.Operation
	for number := range recordCount {
		patch := machinetest.NewOperation(record.Patch, fmt.Sprint(number))
		patch.Fields = patch.Fields.Append(0, record.NewInt64(1))
		priceEdits = append(priceEdits, patch)
	}

	epoch, saved := node.feeds[0].GetProgress().Epoch, make(chan error, 1)
	var firstSlice sync.Once
	removeHook := failpoint.SetHook(func(name string) {
		if name != "builder/after-backfill" {
			return
		}
		firstSlice.Do(func() {
			go func() { saved <- node.builder.SaveCheckpoint(t.Context()) }()
			_, err := node.countImages()
			assert.ErrorIs(t, err, index.ErrNoComponent)
			node.applyInBatches(slices.Concat(priceEdits, newImagePatches(0, 100, 0)))
		})
		// A mutex hands over to a waiter that has waited for a millisecond.
		time.Sleep(20 * time.Millisecond)
	})
	node.setSchemaVersion(1)
	require.NoError(t, <-saved)
	node.requireImageCount(recordCount - 100)
	removeHook()
	require.Equal(t, epoch, node.feeds[0].GetProgress().Epoch)
	require.NoError(t, node.store.Flush())
	node.close()

	node = startNodeWithSchema(t, fs, 1, 64<<20)
	node.requireImageCount(recordCount - 100)
}

func TestComponentThatDoesNotFitWaitsForDeletesAndItsDropFreesItsMemory(t *testing.T) {
	const recordCount, keptCount = 12_000, 500
	node := startNodeWithSchema(t, vfs.NewMem(), 0, 8<<20)
	defer node.close()
	node.waitUntilIndexed()
	initialCapacity := node.builder.GetIndexStats().RecordCapacity
	node.applyInBatches(slices.Concat(newImagePatches(0, keptCount, 1), newImagePatches(keptCount, recordCount, 0)))
	node.waitUntilIndexed()
	epoch := node.feeds[0].GetProgress().Epoch
	node.setSchemaVersion(1)
	node.waitUntilBackfillBlocked()
	require.Equal(t, initialCapacity, node.builder.GetIndexStats().RecordCapacity)

	node.applyInBatches(newDeletes(keptCount, recordCount))
	node.requireImageCount(keptCount)
	require.Equal(t, epoch, node.feeds[0].GetProgress().Epoch)
	require.Less(t, node.builder.GetIndexStats().RecordCapacity, initialCapacity/2)
	node.setSchemaVersion(2)
	require.Equal(t, initialCapacity, node.builder.GetIndexStats().RecordCapacity)
}

func TestEmbeddingNeedsBackfillOnlyIfTheIndexSkippedItsValues(t *testing.T) {
	for _, hasSkippedValues := range []bool{false, true} {
		fs := vfs.NewMem()
		node, imageCount := startNodeWithSchema(t, fs, 0, 64<<20), 0
		patches := newImagePatches(0, 100, 0)
		for i := range patches {
			patches[i].Parts = nil // Even a removal may show the part's ID to the index.
		}
		node.applyInBatches(patches)
		if hasSkippedValues {
			imageCount = 10
			node.applyInBatches(newImagePatches(0, imageCount, 1))
		}
		node.waitUntilIndexed()
		require.NoError(t, node.builder.SaveCheckpoint(t.Context()))
		node.close()

		var hasBackfilled atomic.Bool
		removeHook := failpoint.SetHook(func(name string) {
			hasBackfilled.CompareAndSwap(false, name == "builder/after-backfill")
		})
		node = startNodeWithSchema(t, fs, 0, 64<<20)
		node.waitUntilIndexed()
		node.setSchemaVersion(1)
		node.requireImageCount(imageCount)
		require.Equal(t, hasSkippedValues, hasBackfilled.Load())
		require.Contains(t, node.builder.GetFieldStatus().CompleteComponents, imageID)
		removeHook()
		node.close()
	}
}
