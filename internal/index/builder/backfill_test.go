package builder_test

import (
	"fmt"
	"slices"
	"sync"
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
	"github.com/lagbound/lagbound/test/testtier"
)

const allFields = record.FieldSet(3)

// setDroppedFields returns once the index has the new schema.
func (n *testNode) setDroppedFields(dropped record.FieldSet) {
	schema := *machinetest.Schema
	schema.Dropped, schema.Version = dropped, n.builder.GetFieldStatus().SchemaVersion+1
	n.builder.SetSchema(&schema)
	require.Eventually(n.t, func() bool { return n.builder.GetFieldStatus().SchemaVersion == schema.Version },
		waitTimeout, time.Millisecond)
}

func (n *testNode) waitUntilFieldsComplete() {
	require.Eventually(n.t, func() bool { return n.builder.GetFieldStatus().Complete == allFields },
		waitTimeout, time.Millisecond)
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
	testtier.RequireIntegration(t)
	const budgetBytes, recordCount, keywordField = 8 << 20, 20_000, record.FieldSet(2)
	node := startNodeWithBudget(t, vfs.NewMem(), builder.Retention{}, budgetBytes)
	defer node.close()
	node.waitUntilIndexed()
	node.setDroppedFields(keywordField)
	node.applyInBatches(newKeywordPuts(recordCount))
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

func TestRebuildOmitsAnUnfinishedOrMissedFieldThatDoesNotFit(t *testing.T) {
	testtier.RequireIntegration(t)
	building, dropped := *machinetest.Schema, *machinetest.Schema
	building.Building, dropped.Dropped = record.NewFieldSet(1), record.NewFieldSet(1)
	for name, test := range map[string]struct{ stored, current *record.Schema }{
		"unfinished": {&building, &building},
		"missed":     {&dropped, machinetest.Schema},
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			node := startNode(t, fs)
			defer node.close()
			node.applyInBatches(newKeywordPuts(20_000))
			node.builder.Close()

			node.builder = builder.New(builder.Config{
				FS: fs, CheckpointPath: checkpointPath, Store: node.store, Logger: newErrorLogger(t),
				Index: index.Config{Schema: test.stored, Budget: memory.NewBudget("index", 8<<20), Workers: 2},
			})
			node.feeds[0] = node.builder.Attach(node.state)
			node.builder.SetSchema(test.current)
			node.builder.Start()
			require.Eventually(t, func() bool {
				progress := node.feeds[0].GetProgress()
				return progress.Ready || progress.IndexFull
			}, waitTimeout, time.Millisecond)
			require.False(t, node.feeds[0].GetProgress().IndexFull)
			node.waitUntilBackfillBlocked()
		})
	}
}

