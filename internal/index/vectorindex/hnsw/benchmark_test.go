package hnsw

import (
	"bytes"
	"compress/gzip"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/process"
	"github.com/lagbound/lagbound/internal/base/vector"
)

// Each benchmark is one scenario, so run them with -benchtime=1x -v.
var (
	benchmarkSlots      = flag.Int("graph.slots", 1_000_000, "live slots")
	benchmarkDimensions = flag.Int("graph.dimensions", 64, "dimensions of the generated embeddings")
	benchmarkMetric     = flag.String("graph.metric", "cosine", "metric of the embeddings")
	benchmarkWorkers    = flag.Int("graph.workers", 4, "Config.Workers")
	benchmarkTurnovers  = flag.Int("graph.turnovers", 5, "times that BenchmarkChurn replaces every slot")
	benchmarkQueryCount = flag.Int("graph.query-count", 2000, "generated queries per measurement of recall")
	benchmarkSeed       = flag.Uint64("graph.seed", 7, "Config.Seed")
	fashionDirectory    = flag.String("graph.fashion", "/usr/share/datasets/fashion-mnist",
		"directory of Debian's dataset-fashion-mnist")
)

// stopwatch accumulates process CPU time and wall time per operation.
type stopwatch struct {
	cpuTime, wallTime time.Duration
	operationCount    int
}

func (s *stopwatch) measure(operationCount int, run func()) {
	cpuStart, wallStart := process.GetCPUTime(), time.Now()
	run()
	s.cpuTime += process.GetCPUTime() - cpuStart
	s.wallTime += time.Since(wallStart)
	s.operationCount += operationCount
}

func (s stopwatch) String() string {
	count := float64(s.operationCount)
	return fmt.Sprintf("%.1f us CPU, %.0f/s", s.cpuTime.Seconds()*1e6/count, count/s.wallTime.Seconds())
}

func newBenchmarkFixture(b *testing.B) *fixture {
	metric, err := vector.ParseMetric(*benchmarkMetric)
	require.NoError(b, err)
	config := newConfig(metric, *benchmarkDimensions)
	config.MaxSlots, config.Workers, config.Seed = *benchmarkSlots*5/4, *benchmarkWorkers, *benchmarkSeed
	f := newFixture(b, config)
	f.generator = newGenerator(config.Dimensions, 1000)
	return f
}

func timeInserts(f *fixture, watch *stopwatch, embeddings [][]float32) {
	watch.measure(len(embeddings), func() {
		for batch := range slices.Chunk(embeddings, 512) {
			f.insertEmbeddings(batch)
		}
	})
}

func timeDeletes(f *fixture, watch *stopwatch, slots []uint32) {
	watch.measure(len(slots), func() {
		f.deleteSlots(slots)
		f.reclaimAll()
	})
}

func logSearches(b *testing.B, f *fixture, label string, queries [][]float32) {
	limits := f.computeLimits(queries)
	for _, ef := range []int{24, 40, 64} {
		var watch stopwatch
		watch.measure(len(queries), func() {
			for _, query := range queries {
				searchGraph(f.Graph, query, ef)
			}
		})
		b.Logf("%s: ef %d, recall %.4f, search %v", label, ef, f.measureRecall(queries, limits, ef), watch)
	}
	edgeCount := 0
	for _, slot := range f.liveSlots {
		edgeCount += len(f.edges.getRow(slot, 0).loadTargets(new(edgeBuffer)))
	}
	b.Logf("%s: mean degree %.1f, %d unreachable", label, float64(edgeCount)/float64(len(f.liveSlots)), f.CountUnreachable(nil))
}

