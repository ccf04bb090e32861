package textindex

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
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

// measureChanges applies a change for each of ids with its merges, and prints their CPU time and the memory.
func (l *lifecycle) measureChanges(name string, ids []int, generateDocument func() Document) {
	budget := l.index.config.Budget
	startBytes, peakBytes := budget.Used(), budget.Used()
	var applyTime, mergeTime time.Duration
	for batch := range slices.Chunk(ids, *batchSize) {
		changes := make([]change, len(batch))
		for i, id := range batch {
			changes[i] = change{uint32(id), generateDocument(), l.clock}
			l.clock++
		}
		start := getThreadTime()
		require.NoError(l.t, l.applyChanges(changes))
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
	l.measureChanges("create", ids, l.generator.generateListing)
	for range *turnoverCount {
		for i := range ids {
			ids[i] = random.IntN(len(ids))
		}
		l.measureChanges("edit", ids, l.generator.generateListing)
	}
	l.saveIndex()
	l.measureQueries(readDataRecords(b, "queries.jsonl"))
	l.measureChanges("purge", random.Perm(len(ids))[:len(ids)*8/100], func() Document { return nil })
	if *savedIndex == "" {
		l.measureCheckpoint()
	}
}
