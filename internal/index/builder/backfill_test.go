package builder_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/builder"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
)

const allFields = record.FieldSet(3)

// setDroppedFields returns once the index has the new schema.
func (n *testNode) setDroppedFields(dropped record.FieldSet) {
	schema := *machinetest.Schema
	schema.Dropped, schema.Version = dropped, n.builder.GetFieldStatus().SchemaVersion+1
	n.builder.SetSchema(&schema)
	require.Eventually(n.t, func() bool { return n.builder.GetFieldStatus().SchemaVersion == schema.Version }, waitTimeout, time.Millisecond)
}

func (n *testNode) waitUntilFieldsComplete() {
	require.Eventually(n.t, func() bool { return n.builder.GetFieldStatus().Complete == allFields }, waitTimeout, time.Millisecond)
}

func TestBackfillKeepsServingAndResumesFromACheckpoint(t *testing.T) {
	fs, entries := vfs.NewMem(), machinetest.GenerateLog(t, 7, 1500, 12_000)
	node := startNode(t, fs)
	node.waitUntilIndexed()
	node.setDroppedFields(allFields)
	node.apply(entries[:1400])
	node.requireConsistent()
	require.Greater(t, node.builder.GetIndexStats().RowCount, 2048)

	// A checkpoint starts between two slices of the backfill, and the store changes.
	epoch, saved := node.feeds[0].GetProgress().Epoch, make(chan error, 1)
	var sliceCount atomic.Int64
	removeHook := failpoint.SetHook(func(name string) {
		if name == "builder/after-backfill" && sliceCount.Add(1) == 1 {
			go func() { saved <- node.builder.SaveCheckpoint(t.Context()) }()
			read := func(*index.Index) error { return nil }
			require.ErrorIs(t, node.builder.ReadIndex(1, read), builder.ErrFieldIncomplete)
			require.NoError(t, node.builder.ReadIndex(0, read))
			node.apply(entries[1400:1450])
		}
		if name == "builder/after-backfill" {
			// A mutex hands over to a waiter that has waited for a millisecond.
			time.Sleep(20 * time.Millisecond)
		}
	})
	node.setDroppedFields(0)
	require.NoError(t, <-saved)
	node.waitUntilFieldsComplete()
	removeHook()
	node.requireConsistent()
	require.Equal(t, epoch, node.feeds[0].GetProgress().Epoch)
	node.close()

	node = startNode(t, fs)
	defer node.close()
	node.apply(entries[1450:])
	node.waitUntilFieldsComplete()
	node.requireConsistent()
}

func TestReadIsVoidIfItsFieldIsDroppedAndAddedMeanwhile(t *testing.T) {
	node := startNode(t, vfs.NewMem())
	defer node.close()
	node.apply(machinetest.GenerateLog(t, 8, 20, 100))
	node.waitUntilIndexed()
	replaceField := func(*index.Index) error {
		node.setDroppedFields(1)
		node.setDroppedFields(0)
		node.waitUntilFieldsComplete()
		return nil
	}
	require.ErrorIs(t, node.builder.ReadIndex(1, replaceField), builder.ErrFieldIncomplete)
	require.NoError(t, node.builder.ReadIndex(2, replaceField))
	node.requireConsistent()
}

func TestWaitingBackfillDoesNotExhaustTheIndex(t *testing.T) {
	const budgetBytes, recordCount, keywordField = 8 << 20, 20_000, record.FieldSet(2)
	node := startNodeWithBudget(t, vfs.NewMem(), builder.Retention{}, budgetBytes)
	defer node.close()
	node.waitUntilIndexed()
	node.setDroppedFields(keywordField)
	node.applyInBatches(newKeywordPuts(0, recordCount))
	node.waitUntilIndexed()
	epoch := node.feeds[0].GetProgress().Epoch
	node.setDroppedFields(0)
	node.waitUntilBackfillBlocked()

	var patches []record.Operation
	for number := range recordCount {
		patch := machinetest.NewOperation(record.Patch, fmt.Sprint(number))
		patch.Fields = patch.Fields.Append(0, record.NewInt64(1))
		patches = append(patches, patch)
	}
	node.applyInBatches(patches)
	node.requireIndexedWithoutReset(epoch)
	require.Equal(t, allFields&^keywordField, node.builder.GetFieldStatus().Complete)

	node.applyInBatches(newDeletes(recordCount/4, recordCount))
	node.waitUntilFieldsComplete()
	node.requireConsistent()
}

func (n *testNode) waitUntilBackfillBlocked() {
	require.Eventually(n.t, func() bool { return n.builder.GetFieldStatus().BlockedReason != "" }, waitTimeout, time.Millisecond)
}

func TestRebuildOmitsAnUnfinishedFieldThatDoesNotFit(t *testing.T) {
	fs := vfs.NewMem()
	node := startNode(t, fs)
	defer node.close()
	node.applyInBatches(newKeywordPuts(0, 20_000))
	node.builder.Close()

	schema := *machinetest.Schema
	schema.Building = record.NewFieldSet(1)
	node.builder = builder.New(builder.Config{
		FS: fs, CheckpointPath: checkpointPath, Store: node.store, Logger: newErrorLogger(t),
		Index: index.Config{Schema: &schema, Budget: memory.NewBudget("index", 8<<20), Workers: 2},
	})
	node.feeds[0] = node.builder.Attach(node.state)
	node.builder.Start()
	require.Eventually(t, func() bool {
		progress := node.feeds[0].GetProgress()
		return progress.Ready || progress.IndexFull
	}, waitTimeout, time.Millisecond)
	require.False(t, node.feeds[0].GetProgress().IndexFull)
	node.waitUntilBackfillBlocked()
}

func TestEstimateExtrapolatesAKeywordThatOneListRepeats(t *testing.T) {
	const recordCount, keywordBytes = 20_000, 250
	node := startNode(t, vfs.NewMem())
	defer node.close()
	field := record.Field{ID: 2, Type: record.KeywordList}
	var puts []record.Operation
	for number := range recordCount {
		put, keyword := machinetest.NewOperation(record.Put, fmt.Sprint(number)), fmt.Sprintf("%*d", keywordBytes, number)
		put.Fields = put.Fields.Append(field.ID, record.NewKeywordList(keyword, keyword))
		puts = append(puts, put)
	}
	node.applyInBatches(puts)
	node.waitUntilIndexed()
	requiredBytes, _, err := node.builder.EstimateField(field)
	require.NoError(t, err)
	require.Greater(t, requiredBytes, int64(recordCount*keywordBytes))
}
