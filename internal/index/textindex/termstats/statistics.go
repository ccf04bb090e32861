// Package termstats holds the document frequencies from which weights, corrections and suggestions come.
// Statistics are immutable, so nodes that have the same encoding resolve a query in the same way.
package termstats

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"sync"

	"github.com/blevesearch/vellum"

	"github.com/lagbound/lagbound/internal/base/minheap"
	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/index/textindex/bm25"
)

// MaxEntries is the number of terms, and of words, that statistics keep.
const MaxEntries = 250_000

// SampledDocumentCount is the size of the sample from which a node counts the words of an index without word terms.
const SampledDocumentCount = 50_000

// MinScratchBytes is the least budget with which a WordCounter is of use.
const MinScratchBytes = 1 << 20

// Frequencies yields strings in ascending order, each with the positive number of documents that have it.
// It is iterated twice, and may reuse a string's memory for the next.
type Frequencies = iter.Seq2[[]byte, int]

// Statistics is safe for concurrent use. Its encoding is:
//
//	uvarint document count | FST of terms | FST of unstemmed words, or nothing if they are the terms |
//	FST of the words' endings, or nothing unless the words are a sample | SHA-256
//
// Each FST is in vellum's format, after its uvarint length, and maps a string to its frequency.
type Statistics struct {
	encoding      []byte
	documentCount int
	terms, words  *vellum.FST
	// endings has the end of a word and that of its stem, each from their first difference on. It may be nil.
	endings     *vellum.FST
	completions *completionCache
	// meter is nil except in the result of WithMeter.
	meter Meter
	// maxSetBytes is that of BuildWithin. The statistics that are derived from these inherit it.
	maxSetBytes int
}

// Build keeps the MaxEntries most frequent terms and words. words is nil if the analyzer does not stem.
func Build(documentCount int, terms, words Frequencies) (*Statistics, error) {
	return BuildWithin(math.MaxInt, documentCount, terms, words)
}

// BuildWithin is Build, but keeps fewer terms, or words, if they would take more than about maxSetBytes.
func BuildWithin(maxSetBytes, documentCount int, terms, words Frequencies) (*Statistics, error) {
	return buildWithLimit(documentCount, terms, words, nil, MaxEntries, maxSetBytes)
}

func buildWithLimit(documentCount int, terms, words, endings Frequencies, maxEntries, maxSetBytes int) (*Statistics, error) {
	encoding := binary.AppendUvarint(nil, uint64(documentCount))
	var set bytes.Buffer
	for _, frequencies := range []Frequencies{terms, words, endings} {
		if err := buildFST(&set, frequencies, maxEntries, maxSetBytes); err != nil {
			return nil, fmt.Errorf("build term statistics: %w", err)
		}
		encoding = wire.AppendBytes(encoding, set.Bytes())
	}
	digest := sha256.Sum256(encoding)
	statistics, err := Decode(append(encoding, digest[:]...))
	if err == nil {
		statistics.maxSetBytes = maxSetBytes
	}
	return statistics, err
}

// ReplaceWords returns statistics with the same terms, and with the given unstemmed words.
func (s *Statistics) ReplaceWords(words Frequencies) (*Statistics, error) {
	return BuildWithin(s.maxSetBytes, s.documentCount, s.IterateTerms(), words)
}

// GetEmpty returns the statistics of no documents, under which all terms have the same weight.
var GetEmpty = sync.OnceValue(func() *Statistics {
	statistics, err := Build(0, func(func([]byte, int) bool) {}, nil)
	if err != nil {
		panic(err)
	}
	return statistics
})

// buildFST replaces the content of output, by nothing for nil frequencies. It keeps the first strings among those that
// tie at the limit.
func buildFST(output *bytes.Buffer, frequencies Frequencies, maxEntries, maxBytes int) error {
	if output.Reset(); frequencies == nil {
		return nil
	}
	minFrequency, tieCount := findCutoff(frequencies, maxEntries)
	builder, err := vellum.New(output, nil)
	if err != nil {
		return err
	}
	entryCount := 0
	for text, frequency := range frequencies {
		if frequency == minFrequency {
			tieCount--
		}
		if frequency > minFrequency || frequency == minFrequency && tieCount >= 0 {
			if err := builder.Insert(text, uint64(frequency)); err != nil {
				return err
			}
			if entryCount++; output.Len() > maxBytes {
				break
			}
		}
	}
	if output.Len() > maxBytes && entryCount > 1 {
		return buildFST(output, frequencies, entryCount*15/16, maxBytes)
	}
	return builder.Close()
}

// findCutoff returns the lowest of the maxEntries highest frequencies, and how many of those equal it.
func findCutoff(frequencies Frequencies, maxEntries int) (minFrequency, tieCount int) {
	var highest minheap.Heap[uint64]
	for _, frequency := range frequencies {
		if len(highest) == maxEntries && uint64(frequency) > highest[0] {
			highest.Pop()
		}
		if len(highest) < maxEntries {
			highest.Push(uint64(frequency))
		}
	}
	for _, frequency := range highest {
		if frequency == highest[0] {
			minFrequency = int(frequency)
			tieCount++
		}
	}
	return minFrequency, tieCount
}

// Decode verifies the result of GetEncoding, and keeps a reference to it.
func Decode(encoding []byte) (*Statistics, error) {
	content := encoding[:max(0, len(encoding)-sha256.Size)]
	if digest := sha256.Sum256(content); !bytes.Equal(digest[:], encoding[len(content):]) {
		return nil, fmt.Errorf("%w: term statistics of %d bytes do not match their digest", safefile.ErrCorrupt, len(encoding))
	}
	decoder := wire.NewDecoder(content)
	statistics := &Statistics{
		encoding: encoding, documentCount: int(decoder.ReadUvarint()), completions: &completionCache{}, maxSetBytes: math.MaxInt,
	}
	termBytes, wordBytes, endingBytes := decoder.ReadBytes(), decoder.ReadBytes(), decoder.ReadBytes()
	err := decoder.Finish()
	if err == nil {
		statistics.terms, err = vellum.Load(termBytes)
	}
	if statistics.words = statistics.terms; err == nil && len(wordBytes) > 0 {
		statistics.words, err = vellum.Load(wordBytes)
	}
	if err == nil && len(endingBytes) > 0 {
		statistics.endings, err = vellum.Load(endingBytes)
	}
	if err != nil {
		return nil, fmt.Errorf("decode term statistics: %w", err)
	}
	return statistics, nil
}

// GetEncoding returns the input of Decode, read-only.
func (s *Statistics) GetEncoding() []byte { return s.encoding }

// GetDigest identifies the content.
func (s *Statistics) GetDigest() [sha256.Size]byte {
	return [sha256.Size]byte(s.encoding[len(s.encoding)-sha256.Size:])
}

// GetDocumentCount returns the number of documents that were counted.
func (s *Statistics) GetDocumentCount() int { return s.documentCount }

// GetFrequency returns the number of documents that have term, or 0 if it is absent or too rare.
func (s *Statistics) GetFrequency(term string) int {
	// An FST fails only if it is damaged, which Decode has ruled out.
	frequency, _, _ := s.terms.Get([]byte(term))
	return int(frequency)
}

// ComputeWeight returns the BM25 weight of term. An absent term has the highest.
func (s *Statistics) ComputeWeight(term string) int {
	return bm25.ComputeTermWeight(s.GetFrequency(term), s.documentCount)
}
