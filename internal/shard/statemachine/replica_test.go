package statemachine_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// applyLog applies entries in batches, as after a restart.
func applyLog(t *testing.T, destination *store.Store, entries []statemachine.Entry, batchSize int) {
	machine := machinetest.NewMachine(destination, machinetest.LoadState(t, destination), nil)
	for batch := range slices.Chunk(entries, batchSize) {
		_, err := machine.Apply(batch, nil)
		require.NoError(t, err)
	}
}

func encodeSnapshot(t *testing.T, source *store.Store, shardID uint64) []byte {
	snapshot, err := source.OpenSnapshot(shardID)
	require.NoError(t, err)
	defer snapshot.Close()
	var stream bytes.Buffer
	require.NoError(t, snapshot.Encode(&stream))
	return stream.Bytes()
}

func acceptAll(*store.ShardState, uint64) error { return nil }

func TestReplicasAgreeForAnyBatching(t *testing.T) {
	for seed := range uint64(5) {
		entries := machinetest.GenerateLog(t, seed, 200, 150)
		var checksums [][]byte
		for _, batchSize := range []int{1, 7, len(entries)} {
			replica := newEmptyStore(t)
			applyLog(t, replica, entries, batchSize)
			checksums = append(checksums, machinetest.ComputeChecksum(t, replica, 1))
		}
		require.Len(t, slices.CompactFunc(checksums, bytes.Equal), 1, "seed %d", seed)

		shorter := newEmptyStore(t)
		applyLog(t, shorter, entries[:len(entries)-1], 7)
		require.NotEqual(t, checksums[0], machinetest.ComputeChecksum(t, shorter, 1))
	}
}

func TestCrashAtEveryFailpointOfApplyAndInstall(t *testing.T) {
	entries := machinetest.GenerateLog(t, 1, 120, 150)
	leader := newEmptyStore(t)
	applyLog(t, leader, entries[:80], 10)
	stream := encodeSnapshot(t, leader, 1)
	applyLog(t, leader, entries[80:], 10)
	expected := machinetest.ComputeChecksum(t, leader, 1)

	fs := vfs.NewCrashableMem()
	follower := machinetest.OpenStore(t, fs)
	random := rand.New(rand.NewPCG(1, 2))
	crashes := map[string]*vfs.MemFS{}
	var mutex sync.Mutex
	removeHook := failpoint.SetHook(func(name string) {
		mutex.Lock()
		defer mutex.Unlock()
		crashes[fmt.Sprint(name, "#", len(crashes))] = fs.CrashClone(vfs.CrashCloneCfg{
			UnsyncedDataPercent: random.IntN(101), RNG: random,
		})
	})
	applyLog(t, follower, entries[:20], 10)
	require.NoError(t, follower.Flush())
	applyLog(t, follower, entries[20:40], 10)
	staged, err := follower.StageSnapshot(bytes.NewReader(stream), acceptAll)
	require.NoError(t, err)
	require.NoError(t, staged.Install())
	afterInstall := fs.CrashClone(vfs.CrashCloneCfg{})
	applyLog(t, follower, entries[80:], 20)
	removeHook()
	require.Equal(t, expected, machinetest.ComputeChecksum(t, follower, 1))
	require.NoError(t, follower.Close())

	require.Greater(t, len(crashes), 20)
	crashes["install"] = afterInstall
	for name, crashed := range crashes {
		restarted := machinetest.OpenStore(t, crashed)
		if name == "install" {
			require.EqualValues(t, 80, machinetest.LoadState(t, restarted).AppliedIndex)
		}
		applyLog(t, restarted, entries, 25)
		require.Equal(t, expected, machinetest.ComputeChecksum(t, restarted, 1), name)
		require.NoError(t, restarted.Close())
	}
}

