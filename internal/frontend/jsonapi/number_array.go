package jsonapi

import (
	"bytes"

	"github.com/lagbound/lagbound/internal/base/vector"
)

const (
	// maxLookaheadBytes holds record.MaxDimensions numbers with 17 digits each.
	maxLookaheadBytes     = 128 << 10
	minLookaheadReadBytes = 512
)

// findEmbeddingStart returns the length of text up to the bracket that opens its first embedding, or else len(text).
// A false match only shortens one read.
func findEmbeddingStart(text []byte) int {
	// The first read of a document ends after `{"e`, the length of a byte order mark.
	const keyEnd = `mbedding"`
	index := bytes.Index(text, []byte(keyEnd))
	if index < 0 {
		return len(text)
	}
	rest := bytes.TrimLeft(text[index+len(keyEnd):], whitespace+":")
	return min(len(text), len(text)-len(rest)+1)
}

// readArrayRest extends prefix to the next closing bracket, and returns it up to there. It returns nil if none is near.
func (s *source) readArrayRest() []byte {
	d := s.decoder
	for scannedLength := 0; ; {
		if index := bytes.IndexByte(s.prefix[scannedLength:], ']'); index >= 0 {
			return s.prefix[:scannedLength+index+1]
		}
		scannedLength = len(s.prefix)
		if s.err != nil || scannedLength >= maxLookaheadBytes {
			return nil
		}
		if cap(s.prefix)-scannedLength < minLookaheadReadBytes {
			if size := max(maxPooledValueBytes, 2*scannedLength); scannedLength+minLookaheadReadBytes > cap(d.lookahead) {
				if s.chargeBufferedBytes(int64(size)) != nil {
					return nil
				}
				d.lookahead = make([]byte, size)
			}
			s.prefix = append(d.lookahead[:0], s.prefix...)
		}
		var count int
		count, s.err = s.reader.Read(s.prefix[scannedLength:cap(s.prefix)])
		s.prefix, s.whitespaceRun = s.prefix[:scannedLength+count], whitespaceRun{}
	}
}

// readUntokenizedEmbedding parses an array of which the tokenizer has only the opening bracket, and shows it an
// empty one. That saves the tokenizer's pass, which takes longer than the parsing. It reports false for anything
// but an array of valid numbers, which the tokenizer then reads, so that errors have one source.
func (d *decoder) readUntokenizedEmbedding() (_ []float32, isRead bool, _ error) {
	if string(bytes.TrimLeft(d.tokens.UnreadBuffer(), whitespace+":")) != "[" {
		return nil, false, nil
	}
	s := &d.source
	text := s.readArrayRest()
	if d.fatalError != nil {
		return nil, true, d.fatalError
	}
	var length int
	if d.floats, length = vector.AppendJSONElements(d.floats[:0], text); length == 0 {
		return nil, false, nil
	}
	values, heapBytes := d.copyEmbedding(text[:length])
	s.prefix, s.discardedBytes = s.prefix[length-1:], s.discardedBytes+int64(length-1)
	if _, err := d.tokens.ReadValue(); err != nil {
		return nil, true, d.abort(err)
	}
	return values, true, d.charge(heapBytes)
}
