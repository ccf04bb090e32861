package statemachine_test

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
	"github.com/lagbound/lagbound/internal/storage/store"
	"github.com/lagbound/lagbound/test/testtier"
)

const (
	oldEntryRecordCount = 200
	oldEntryIndex       = oldEntryRecordCount + 1
)

// generateOldLog returns one entry of version 2 for each large record, and then commands that touch them all.
func generateOldLog(t *testing.T) (puts []statemachine.Entry, commands []statemachine.Command) {
	var patches []record.Operation
	purge := &statemachine.Purge{ID: 1, Done: true}
	for i := range oldEntryRecordCount {
		put := machinetest.NewOperation(record.Put, fmt.Sprint(i))
		for id := record.FieldID(1); id < record.MaxFieldCount; id++ {
			put.Fields = put.Fields.Append(id, record.NewKeyword(fmt.Sprintf("%256d", i)))
		}
		puts = append(puts, newOldEntry(i+1, machinetest.NewWrite(t, "", put)))
		patches = append(patches, newPriceOperation(record.Patch, fmt.Sprint(i), int64(i)))
		if i%4 > 0 {
			purge.Keys = append(purge.Keys, put.Key)
		}
	}
	slices.SortFunc(purge.Keys, record.Key.Compare)
	// The failure of the first operation must also fail a later one on its id, in another part.
	write := machinetest.NewWrite(t, "key", slices.Concat([]record.Operation{withIfVersion(patches[0], 999)},
		patches[1:], patches)...)
	return puts, []statemachine.Command{write, write, purge}
}

func newOldEntry(index int, commands ...statemachine.Command) statemachine.Entry {
	header := machinetest.Unlimited
	header.Version = 2
	return statemachine.Entry{Index: uint64(index), Data: statemachine.EncodeEntry(header, commands)}
}

func TestOldEntryCommitsInPartsOfBoundedSize(t *testing.T) {
	testtier.RequireIntegration(t)
	puts, commands := generateOldLog(t)
	replica := newEmptyStore(t)
	applyLog(t, replica, puts, 10)
	previousBytes, maxFrameBytes := replica.GetLoad().DiskBytes, uint64(0)
	defer failpoint.SetHook(func(name string) {
		if name == "apply/after-part" || name == "apply/after-commit" {
			diskBytes := replica.GetLoad().DiskBytes
			previousBytes, maxFrameBytes = diskBytes, max(maxFrameBytes, max(diskBytes, previousBytes)-previousBytes)
		}
	})()
	machine := machinetest.NewMachine(replica, machinetest.LoadState(t, replica), nil)
	results, err := machine.Apply([]statemachine.Entry{newOldEntry(oldEntryIndex, commands...)}, nil)
	require.NoError(t, err)
	require.Less(t, maxFrameBytes, uint64(2<<20))

	written, repeated := results[0][0], results[0][1]
	require.Len(t, written.Errors, 2)
	require.Equal(t, oldEntryRecordCount, written.Errors[1].Index)
	require.Equal(t, written.Versions, repeated.Versions)
	state := machinetest.LoadState(t, replica)
	require.EqualValues(t, oldEntryRecordCount/4, state.RecordCount)
	require.NoError(t, replica.WithView(func(view *store.View) error {
		changeCount := 0
		_, err := view.ScanChanges(state, 0, func(*store.Change) bool { changeCount++; return true })
		require.Equal(t, 3*oldEntryRecordCount-2+oldEntryRecordCount*3/4, changeCount)
		return err
	}))
}

func TestCrashSnapshotAndDigestSeeNoPartOfAnOldEntry(t *testing.T) {
	testtier.RequireIntegration(t)
	puts, commands := generateOldLog(t)
	entries, fs := append(slices.Clone(puts), newOldEntry(oldEntryIndex, commands...)), vfs.NewCrashableMem()
	replica := machinetest.OpenStore(t, fs)
	applyLog(t, replica, puts, 10)
	require.NoError(t, replica.RecomputeDigest(1, func() error { return nil }))
	require.NoError(t, replica.Flush())
	previousState, previousDigest := replica.GetDigest(1)

	var crashes []*vfs.MemFS
	var observers sync.WaitGroup
	removeHook := failpoint.SetHook(func(name string) {
		if name != "apply/after-part" {
			return
		}
		observers.Go(func() { assert.NoError(t, replica.Flush()) })
		observers.Go(func() {
			if snapshot, err := replica.OpenSnapshot(1); assert.NoError(t, err) {
				assert.EqualValues(t, oldEntryIndex, snapshot.State.AppliedIndex)
				assert.NoError(t, snapshot.Close())
			}
		})
		time.Sleep(20 * time.Millisecond) // An observer that does not wait for the entry can finish.
		state, digest := replica.GetDigest(1)
		assert.Equal(t, previousState, state)
		assert.Equal(t, previousDigest, digest)
		crashes = append(crashes, fs.CrashClone(vfs.CrashCloneCfg{}))
	})
	applyLog(t, replica, entries, 10)
	observers.Wait()
	removeHook()
	_, expectedDigest := replica.GetDigest(1)
	expected := machinetest.ComputeChecksum(t, replica, 1)
	require.NoError(t, replica.RecomputeDigest(1, func() error { return nil }))
	_, recomputedDigest := replica.GetDigest(1)
	require.Equal(t, expectedDigest, recomputedDigest)
	require.NoError(t, replica.Close())

	require.NotEmpty(t, crashes)
	for _, crashed := range crashes {
		restarted := machinetest.OpenStore(t, crashed)
		require.Equal(t, previousState, machinetest.LoadState(t, restarted))
		applyLog(t, restarted, entries, 10)
		require.Equal(t, expected, machinetest.ComputeChecksum(t, restarted, 1))
		require.NoError(t, restarted.Close())
	}
}

