package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
)

const (
	testSegmentBytes = 16 << 10
	testKeyCount     = 60
	testResultCount  = 8
	// retainedChangeCount changes survive truncateChanges.
	retainedChangeCount = 10
)

func newTestConfig(t testing.TB, fs vfs.FS) Config {
	return Config{
		FS: fs, Directory: "/store", MemtableBytes: 256 << 10, CacheBytes: 256 << 10, SegmentBytes: testSegmentBytes,
		Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { t.Errorf("the store failed: %v", err) },
	}
}

func openTestStore(t testing.TB, fs vfs.FS) *Store {
	opened, err := Open(newTestConfig(t, fs))
	require.NoError(t, err)
	return opened
}

type modelRecord struct {
	encoded, embedding, payload []byte
	// parts has the values of the parts that encoded lists.
	parts record.Parts
}

var testPartIDs = []record.PartID{
	record.TextPart, record.NewPartID(1, record.Float16Embedding), record.NewPartID(1<<28-1, record.Float32Embedding),
}

// writeParts sets or removes some parts, and returns the record's list of them.
func (r *modelRecord) writeParts(batch *Batch, change *Change) (listed record.Parts) {
	random, previous := rand.New(rand.NewPCG(change.Key.Hash(), change.Sequence)), r.parts
	r.parts = nil
	for _, id := range testPartIDs {
		value, _ := previous.Get(id)
		// The first step has none, so that it does not make segment 1 one of blobs.
		if change.Sequence > 6 && random.IntN(10) == 0 {
			value = generateValue(random)
			change.Parts = change.Parts.Append(id, value)
			batch.SetPart(change.Key, id, value)
		}
		if value != nil {
			r.parts, listed = r.parts.Append(id, value), listed.Append(id, nil)
		}
	}
	return listed
}

// modelShard is the expected content of a shard after state.AppliedIndex steps.
// It is immutable once a later one exists.
type modelShard struct {
	state   *ShardState
	records map[record.Key]modelRecord
	results map[record.Key][]byte
	// changes holds the last retainedChangeCount changes.
	changes []Change
}

// getKey gives every three consecutive indexes the same hash.
func (m *modelShard) getKey(index int) (key record.Key) {
	keyRange := m.state.Range
	binary.BigEndian.PutUint64(key[:], keyRange.First+(keyRange.Last-keyRange.First)/(testKeyCount/3-1)*uint64(index/3))
	key[15] = byte(1 + index%3)
	return key
}

// shardHistory generates the steps of one shard, each from its index alone.
type shardHistory struct {
	seed   uint64
	shards []*modelShard
}

func newShardHistory(seed, id uint64, keyRange record.Range) *shardHistory {
	empty := &modelShard{NewShardState(id, keyRange), map[record.Key]modelRecord{}, map[record.Key][]byte{}, nil}
	return &shardHistory{seed: seed, shards: []*modelShard{empty}}
}

func generateValue(random *rand.Rand) []byte {
	sizes := []int{0, 32, maxInlinePartBytes, maxInlinePartBytes + 1, 900}
	if size := sizes[random.IntN(len(sizes))]; size > 0 {
		return bytes.Repeat([]byte{byte(1 + random.IntN(255))}, size)
	}
	return nil
}

// fillBatch adds the step after index to batch. With a view, it reads the keys
// first, as the state machine does.
func (h *shardHistory) fillBatch(t testing.TB, index uint64, batch *Batch, view *View) {
	previous := h.shards[index]
	next := &modelShard{
		previous.state.Clone(), maps.Clone(previous.records), maps.Clone(previous.results), slices.Clone(previous.changes),
	}
	random := rand.New(rand.NewPCG(h.seed, index<<8|next.state.ID))
	var changes ChangeWriter
	for range 1 + random.IntN(6) {
		key := next.getKey(random.IntN(testKeyCount))
		if view != nil {
			encoded, err := view.GetRecordForUpdate(batch, key)
			require.NoError(t, err)
			require.Equal(t, previous.records[key].encoded, encoded)
		}
		next.state.Sequence++
		change := next.writeRecord(random, batch, key)
		changes.Append(change)
		next.changes = append(next.changes[max(len(next.changes)+1-retainedChangeCount, 0):], *change)
	}
	key, results := next.getKey(random.IntN(testResultCount)), fmt.Append(nil, "results-", index)
	next.results[key], next.state.AppliedIndex, next.state.RecordCount = results, index+1, uint64(len(next.records))
	batch.SetResults(next.state.Generations[0], key, results)
	batch.AppendChanges(next.state.ID, &changes)
	batch.SetState(next.state)
	if int(index+1) == len(h.shards) {
		h.shards = append(h.shards, next)
	}
}

func (m *modelShard) writeRecord(random *rand.Rand, batch *Batch, key record.Key) *Change {
	change := &Change{Sequence: m.state.Sequence, Key: key, Version: m.state.Sequence}
	if random.IntN(6) == 0 {
		delete(m.records, key)
		batch.SetRecord(key, nil)
		return change
	}
	value := m.records[key]
	if random.IntN(4) == 0 {
		value.embedding = generateValue(random)
		change.Embedding = value.embedding
		batch.SetEmbedding(key, value.embedding)
	}
	if random.IntN(8) == 0 {
		value.payload = generateValue(random)
		batch.SetPayload(key, value.payload)
	}
	stored := record.Record{Version: change.Version, HasEmbedding: value.embedding != nil, ID: key[:]}
	if value.payload != nil {
		stored.Payload = SeparatedPayload
	}
	stored.Parts = value.writeParts(batch, change)
	batch.SetRecord(key, &stored)
	value.encoded = stored.Append(nil)
	m.records[key] = value
	return change
}

