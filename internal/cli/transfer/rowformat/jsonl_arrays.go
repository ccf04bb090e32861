package rowformat

import (
	"bytes"
	"slices"

	"github.com/lagbound/lagbound/internal/base/vector"
)

// minCutLength is the number of elements from which an array is probably an embedding.
const minCutLength = 16

// cutArray is an array of numbers that has been parsed, and emptied in its line.
type cutArray struct {
	// end is the offset after the array in the shortened line.
	end    int64
	text   []byte
	values []float32
}

// arrayCutter spares the tokenizer the embeddings of a line, which it would scan only to have them scanned again.
type arrayCutter struct {
	shortened []byte
	values    []float32
	// pending holds the arrays that takeArray has not returned.
	pending []cutArray
}

// cutArrays returns line with [] in place of each long array of numbers. That may be inside a string or a
// nested value, so the result stands for line only if takeArray empties c.pending.
func (c *arrayCutter) cutArrays(line []byte) []byte {
	c.shortened, c.pending = c.shortened[:0], nil
	for start := bytes.IndexByte(line, '['); start >= 0; start = bytes.IndexByte(line, '[') {
		c.shortened = append(c.shortened, line[:start+1]...)
		var length int
		if c.values, length = vector.AppendJSONArray(c.values[:0], line[start:]); length == 0 || len(c.values) < minCutLength {
			line = line[start+1:]
			continue
		}
		c.shortened = append(c.shortened, ']')
		c.pending = append(c.pending, cutArray{int64(len(c.shortened)), line[start : start+length], slices.Clone(c.values)})
		line = line[start+length:]
	}
	c.shortened = append(c.shortened, line...)
	return c.shortened
}

// takeArray returns the array in place of the value [] that ends at offset end of the shortened line.
func (c *arrayCutter) takeArray(end int64) (array cutArray, isCut bool) {
	if len(c.pending) == 0 || c.pending[0].end != end {
		return array, false
	}
	array, c.pending = c.pending[0], c.pending[1:]
	return array, true
}
