package benchmarks_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

var markerMemoryMiB = flag.Int64("marker-memory-mib", 512, "memory limit of each node in BenchmarkDeleteMarkers")

// BenchmarkHotID compares increments of one id with edits of its price. Run it with -benchtime 1x.
func BenchmarkHotID(b *testing.B) {
	c := startCluster(b)
	newIncrement := func(int) *lagboundv1.Operation {
		operation := newPriceEdit(0)
		operation.Fields, operation.Increment = nil, map[string]int64{"price": 1}
		return operation
	}
	for round := range 3 {
		for _, load := range []struct{ count, batchSize, clientCount int }{{50_000, 1, 64}, {500_000, 100, 16}} {
			run := func(name string, newOperation func(int) *lagboundv1.Operation) {
				b.Run(fmt.Sprintf("round=%d/batch=%d/%s", round, load.batchSize, name), func(b *testing.B) {
					c.measure(b, func() int { return c.write(b, load.count, load.batchSize, load.clientCount, newOperation) })
				})
			}
			run("edit", func(int) *lagboundv1.Operation { return newPriceEdit(0) })
			run("increment", newIncrement)
		}
	}
}

// BenchmarkDeleteMarkers compares two clusters with the same writes, of which one has source versions and millions
// of delete markers. Every create is of a new id. Run it with -benchtime 1x.
func BenchmarkDeleteMarkers(b *testing.B) {
	const markerCount, liveCount, changeCount = 5_000_000, 100_000, 240_000
	config := localcluster.Config{MemoryLimit: *markerMemoryMiB << 20}
	clusters := map[bool]*cluster{false: startConfiguredCluster(b, config), true: startConfiguredCluster(b, config)}
	// sequence orders the events of the source database.
	sequence, firstID := 0, 0
	write := func(b *testing.B, hasSourceVersions bool, count int, newOperation func(int) *lagboundv1.Operation) int {
		defer func() { sequence += count }()
		return clusters[hasSourceVersions].write(b, count, 500, 4, func(i int) *lagboundv1.Operation {
			operation := newOperation(i)
			if hasSourceVersions {
				operation.SourceVersion = new(uint64(1<<40 + sequence + i))
			}
			return operation
		})
	}
	for _, hasSourceVersions := range []bool{false, true} {
		b.Run(fmt.Sprint("absent-deletes/source-versions=", hasSourceVersions), func(b *testing.B) {
			clusters[hasSourceVersions].measure(b, func() int {
				return write(b, hasSourceVersions, markerCount, func(i int) *lagboundv1.Operation { return newDelete(-1 - i) })
			})
		})
		write(b, hasSourceVersions, liveCount, func(i int) *lagboundv1.Operation { return addEmbedding(newListing(i)) })
	}
	for round := range 6 {
		// Each period has one create, one delete and embeddingEditCount, or for 0 half of one. Its other writes edit a price.
		for _, mix := range []struct {
			name                       string
			period, embeddingEditCount int
		}{{"marketplace", 20, 2}, {"churn", 3, 0}} {
			newOperation := func(i int) *lagboundv1.Operation {
				oldest, step := firstID+i/mix.period, i%mix.period
				switch edit := newPriceEdit(oldest + liveCount/4 + rand.IntN(liveCount/2)); {
				case step == 0:
					return addEmbedding(newListing(oldest + liveCount))
				case step == 1:
					return newDelete(oldest)
				case step < 2+mix.embeddingEditCount || mix.embeddingEditCount == 0 && oldest%2 == 0:
					return addEmbedding(edit)
				default:
					return edit
				}
			}
			for _, hasSourceVersions := range []bool{false, true} {
				b.Run(fmt.Sprintf("round=%d/%s/source-versions=%t", round, mix.name, hasSourceVersions), func(b *testing.B) {
					clusters[hasSourceVersions].measure(b, func() int { return write(b, hasSourceVersions, changeCount, newOperation) })
				})
			}
			firstID += changeCount / mix.period
		}
	}
}

// addEmbedding gives operation an embedding near one of 100 centers.
func addEmbedding(operation *lagboundv1.Operation) *lagboundv1.Operation {
	center := rand.New(rand.NewPCG(rand.Uint64N(100), 0))
	operation.Embedding = make([]float32, dimensions)
	for i := range operation.Embedding {
		operation.Embedding[i] = center.Float32() - 0.5 + rand.Float32()/4
	}
	return operation
}
