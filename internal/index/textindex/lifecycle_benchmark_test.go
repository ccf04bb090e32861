package textindex

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

var (
	listingCount  = flag.Int("text.listings", 200_000, "number of listings in the index")
	turnoverCount = flag.Int("text.turnovers", 3, "how often the number of listings is edited")
	batchSize     = flag.Int("text.batch", 250, "changes per batch")
	workerCount   = flag.Int("text.workers", 1, "goroutines that analyze batches while another publishes and merges")
	savedIndex    = flag.String("text.saved", "",
		"directory to which BenchmarkLifecycle writes its index, for BenchmarkSavedIndex")
)

// A node with 768-dimension embeddings has about this much index memory for each record.
const budgetBytesPerListing = 1000

// getThreadTime omits the time that other processes take from the calling thread.
func getThreadTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now)
	return time.Duration(now.Nano())
}

// lifecycle is an index of generated listings. The value of each is the number of changes before it.
type lifecycle struct {
	*fixture
	generator *listingGenerator
	clock     int64
}

// preparedBatch has the CPU time of its Prepare.
type preparedBatch struct {
	changes  []change
	prepared *Prepared
	duration time.Duration
	err      error
}

// prepareBatches yields a change for each of ids. With several workers, the batches are in no fixed order.
func (l *lifecycle) prepareBatches(ids []int, generateDocument func(*listingGenerator) Document) <-chan preparedBatch {
	batches, firstValue := make(chan preparedBatch), l.clock
	l.clock += int64(len(ids))
	var workers sync.WaitGroup
	for worker := range *workerCount {
		generator := &listingGenerator{rand.New(rand.NewPCG(l.generator.random.Uint64(), 1)), l.generator.products}
		workers.Go(func() {
			runtime.LockOSThread()
			for first := worker * *batchSize; first < len(ids); first += *workerCount * *batchSize {
				batch := preparedBatch{changes: make([]change, min(*batchSize, len(ids)-first))}
				for i := range batch.changes {
					batch.changes[i] = change{uint32(ids[first+i]), generateDocument(generator), firstValue + int64(first+i)}
				}
				start := getThreadTime()
				batch.prepared, batch.err = l.prepareChanges(batch.changes)
				batch.duration = getThreadTime() - start
				batches <- batch
			}
		})
	}
	go func() { workers.Wait(); close(batches) }()
	return batches
}

// measureChanges applies a change for each of ids with its merges, and prints their CPU time and the memory.
func (l *lifecycle) measureChanges(name string, ids []int, generateDocument func(*listingGenerator) Document) {
	budget := l.index.config.Budget
	startBytes, peakBytes := budget.Used(), budget.Used()
	var applyTime, mergeTime time.Duration
	for batch := range l.prepareBatches(ids, generateDocument) {
		require.NoError(l.t, batch.err)
		start := getThreadTime() - batch.duration
		require.NoError(l.t, l.publishChanges(batch.prepared, batch.changes))
		applied := getThreadTime()
		for hasWorked := true; hasWorked; peakBytes = max(peakBytes, budget.Used()) {
			var err error
			hasWorked, err = l.index.RunMergeStep(MaxGarbagePercent)
			require.NoError(l.t, err)
		}
		applyTime, mergeTime = applyTime+applied-start, mergeTime+getThreadTime()-applied
	}
	stats := l.index.GetStats()
	divideByChanges := func(total time.Duration) float64 { return 1e6 * total.Seconds() / float64(len(ids)) }
	divideByListings := func(total int64) float64 { return float64(total) / float64(stats.DocumentCount) }
	fmt.Printf("%-7s us: apply=%.2f merge=%.2f  MB: start=%.1f peak=%.1f end=%.1f\n", name,
		divideByChanges(applyTime), divideByChanges(mergeTime),
		float64(startBytes)/1e6, float64(peakBytes)/1e6, float64(budget.Used())/1e6)
	fmt.Printf("        per listing: bytes=%.1f (segments=%.1f dictionary=%.1f) postings=%.1f  segments=%d terms=%d\n",
		divideByListings(budget.Used()), divideByListings(stats.SegmentBytes), divideByListings(stats.DictionaryBytes),
		divideByListings(int64(stats.PostingCount)), stats.SegmentCount, stats.TermCount)
}

func (l *lifecycle) measureCheckpoint() {
	directory, start := Directory{vfs.Default, l.t.TempDir()}, time.Now()
	manifest, err := l.index.WriteCheckpoint(l.t.Context(), directory)
	require.NoError(l.t, err)
	writeTime := time.Since(start)
	l.index.Close()
	start = time.Now()
	l.index, err = loadIndex(l.index.config, directory, manifest)
	require.NoError(l.t, err)
	l.t.Cleanup(l.index.Close)
	fmt.Printf("whole checkpoint, wall time: write=%v load=%v\n", writeTime, time.Since(start))
}

func (l *lifecycle) saveIndex() {
	if *savedIndex != "" {
		manifest, err := l.index.WriteCheckpoint(l.t.Context(), Directory{vfs.Default, *savedIndex})
		require.NoError(l.t, err)
		require.NoError(l.t, os.WriteFile(filepath.Join(*savedIndex, "manifest"), manifest, 0o600))
	}
}

// BenchmarkSavedIndex repeats the searches of BenchmarkLifecycle, with the same -text.listings and -text.saved.
func BenchmarkSavedIndex(b *testing.B) {
	queries := readDataRecords(b, "queries.jsonl")
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	l := &lifecycle{fixture: newFixture(b, *listingCount, budgetBytesPerListing*int64(*listingCount), listingLengths)}
	for row, id := range rand.New(rand.NewPCG(1, 1)).Perm(*listingCount) {
		l.table.ids[row], l.table.rows[id] = uint32(id), uint32(row)
	}
	manifest, err := os.ReadFile(filepath.Join(*savedIndex, "manifest"))
	require.NoError(b, err)
	require.NoError(b, l.index.LoadCheckpoint(Directory{vfs.Default, *savedIndex}, manifest))
	for _, current := range l.index.segments {
		for _, row := range current.AppendLiveRows(nil, current.GetLiveBitmap()) {
			l.table.values[row] = l.clock
			l.clock++
		}
	}
	l.measureQueries(queries)
}

// BenchmarkLifecycle creates, edits, searches, purges and reloads listings that it derives from a product catalog:
//
//	go test ./internal/index/textindex -run - -bench Lifecycle -benchtime 1x -text.data DIRECTORY -text.listings 5000000
func BenchmarkLifecycle(b *testing.B) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	l := &lifecycle{generator: newListingGenerator(b)}
	l.fixture = newFixture(b, *listingCount, budgetBytesPerListing*int64(*listingCount), listingLengths)
	random := l.generator.random
	ids := random.Perm(*listingCount)
	l.measureChanges("create", ids, (*listingGenerator).generateListing)
	for range *turnoverCount {
		for i := range ids {
			ids[i] = random.IntN(len(ids))
		}
		l.measureChanges("edit", ids, (*listingGenerator).generateListing)
	}
	l.saveIndex()
	l.measureQueries(readDataRecords(b, "queries.jsonl"))
	l.measureChanges("purge", random.Perm(len(ids))[:len(ids)*8/100], func(*listingGenerator) Document { return nil })
	if *savedIndex == "" {
		l.measureCheckpoint()
	}
}
