package postings

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/lagbound/lagbound/internal/index/textindex/textquery"
)

// rejectedScore makes any score negative when it is added.
const rejectedScore = -textquery.MaxScore - 1

// getPostingIndexes returns 0, 1, 2 and so on. In place of a list's documents, it makes a kernel return indexes.
var getPostingIndexes = sync.OnceValue(func() (indexes []uint16) {
	for i := range resizeBuffer(&indexes, MaxDocuments) {
		indexes[i] = uint16(i)
	}
	return indexes
})

// candidateSet holds ascending documents of one segment, with their partial scores.
type candidateSet struct {
	documents, scores []int32
	*listBuffers
}

// listBuffers are valid within one operation on a candidateSet, so the sets of an evaluator share them.
type listBuffers struct {
	// buffer holds the documents of a list, and impacts those that it has for the candidates.
	buffer, impacts []uint16
}

func (c *candidateSet) resizeTo(count int) {
	resizeBuffer(&c.documents, count)
	resizeBuffer(&c.scores, count)
}

func (c *candidateSet) truncateTo(count int) {
	c.documents, c.scores = c.documents[:count], c.scores[:count]
}

// assignDocuments replaces the set by documents, with scores of 0.
func (c *candidateSet) assignDocuments(documents []int32) {
	c.resizeTo(len(documents))
	copy(c.documents, documents)
	clear(c.scores)
}

// selectIndexes replaces the set by the results of selectIndex below limit, with scores of 0.
func (c *candidateSet) selectIndexes(selectIndex func(stratum int) int, limit int) {
	c.documents = c.documents[:0]
	for index := selectIndex(0); index < limit; index = selectIndex(len(c.documents)) {
		c.documents = append(c.documents, int32(index))
	}
	c.documents = slices.Grow(c.documents, spareElements)
	clear(resizeBuffer(&c.scores, len(c.documents)))
}

// selectPostings replaces the set by the postings of source that have at least minImpact, which is below 256.
func (c *candidateSet) selectPostings(source *list, minImpact, weight int) {
	c.resizeTo(len(source.impacts))
	if source.documents == nil && minImpact > 1 {
		count := kernels.selectPostings(getPostingIndexes(), source.impacts, minImpact, weight, c.documents, c.scores)
		// Resolving one index costs about as much as decoding 8 postings.
		if 8*count < len(source.impacts) {
			c.truncateTo(count)
			c.resolveIndexes(source)
			return
		}
	}
	documents := source.expandDocuments(&c.buffer)
	c.truncateTo(kernels.selectPostings(documents, source.impacts, minImpact, weight, c.documents, c.scores))
}

// resolveIndexes replaces the indexes of postings in documents by their documents, and decodes no others.
func (c *candidateSet) resolveIndexes(source *list) {
	if source.documents != nil || len(c.documents) == 0 {
		for i, index := range c.documents {
			c.documents[i] = int32(source.documents[index])
		}
		return
	}
	// With fewer indexes than cache lines of a bitmap, its ranks save reading most of it.
	if cacheLineBytes*len(c.documents) <= 8*len(source.bitmap) {
		resolveBitmapIndexes(c.documents, source)
		return
	}
	positions := resizeBuffer(&c.buffer, len(c.documents))
	if source.bitmap != nil {
		kernels.findSetBits(c.documents, source.bitmap, positions)
		for i, position := range positions {
			c.documents[i] = int32(position)
		}
		return
	}
	kernels.findSetBits(c.documents, source.highBits, positions)
	documents, lowBytes := c.documents[:len(positions)], source.lowBytes
	for i, index := range documents {
		documents[i] = (int32(positions[i])-index)<<8 | int32(lowBytes[index])
	}
}

// resolveBitmapIndexes replaces ascending indexes of postings by their documents.
func resolveBitmapIndexes(indexes []int32, source *list) {
	const stride = 16
	ranks, wordIndex := source.ranks, 0
	for i, index := range indexes {
		for wordIndex+stride < len(ranks) && int32(ranks[wordIndex+stride]) <= index {
			wordIndex += stride
		}
		for wordIndex+1 < len(ranks) && int32(ranks[wordIndex+1]) <= index {
			wordIndex++
		}
		word := source.bitmap[wordIndex]
		for range index - int32(ranks[wordIndex]) {
			word &= word - 1
		}
		indexes[i] = int32(64*wordIndex + bits.TrailingZeros64(word))
	}
}

// addImpacts adds weight times each candidate's impact in source, or absentScore, and keeps the scores from minScore.
func (c *candidateSet) addImpacts(source *list, weight, minScore, absentScore int) {
	if len(c.documents) == 0 {
		return
	}
	impacts := resizeBuffer(&c.impacts, len(c.documents))
	source.lookUpImpacts(c.documents, impacts, &c.buffer)
	c.truncateTo(kernels.addImpacts(c.documents, c.scores, impacts, weight, minScore, absentScore))
}

// retainDocuments keeps the candidates for which bitmap.Contains equals isContained.
func (c *candidateSet) retainDocuments(bitmap Bitmap, isContained bool) {
	count := 0
	for i, document := range c.documents {
		c.documents[count], c.scores[count] = document, c.scores[i]
		count += toInt(bitmap.Contains(int(document)) == isContained)
	}
	c.truncateTo(count)
}
