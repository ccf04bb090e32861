package jsonapi

import (
	"bytes"
	"errors"
	"io"

	"github.com/lagbound/lagbound/internal/base/apierror"
)

// errLongValue interrupts the tokenizer, which is then still before the value.
var errLongValue = errors.New("the value exceeds maxValueBytes")

// stringTerminator completes any partial escape, and closes the string.
const stringTerminator = `b0000"`

// skipLongValue discards the value that errLongValue has interrupted, and returns its error.
func (d *decoder) skipLongValue() error {
	offset := d.getInputOffset()
	switch d.tokens.PeekKind() {
	case '{', '[':
		_ = d.skipValue() // Any error is d.fatalError.
	case '"':
		unread := d.tokens.UnreadBuffer()
		backslashCount := len(unread) - len(bytes.TrimRight(unread, `\`))
		if err := d.source.discardString(backslashCount%2 == 1); err != nil {
			return d.abort(err)
		}
		d.source.isTerminating = true
		_, err := d.tokens.ReadToken()
		if d.source.isTerminating = false; err != nil {
			return d.abort(err)
		}
	default:
		return d.abort(newLongValueError(offset))
	}
	if d.fatalError != nil {
		return d.fatalError
	}
	return apierror.NewTooLarge("%s is longer than the limit of %d bytes", formatPath(d.tokens.StackPointer()), maxValueBytes)
}

func newLongValueError(offset int64) error {
	return apierror.NewTooLarge(
		"the JSON value after byte offset %d, with the keys that enclose it, is longer than the limit of %d bytes", offset, maxValueBytes)
}

// discardString replaces the rest of an open string with stringTerminator.
// isEscaped means that the last delivered byte starts an escape.
func (s *source) discardString(isEscaped bool) error {
	chunk, buffer := s.prefix, make([]byte, maxPooledValueBytes)
	for {
		for index, character := range chunk {
			if character < ' ' {
				return errors.New("invalid JSON: a string has an unescaped control character")
			}
			if character == '"' && !isEscaped {
				s.discardedBytes += int64(index + 1 - len(stringTerminator))
				s.prefix = append([]byte(stringTerminator), chunk[index+1:]...)
				return nil
			}
			isEscaped = character == '\\' && !isEscaped
		}
		s.discardedBytes += int64(len(chunk))
		if errors.Is(s.err, io.EOF) {
			return errors.New("invalid JSON: the document ends inside a string")
		} else if s.err != nil {
			return s.err
		}
		var count int
		count, s.err = s.reader.Read(buffer)
		chunk = buffer[:count]
	}
}