// appendObservingFS records the size of the largest write to a segment.
type appendObservingFS struct {
	vfs.FS
	maxWriteBytes *atomic.Int64
}

type observedFile struct {
	vfs.File
	maxWriteBytes *atomic.Int64
}

func (f appendObservingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	if err != nil || !strings.HasSuffix(path, ".segment") {
		return file, err
	}
	return observedFile{file, f.maxWriteBytes}, nil
}

func (f observedFile) WriteAt(data []byte, offset int64) (int, error) {
	f.maxWriteBytes.Store(max(f.maxWriteBytes.Load(), int64(len(data))))
	return f.File.WriteAt(data, offset)
}

// appliedLog is all that the replicas of a shard must agree on.
type appliedLog struct {
	results  [][]statemachine.Result
	state    *store.ShardState
	checksum []byte
	digest   store.Digest
	changes  []string
}

// applyWithFrameLimit also returns the size of the largest frame. The store is opened again before it is read.
func applyWithFrameLimit(t *testing.T, entries []statemachine.Entry, maxFrameBytes int) (applied appliedLog, _ int64) {
	fs := appendObservingFS{vfs.NewMem(), new(atomic.Int64)}
	replica, err := store.Open(store.Config{
		FS: fs, Directory: "/store", MemtableBytes: 1 << 20, CacheBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler),
		GetMaxFrameBytes: func() int { return maxFrameBytes }, OnFailure: func(err error) { t.Errorf("the store failed: %v", err) },
	})
	require.NoError(t, err)
	machine := machinetest.NewMachine(replica, machinetest.LoadState(t, replica), nil)
	_, err = machine.Apply(nil, nil)
	require.NoError(t, errors.Join(err, replica.RecomputeDigest(1, func() error { return nil })))
	for batch := range slices.Chunk(entries, 7) {
		results, err := machine.Apply(batch, nil)
		require.NoError(t, err)
		applied.results = append(applied.results, results...)
	}
	_, applied.digest = replica.GetDigest(1)
	require.True(t, applied.digest.IsComplete)
	require.NoError(t, errors.Join(replica.Flush(), replica.Close()))
	replica = machinetest.OpenStore(t, fs)
	defer replica.Close()
	applied.state, applied.checksum = machinetest.LoadState(t, replica), machinetest.ComputeChecksum(t, replica, 1)
	require.NoError(t, replica.WithView(func(view *store.View) error {
		_, err := view.ScanChanges(applied.state, 0, func(change *store.Change) bool {
			applied.changes = append(applied.changes, fmt.Sprint(*change))
			return true
		})
		return err
	}))
	return applied, fs.maxWriteBytes.Load()
}

// H701
func TestFrameLimitChangesNoEffectOfALog(t *testing.T) {
	for seed := range uint64(3) {
		entries := machinetest.GenerateLog(t, seed, 100, 100)
		expected, _ := applyWithFrameLimit(t, entries, math.MaxInt)
		for _, maxFrameBytes := range []int{4, 10_000} {
			actual, _ := applyWithFrameLimit(t, entries, maxFrameBytes)
			require.Equal(t, expected, actual)
		}
	}
}

// H701
func TestLargeEntriesStayWithinTheFrameLimit(t *testing.T) {
	const maxFrameBytes = 128 << 10
	for name, fillOperation := range map[string]func(*record.Operation){
		"blobs": func(put *record.Operation) { put.Payload = fmt.Appendf(nil, `"%6000s"`, "") },
		"items": func(put *record.Operation) { put.Payload = fmt.Appendf(nil, `"%500s"`, "") },
		"fields": func(put *record.Operation) {
			for id := range record.FieldID(4) {
				put.Fields = put.Fields.Append(id, record.NewKeyword(fmt.Sprintf("%256d", id)))
			}
		},
		"delete markers": func(put *record.Operation) { put.Kind, put.SourceVersion = record.Delete, 1 },
	} {
		t.Run(name, func(t *testing.T) {
			operations := make([]record.Operation, 500)
			for i := range operations {
				operations[i] = machinetest.NewOperation(record.Put, fmt.Sprintf("%256d", i))
				fillOperation(&operations[i])
			}
			commands := []statemachine.Command{machinetest.NewVersion4Write(t, "key", operations...)}
			entries := []statemachine.Entry{{Index: 1, Data: statemachine.EncodeEntry(machinetest.Unlimited, commands)}}
			expected, unlimitedBytes := applyWithFrameLimit(t, entries, math.MaxInt)
			actual, limitedBytes := applyWithFrameLimit(t, entries, maxFrameBytes)
			require.Greater(t, unlimitedBytes, int64(maxFrameBytes))
			require.LessOrEqual(t, limitedBytes, int64(maxFrameBytes))
			require.Equal(t, expected, actual)
		})
	}
}

func TestAbortedGroupIsNeverFlushed(t *testing.T) {
	replica := newEmptyStore(t)
	group, err := replica.BeginGroup(1)
	require.NoError(t, err)
	batch := replica.NewBatch()
	batch.SetState(store.NewShardState(1, record.FullRange))
	require.NoError(t, group.Commit(batch))
	group.Abort()
	require.ErrorContains(t, replica.Flush(), "incomplete group")
	_, err = replica.OpenSnapshot(1)
	require.ErrorContains(t, err, "incomplete group")
}
