package wal

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/safefile/crashtest"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/test/testtier"
)

func newConfig(fs vfs.FS, segmentBytes int64) Config {
	return Config{
		FS: fs, Directory: "/wal", RetainedBytes: segmentBytes * retainedSegmentCount, CacheBytes: 4 << 10,
		OnFailure: func(err error) { panic(err) },
	}
}

func openLog(t require.TestingT, fs vfs.FS, segmentBytes int64) *Log {
	log, err := Open(newConfig(fs, segmentBytes))
	require.NoError(t, err)
	return log
}

func newTestEntry(index, term uint64, size int) *raftpb.Entry {
	return NewEntry(EntryID{index, term}, raftpb.EntryNormal, fmt.Appendf(nil, "entry-%d-%d-%*s", index, term, size, ""))
}

// appendEntries writes count entries, each in its own frame.
func appendEntries(t require.TestingT, group *GroupLog, count, size int) {
	for range count {
		_, last := group.GetBounds()
		require.NoError(t,
			group.log.appendAndWait(Write{Group: group, Entries: []*raftpb.Entry{newTestEntry(last.Index+1, 1, size)}}))
	}
}

func readFile(t require.TestingT, fs vfs.FS, path string) []byte {
	file, err := fs.Open(path)
	require.NoError(t, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	return content
}

func writeFile(t require.TestingT, fs vfs.FS, path string, content []byte) {
	require.NoError(t, fs.MkdirAll(fs.PathDir(path), 0o700))
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(content, 0)
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

// groupModel is the expected content of a GroupLog.
type groupModel struct {
	state   State
	base    uint64
	entries []*raftpb.Entry
}

func (m *groupModel) requireEqual(t require.TestingT, group *GroupLog) {
	require.Equal(t, m.state, group.GetState())
	base, last := group.GetBounds()
	require.LessOrEqual(t, base.Index, m.base)
	require.Equal(t, m.base+uint64(len(m.entries)), last.Index)
	entries, err := group.Entries(m.base+1, last.Index+1, 1<<30)
	require.NoError(t, err)
	require.Len(t, entries, len(m.entries))
	for i, expected := range m.entries {
		term, err := group.Term(expected.GetIndex())
		require.NoError(t, err)
		require.Equal(t, expected.GetTerm(), term)
		require.Equal(t, expected.GetData(), entries[i].GetData())
	}
}

func TestLogMatchesModelAcrossCrashes(t *testing.T) {
	testtier.RequireIntegration(t)
	rapid.Check(t, func(t *rapid.T) {
		fs, models := vfs.NewCrashableMem(), make([]groupModel, 3)
		log := openLog(t, crashtest.FS{MemFS: fs}, 1<<10)
		defer func() { require.NoError(t, log.Close()) }()
		pickGroup := func() (*GroupLog, *groupModel) {
			id := rapid.IntRange(0, len(models)-1).Draw(t, "group")
			return log.GetGroup(uint64(id)), &models[id]
		}
		var stamps []Stamp
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				for range rapid.IntRange(1, 6).Draw(t, "writeCount") {
					group, m := pickGroup()
					keptCount := len(m.entries) - rapid.IntRange(0, len(m.entries)).Draw(t, "replacedCount")
					m.state, m.entries = State{ReplicaID: 1, Term: m.state.Term + 1}, slices.Clone(m.entries[:keptCount])
					for range rapid.IntRange(1, 5).Draw(t, "entryCount") {
						m.entries = append(m.entries,
							newTestEntry(m.base+uint64(len(m.entries))+1, m.state.Term, rapid.IntRange(0, 3000).Draw(t, "size")))
					}
					log.Append(Write{Group: group, State: m.state, Entries: m.entries[keptCount:], Done: func() {}})
				}
				require.NoError(t, log.Sync())
				stamps = append(stamps, log.GetStamp())
			},
			"truncate": func(t *rapid.T) {
				group, m := pickGroup()
				count := rapid.IntRange(0, len(m.entries)).Draw(t, "count")
				m.base, m.entries = m.base+uint64(count), m.entries[count:]
				group.Truncate(m.base)
			},
			"reset": func(t *rapid.T) {
				group, m := pickGroup()
				*m = groupModel{
					State{ReplicaID: 2, Term: m.state.Term + 1, IsRemoved: true}, rapid.Uint64Range(0, 20).Draw(t, "base"), nil,
				}
				require.NoError(t, group.Reset(m.state, EntryID{m.base, m.state.Term}))
			},
			"crash": func(t *rapid.T) {
				fs = fs.CrashClone(vfs.CrashCloneCfg{
					UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)),
				})
				require.NoError(t, log.Close())
				log = openLog(t, crashtest.FS{MemFS: fs}, 1<<10)
			},
			"": func(t *rapid.T) {
				for id := range models {
					models[id].requireEqual(t, log.GetGroup(uint64(id)))
				}
				require.LessOrEqual(t, log.cachedBytes.Load(), log.config.CacheBytes)
				require.False(t, slices.ContainsFunc(stamps, func(stamp Stamp) bool { return !log.ContainsStamp(stamp) }))
			},
		})
	})
}

