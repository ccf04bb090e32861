package recall_test

import (
	"errors"
	"go/build"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

// listRealSets has Zalando's Fashion-MNIST images, and a latent semantic analysis (LSA) of the comments in the source
// of the Go toolchain that runs the test.
func listRealSets() (sets []dataSet) {
	for _, metric := range []vector.Metric{vector.Cosine, vector.L2, vector.Dot} {
		sets = append(sets,
			dataSet{"fashion_mnist", metric, [2]int{15_000, workload.FashionMNISTRecordCount}, true, loadImages},
			dataSet{"lsa", metric, [2]int{15_000, 60_000}, true, analyzeComments})
	}
	return sets
}

func loadImages(t *testing.T, random *rand.Rand, rowCount int) ([]row, []searchClass) {
	source, err := workload.LoadFashionMNIST(workload.FashionMNISTDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		t.Skip(err)
	}
	require.NoError(t, err)
	return generateListings(source, random, rowCount)
}

// document has the distinct words of a comment, and the top directory of its file.
type document struct {
	words    []string
	category string
}

var commentPattern, wordPattern = regexp.MustCompile(`(?m)(^\s*//.*\n)+`), regexp.MustCompile(`[a-z]{3,}`)

// readComments returns the distinct comments that have at least minWordCount words.
func readComments(t *testing.T) (documents []document) {
	const minWordCount = 6
	source, isSeen := os.DirFS(filepath.Join(build.Default.GOROOT, "src")), map[string]bool{}
	require.NoError(t, fs.WalkDir(source, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || path.Ext(name) != ".go" {
			return err
		}
		content, err := fs.ReadFile(source, name)
		category, _, _ := strings.Cut(name, "/")
		for _, comment := range commentPattern.FindAllString(string(content), -1) {
			words := slices.Compact(slices.Sorted(slices.Values(wordPattern.FindAllString(strings.ToLower(comment), -1))))
			if text := strings.Join(words, " "); len(words) >= minWordCount && !isSeen[text] {
				isSeen[text], documents = true, append(documents, document{words, category})
			}
		}
		return err
	}))
	return documents
}

// latentSpace projects the TF-IDF vector of a document on about the leading singular vectors of a corpus.
type latentSpace struct {
	terms   map[string]int
	weights []float32
	// basis has a component for each term in each of its vectors.
	basis vectors
}

// fitLatentSpace runs a randomized subspace iteration.
func fitLatentSpace(s sampler, documents []document, dimensions int) *latentSpace {
	const minDocumentCount, iterationCount = 5, 2
	space, counts := &latentSpace{terms: map[string]int{}}, map[string]int{}
	for _, d := range documents {
		for _, word := range d.words {
			counts[word]++
		}
	}
	for _, d := range documents {
		for _, word := range d.words {
			if _, exists := space.terms[word]; !exists && counts[word] >= minDocumentCount {
				space.terms[word] = len(space.weights)
				space.weights = append(space.weights, float32(math.Log(float64(len(documents))/float64(counts[word]))))
			}
		}
	}
	space.basis = s.drawNormal(len(space.weights), 1, dimensions)
	for range iterationCount {
		next := s.drawNormal(len(space.weights), 0, dimensions)
		for _, d := range documents {
			terms, weights := space.weighWords(d.words)
			for axis, value := range space.projectWords(d.words) {
				for i, term := range terms {
					next[axis][term] += value * weights[i]
				}
			}
		}
		orthonormalize(next)
		space.basis = next
	}
	return space
}

func orthonormalize(basis vectors) {
	for i, current := range basis {
		for _, previous := range basis[:i] {
			product := float32(vector.ComputeProduct(current, previous))
			for j, value := range previous {
				current[j] -= product * value
			}
		}
		setNorms(basis[i:i+1], 1)
	}
}

// weighWords returns a sparse vector of unit length.
func (l *latentSpace) weighWords(words []string) (terms []int, weights []float32) {
	for _, word := range words {
		if term, exists := l.terms[word]; exists {
			terms, weights = append(terms, term), append(weights, l.weights[term])
		}
	}
	setNorms(vectors{weights}, 1)
	return terms, weights
}

func (l *latentSpace) projectWords(words []string) []float32 {
	terms, weights := l.weighWords(words)
	embedding := make([]float32, len(l.basis))
	for axis := range embedding {
		for i, term := range terms {
			embedding[axis] += weights[i] * l.basis[axis][term]
		}
	}
	return embedding
}

// analyzeComments searches for whole comments that are not indexed, and for four of their words.
func analyzeComments(t *testing.T, random *rand.Rand, rowCount int) ([]row, []searchClass) {
	const dimensions, queryCount, shortWordCount = 384, 300, 4
	documents := readComments(t)
	require.Greater(t, len(documents), queryCount+rowCount)
	random.Shuffle(len(documents), func(i, j int) { documents[i], documents[j] = documents[j], documents[i] })
	queries, documents := documents[:queryCount], documents[queryCount:][:rowCount]
	space := fitLatentSpace(sampler{random}, documents, dimensions)
	var embeddings, whole, short vectors
	for _, d := range documents {
		embeddings = append(embeddings, space.projectWords(d.words))
	}
	byCategory := searchClass{name: "own category"}
	for i, d := range queries {
		random.Shuffle(len(d.words), func(i, j int) { d.words[i], d.words[j] = d.words[j], d.words[i] })
		whole, short = append(whole, space.projectWords(d.words)), append(short, space.projectWords(d.words[:shortWordCount]))
		filter := workload.Filter{Categories: []string{d.category}}
		byCategory.searches = append(byCategory.searches, workload.Search{Embedding: whole[i], Filter: filter})
	}
	rows, classes := addPrices(embeddings, map[string]vectors{"whole": whole, "short": short})
	for i := range rows {
		rows[i].fields.Category = documents[i].category
	}
	return rows, append(classes, byCategory)
}