// At its second restart, the node's stored schema has the field, and only a checkpoint shows that the node missed it.
func TestMissedFieldStaysPendingAfterASecondRestart(t *testing.T) {
	testtier.RequireIntegration(t)
	fs, dropped := vfs.NewMem(), *machinetest.Schema
	dropped.Dropped = record.NewFieldSet(1)
	node := startNode(t, fs)
	defer node.close()
	restartBuilder := func(stored *record.Schema) {
		node.builder.Close()
		node.builder = builder.New(builder.Config{
			FS: fs, CheckpointPath: checkpointPath, Store: node.store, Logger: newErrorLogger(t),
			Index: index.Config{Schema: stored, Budget: memory.NewBudget("index", 8<<20), Workers: 2},
		})
		node.feeds[0] = node.builder.Attach(node.state)
		node.builder.Start()
	}
	restartBuilder(&dropped)
	require.Eventually(t, func() bool {
		_, err := fs.Stat(checkpointPath)
		return err == nil
	}, waitTimeout/2, time.Millisecond, "an idle builder has no checkpoint")
	node.builder.Close()
	node.applyInBatches(newKeywordPuts(20_000))

	restartBuilder(machinetest.Schema)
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

// startNodeWithWaitingBackfill returns a node whose recordCount records have keywords that exceed its index memory.
func startNodeWithWaitingBackfill(t *testing.T, recordCount int) *testNode {
	node := startNodeWithBudget(t, vfs.NewMem(), builder.Retention{}, 8<<20)
	node.waitUntilIndexed()
	node.setDroppedFields(record.NewFieldSet(1))
	node.applyInBatches(newKeywordPuts(recordCount))
	node.waitUntilIndexed()
	node.setDroppedFields(0)
	node.waitUntilBackfillBlocked()
	return node
}

func TestWaitingBackfillResumesWhenItsValuesShrink(t *testing.T) {
	testtier.RequireIntegration(t)
	const recordCount = 14_000
	node := startNodeWithWaitingBackfill(t, recordCount)
	defer node.close()
	puts := newKeywordPuts(recordCount)
	for i := range puts {
		puts[i].Fields = record.Fields{}.Append(1, record.NewKeyword("short"))
	}
	node.applyInBatches(puts)
	node.waitUntilFieldsComplete()
	node.requireConsistent()
}

func TestWaitingBackfillResumesWhenItsValuesBecomeEqual(t *testing.T) {
	testtier.RequireIntegration(t)
	const recordCount = 14_000
	node := startNodeWithWaitingBackfill(t, recordCount)
	defer node.close()
	puts := newKeywordPuts(recordCount)
	for i := range puts {
		puts[i].Fields = puts[0].Fields
	}
	node.applyInBatches(puts)
	node.waitUntilFieldsComplete()
	node.requireConsistent()
}

// A failing attempt would take the memory of writes.
func TestChangesDoNotRestartABackfillThatCannotFit(t *testing.T) {
	testtier.RequireIntegration(t)
	node := startNodeWithWaitingBackfill(t, 20_000)
	defer node.close()
	var sliceCount atomic.Int64
	defer failpoint.SetHook(func(name string) {
		if name == "builder/after-backfill" {
			sliceCount.Add(1)
		}
	})()
	unmeasuredReason := node.builder.GetFieldStatus().BlockedReason
	node.applyInBatches(newDeletes(0, 100))
	require.Eventually(t, func() bool { return node.builder.GetFieldStatus().BlockedReason != unmeasuredReason },
		waitTimeout, time.Millisecond)
	node.applyInBatches(newDeletes(100, 200))
	node.waitUntilIndexed()
	require.NotEmpty(t, node.builder.GetFieldStatus().BlockedReason)
	require.Zero(t, sliceCount.Load())
}

func TestUnchangedFieldsDoNotRestartAWaitingBackfill(t *testing.T) {
	node := startNodeWithWaitingBackfill(t, 20_000)
	defer node.close()
	var sliceCount atomic.Int64
	defer failpoint.SetHook(func(name string) {
		if name == "builder/after-backfill" {
			sliceCount.Add(1)
		}
	})()
	schema := *node.builder.GetSchema()
	schema.Version++
	node.builder.SetSchema(&schema)
	require.Eventually(t, func() bool { return node.builder.GetFieldStatus().SchemaVersion == schema.Version },
		waitTimeout, time.Millisecond)
	node.waitUntilBackfillBlocked()
	require.Zero(t, sliceCount.Load())
}

func TestBatchThatSuspendsAListBackfillKeepsTheDrainRate(t *testing.T) {
	const recordCount, listLength, maxDrainRate = 6000, 60, 1e12
	node := startNodeWithBudget(t, vfs.NewMem(), builder.Retention{}, 8<<20)
	defer node.close()
	schema, field := *machinetest.Schema, record.Field{ID: 2, Name: "tags", Type: record.KeywordList}
	var puts []record.Operation
	for number := range recordCount {
		put, keywords := machinetest.NewOperation(record.Put, fmt.Sprint(number)), make([]string, listLength)
		for i := range keywords {
			keywords[i] = fmt.Sprint(number*listLength + i)
		}
		put.Fields = put.Fields.Append(field.ID, record.NewKeywordList(keywords...))
		puts = append(puts, put)
	}
	node.applyInBatches(puts[:1])
	node.waitUntilIndexed()

	// The puts become a backlog while the backfill is stalled.
	stalled, resumed := make(chan struct{}), make(chan struct{})
	reportStall, resume := sync.OnceFunc(func() { close(stalled) }), sync.OnceFunc(func() { close(resumed) })
	defer failpoint.SetHook(func(name string) {
		if name == "builder/after-backfill" {
			reportStall()
			<-resumed
		}
	})()
	defer resume()
	schema.Fields = append(slices.Clone(schema.Fields), field)
	node.builder.SetSchema(&schema)
	<-stalled
	node.applyInBatches(puts)
	resume()
	node.waitUntilBackfillBlocked()
	node.waitUntilIndexed()
	require.Less(t, node.builder.GetDrainRate(), maxDrainRate)
}

// A checkpoint may precede the add of a field that is ready, and whose values have since taken the reserve.
func TestReadyFieldIsBackfilledWithoutAReserve(t *testing.T) {
	testtier.RequireIntegration(t)
	const batchSize, admissionMarginBytes = 100, 256 << 10
	for _, isOtherFieldBuilding := range []bool{false, true} {
		t.Run(fmt.Sprint("isOtherFieldBuilding=", isOtherFieldBuilding), func(t *testing.T) {
			node := startNodeWithBudget(t, vfs.NewMem(), builder.Retention{}, 28<<20)
			defer node.close()
			node.waitUntilIndexed()
			for puts := newKeywordPuts(80_000); node.builder.GetIndexStats().KeywordBytesAvailable > admissionMarginBytes; {
				node.applyInBatches(puts[:batchSize])
				node.waitUntilIndexed()
				puts = puts[batchSize:]
			}
			node.setDroppedFields(record.NewFieldSet(1))

			schema := *machinetest.Schema
			if isOtherFieldBuilding {
				schema.Fields = append(slices.Clone(schema.Fields), record.Field{ID: 2, Name: "rank", Type: record.Int64})
				schema.Building = record.NewFieldSet(2)
			}
			node.builder.SetSchema(&schema)
			require.Eventually(t, func() bool {
				status := node.builder.GetFieldStatus()
				return status.BlockedReason != "" || !isOtherFieldBuilding && status.Complete == allFields
			}, waitTimeout, time.Millisecond)
			require.Equal(t, allFields, node.builder.GetFieldStatus().Complete)
			if !isOtherFieldBuilding {
				node.requireConsistent()
			}
		})
	}
}

// The checkpoint precedes the drop of the field, the stored schema follows it, and the node has missed the second add.
func TestMissedFieldStaysPendingIfTheCheckpointPrecedesItsDrop(t *testing.T) {
	fs, dropped, puts := vfs.NewMem(), *machinetest.Schema, newKeywordPuts(20_000)
	dropped.Dropped = record.NewFieldSet(1)
	node := startNode(t, fs)
	defer node.close()
	node.applyInBatches(puts[:100])
	node.waitUntilIndexed()
	require.NoError(t, node.builder.SaveCheckpoint(t.Context()))
	node.builder.Close()
	node.applyInBatches(puts[100:])

	node.builder = builder.New(builder.Config{
		FS: fs, CheckpointPath: checkpointPath, Store: node.store, Logger: newErrorLogger(t),
		Index: index.Config{Schema: &dropped, Budget: memory.NewBudget("index", 8<<20), Workers: 2},
	})
	node.feeds[0] = node.builder.Attach(node.state)
	node.builder.SetSchema(machinetest.Schema)
	node.builder.Start()
	require.Eventually(t, func() bool {
		return node.feeds[0].GetProgress().IndexFull || node.builder.GetFieldStatus().BlockedReason != ""
	}, waitTimeout, time.Millisecond)
	require.False(t, node.feeds[0].GetProgress().IndexFull)
	node.waitUntilIndexed()
}
