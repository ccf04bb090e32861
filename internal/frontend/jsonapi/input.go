// Package jsonapi converts between the public JSON form and the protocol
// buffer messages. It checks syntax, types and element counts; checks that need
// the schema belong to the service. Every decoding error is an *apierror.Error.
package jsonapi

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
)

const (
	// maxValueBytes bounds the text of one string, number, embedding or payload,
	// which the tokenizer buffers whole. No valid value comes near it.
	maxValueBytes = 1 << 20
	// maxReadBytes bounds how far the tokenizer's buffer can exceed maxValueBytes.
	maxReadBytes = 64 << 10
	// maxPooledValueBytes bounds the buffer that a pooled decoder keeps.
	maxPooledValueBytes = 16 << 10
	// The tokenizer's buffer and its predecessor take up to this multiple of a value.
	bufferGrowthFactor = 3
	// stackLevelBytes is the state of one open container, without its name.
	stackLevelBytes = 24
	// A run of whitespace longer than this cannot be inside a valid string.
	maxWhitespaceRunBytes = 2 * record.MaxPayloadBytes

	byteOrderMark = "\xef\xbb\xbf"
	whitespace    = " \t\r\n"
)

// Input is one JSON document. It is decoded as it is read, so its text is never
// in memory whole.
type Input struct {
	Reader io.Reader
	// Charge, if not nil, receives the heap size of each part of the decoded
	// message. An error from it, or a total above record.MaxDecodedRequestBytes, ends the decoding.
	Charge func(size int64) error
	// Corrections, if not nil, receives those of the embeddings that are arrays of numbers.
	Corrections *vector.Corrections
	// isRequired makes an empty document an error.
	isRequired bool
}

// NewInput returns an Input that reads data.
func NewInput(data []byte) Input { return Input{Reader: bytes.NewReader(data)} }

// EstimateCharge returns about what Charge receives in total for a document of
// length bytes: the message, and the tokenizer's buffer for one payload.
func EstimateCharge(length int64) int64 {
	return length + bufferGrowthFactor*max(0, min(length, record.MaxPayloadBytes)-maxPooledValueBytes)
}

// source feeds the tokenizer. It drops a byte order mark and bounds the
// tokenizer's buffer.
type source struct {
	decoder *decoder
	reader  io.Reader
	// prefix holds the bytes that were read to look for a byte order mark, or for the end of a long string or
	// an embedding. Its spare capacity may be overwritten.
	prefix        []byte
	prefixStorage [len(byteOrderMark)]byte
	// err is the first error from reader.
	err               error
	deliveredBytes    int64
	peakBufferedBytes int64
	whitespaceRun     whitespaceRun
	// stackBytes is what the tokenizer holds for the open containers of a value that is being skipped.
	stackBytes int64
	// discardedBytes is the length by which replaceRest has shortened the document.
	discardedBytes int64
	// isInterruptible allows errLongValue, and isTerminating lets a terminator exceed maxValueBytes.
	isInterruptible, isTerminating bool
	// limitsDepth is set while the tokenizer reads a whole container, whose text depthScanner measures.
	limitsDepth  bool
	depthScanner record.JSONDepthScanner
}

// whitespaceRun describes the latest consecutive reads that had only whitespace.
type whitespaceRun struct {
	length int
	// hasControlCharacter means that one was delivered after length exceeded maxWhitespaceRunBytes.
	hasControlCharacter bool
}

func (s *source) reset(decoder *decoder, reader io.Reader) {
	*s = source{decoder: decoder, reader: reader, peakBufferedBytes: maxPooledValueBytes}
	length := 0
	for length < len(s.prefixStorage) && s.err == nil {
		var count int
		count, s.err = reader.Read(s.prefixStorage[length:])
		length += count
	}
	if string(s.prefixStorage[:length]) != byteOrderMark {
		s.prefix = s.prefixStorage[:length]
	}
}

func (s *source) Read(buffer []byte) (int, error) {
	if err := s.chargeBuffer(); err != nil {
		return 0, err
	}
	// A read ends where an embedding begins, for readUntokenizedEmbedding.
	count := copy(buffer, s.prefix[:findEmbeddingStart(s.prefix[:min(len(s.prefix), len(buffer))])])
	s.prefix = s.prefix[count:]
	for count == 0 && s.err == nil {
		count, s.err = s.reader.Read(buffer[:min(len(buffer), maxReadBytes)])
		switch {
		case len(bytes.TrimLeft(buffer[:count], whitespace)) > 0:
			s.whitespaceRun = whitespaceRun{}
			if end := findEmbeddingStart(buffer[:count]); end < count && count-end <= maxPooledValueBytes {
				d := s.decoder
				d.lookahead = append(d.lookahead[:0], buffer[end:count]...)
				s.prefix, count = d.lookahead, end
			}
		case s.whitespaceRun.length <= maxWhitespaceRunBytes:
			s.whitespaceRun.length += count
		case !s.whitespaceRun.hasControlCharacter && bytes.ContainsAny(buffer[:count], "\t\r\n"):
			// The tokenizer needs one control character to refuse an open string.
			s.whitespaceRun.hasControlCharacter = true
		default:
			count = 0
		}
	}
	if s.limitsDepth && s.depthScanner.ScanChunk(buffer[:count]) > record.MaxJSONDepth {
		s.prefix = slices.Concat(buffer[:count], s.prefix)
		return 0, errDeepValue
	}
	s.deliveredBytes += int64(count)
	if count > 0 {
		return count, nil
	}
	if !errors.Is(s.err, io.EOF) {
		return 0, s.decoder.abort(s.err)
	}
	return 0, io.EOF
}

// chargeBuffer accounts for the tokenizer's buffer and stack, which grow by doubling.
func (s *source) chargeBuffer() error {
	valueBytes := s.deliveredBytes - s.decoder.tokens.InputOffset()
	switch {
	case s.isTerminating:
		return nil
	case valueBytes > maxValueBytes && s.isInterruptible:
		return errLongValue
	case valueBytes > maxValueBytes:
		return s.decoder.abort(newLongValueError(s.decoder.getInputOffset()))
	}
	return s.chargeBufferedBytes(valueBytes + s.stackBytes)
}

func (s *source) chargeBufferedBytes(bufferedBytes int64) error {
	if bufferedBytes <= s.peakBufferedBytes {
		return nil
	}
	growth := bufferedBytes - s.peakBufferedBytes
	s.peakBufferedBytes = bufferedBytes
	return s.decoder.charge(bufferGrowthFactor * int(growth))
}
