package jsonapi

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/lagbound/lagbound/internal/base/apierror"
)

// errLongValue interrupts the tokenizer, which is then still before the value.
var errLongValue = errors.New("the value exceeds maxValueBytes")

// stringTerminator completes any partial escape, and closes the string.
const stringTerminator = `b0000"`

// skipLongValue discards the value that errLongValue has interrupted, and returns its error.
func (d *decoder) skipLongValue() error {
	offset := d.getInputOffset()
	switch kind := d.tokens.PeekKind(); kind {
	case '{', '[':
		err := d.newLongMemberError() // skipDeepMember loses the member's name.
		return cmp.Or(d.skipValue(), err)
	case '"', '0':
		if err := d.source.discardScalar(kind == '"', d.tokens.UnreadBuffer()); err != nil {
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
	return d.newLongMemberError()
}

func (d *decoder) newLongMemberError() error {
	return apierror.NewTooLarge("%s is longer than the limit of %d bytes", formatPath(d.tokens.StackPointer()), maxValueBytes)
}

func newLongValueError(offset int64) error {
	return apierror.NewTooLarge(
		"the JSON value after byte offset %d is longer than the limit of %d bytes", offset, maxValueBytes)
}

// discardScalar shortens the open string or number in unread, the tokenizer's buffer.
func (s *source) discardScalar(isString bool, unread []byte) error {
	delivered := bytes.TrimLeft(unread, whitespace+":,")
	switch {
	case isString:
		return s.replaceRest(delivered[1:], skipStringContent, stringTerminator)
	case isDigit(delivered[len(delivered)-1]):
		return s.replaceRest(delivered, skipNumber, "")
	default:
		return s.replaceRest(delivered, skipNumber, "0")
	}
}

// replaceRest validates an open value with skip, and replaces the part after delivered with terminator.
func (s *source) replaceRest(delivered []byte, skip func(*bufio.Reader) (int64, error), terminator string) error {
	reader := bufio.NewReader(io.MultiReader(bytes.NewReader(delivered), unfilteredSource{s}))
	length, err := skip(reader)
	if errors.Is(err, io.EOF) {
		return errors.New("invalid JSON: the document ends inside a string, number or container")
	} else if err != nil {
		return err
	}
	buffered, _ := reader.Peek(reader.Buffered())
	s.prefix = slices.Concat([]byte(terminator), buffered, s.prefix)
	s.discardedBytes += length - int64(len(delivered)+len(terminator))
	// The end of the value has ended any run of whitespace.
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

func isDigit(character byte) bool { return '0' <= character && character <= '9' }

// skipNumber validates a number, and returns its length. Two digits of each run decide its validity.
func skipNumber(reader *bufio.Reader) (length int64, err error) {
	var shortened jsontext.Value
	for digitCount := 0; len(shortened) <= len("-12.12e+12"); length++ {
		character, err := reader.ReadByte()
		if err != nil {
			return 0, err
		}
		if isDigit(character) {
			digitCount++
		} else if digitCount = 0; strings.IndexByte("+-.eE", character) < 0 {
			break
		}
		if digitCount <= 2 {
			shortened = append(shortened, character)
		}
	}
	if !shortened.IsValid() {
		return 0, errors.New("invalid JSON: a number is malformed")
	}
	return length, reader.UnreadByte()
}
