package textindex

import (
	"compress/gzip"
	"encoding/json"
	"flag"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var dataDirectory = flag.String("text.data", "",
	"directory of a data set in BEIR's format: corpus.jsonl.gz, queries.jsonl and qrels.tsv.gz")

// dataRecord is a document or a query.
type dataRecord struct {
	ID    string `json:"_id"`
	Title string `json:"title"`
	Text  string `json:"text"`
}

func openDataFile(b *testing.B, name string) io.Reader {
	if *dataDirectory == "" {
		b.Skip("needs -text.data")
	}
	file, err := os.Open(filepath.Join(*dataDirectory, name))
	require.NoError(b, err)
	b.Cleanup(func() { file.Close() })
	if filepath.Ext(name) != ".gz" {
		return file
	}
	decompressed, err := gzip.NewReader(file)
	require.NoError(b, err)
	return decompressed
}

func readDataRecords(b *testing.B, name string) (records []dataRecord) {
	for decoder := json.NewDecoder(openDataFile(b, name)); decoder.More(); {
		records = append(records, dataRecord{})
		require.NoError(b, decoder.Decode(&records[len(records)-1]))
	}
	return records
}

type product struct {
	title, description []string
	// similar has the products whose titles end in the same word.
	similar *[]*product
}

// listingGenerator recombines the products of a catalog into any number of listings.
type listingGenerator struct {
	random   *rand.Rand
	products []*product
}

func newListingGenerator(b *testing.B) *listingGenerator {
	generator, groups := &listingGenerator{random: rand.New(rand.NewPCG(1, 1))}, map[string]*[]*product{}
	for _, record := range readDataRecords(b, "corpus.jsonl.gz") {
		title, description := strings.Fields(record.Title), strings.Fields(record.Text)
		if len(title) > 0 && len(description) >= 8 {
			lastWord := title[len(title)-1]
			if groups[lastWord] == nil {
				groups[lastWord] = new([]*product)
			}
			added := &product{title, description, groups[lastWord]}
			generator.products, *added.similar = append(generator.products, added), append(*added.similar, added)
		}
	}
	return generator
}

func chooseElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

// appendRareWord may append one of 16,700,000 Zipf-distributed model numbers, of 7 or 8 characters.
func (g *listingGenerator) appendRareWord(text []byte, probability float64) []byte {
	if g.random.Float64() >= probability {
		return text
	}
	rank := uint32(math.Exp2(16 + 8*g.random.Float64()))
	return append(strconv.AppendUint(text, uint64(rank*2654435761), 36), "0 "...)
}

// generateListing gives a listing from WANDS about 8 title words, 40 description words and one rare word.
func (g *listingGenerator) generateListing() Document {
	base := chooseElement(g.random, g.products)
	title := g.appendRareWord(make([]byte, 0, 128), 0.4)
	for _, word := range base.title {
		if g.random.IntN(5) > 0 {
			title = append(append(title, word...), ' ')
		}
	}
	for range 1 + g.random.IntN(3) {
		title = append(append(title, chooseElement(g.random, chooseElement(g.random, *base.similar).title)...), ' ')
	}
	description := g.appendRareWord(make([]byte, 0, 512), 0.6)
	// About a tenth of the catalog's words are punctuation.
	remainingCount := 5 + g.random.IntN(40) + g.random.IntN(40)
	for source := base; remainingCount > 0; source = chooseElement(g.random, *base.similar) {
		words := source.description[g.random.IntN(len(source.description)-4):]
		for _, word := range words[:min(len(words), 8+g.random.IntN(20), remainingCount)] {
			description = append(append(description, word...), ' ')
			remainingCount--
		}
	}
	return Document{title, description}
}
