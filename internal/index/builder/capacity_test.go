package builder_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"slices"
	"sync"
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

func TestFullIndexRecoversAfterDeletes(t *testing.T) {
	testtier.RequireIntegration(t)
	const budgetBytes, keptCount, deletedCount = 4 << 20, 10_000, 16_000
	for name, complete := range map[string]func(operation *record.Operation, number int){
		"embeddings": func(operation *record.Operation, number int) {
			operation.Embedding = operation.Embedding.AppendValues([]float32{
				100, float32(number % 50), float32(number / 50 % 50), float32(number / 2500), 0, 0, 0, 0,
			})
		},
		// The memory that the deleted records free is of no use to the others.
		"keywords of the deleted records": func(operation *record.Operation, number int) {
			if number >= keptCount {
				operation.Fields = operation.Fields.Append(1, record.NewKeyword(fmt.Sprintf("%-250d", number)))
			} else {
				operation.Embedding = operation.Embedding.AppendValues([]float32{
					100, float32(number % 100), float32(number / 100), 0, 0, 0, 0, 0,
				})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fs := vfs.NewMem()
			node := startNode(t, fs)
			var puts, deletes []record.Operation
			for number := range keptCount + deletedCount {
				puts = append(puts, machinetest.NewOperation(record.Put, fmt.Sprint(number)))
				if complete(&puts[number], number); number >= keptCount {
					deletes = append(deletes, machinetest.NewOperation(record.Delete, fmt.Sprint(number)))
				}
			}
			node.applyInBatches(puts)
			require.NoError(t, node.store.Flush())
			node.close()

			node = startNodeWithBudget(t, fs, builder.Retention{}, budgetBytes)
			defer node.close()
			require.Eventually(t, func() bool { return node.feeds[0].GetProgress().IndexFull }, waitTimeout, time.Millisecond)
			require.False(t, node.feeds[0].GetProgress().Ready)
			node.applyInBatches(deletes)
			node.requireConsistent()
			require.False(t, node.feeds[0].GetProgress().IndexFull)
		})
	}
}

func (n *testNode) applyInBatches(operations []record.Operation) {
	for batch := range slices.Chunk(operations, record.MaxBatchSize) {
		n.applyOperations(batch...)
	}
}

func TestMemoryOfDeletedKeywordsServesEmbeddings(t *testing.T) {
	const budgetBytes, keywordCount, embeddingCount = 4 << 20, 6_000, 10_000
	node := startNodeWithBudget(t, vfs.NewMem(), builder.Retention{}, budgetBytes)
	defer node.close()
	var puts, deletes []record.Operation
	for number := range keywordCount {
		put := machinetest.NewOperation(record.Put, fmt.Sprint(number))
		put.Fields = put.Fields.Append(1, record.NewKeyword(fmt.Sprintf("%-250d", number)))
		puts, deletes = append(puts, put), append(deletes, machinetest.NewOperation(record.Delete, fmt.Sprint(number)))
	}
	for _, operations := range [][]record.Operation{puts, deletes} {
		node.applyInBatches(operations)
		node.waitUntilIndexed()
	}
	require.NoError(t, node.builder.SaveCheckpoint(t.Context()))
	original, err := node.builder.GetIndex()
	require.NoError(t, err)

	puts = nil
	for number := range embeddingCount {
		put := machinetest.NewOperation(record.Put, fmt.Sprint(number))
		put.Embedding = put.Embedding.AppendValues([]float32{100, float32(number % 100), float32(number / 100), 0, 0, 0, 0, 0})
		puts = append(puts, put)
	}
	node.applyInBatches(puts)
	node.requireConsistent()
	current, err := node.builder.GetIndex()
	require.NoError(t, err)
	require.Same(t, original, current)
	require.False(t, node.feeds[0].GetProgress().IndexFull)
}

// The replay gives all memory to keywords, and no pass fails, because the kept records fit.
func TestExhaustedIndexRegainsCapacityAfterDeletes(t *testing.T) {
	const budgetBytes, keptCount, deletedCount = 4 << 20, 2_000, 24_000
	fs := vfs.NewMem()
	node := startNode(t, fs)
	node.waitUntilIndexed()
	var puts, deletes []record.Operation
	for number := range keptCount + deletedCount {
		put := machinetest.NewOperation(record.Put, fmt.Sprint(number))
		put.Fields = put.Fields.Append(1, record.NewKeyword(fmt.Sprintf("%-250d", number)))
		put.Embedding = put.Embedding.AppendValues([]float32{100, float32(number % 50), 0, 0, 0, 0, 0, 0})
		if puts = append(puts, put); number >= keptCount {
			deletes = append(deletes, machinetest.NewOperation(record.Delete, fmt.Sprint(number)))
		}
	}
	node.applyInBatches(puts[:keptCount])
	node.waitUntilIndexed()
	require.NoError(t, node.builder.SaveCheckpoint(t.Context()))
	node.applyInBatches(slices.Concat(puts[keptCount:], deletes))
	require.NoError(t, node.store.Flush())
	node.close()

	node = startNodeWithBudget(t, fs, builder.Retention{}, budgetBytes)
	defer node.close()
	require.Eventually(t, func() bool {
		return node.feeds[0].GetProgress().Ready && node.builder.GetIndexStats().RecordCapacity > keptCount
	}, waitTimeout, time.Millisecond)
	node.requireConsistent()
}

// All replicas reach this state together, so a replacement would leave none to answer queries.
func TestDeletesDoNotReplaceAServingIndex(t *testing.T) {
	t.Run("filled while serving", func(t *testing.T) { checkServingIndexIsKept(t, false) })
	t.Run("filled by a catch-up", func(t *testing.T) { checkServingIndexIsKept(t, true) })
}

