package hnsw

import (
	"os"
	"path/filepath"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lagbound/lagbound/internal/vector"
)

// BenchmarkShortCodes searches one graph by codes of 8, 4 and 1 bits per component, each
// with the smallest rerank depth and then ef that reach a recall of 0.95. The rerank reads
// a file, from the page cache and from the disk. It takes the flags of BenchmarkFvecs.
func BenchmarkShortCodes(b *testing.B) {
	if *vectorsPath == "" || *queriesPath == "" {
		b.Skip("-graph.vectors and -graph.queries are not set")
	}
	embeddings, queries := readFvecs(b, *vectorsPath), readFvecs(b, *queriesPath)
	f := newFixture(b, newConfig(vector.Cosine, len(embeddings[0])))
	timeInserts(f, new(stopwatch), embeddings)
	limits, file := f.computeLimits(queries), writeEmbeddings(f)
	defer func(layer int) { maxScreenedLayer = layer }(maxScreenedLayer)
	var searches []*shortSearch
	for _, bitCount := range []int{8, 8, 4, 1} {
		s := &shortSearch{fixture: f, bitCount: bitCount, isScreened: len(searches) == 1}
		if bitCount < 8 {
			var err error
			s.codes, err = vector.NewShortCodes(f.config.Budget, f.codes, len(f.embeddings), bitCount)
			require.NoError(b, err)
			b.Cleanup(s.codes.Close)
		}
		s.tuneParameters(queries, limits)
		searches = append(searches, s)
	}
	for range 3 {
		for _, s := range searches {
			var traversals stopwatch
			results := make([][]Neighbor, len(queries))
			for range 10 {
				traversals.measure(len(queries), func() {
					for i, query := range queries {
						results[i] = s.searchCandidates(results[i][:0], query)
					}
				})
			}
			cold, warm := timeRerank(f, file, queries, results)
			b.Logf("%d bits, screened %v: depth %d, ef %d, search %v; warm rerank %v; cold rerank %v", s.bitCount, s.isScreened, s.depth, s.ef, traversals, warm, cold)
		}
	}
}

type shortSearch struct {
	*fixture
	codes               *vector.ShortCodes
	bitCount, depth, ef int
	isScreened          bool
}

func (s *shortSearch) searchCandidates(results []Neighbor, query []float32) []Neighbor {
	maxScreenedLayer = 2*convertToInt(s.isScreened) - 1
	searcher := s.AcquireSearcher(query)
	defer searcher.Release()
	searcher.LimitEffort(s.ef)
	if searcher.shortCodes = s.codes; s.codes != nil {
		s.codes.SetQuery(&searcher.query.Code)
	}
	for {
		if neighbors, _ := searcher.Search(results, s.ef, nil, 0); !searcher.Widen() {
			return neighbors[:min(s.depth, len(neighbors))]
		}
	}
}

// tuneParameters lets ef exceed the depth by at most a half.
func (s *shortSearch) tuneParameters(queries [][]float32, limits []float32) {
	for s.depth = rerankCount; s.depth < 1000; s.depth += s.depth / 8 {
		for s.ef = s.depth; s.ef <= s.depth*3/2; s.ef += 1 + s.ef/16 {
			hitCount := 0
			for i, query := range queries {
				queryHits := 0
				for _, neighbor := range s.searchCandidates(nil, query) {
					queryHits += convertToInt(s.computeDistance(query, neighbor.Slot) <= limits[i])
				}
				hitCount += min(queryHits, resultCount)
			}
			if 100*hitCount >= 95*resultCount*len(queries) {
				return
			}
		}
	}
	s.t.Fatalf("recall with %d bits stays below 0.95", s.bitCount)
}

func viewBytes(values []float32) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(&values[0])), 4*len(values))
}

func writeEmbeddings(f *fixture) *os.File {
	file, err := os.Create(filepath.Join(f.t.TempDir(), "embeddings"))
	require.NoError(f.t, err)
	f.t.Cleanup(func() { require.NoError(f.t, file.Close()) })
	_, err = file.Write(viewBytes(newFloatTable(f).values[:len(f.embeddings)*f.config.Dimensions]))
	require.NoError(f.t, err)
	require.NoError(f.t, file.Sync())
	require.NoError(f.t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM))
	return file
}

// timeRerank reads one embedding at a time, as the base store does.
func timeRerank(f *fixture, file *os.File, queries [][]float32, results [][]Neighbor) (cold, warm stopwatch) {
	const queryCount = 200
	require.NoError(f.t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	values := make([]float32, f.config.Dimensions)
	for _, watch := range []*stopwatch{&cold, &warm} {
		watch.measure(queryCount, func() {
			for i, neighbors := range results[:queryCount] {
				for j, neighbor := range neighbors {
					if _, err := file.ReadAt(viewBytes(values), 4*int64(neighbor.Slot)*int64(len(values))); err != nil {
						f.t.Fatal(err)
					}
					neighbors[j].Distance = vector.ComputeDistance(vector.Cosine, queries[i], values)
				}
			}
		})
	}
	return cold, warm
}