func TestDamagedSnapshotIsRefused(t *testing.T) {
	source := newEmptyStore(t)
	applyLog(t, source, machinetest.GenerateLog(t, 1, 20, 50), 5)
	stream := encodeSnapshot(t, source, 1)
	flipped := slices.Clone(stream)
	flipped[len(flipped)/2] ^= 1
	for _, damaged := range [][]byte{flipped, stream[:len(stream)-1], stream[:len(stream)/2]} {
		_, err := newEmptyStore(t).StageSnapshot(bytes.NewReader(damaged), acceptAll)
		require.ErrorIs(t, err, store.ErrCorrupt)
	}
}

func TestChangeLogIsGapFreeAboveItsTruncationPoint(t *testing.T) {
	source := newEmptyStore(t)
	applyLog(t, source, machinetest.GenerateLog(t, 1, 50, 50), 3)
	state := machinetest.LoadState(t, source)
	point := state.Sequence / 2
	require.NoError(t, source.DeleteGarbage(func(*store.ShardState) uint64 { return point }))
	require.NoError(t, source.WithView(func(view *store.View) error {
		_, err := view.ScanChanges(state, 0, func(*store.Change) bool { return true })
		require.ErrorIs(t, err, store.ErrChangesMissing)
		previous := point
		_, err = view.ScanChanges(state, point, func(change *store.Change) bool {
			previous++
			require.Equal(t, previous, change.Sequence)
			return true
		})
		require.Equal(t, state.Sequence, previous)
		return err
	}))
}

func listChanges(t *testing.T, source *store.Store, state *store.ShardState) (changes []string) {
	require.NoError(t, source.WithView(func(view *store.View) error {
		_, err := view.ScanChanges(state, 0, func(change *store.Change) bool {
			changes = append(changes, fmt.Sprint(*change))
			return true
		})
		return err
	}))
	return changes
}

func TestSnapshotsCarryChangesAcrossSplits(t *testing.T) {
	writeRecords := func(shard *testShard) {
		for i := range 100 {
			shard.write("", newPriceOperation(record.Put, fmt.Sprint("m", i), 1))
		}
	}
	split := func(parent *testShard, childID uint64) *testShard {
		writeRecords(parent)
		parent.apply(&statemachine.Split{Range: parent.state.Range, NewShardID: childID})
		child := openTestShard(t, parent.store, parent.child)
		writeRecords(parent)
		writeRecords(child)
		return child
	}
	move := func(shard *testShard, destination *store.Store) *testShard {
		staged, err := destination.StageSnapshot(bytes.NewReader(encodeSnapshot(t, shard.store, shard.state.ID)), acceptAll)
		require.NoError(t, err)
		require.NoError(t, staged.Install())
		require.Equal(t, listChanges(t, shard.store, shard.state), listChanges(t, destination, shard.state))
		return openTestShard(t, destination, shard.state)
	}
	first := newTestShard(t)
	original := split(first, 2)
	second := move(original, newEmptyStore(t))
	third, expected := split(second, 3), split(original, 3)
	require.Equal(t, listChanges(t, expected.store, expected.state), listChanges(t, third.store, third.state))
	move(third, newEmptyStore(t))

	// An install replaces a log that another replica of the node reads.
	move(first, third.store)
	move(original, third.store)
	require.Equal(t, listChanges(t, expected.store, expected.state), listChanges(t, third.store, third.state))

	require.NoError(t, third.store.DeleteGarbage(func(state *store.ShardState) uint64 { return state.Sequence }))
	require.Equal(t, machinetest.ComputeChecksum(t, expected.store, 3), machinetest.ComputeChecksum(t, third.store, 3))
}

func FuzzApply(f *testing.F) {
	for _, entry := range machinetest.GenerateLog(f, 1, 3, 10) {
		f.Add(entry.Data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		destination := newEmptyStore(t)
		machine := machinetest.NewMachine(destination, machinetest.LoadState(t, destination), nil)
		_, err := machine.Apply([]statemachine.Entry{{Index: 1, Data: data}}, nil)
		require.Equal(t, err == nil, machinetest.LoadState(t, destination).AppliedIndex == 1)
	})
}
