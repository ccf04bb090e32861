package builder_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
)

func (n *testNode) applyOperations(operations ...record.Operation) {
	commands := []statemachine.Command{machinetest.NewWrite(n.t, "", operations...)}
	n.apply([]statemachine.Entry{
		{Index: n.state.AppliedIndex + 1, Data: statemachine.EncodeEntry(machinetest.Unlimited, commands)},
	})
}

// putGeneration gives 1,000 ids embeddings that no other generation has.
func (n *testNode) putGeneration(generation int) {
	operations := make([]record.Operation, 1000)
	for i := range operations {
		operations[i] = machinetest.NewOperation(record.Put, fmt.Sprint("id-", i))
		operations[i].Embedding = record.Embedding(nil).AppendValues([]float32{
			float32(generation), float32(i % 10), float32(i / 10 % 10), float32(i / 100), 1, 2, 3, 100,
		})
	}
	n.applyOperations(operations...)
}

func TestStalledCheckpointDoesNotStopSlotReuse(t *testing.T) {
	fs := vfs.NewMem()
	node := startNode(t, fs)
	node.putGeneration(0)
	node.waitUntilIndexed()
	stalled, resumed := make(chan struct{}), make(chan struct{})
	var once sync.Once
	defer failpoint.SetHook(func(name string) {
		if name == "checkpoint/after-slice" {
			once.Do(func() { close(stalled) })
			<-resumed
		}
	})()
	result := make(chan error, 1)
	go func() { result <- node.builder.SaveCheckpoint(t.Context()) }()
	<-stalled
	for generation := 1; generation <= 3; generation++ {
		node.putGeneration(generation)
		node.waitUntilIndexed()
	}
	require.Eventually(t, func() bool { return node.builder.GetIndexStats().TombstoneCount == 0 }, waitTimeout, time.Millisecond)
	close(resumed)
	require.NoError(t, <-result)
	node.close()

	node = startNode(t, fs)
	defer node.close()
	node.requireConsistent()
}

func TestHotKeyIsIndexedWhileNewerChangesWait(t *testing.T) {
	node := startNode(t, vfs.NewMem())
	defer node.close()
	node.waitUntilIndexed()
	// Each receive lets the builder start or finish one batch.
	steps, stopped := make(chan struct{}), make(chan struct{})
	defer close(stopped)
	defer failpoint.SetHook(func(name string) {
		if name == "builder/before-apply" || name == "builder/after-apply" {
			select {
			case steps <- struct{}{}:
			case <-stopped:
			}
		}
	})()
	put := machinetest.NewOperation(record.Put, "hot")
	for range 10 {
		node.applyOperations(slices.Repeat([]record.Operation{put}, record.MaxBatchSize)...)
	}
	<-steps
	<-steps
	require.Eventually(t, func() bool { return node.feeds[0].GetProgress().Watermark > 0 }, waitTimeout, time.Millisecond)

	// Versions and sequences both count the puts.
	watermark := node.feeds[0].GetProgress().Watermark
	require.Less(t, watermark, node.state.Sequence)
	current, err := node.builder.GetIndex()
	require.NoError(t, err)
	outcomes := make([]index.Comparison, 1)
	err = current.CompareRecords([]index.Change{{
		Key: put.Key, Version: watermark, Fields: nil, EmbeddingChanged: true, Embedding: nil,
	}}, outcomes)
	require.NoError(t, err)
	require.Equal(t, index.Equal, outcomes[0])
}