func (h *shardHistory) commitStep(t testing.TB, destination *Store, index uint64) error {
	batch := destination.NewBatch()
	require.NoError(t, destination.WithView(func(view *View) error {
		if index%4 == 0 {
			view = nil
		}
		h.fillBatch(t, index, batch, view)
		return nil
	}))
	return batch.Commit()
}

// commitSteps commits the steps from index first up to index last.
func (h *shardHistory) commitSteps(t testing.TB, destination *Store, first, last uint64) {
	for index := first; index < last; index++ {
		require.NoError(t, h.commitStep(t, destination, index))
	}
}

// checkView requires that view holds exactly some step, and returns its index.
func (h *shardHistory) checkView(t testing.TB, view *View, withResults bool) uint64 {
	expected := h.shards[0]
	state, err := view.GetState(expected.state.ID)
	require.NoError(t, err)
	if state != nil {
		expected = h.shards[state.AppliedIndex]
		require.Equal(t, expected.state.encode(), state.encode())
		checkChanges(t, view, state)
		expected.checkRetainedChanges(t, view)
	}
	expected.checkRecords(t, view)
	for index := 0; withResults && state != nil && index < testResultCount; index++ {
		results, err := view.GetResults(state.Generations[0], expected.getKey(index))
		require.NoError(t, err)
		require.Equal(t, expected.results[expected.getKey(index)], results)
	}
	return expected.state.AppliedIndex
}

func (m *modelShard) checkRecords(t testing.TB, view *View) {
	var keys []record.Key
	isNotPayload := func(id record.PartID) bool { return id != record.PayloadPart }
	require.NoError(t, view.ScanParts(m.state.Range, record.Key{}, isNotPayload,
		func(key record.Key, stored *record.Record, embedding record.Embedding) (bool, error) {
			keys = append(keys, key)
			payload, err := view.GetPart(key, record.PayloadPart)
			parts := stored.Parts
			stored.Parts = nil
			for id := range parts.All() {
				stored.Parts = stored.Parts.Append(id, nil)
			}
			require.Equal(t, m.records[key], modelRecord{stored.Append(nil), embedding, payload, parts}, "key %x", key)
			return true, err
		}))
	require.Equal(t, slices.SortedFunc(maps.Keys(m.records), record.Key.Compare), keys)
	for index := range testKeyCount {
		encoded, err := view.GetRecord(m.getKey(index))
		require.NoError(t, err)
		require.Equal(t, m.records[m.getKey(index)].encoded, encoded)
	}
}

// checkChanges requires that the retained changes are readable and consecutive.
func checkChanges(t testing.TB, view *View, state *ShardState) {
	for _, run := range view.pin.logs.getLog(state.ID).runs {
		if run.lastSequence > state.Sequence {
			continue
		}
		next := run.firstSequence
		last, err := view.ScanChanges(state, next-1, func(change *Change) bool {
			require.Equal(t, [2]uint64{next, next}, [2]uint64{change.Sequence, change.Version})
			next++
			return next <= run.lastSequence
		})
		require.NoError(t, err)
		require.Equal(t, run.lastSequence, last)
	}
}

// checkRetainedChanges requires the last changes, even directly after an install.
func (m *modelShard) checkRetainedChanges(t testing.TB, view *View) {
	remaining := m.changes
	_, err := view.ScanChanges(m.state, m.state.Sequence-uint64(len(remaining)), func(change *Change) bool {
		require.Equal(t, remaining[0].Key, change.Key)
		require.True(t, bytes.Equal(remaining[0].Embedding, change.Embedding), "change %d", change.Sequence)
		require.Equal(t, remaining[0].Parts, change.Parts, "change %d", change.Sequence)
		remaining = remaining[1:]
		return true
	})
	require.NoError(t, err)
	require.Empty(t, remaining)
}

func (h *shardHistory) checkStore(t testing.TB, source *Store) (index uint64) {
	require.NoError(t, source.WithView(func(view *View) error {
		index = h.checkView(t, view, true)
		return nil
	}))
	return index
}

// encodeSnapshot returns the snapshot at index, from another store. For an odd
// index, that store has truncated its changes.
func (h *shardHistory) encodeSnapshot(t testing.TB, index uint64) []byte {
	config := newTestConfig(t, vfs.NewMem())
	config.SegmentBytes = 0
	source, err := Open(config)
	require.NoError(t, err)
	defer source.Close()
	if h.commitSteps(t, source, 0, index); index%2 == 1 {
		truncateChanges(t, source)
	}
	snapshot, err := source.OpenSnapshot(h.shards[0].state.ID)
	require.NoError(t, err)
	defer snapshot.Close()
	var stream bytes.Buffer
	require.NoError(t, snapshot.Encode(&stream))
	return stream.Bytes()
}

func stageSnapshot(t testing.TB, destination *Store, stream []byte) *StagedSnapshot {
	staged, err := destination.StageSnapshot(bytes.NewReader(stream), func(*ShardState, uint64) error { return nil })
	require.NoError(t, err)
	return staged
}

func (h *shardHistory) deleteShard(t testing.TB, destination *Store) {
	batch := destination.NewBatch()
	batch.DeleteRecords(h.shards[0].state.Range)
	batch.DeleteState(h.shards[0].state.ID)
	require.NoError(t, batch.Commit())
}

func getTruncationPoint(state *ShardState) uint64 {
	return state.Sequence - min(state.Sequence, retainedChangeCount)
}

func truncateChanges(t testing.TB, destination *Store) {
	require.NoError(t, destination.DeleteGarbage(getTruncationPoint))
}
