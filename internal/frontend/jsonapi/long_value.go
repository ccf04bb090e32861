package jsonapi

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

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
		_, delivered, _ := bytes.Cut(d.tokens.UnreadBuffer(), []byte(`"`))
		if err := d.source.discardString(delivered); err != nil {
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

// discardString validates an open string, and replaces its rest with stringTerminator.
// delivered is the part after the opening quote that the tokenizer has received.
func (s *source) discardString(delivered []byte) error {
	reader := bufio.NewReader(io.MultiReader(bytes.NewReader(delivered), unfilteredSource{s}))
	length, err := skipStringContent(reader)
	if errors.Is(err, io.EOF) {
		return errors.New("invalid JSON: the document ends inside a string")
	} else if err != nil {
		return err
	}
	buffered, _ := reader.Peek(reader.Buffered())
	s.prefix = slices.Concat([]byte(stringTerminator), buffered, s.prefix)
	s.discardedBytes += length - int64(len(delivered)+len(stringTerminator))
	// The closing quote has ended any run of whitespace.
	s.whitespaceRun = whitespaceRun{}
	return nil
}

// unfilteredSource reads the bytes that source has not delivered, without dropping whitespace or charging for them.
type unfilteredSource struct{ source *source }

func (u unfilteredSource) Read(buffer []byte) (int, error) {
	s := u.source
	count := copy(buffer, s.prefix)
	s.prefix = s.prefix[count:]
	if count == 0 && s.err == nil {
		count, s.err = s.reader.Read(buffer)
	}
	if count > 0 {
		return count, nil
	}
	return 0, s.err
}

// skipStringContent validates a string after its opening quote, and returns the length including the closing quote.
func skipStringContent(reader *bufio.Reader) (length int64, err error) {
	isEscaped, remainingHexDigits := false, 0
	for {
		character, size, err := reader.ReadRune()
		length += int64(size)
		switch {
		case err != nil:
			return 0, err
		case character == utf8.RuneError && size == 1:
			return 0, fmt.Errorf("invalid JSON: a string has %w", errInvalidUTF8)
		case character < ' ':
			return 0, errors.New("invalid JSON: a string has an unescaped control character")
		case isEscaped && character == 'u':
			isEscaped, remainingHexDigits = false, 4
		case isEscaped && strings.ContainsRune(`"\/bfnrt`, character):
			isEscaped = false
		case remainingHexDigits > 0 && unicode.Is(unicode.ASCII_Hex_Digit, character):
			remainingHexDigits--
		case isEscaped || remainingHexDigits > 0:
			return 0, fmt.Errorf("invalid JSON: a string has an invalid escape with the character %q", character)
		case character == '"':
			return length, nil
		default:
			isEscaped = character == '\\'
		}
	}
}
