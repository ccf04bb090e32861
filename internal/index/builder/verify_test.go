package builder_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/builder"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
)

// A snapshot from before a split has the child's records, whose unindexed changes are not in the parent's log.
func TestVerifyIgnoresRecordsThatASplitHasMoved(t *testing.T) {
	node := startNode(t, vfs.NewMem())
	defer node.close()
	var puts []record.Operation
	for i := range 100 {
		if put := machinetest.NewOperation(record.Put, fmt.Sprint(i)); record.FullRange.Divide(2)[1].Contains(put.Key.Hash()) {
			puts = append(puts, put)
		}
	}
	write := machinetest.NewWrite(t, "", puts...)
	newEntries := func(index uint64, command statemachine.Command) []statemachine.Entry {
		data := statemachine.EncodeEntry(machinetest.Unlimited, []statemachine.Command{command})
		return []statemachine.Entry{{Index: index, Data: data}}
	}
	node.apply(newEntries(1, write))
	node.waitUntilIndexed()
	snapshot, err := node.store.OpenSnapshot(1)
	require.NoError(t, err)
	defer snapshot.Close()
	node.apply(newEntries(2, write))
	node.apply(newEntries(3, &statemachine.Split{Range: record.FullRange, NewShardID: 2}))
	node.waitUntilIndexed()

	// The child's feed does not learn of this commit, so its changes stay unindexed.
	child, err := node.store.OpenSnapshot(2)
	require.NoError(t, err)
	defer child.Close()
	_, err = machinetest.NewMachine(node.store, child.State, nil).Apply(newEntries(4, write), nil)
	require.NoError(t, err)

	findings, err := node.builder.Verify(t.Context(), []builder.VerifySource{newVerifySource(node.feeds[0], snapshot)})
	require.NoError(t, err)
	require.Zero(t, findings)
}

func TestVerifyReadsTheUnindexedChangesOnceForManyRecords(t *testing.T) {
	const recordCount = 1000
	var readCount atomic.Int64
	node := startNode(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			readCount.Add(1)
		}
		return nil
	})))
	defer node.close()
	node.waitUntilIndexed()
	// The feed does not learn of these commits, so they stay unindexed.
	machine := machinetest.NewMachine(node.store, node.state, nil)
	for i := range recordCount {
		write := machinetest.NewWrite(t, "", machinetest.NewOperation(record.Put, fmt.Sprint(i)))
		data := statemachine.EncodeEntry(machinetest.Unlimited, []statemachine.Command{write})
		_, err := machine.Apply([]statemachine.Entry{{Index: uint64(i + 1), Data: data}}, nil)
		require.NoError(t, err)
	}
	require.NoError(t, node.store.Flush())
	snapshot, err := node.store.OpenSnapshot(1)
	require.NoError(t, err)
	defer snapshot.Close()

	readCount.Store(0)
	findings, err := node.builder.Verify(t.Context(), []builder.VerifySource{newVerifySource(node.feeds[0], snapshot)})
	require.NoError(t, err)
	require.Zero(t, findings)
	require.Less(t, readCount.Load(), int64(10*recordCount))
}

// The damage of each kind exceeds the suspects that share one scan of the unindexed changes.
func TestVerifyCountsDamageBesideUnindexedChanges(t *testing.T) {
	const countPerKind = 9000
	node := startNode(t, vfs.NewMem())
	defer node.close()
	var puts []record.Operation
	var damage []index.Change
	for i := range countPerKind {
		missing := machinetest.NewOperation(record.Put, fmt.Sprint("missing", i))
		stale := machinetest.NewOperation(record.Put, fmt.Sprint("stale", i))
		puts = append(puts, missing, stale)
		damage = append(damage,
			index.Change{Key: missing.Key, Deleted: true},
			index.Change{Key: stale.Key, Version: 1, Fields: record.Fields{}.Append(1, record.NewKeyword("stale"))},
			index.Change{Key: record.NewKey(fmt.Sprint("deleted", i)), Version: 1})
	}
	node.applyInBatches(puts)
	node.waitUntilIndexed()
	require.NoError(t, node.builder.ApplyToIndex(damage))

	// The feed does not learn of this commit, so it stays unindexed.
	puts = nil
	for i := range 1000 {
		puts = append(puts, machinetest.NewOperation(record.Put, fmt.Sprint("unindexed", i)))
	}
	data := statemachine.EncodeEntry(machinetest.Unlimited, []statemachine.Command{machinetest.NewWrite(t, "", puts...)})
	entries := []statemachine.Entry{{Index: node.state.AppliedIndex + 1, Data: data}}
	_, err := machinetest.NewMachine(node.store, node.state, nil).Apply(entries, nil)
	require.NoError(t, err)
	require.Equal(t, builder.Findings{MissingCount: countPerKind, StaleCount: 2 * countPerKind}, node.verify())
}