func checkServingIndexIsKept(t *testing.T, restarts bool) {
	const budgetBytes, keywordCount = 4 << 20, 1_000
	fs := vfs.NewMem()
	node := startNodeWithBudget(t, fs, builder.Retention{}, budgetBytes)
	defer func() { node.close() }()
	node.waitUntilIndexed()
	var puts, deletes []record.Operation
	for number := range node.builder.GetIndexStats().RecordCapacity + keywordCount {
		put := machinetest.NewOperation(record.Put, fmt.Sprint(number))
		if number < keywordCount {
			put.Fields = put.Fields.Append(1, record.NewKeyword(fmt.Sprintf("%-250d", number)))
			deletes = append(deletes, machinetest.NewOperation(record.Delete, fmt.Sprint(number)))
		}
		puts = append(puts, put)
	}
	node.applyInBatches(puts)
	if restarts {
		require.NoError(t, node.store.Flush())
		node.close()
		node = startNodeWithBudget(t, fs, builder.Retention{}, budgetBytes)
	}
	node.waitUntilIndexed()
	epoch := node.feeds[0].GetProgress().Epoch
	// The repeated puts make the builder finish a turn before and after the deletes.
	for _, operations := range [][]record.Operation{puts[len(puts)-1:], deletes, puts[len(puts)-1:]} {
		node.applyInBatches(operations)
		node.waitUntilIndexed()
	}
	require.Eventually(t, func() bool {
		stats := node.builder.GetIndexStats()
		return stats.RecordCapacity >= stats.RowCount
	}, waitTimeout, time.Millisecond)
	require.Equal(t, epoch, node.feeds[0].GetProgress().Epoch)
}

// newKeywordPuts returns puts of recordCount records, each with a unique keyword of 250 bytes.
func newKeywordPuts(recordCount int) (puts []record.Operation) {
	for number := range recordCount {
		put := machinetest.NewOperation(record.Put, fmt.Sprint(number))
		put.Fields = put.Fields.Append(1, record.NewKeyword(fmt.Sprintf("%-250d", number)))
		puts = append(puts, put)
	}
	return puts
}

func newDeletes(start, end int) (deletes []record.Operation) {
	for number := start; number < end; number++ {
		deletes = append(deletes, machinetest.NewOperation(record.Delete, fmt.Sprint(number)))
	}
	return deletes
}

func TestStalledCheckpointDoesNotWithholdFreedMemory(t *testing.T) {
	const budgetBytes, keywordCount, embeddingCount = 4 << 20, 6_000, 10_000
	fs := vfs.NewMem()
	node := startNodeWithBudget(t, fs, builder.Retention{}, budgetBytes)
	defer func() { node.close() }()
	node.applyInBatches(newKeywordPuts(keywordCount))
	node.waitUntilIndexed()
	epoch := node.feeds[0].GetProgress().Epoch

	stalled, resumed := make(chan struct{}), make(chan struct{})
	reportStall, resume := sync.OnceFunc(func() { close(stalled) }), sync.OnceFunc(func() { close(resumed) })
	defer failpoint.SetHook(func(name string) {
		if name == "checkpoint/before-sync" {
			reportStall()
			<-resumed
		}
	})()
	defer resume()
	go func(b *builder.Builder) { _ = b.SaveCheckpoint(t.Context()) }(node.builder)
	<-stalled

	operations := newDeletes(0, keywordCount)
	for number := range embeddingCount {
		put := machinetest.NewOperation(record.Put, fmt.Sprint(number))
		put.Embedding = put.Embedding.AppendValues([]float32{100, float32(number % 100), float32(number / 100), 0, 0, 0, 0, 0})
		operations = append(operations, put)
	}
	node.applyInBatches(operations)
	node.requireIndexedWithoutReset(epoch)

	resume()
	require.NoError(t, node.builder.SaveCheckpoint(t.Context()))
	node.close()
	node = startNodeWithBudget(t, fs, builder.Retention{}, budgetBytes)
	node.requireConsistent()
}

// requireIndexedWithoutReset waits until the first feed has no lag, and fails if it leaves epoch.
func (n *testNode) requireIndexedWithoutReset(epoch uint64) {
	require.Eventually(n.t, func() bool {
		progress := n.feeds[0].GetProgress()
		return progress.Lag == 0 || progress.Epoch != epoch
	}, waitTimeout, time.Millisecond)
	require.Equal(n.t, epoch, n.feeds[0].GetProgress().Epoch)
}

// The shard refuses deletes until then.
func TestFullIndexIsReportedBeforeThePassEnds(t *testing.T) {
	fs := vfs.NewMem()
	node := startNode(t, fs)
	defer node.close()
	node.applyInBatches(newKeywordPuts(40_000))
	node.builder.Close()

	var log bytes.Buffer // Only the builder's turns use it.
	node.builder = builder.New(builder.Config{
		FS: fs, CheckpointPath: checkpointPath, Store: node.store, CheckpointInterval: time.Hour,
		Logger: slog.New(slog.NewTextHandler(&log, nil)),
		Index:  index.Config{Schema: machinetest.Schema, Budget: memory.NewBudget("index", 4<<20), Workers: 1},
	})
	feed, logs := node.builder.Attach(node.state), make(chan string, 1)
	sendLog := sync.OnceFunc(func() { logs <- log.String() })
	defer failpoint.SetHook(func(name string) {
		if name == "builder/after-reconcile" && feed.GetProgress().IndexFull {
			sendLog()
		} else if name == "builder/after-reconcile" {
			time.Sleep(100 * time.Millisecond) // A turn of a catch-up ends after a few slices.
		}
	})()
	node.builder.Start()
	require.Eventually(t, func() bool { return len(logs) > 0 }, waitTimeout, time.Millisecond)
	require.NotContains(t, <-logs, "do not fit in the index")
}
