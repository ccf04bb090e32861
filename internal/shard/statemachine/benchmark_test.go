package statemachine_test

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/process"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
	"github.com/lagbound/lagbound/internal/storage/store"
)

const (
	benchmarkBatchSize = 250
	// benchmarkRoundSize changes are generated, then applied, then truncated.
	benchmarkRoundSize = 50_000
)

// churnShard applies 30% creates, 30% price edits, 10% embedding edits and 30%
// deletes to a store on disk.
type churnShard struct {
	config     store.Config
	store      *store.Store
	machine    *statemachine.Machine
	random     *rand.Rand
	embedding  record.Embedding
	ids        []int
	nextID     int
	entryCount uint64
	// logEntry, unless nil, is called before an entry is applied.
	logEntry func(statemachine.Entry)

	retainedBytes, peakDiskBytes uint64
}

func (c *churnShard) generateOperation(isCreate bool) record.Operation {
	choice, kind, id := c.random.IntN(10), record.Patch, c.nextID
	if isCreate || choice < 3 {
		choice, kind, c.ids, c.nextID = 0, record.Put, append(c.ids, id), id+1
	} else {
		i := c.random.IntN(len(c.ids))
		if id = c.ids[i]; choice >= 7 {
			kind, c.ids[i], c.ids = record.Delete, c.ids[len(c.ids)-1], c.ids[:len(c.ids)-1]
		}
	}
	operation := machinetest.NewOperation(kind, fmt.Sprint("listing-", id))
	if choice < 6 {
		operation.Fields = operation.Fields.Append(0, record.NewInt64(c.random.Int64N(1e6)))
	}
	if choice == 0 {
		operation.Fields = operation.Fields.Append(1, record.NewKeyword(fmt.Sprintf("seller-%030d", id%50_000)))
	}
	if choice == 0 || choice == 6 {
		operation.Embedding = c.embedding
	}
	return operation
}

// generateEntries returns the entries for count changes, with the timer stopped.
func (c *churnShard) generateEntries(b *testing.B, count int, isCreate bool) []statemachine.Entry {
	b.StopTimer()
	defer b.StartTimer()
	operations := make([]record.Operation, benchmarkBatchSize)
	entries := make([]statemachine.Entry, (count+benchmarkBatchSize-1)/benchmarkBatchSize)
	for i := range entries {
		for j := range operations {
			operations[j] = c.generateOperation(isCreate)
		}
		c.entryCount++
		write := machinetest.NewWrite(b, fmt.Sprint("request-", c.entryCount), operations...)
		entries[i] = statemachine.Entry{
			Index: c.entryCount, Data: statemachine.EncodeEntry(machinetest.Unlimited, []statemachine.Command{write}),
		}
	}
	return entries
}

func (c *churnShard) applyEntries(b *testing.B, entries []statemachine.Entry) {
	for i := range entries {
		if c.logEntry != nil {
			c.logEntry(entries[i])
		}
		_, err := c.machine.Apply(entries[i:i+1], nil)
		require.NoError(b, err)
	}
}

// applyChanges returns the CPU time of the process, background work included,
// without that of generating the entries.
func (c *churnShard) applyChanges(b *testing.B, count int, isCreate bool) time.Duration {
	start, generationTime := process.GetCPUTime(), time.Duration(0)
	for ; count > 0; count -= benchmarkRoundSize {
		generationStart := time.Now()
		entries := c.generateEntries(b, min(count, benchmarkRoundSize), isCreate)
		generationTime += time.Since(generationStart)
		c.applyEntries(b, entries)
		excess, err := c.store.ListExcessChanges(c.retainedBytes)
		require.NoError(b, err)
		require.NoError(b, c.store.DeleteGarbage(func(state *store.ShardState) uint64 { return excess[state.ID] }))
		c.peakDiskBytes = max(c.peakDiskBytes, c.store.GetLoad().DiskBytes)
	}
	return process.GetCPUTime() - start - generationTime
}

func newChurnShard(b *testing.B, dimensions int) *churnShard {
	shard := &churnShard{random: rand.New(rand.NewPCG(1, 2)), embedding: make([]byte, 4*dimensions)}
	shard.config = store.Config{
		FS: vfs.Default, Directory: b.TempDir(), MemtableBytes: 1 << 20, CacheBytes: 2 << 20,
		Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { b.Error(err) },
	}
	shard.open(b)
	return shard
}

