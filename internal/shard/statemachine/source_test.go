package statemachine_test

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/base/safefile/crashtest"
	"github.com/lagbound/lagbound/internal/replication/wal"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
	"github.com/lagbound/lagbound/internal/storage/store"
)

const (
	sharingIDCount      = 60
	sharingSegmentBytes = 32 << 10
)

// sharingReplica has a Raft log and a store that shares its blobs. A reference store, which copies them,
// applies the same entries.
type sharingReplica struct {
	t                         *testing.T
	random                    *rand.Rand
	memory                    *vfs.MemFS
	wrapFS                    func(vfs.FS) vfs.FS
	log                       *wal.Log
	store, reference          *store.Store
	machine, referenceMachine *statemachine.Machine
	lastIndex, term           uint64
}

func newSharingReplica(t *testing.T, seed uint64, wrapFS func(vfs.FS) vfs.FS) *sharingReplica {
	r := &sharingReplica{t: t, random: rand.New(rand.NewPCG(seed, 1)), memory: vfs.NewCrashableMem(), wrapFS: wrapFS}
	r.reference = machinetest.OpenStore(t, vfs.NewMem())
	r.referenceMachine = machinetest.NewMachine(r.reference, machinetest.LoadState(t, r.reference), nil)
	r.open()
	t.Cleanup(func() {
		r.close()
		require.NoError(t, r.reference.Close())
	})
	return r
}

func (r *sharingReplica) openStore(fs vfs.FS) (*store.Store, error) {
	return store.Open(store.Config{
		FS: fs, Directory: "/store", MemtableBytes: 1 << 20, CacheBytes: 1 << 20, SegmentBytes: sharingSegmentBytes,
		Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { r.t.Errorf("the store failed: %v", err) },
		ListSourceFiles: func() ([]uint32, error) { return wal.ListSegmentNumbers(fs, "/raft") },
	})
}

// open also applies the entries that the store has lost.
func (r *sharingReplica) open() {
	var fs vfs.FS = crashtest.FS{MemFS: r.memory}
	if r.wrapFS != nil {
		fs = r.wrapFS(fs)
	}
	var err error
	r.log, err = wal.Open(wal.Config{
		FS: fs, Directory: "/raft", RetainedBytes: 16 * sharingSegmentBytes,
		OnFailure: func(err error) { r.t.Errorf("the Raft log failed: %v", err) },
	})
	require.NoError(r.t, err)
	r.store, err = r.openStore(fs)
	require.NoError(r.t, err)
	group, state := r.log.GetGroup(1), machinetest.LoadState(r.t, r.store)
	r.machine = statemachine.New(statemachine.Config{
		Store: r.store, OnCommit: func(statemachine.Commit) error { return nil },
		LocateEntry: func(entry statemachine.Entry) (store.SourceLocation, bool) {
			location, exists := group.LocateData(wal.EntryID{Index: entry.Index, Term: entry.Term}, len(entry.Data))
			return store.SourceLocation(location), exists
		},
	}, state)
	r.applyLogged(r.machine, state.AppliedIndex+1)
}

func (r *sharingReplica) close() {
	require.NoError(r.t, r.store.Close())
	require.NoError(r.t, r.log.Close())
}

func (r *sharingReplica) losePower() {
	survivor := r.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * r.random.IntN(3), RNG: r.random})
	r.close()
	r.memory = survivor
	r.open()
}

// applyLogged applies the entries from firstIndex on, three at a time.
func (r *sharingReplica) applyLogged(machine *statemachine.Machine, firstIndex uint64) {
	logged, err := r.log.GetGroup(1).Entries(firstIndex, r.lastIndex+1, 1<<30)
	require.NoError(r.t, err)
	for batch := range slices.Chunk(logged, 3) {
		var entries []statemachine.Entry
		for _, entry := range batch {
			entries = append(entries, statemachine.Entry{
				Index: entry.GetIndex(), Term: entry.GetTerm(), Data: entry.GetData(),
			})
		}
		_, err := machine.Apply(entries, nil)
		require.NoError(r.t, err)
	}
}

func (r *sharingReplica) generateBlob() []byte {
	blob := make([]byte, 1024)
	for i := range blob {
		blob[i] = byte(r.random.Uint32())
	}
	return blob
}