// BenchmarkChurn builds a graph, purges 8% at random, and then replaces every
// slot several times, oldest first, with a sweep after each 8%. At last it purges the 8% nearest one slot.
func BenchmarkChurn(b *testing.B) {
	f := newBenchmarkFixture(b)
	queries, stepSize := f.generateEmbeddings(*benchmarkQueryCount), *benchmarkSlots*8/100
	var lastInserts, purge, inserts, deletes stopwatch
	f.insertGenerated(*benchmarkSlots - stepSize)
	timeInserts(f, &lastInserts, f.generateEmbeddings(stepSize))
	b.Logf("fresh: insert %v, %.1f bytes per slot", lastInserts, float64(f.config.Budget.Used())/float64(*benchmarkSlots))
	logSearches(b, f, "fresh", queries)

	timeDeletes(f, &purge, f.pickRandomSlots(stepSize))
	b.Logf("purged: delete %v", purge)
	for range *benchmarkTurnovers * *benchmarkSlots / stepSize {
		timeInserts(f, &inserts, f.generateEmbeddings(stepSize))
		timeDeletes(f, &deletes, f.liveSlots[:stepSize])
	}
	timeInserts(f, &inserts, f.generateEmbeddings(stepSize))
	b.Logf("churned: insert %v; delete %v", inserts, deletes)
	logSearches(b, f, "churned", queries)

	rebuilt := newBenchmarkFixture(b)
	for slots := range slices.Chunk(f.liveSlots, 512) {
		var embeddings [][]float32
		for _, slot := range slots {
			embeddings = append(embeddings, f.embeddings[slot])
		}
		rebuilt.insertEmbeddings(embeddings)
	}
	logSearches(b, rebuilt, "rebuilt", queries)

	f.deleteSlots(f.findNearest(f.embeddings[f.liveSlots[0]], stepSize))
	f.reclaimAll()
	logSearches(b, f, "churned and purged", queries)
}

// BenchmarkDeletedRegion deletes the 8% nearest one point, and searches for the
// deleted embeddings before and after the sweep.
func BenchmarkDeletedRegion(b *testing.B) {
	f := newBenchmarkFixture(b)
	f.insertGenerated(*benchmarkSlots)
	deleted := f.findNearest(f.embeddings[0], *benchmarkSlots*8/100)
	var queries [][]float32
	for i := 0; i < len(deleted); i += len(deleted) / 200 {
		queries = append(queries, f.embeddings[deleted[i]])
	}
	f.deleteSlots(deleted)
	logSearches(b, f, "tombstones", queries)
	f.reclaimAll()
	logSearches(b, f, "reclaimed", queries)
	for i := range queries {
		queries[i] = f.addNoise(make([]float32, f.config.Dimensions), 1)
	}
	logSearches(b, f, "reclaimed, random directions", queries)
	logSearches(b, f, "reclaimed, other queries", f.generateEmbeddings(*benchmarkQueryCount))
}

func readFashionImages(b *testing.B, name string) [][]float32 {
	const headerSize, pixelCount = 16, 784
	compressed, err := os.ReadFile(filepath.Join(*fashionDirectory, name))
	if errors.Is(err, fs.ErrNotExist) {
		b.Skipf("Fashion-MNIST is not in %s", *fashionDirectory)
	}
	require.NoError(b, err)
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	require.NoError(b, err)
	data, err := io.ReadAll(reader)
	require.NoError(b, err)
	var images [][]float32
	for pixels := range slices.Chunk(data[headerSize:], pixelCount) {
		image := make([]float32, pixelCount)
		for i, pixel := range pixels {
			image[i] = float32(pixel)
		}
		images = append(images, image)
	}
	return images
}

func BenchmarkFashionMNIST(b *testing.B) {
	images, queries :=
		readFashionImages(b, "train-images-idx3-ubyte.gz"), readFashionImages(b, "t10k-images-idx3-ubyte.gz")[:500]
	for _, metric := range allMetrics {
		b.Run(metric.String(), func(b *testing.B) {
			config := newConfig(metric, len(images[0]))
			config.Workers = *benchmarkWorkers
			f := newFixture(b, config)
			var inserts stopwatch
			timeInserts(f, &inserts, images)
			b.Logf("insert %v", inserts)
			logSearches(b, f, "fresh", queries)
		})
	}
}

// BenchmarkSmallSweeps measures sweeps of few tombstones.
func BenchmarkSmallSweeps(b *testing.B) {
	f := newBenchmarkFixture(b)
	f.insertGenerated(*benchmarkSlots)
	for _, count := range []int{1, 100, *benchmarkSlots / maxSlotsPerTombstone / 2, *benchmarkSlots / maxSlotsPerTombstone * 2} {
		var watch stopwatch
		for range 5 {
			f.deleteSlots(f.pickRandomSlots(count))
			watch.measure(1, f.reclaimAll)
		}
		b.Logf("sweep of %d tombstones: %v", count, watch)
	}
}