func (c *churnShard) open(b *testing.B) {
	var err error
	c.store, err = store.Open(c.config)
	require.NoError(b, err)
	c.machine = machinetest.NewMachine(c.store, machinetest.LoadState(b, c.store), nil)
}

func (c *churnShard) readRecords(b *testing.B, withEmbedding bool) {
	keys := make([]record.Key, b.N)
	for i := range keys {
		keys[i] = record.NewKey(fmt.Sprint("listing-", c.ids[c.random.IntN(len(c.ids))]))
	}
	b.ResetTimer()
	require.NoError(b, c.store.WithView(func(view *store.View) error {
		for _, key := range keys {
			value, err := view.GetRecord(key)
			if withEmbedding && err == nil {
				value, err = view.GetEmbedding(key)
			}
			if value == nil {
				b.Fatalf("record %x is missing: %v", key, err)
			}
		}
		return nil
	}))
}

// BenchmarkRetention reports the peak disk use of successive periods of churn with
// 2 GiB of retention. It needs -benchtime 5000000x or more to reach the limit.
// Its clock does not advance, so the saved results grow instead of expiring.
func BenchmarkRetention(b *testing.B) {
	shard := newChurnShard(b, 64)
	shard.retainedBytes = 2 << 30
	shard.applyChanges(b, 1_000_000, true)
	for period := range 6 {
		b.Run(fmt.Sprint("period=", period), func(b *testing.B) {
			shard.peakDiskBytes = 0
			b.ReportMetric(float64(shard.applyChanges(b, b.N, false))/float64(b.N), "cpu-ns/op")
			b.ReportMetric(float64(shard.peakDiskBytes>>20), "peak-disk-MiB")
		})
	}
	require.NoError(b, shard.store.Close())
}

// BenchmarkStore needs -benchtime 3000000x or more to reach the steady state.
func BenchmarkStore(b *testing.B) {
	for _, size := range []struct{ dimensions, recordCount int }{{64, 1_000_000}, {768, 250_000}} {
		b.Run(fmt.Sprint("dimensions=", size.dimensions), func(b *testing.B) {
			shard := newChurnShard(b, size.dimensions)
			b.Logf("create: %v of CPU per change", shard.applyChanges(b, size.recordCount, true)/time.Duration(size.recordCount))
			b.Run("churn", func(b *testing.B) {
				b.ReportMetric(float64(shard.applyChanges(b, b.N, false))/float64(b.N), "cpu-ns/op")
				b.ReportMetric(float64(shard.store.GetLoad().DiskBytes>>20), "disk-MiB")
			})
			b.Run("read", func(b *testing.B) { shard.readRecords(b, false) })
			b.Run("read-embedding", func(b *testing.B) { shard.readRecords(b, true) })
			require.NoError(b, shard.store.Flush())
			require.NoError(b, shard.store.Close())
			start := time.Now()
			shard.open(b)
			b.Logf("reopen: %v", time.Since(start))
			require.NoError(b, shard.store.Close())
		})
	}
}

// BenchmarkDeleteMarkers deletes absent ids with a source version, each of which writes a marker.
// Every period adds b.N markers, so it needs -benchtime 1000000x or more to exceed the block cache.
func BenchmarkDeleteMarkers(b *testing.B) {
	shard := newChurnShard(b, 0)
	for period := range 8 {
		b.Run(fmt.Sprint("period=", period), func(b *testing.B) {
			start, operations := process.GetCPUTime(), make([]record.Operation, benchmarkBatchSize)
			for range b.N / benchmarkBatchSize {
				for i := range operations {
					shard.nextID++
					operations[i] = withSourceVersion(newDelete(fmt.Sprint("listing-", shard.nextID)), 1<<40+uint64(shard.nextID))
				}
				shard.entryCount++
				write := machinetest.NewWrite(b, fmt.Sprint("request-", shard.entryCount), operations...)
				data := statemachine.EncodeEntry(machinetest.Unlimited, []statemachine.Command{write})
				shard.applyEntries(b, []statemachine.Entry{{Index: shard.entryCount, Data: data}})
				shard.store.GetLoad() // As a node's reports do.
			}
			b.ReportMetric(float64(process.GetCPUTime()-start)/float64(b.N), "cpu-ns/op")
			b.ReportMetric(float64(shard.store.GetLoad().DiskBytes>>20), "disk-MiB")
		})
	}
	require.NoError(b, shard.store.Close())
}