// generateOperations includes patches of absent records, whose blobs are logged but never stored.
func (r *sharingReplica) generateOperations() (operations []record.Operation) {
	for range 1 + r.random.IntN(8) {
		kind := []record.OperationKind{record.Put, record.Put, record.Put, record.Patch, record.Delete}[r.random.IntN(5)]
		operation := machinetest.NewOperation(kind, fmt.Sprint("m", r.random.IntN(sharingIDCount)))
		if kind != record.Delete {
			operation.Embedding = r.generateBlob()
		}
		if kind != record.Delete && r.random.IntN(4) == 0 {
			operation.Payload = r.generateBlob()
			operation.Parts = operation.Parts.Append(record.NewPartID(1, record.Float16Embedding), r.generateBlob())
		}
		operations = append(operations, operation)
	}
	return operations
}

func (r *sharingReplica) logEntry(index uint64, operations []record.Operation) {
	r.term++
	write := machinetest.NewWrite(r.t, "", operations...)
	data := statemachine.EncodeEntry(machinetest.Unlimited, []statemachine.Command{write})
	entry := wal.NewEntry(wal.EntryID{Index: index, Term: r.term}, raftpb.EntryNormal, data)
	r.log.Append(wal.Write{Group: r.log.GetGroup(1), Entries: []*raftpb.Entry{entry}, Done: func() {}})
	require.NoError(r.t, r.log.Sync())
}

// commitEntries logs and applies entryCount entries. Some replace an entry that was never committed.
func (r *sharingReplica) commitEntries(entryCount int, generate func() []record.Operation) {
	firstIndex := r.lastIndex + 1
	for range entryCount {
		if r.lastIndex++; r.random.IntN(10) == 0 {
			r.logEntry(r.lastIndex, generate())
		}
		r.logEntry(r.lastIndex, generate())
	}
	r.applyLogged(r.machine, firstIndex)
	r.applyLogged(r.referenceMachine, firstIndex)
}

func (r *sharingReplica) truncateLog() {
	require.NoError(r.t, r.store.Flush())
	r.log.GetGroup(1).Truncate(r.lastIndex)
}

// resetLog discards all entries, as an install of a snapshot does.
func (r *sharingReplica) resetLog() {
	require.NoError(r.t, r.store.Flush())
	_, last := r.log.GetGroup(1).GetBounds()
	require.NoError(r.t, r.log.GetGroup(1).Reset(wal.State{ReplicaID: 1}, last))
}

func (r *sharingReplica) truncateChanges() {
	require.NoError(r.t, r.store.DeleteGarbage(func(state *store.ShardState) uint64 { return state.Sequence }))
}

func (r *sharingReplica) listSharedPaths() (paths []string) {
	names, err := r.memory.List("/store/log")
	require.NoError(r.t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasSuffix(name, ".shared") {
			paths = append(paths, "/store/log/"+name)
		}
	}
	return paths
}

// requireEqualContent reads every blob of every record.
func (r *sharingReplica) requireEqualContent() {
	_, expected := r.reference.GetDigest(1)
	_, actual := r.store.GetDigest(1)
	require.Equal(r.t, expected, actual)
	require.Equal(r.t, machinetest.ComputeChecksum(r.t, r.reference, 1), machinetest.ComputeChecksum(r.t, r.store, 1))
}

func TestSharedBlobsSurviveTruncationsCleaningAndPowerLosses(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			r, sharedPaths := newSharingReplica(t, seed, nil), map[string]bool{}
			for range 50 {
				r.commitEntries(1+r.random.IntN(12), r.generateOperations)
				for _, path := range r.listSharedPaths() {
					sharedPaths[path] = true
				}
				[]func(){r.truncateLog, r.resetLog, r.truncateChanges, r.losePower}[r.random.IntN(4)]()
				r.requireEqualContent()
			}
			require.Greater(t, len(sharedPaths), 10)
		})
	}
}