func TestCrashAtEveryFailpointKeepsSyncedEntries(t *testing.T) {
	fs, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	log := openLog(t, crashtest.FS{MemFS: fs}, 20<<10)
	group := log.GetGroup(1)
	type image struct {
		fs          *vfs.MemFS
		syncedCount uint64
	}
	var images []image
	firstCounter := log.GetStamp().Counter
	remove := failpoint.SetHook(func(string) {
		images = append(images, image{
			fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 60, RNG: random}), log.GetStamp().Counter - firstCounter,
		})
	})
	for index := range uint64(40) {
		appendEntries(t, group, 1, 9000)
		group.Truncate(index - min(index, 4))
	}
	require.NoError(t, log.Close())
	remove()
	for _, crashed := range images {
		recovered := openLog(t, crashed.fs, 20<<10)
		base, last := recovered.GetGroup(1).GetBounds()
		require.GreaterOrEqual(t, last.Index, crashed.syncedCount)
		_, err := recovered.GetGroup(1).Entries(base.Index+1, last.Index+1, 1<<30)
		require.NoError(t, err)
		require.NoError(t, recovered.Close())
	}
}

func TestEveryDamagedByteOfSyncedDataIsDetected(t *testing.T) {
	fs := vfs.NewCrashableMem()
	log := openLog(t, fs, 300)
	appendEntries(t, log.GetGroup(1), 6, 20)
	require.NoError(t, log.Close())
	require.Len(t, log.segments, 2)
	for _, segment := range log.segments {
		path := log.getPath(formatSegmentName(segment.number))
		content := readFile(t, fs, path)
		for offset := range content {
			damaged, modified := fs.CrashClone(vfs.CrashCloneCfg{}), bytes.Clone(content)
			modified[offset] ^= 0x10
			writeFile(t, damaged, path, modified)
			_, err := Open(newConfig(damaged, 300))
			require.ErrorIs(t, err, ErrCorrupt, "offset %d of %s", offset, path)
		}
	}
	require.NoError(t, fs.Remove(log.getPath(formatSegmentName(1))))
	_, err := Open(newConfig(fs, 300))
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestReadDetectsDamageAfterOpen(t *testing.T) {
	fs := vfs.NewMem()
	log := openLog(t, fs, 1<<20)
	defer log.Close()
	group := log.GetGroup(1)
	appendEntries(t, group, 1, 20)
	group.EvictEntries(1)
	file, err := fs.OpenReadWrite(log.getPath(formatSegmentName(1)), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte("?"), int64(group.positions[0].offset)+10)
	require.NoError(t, err)
	_, err = group.Entries(1, 2, 1<<20)
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestUntruncatedGroupKeepsOnlyItsOwnSegment(t *testing.T) {
	fs := vfs.NewMem()
	log := openLog(t, fs, 1<<10)
	appendEntries(t, log.GetGroup(1), 1, 0)
	for busy := log.GetGroup(2); log.GetSegmentNumber() < 100; busy.Truncate(busy.GetExpiredIndex()) {
		appendEntries(t, busy, 1, 500)
	}
	require.NoError(t, log.Close())
	names, err := fs.List("/wal")
	require.NoError(t, err)
	require.InDelta(t, retainedSegmentCount+3, len(names), 2)
	log = openLog(t, fs, 1<<10)
	defer log.Close()
	(&groupModel{entries: []*raftpb.Entry{newTestEntry(1, 1, 0)}}).requireEqual(t, log.GetGroup(1))
}

func TestRestoredLogNeverContainsLaterStamps(t *testing.T) {
	fs := vfs.NewCrashableMem()
	log := openLog(t, fs, 1<<20)
	log.WitnessStamp(9, Stamp{Epoch: 5, Counter: 6})
	appendEntries(t, log.GetGroup(1), 1, 0)
	before, backup := log.GetStamp(), fs.CrashClone(vfs.CrashCloneCfg{})
	appendEntries(t, log.GetGroup(1), 1, 0)
	sameEpoch := log.GetStamp()
	require.NoError(t, log.Close())
	log = openLog(t, fs, 1<<20)
	laterEpoch := log.GetStamp()
	require.NoError(t, log.Close())

	for range 3 {
		restored := openLog(t, backup, 1<<20)
		appendEntries(t, restored.GetGroup(1), 10, 0)
		require.True(t, restored.ContainsStamp(before))
		require.False(t, restored.ContainsStamp(sameEpoch))
		require.False(t, restored.ContainsStamp(laterEpoch))
		require.Equal(t, Stamp{Epoch: 5, Counter: 6}, restored.GetWitnessedStamp(9))
		require.NoError(t, restored.Close())
	}
}

// requireUsableOrRefused opens a log of one segment and reads all its entries.
func requireUsableOrRefused(t *testing.T, fs vfs.FS) {
	log, err := Open(newConfig(fs, 1<<20))
	if err != nil {
		require.Regexp(t, "corrupt data|unsupported format version", err.Error())
		return
	}
	for id, last := range log.GetLastEntries() {
		if base, _ := log.GetGroup(id).GetBounds(); base != last {
			if _, err := log.GetGroup(id).Entries(base.Index+1, last.Index+1, 1<<20); err != nil {
				require.ErrorIs(t, err, ErrCorrupt)
			}
		}
	}
	require.NoError(t, log.Close())
}

func FuzzSegment(f *testing.F) {
	fs := vfs.NewMem()
	log := openLog(f, fs, 1<<20)
	appendEntries(f, log.GetGroup(1), 3, 5)
	require.NoError(f, log.Close())
	path := log.getPath(formatSegmentName(1))
	f.Add(readFile(f, fs, path))
	f.Fuzz(func(t *testing.T, content []byte) {
		fs := vfs.NewMem()
		writeFile(t, fs, path, content)
		requireUsableOrRefused(t, fs)
	})
}

// FuzzPayloads reaches the decoders behind the checksums.
func FuzzPayloads(f *testing.F) {
	write := Write{
		Group: &GroupLog{id: 1}, State: State{ReplicaID: 1}, base: &EntryID{4, 1}, Entries: []*raftpb.Entry{newTestEntry(5, 1, 0)},
	}
	f.Add(wire.AppendUvarints(nil, 1, 1, 1, 0, 1, 0, 0), appendWrite(nil, &write))
	f.Fuzz(func(t *testing.T, checkpoint, records []byte) {
		log := &Log{config: newConfig(vfs.NewMem(), 1<<20)}
		require.NoError(t, log.config.FS.MkdirAll("/wal", 0o700))
		require.NoError(t, log.createSegmentFile(&segment{}))
		for _, payload := range [][]byte{checkpoint, records} {
			require.NoError(t, log.writer.writeFrame(append(log.writer.beginFrame(), payload...), 1))
		}
		require.NoError(t, log.config.FS.Rename(log.getPath(temporaryName), log.getPath(formatSegmentName(1))))
		requireUsableOrRefused(t, log.config.FS)
	})
}
