// Package machinetest generates shard logs, and opens stores to apply them to,
// for tests.
package machinetest

import (
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// Schema is the schema of generated records.
var Schema = &record.Schema{Dimensions: 8, Metric: vector.L2, Fields: []record.Field{
	{ID: 0, Name: "price", Type: record.Int64}, {ID: 1, Name: "seller", Type: record.Keyword},
}}

// Unlimited is the header of an entry that no capacity limit applies to.
var Unlimited = statemachine.Header{Version: statemachine.EntryVersion, Term: 1, RecordLimit: math.MaxUint64}

// OpenStore opens the store in fs. The caller must close it.
func OpenStore(t testing.TB, fs vfs.FS) *store.Store {
	opened, err := store.Open(store.Config{
		FS: fs, Directory: "/store", MemtableBytes: 1 << 20, CacheBytes: 1 << 20,
		Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { t.Errorf("the store failed: %v", err) },
	})
	require.NoError(t, err)
	return opened
}

// NewOperation returns an operation on id with no content.
func NewOperation(kind record.OperationKind, id string) record.Operation {
	return record.Operation{Kind: kind, Key: record.NewKey(id), ID: []byte(id)}
}

// NewWrite returns a command with operations. An empty idempotencyKey means none.
func NewWrite(t testing.TB, idempotencyKey string, operations ...record.Operation) *statemachine.Write {
	var encoded, hashedKey []byte
	var ordinals []uint32
	counts := map[record.Key]uint32{}
	for _, operation := range operations {
		encoded, ordinals = operation.Append(encoded), append(ordinals, counts[operation.Key])
		counts[operation.Key]++
	}
	if key := record.NewKey(idempotencyKey); idempotencyKey != "" {
		hashedKey = key[:]
	}
	write, err := statemachine.NewWrite(encoded, hashedKey, ordinals)
	require.NoError(t, err)
	return write
}

// NewVersion4Write is NewWrite in an upgraded cluster.
func NewVersion4Write(t testing.TB, idempotencyKey string, operations ...record.Operation) *statemachine.Write {
	hasSuccessors, isSeen := make([]bool, len(operations)), map[record.Key]bool{}
	for i, operation := range slices.Backward(operations) {
		hasSuccessors[i], isSeen[operation.Key] = isSeen[operation.Key], true
	}
	write := NewWrite(t, idempotencyKey, operations...)
	write.EnableFullResults(hasSuccessors)
	return write
}

// GenerateLog returns entryCount entries of random writes to idCount ids, with
// indexes from 1. Some entries repeat an earlier write, as a retry does.
func GenerateLog(t testing.TB, seed uint64, entryCount, idCount int) []statemachine.Entry {
	return GenerateLogInEpochs(t, seed, entryCount, idCount, 1)
}

// GenerateLogInEpochs is GenerateLog with epoch IDs from firstEpoch.
func GenerateLogInEpochs(t testing.TB, seed uint64, entryCount, idCount, firstEpoch int) []statemachine.Entry {
	const entriesPerEpoch = 16
	random := rand.New(rand.NewPCG(seed, 1))
	var writes []statemachine.Command
	entries := make([]statemachine.Entry, entryCount)
	for i := range entries {
		operations := make([]record.Operation, 1+random.IntN(30))
		for j := range operations {
			operations[j] = generateOperation(random, idCount)
		}
		// A separate source leaves the other values of a seed independent of these.
		addSourceVersions(rand.New(rand.NewPCG(seed, uint64(i))), i, operations)
		writes = append(writes, NewWrite(t, fmt.Sprint("request-", i), operations...))
		commands := []statemachine.Command{writes[i]}
		if random.IntN(5) == 0 {
			commands = append(commands, writes[random.IntN(len(writes))])
		}
		header := Unlimited
		header.ResultSeed, header.ElapsedMillis, header.MarkerRetentionMillis = 1, 1, 24
		header.UnixMicros = uint64(1 + i)
		header.Epoch = statemachine.Epoch{ID: uint64(firstEpoch + i/entriesPerEpoch), VersionGap: 1 << 31}
		entries[i] = statemachine.Entry{Index: uint64(i + 1), Data: statemachine.EncodeEntry(header, commands)}
	}
	return entries
}

// addSourceVersions gives some operations a source version near entryIndex, and some patches an increment.
func addSourceVersions(random *rand.Rand, entryIndex int, operations []record.Operation) {
	for i := range operations {
		operation := &operations[i]
		if random.IntN(4) == 0 {
			operation.SourceVersion = uint64(1 + entryIndex + random.IntN(20))
		}
		if operation.Kind == record.Patch && operation.Fields.Get(0).Type == record.Null {
			operation.Increments = record.Fields{}.Append(0, record.NewInt64(random.Int64N(3)))
		}
	}
}

func generateOperation(random *rand.Rand, idCount int) record.Operation {
	kinds := []record.OperationKind{record.Put, record.Put, record.Patch, record.Patch, record.Delete}
	operation := NewOperation(kinds[random.IntN(len(kinds))], fmt.Sprint("m", random.IntN(idCount)))
	if operation.Kind == record.Delete {
		return operation
	}
	if random.IntN(4) > 0 {
		operation.Fields = operation.Fields.Append(0, record.NewInt64(random.Int64N(100)))
	}
	if random.IntN(2) > 0 {
		operation.Fields = operation.Fields.Append(1, record.NewKeyword(fmt.Sprint("s", random.IntN(20))))
	}
	if random.IntN(3) > 0 {
		values := make([]float32, Schema.Dimensions)
		for i := range values[:1+7*min(random.IntN(10), 1)] {
			values[i] = float32(random.IntN(9))
		}
		operation.Embedding = operation.Embedding.AppendValues(values)
	} else {
		operation.ClearEmbedding = operation.Kind == record.Patch && random.IntN(4) == 0
	}
	if random.IntN(8) == 0 {
		operation.Payload = []byte(`"` + strings.Repeat("x", random.IntN(3*store.MaxInlinePayloadBytes)) + `"`)
	}
	return operation
}

// LoadState returns the stored state of shard 1, or that of an empty shard 1.
func LoadState(t testing.TB, source *store.Store) (state *store.ShardState) {
	require.NoError(t, source.WithView(func(view *store.View) (err error) {
		state, err = view.GetState(1)
		return err
	}))
	if state == nil {
		return store.NewShardState(1, record.FullRange)
	}
	return state
}

// NewMachine returns a machine that continues from state. onCommit may be nil.
func NewMachine(destination *store.Store, state *store.ShardState, onCommit func(statemachine.Commit)) *statemachine.Machine {
	return statemachine.New(statemachine.Config{
		Store: destination, IsMember: func([]byte) bool { return true },
		OnCommit: func(commit statemachine.Commit) error {
			if onCommit != nil {
				onCommit(commit)
			}
			return nil
		},
	}, state)
}

// ComputeChecksum returns the checksum of one shard in source.
func ComputeChecksum(t testing.TB, source *store.Store, shardID uint64) []byte {
	snapshot, err := source.OpenSnapshot(shardID)
	require.NoError(t, err)
	defer snapshot.Close()
	checksum, err := snapshot.ComputeChecksum(func(record.Key, *record.Record, record.Embedding) error {
		return nil
	})
	require.NoError(t, err)
	return checksum
}