func TestChangeLogReadsSharedBlobsWithoutTheRaftLog(t *testing.T) {
	r := newSharingReplica(t, 1, nil)
	r.commitEntries(50, r.generateOperations)
	r.resetLog()
	r.losePower()
	numbers, err := wal.ListSegmentNumbers(r.memory, "/raft")
	require.NoError(t, err)
	require.Len(t, numbers, 1)
	require.NotEmpty(t, r.listSharedPaths())
	listValues := func(source *store.Store) (values []string) {
		state := machinetest.LoadState(t, source)
		require.NoError(t, source.WithView(func(view *store.View) error {
			_, err := view.ScanChanges(state, 0, func(change *store.Change) bool {
				values = append(values, string(change.Embedding), string(change.Parts))
				return true
			})
			return err
		}))
		return values
	}
	require.Equal(t, listValues(r.reference), listValues(r.store))
}

func TestScanOfChangeFieldsOmitsOnlyTheParts(t *testing.T) {
	r := newSharingReplica(t, 1, nil)
	r.commitEntries(10, r.generateOperations)
	state, view := machinetest.LoadState(t, r.store), r.store.NewView()
	defer view.Close()
	listChanges := func(scan func(*store.ShardState, uint64, func(*store.Change) bool) (uint64, error)) (
		fields []string, partBytes int,
	) {
		_, err := scan(state, 0, func(change *store.Change) bool {
			fields = append(fields, string(change.Key[:]), string(change.Fields))
			partBytes += len(change.Embedding) + len(change.Parts)
			return true
		})
		require.NoError(t, err)
		return fields, partBytes
	}
	expectedFields, partBytes := listChanges(view.ScanChanges)
	require.Positive(t, partBytes)
	fields, partBytes := listChanges(view.ScanChangeFields)
	require.Equal(t, expectedFields, fields)
	require.Zero(t, partBytes)
}

func TestCleanerRemovesSharedFilesOnlyAfterTheRaftLog(t *testing.T) {
	r := newSharingReplica(t, 1, nil)
	r.commitEntries(100, r.generateOperations)
	r.truncateChanges()
	paths := r.listSharedPaths()
	require.Greater(t, len(paths), 8)
	// The first file was copied instead of shared, and has as few live blobs as the first shared ones.
	waitUntilRemoved := func(path string) {
		require.Eventually(t, func() bool {
			_, err := r.memory.Stat(path)
			return err != nil
		}, time.Minute, 10*time.Millisecond, "%s still exists", path)
	}
	waitUntilRemoved("/store/log/0000000001.segment")
	require.Equal(t, paths, r.listSharedPaths())

	r.resetLog()
	r.losePower()
	r.truncateChanges()
	waitUntilRemoved(paths[0])
	r.requireEqualContent()
}

type linklessFS struct{ vfs.FS }

func (linklessFS) Link(_, _ string) error { return syscall.EXDEV }

func TestBlobsAreCopiedWithoutHardLinks(t *testing.T) {
	r := newSharingReplica(t, 1, func(fs vfs.FS) vfs.FS { return linklessFS{fs} })
	r.commitEntries(50, r.generateOperations)
	require.Empty(t, r.listSharedPaths())
	r.requireEqualContent()
}

func TestFilesWithFewBlobsAreNotShared(t *testing.T) {
	r := newSharingReplica(t, 1, nil)
	r.commitEntries(100, func() (operations []record.Operation) {
		for i := range 8 {
			operations = append(operations, machinetest.NewOperation(record.Put, fmt.Sprint("m", i)))
			operations[i].Embedding = r.generateBlob()[:256]
		}
		operations[0].Payload = r.generateBlob()
		return operations
	})
	require.Empty(t, r.listSharedPaths())
	r.requireEqualContent()
}

func TestStoreRefusesAMissingOrReplacedSharedFile(t *testing.T) {
	r := newSharingReplica(t, 1, nil)
	r.commitEntries(50, r.generateOperations)
	r.truncateLog()
	paths := r.listSharedPaths()
	for name, damage := range map[string]func(vfs.FS) error{
		"missing":  func(fs vfs.FS) error { return fs.Remove(paths[0]) },
		"replaced": func(fs vfs.FS) error { return vfs.Copy(fs, paths[1], paths[0]) },
	} {
		fs := r.memory.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, damage(fs))
		_, err := r.openStore(fs)
		require.ErrorIs(t, err, safefile.ErrCorrupt, name)
	}
}
