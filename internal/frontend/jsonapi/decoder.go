package jsonapi

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
)

const maxQuotedBytes = 64

var errInvalidUTF8 = errors.New("invalid UTF-8")

// decoder reads one document. After an error that leaves fatalError nil, the
// document is still well formed so far, and reading can resume with skipTo.
type decoder struct {
	tokens     jsontext.Decoder
	source     source
	chargeFunc func(int64) error
	// corrections is Input.Corrections.
	corrections *vector.Corrections
	// chargedBytes is the sum that chargeFunc has received.
	chargedBytes int
	fatalError   error
	// skipsLongValues is set for a batch. It makes a value above maxValueBytes or maxTokenizerDepth,
	// or invalid UTF-8, an error after which reading can resume.
	skipsLongValues bool
	// text, packed and floats are scratch space.
	text, packed []byte
	floats       []float32
	// lookahead backs source.prefix while that is a part of an embedding.
	lookahead []byte
	// names interns field names across documents.
	names map[string]string
}

var decoderPool = sync.Pool{New: func() any { return &decoder{names: map[string]string{}} }}

// decode runs read on the only value in input. Empty input counts as {}, unless input.isRequired.
func decode[T any](input Input, read func(*decoder, *T) error) (*T, error) {
	d := decoderPool.Get().(*decoder)
	defer d.release()
	d.chargeFunc, d.chargedBytes, d.fatalError, d.skipsLongValues = input.Charge, 0, nil, false
	d.corrections = input.Corrections
	d.source.reset(d, input.Reader)
	d.resetTokenizer()

	result := new(T)
	if d.tokens.PeekKind() != 0 {
		if err := read(d, result); err != nil {
			return nil, err
		}
	}
	end := d.getInputOffset()
	_, err := d.tokens.ReadToken()
	switch {
	case errors.Is(err, io.EOF) && end == 0 && input.isRequired:
		return nil, apierror.New(apierror.InvalidArgument, "the body is empty, expected a JSON object")
	case errors.Is(err, io.EOF):
		return result, nil
	case end == 0 || d.fatalError != nil:
		return nil, d.abort(err)
	default:
		return nil, apierror.New(apierror.InvalidArgument, "unexpected data after the JSON value that ends at byte offset %d", end)
	}
}

func (d *decoder) resetTokenizer() {
	// The tokenizer's own duplicate check would keep every key of a skipped object.
	// Its check of UTF-8 would refuse the escape of an unpaired surrogate, which a stored payload may have.
	d.tokens.Reset(&d.source, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
}

func (d *decoder) release() {
	if d.source.peakBufferedBytes <= maxPooledValueBytes {
		d.source, d.chargeFunc, d.corrections = source{}, nil, nil
		decoderPool.Put(d)
	}
}

// abort records an error that ends the document, and returns the first such error.
func (d *decoder) abort(err error) error {
	if d.fatalError == nil {
		d.fatalError = d.convertError(err)
	}
	return d.fatalError
}

// getInputOffset returns the offset in the document of the end of the last token.
func (d *decoder) getInputOffset() int64 { return d.tokens.InputOffset() + d.source.discardedBytes }

func (d *decoder) convertError(err error) error {
	if syntaxError, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		err = fmt.Errorf("invalid JSON in %s at byte offset %d: %w",
			formatPath(syntaxError.JSONPointer), syntaxError.ByteOffset+d.source.discardedBytes, syntaxError.Err)
	}
	return apierror.From(err, apierror.InvalidArgument)
}

func (d *decoder) charge(size int) error {
	if d.chargeFunc == nil {
		return nil
	}
	d.chargedBytes += size
	if d.chargedBytes > record.MaxDecodedRequestBytes {
		return d.abort(apierror.NewTooLarge("the decoded request exceeds the limit of %d bytes at %s: send fewer values",
			record.MaxDecodedRequestBytes, formatPath(d.tokens.StackPointer())))
	}
	if err := d.chargeFunc(int64(size)); err != nil {
		return d.abort(err)
	}
	return nil
}

// newError returns an error about the value that was read last. The message
// starts with the value's path.
func (d *decoder) newError(format string, arguments ...any) *apierror.Error {
	return apierror.New(apierror.InvalidArgument, "%s%s", formatPath(d.tokens.StackPointer()), fmt.Sprintf(format, arguments...))
}

// formatPath turns /operations/3/id into operations[3].id.
func formatPath(pointer jsontext.Pointer) string {
	var path strings.Builder
	for token := range pointer.Tokens() {
		switch {
		case path.Len() > 2*maxQuotedBytes:
			return path.String() + "..."
		case token != "" && strings.Trim(token, "0123456789") == "":
			path.WriteString("[" + truncateText(token) + "]")
		case path.Len() > 0:
			path.WriteString("." + truncateText(token))
		default:
			path.WriteString(truncateText(token))
		}
	}
	if path.Len() == 0 {
		return "the document"
	}
	return path.String()
}

func truncateText[Text ~string | ~[]byte](text Text) string {
	if len(text) <= maxQuotedBytes {
		return string(text)
	}
	return strings.ToValidUTF8(string(text[:maxQuotedBytes]), "") + "..."
}

// newSyntaxError locates err in the value of length bytes that was read last.
func (d *decoder) newSyntaxError(length int, err error) error {
	offset := d.tokens.InputOffset() - int64(length)
	if syntaxError, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		err = syntaxError.Err
	}
	return d.convertError(&jsontext.SyntacticError{JSONPointer: d.tokens.StackPointer(), ByteOffset: offset, Err: err})
}

// readValueBytes returns the next value, which is valid until the next read.
func (d *decoder) readValueBytes() ([]byte, error) {
	text, err := d.readShallowValue()
	switch {
	case err == nil:
		return text, nil
	case errors.Is(err, errLongValue):
		return nil, d.skipLongValue()
	case errors.Is(err, errDeepValue):
		err = d.newError(" has nesting depth %d or more, above the limit of %d", record.MaxJSONDepth+1, record.MaxJSONDepth)
		return nil, cmp.Or(d.skipValue(), err)
	default:
		return nil, d.abort(err)
	}
}

// readValueText is readValueBytes for a value that must be UTF-8.
func (d *decoder) readValueText() ([]byte, error) {
	text, err := d.readValueBytes()
	if err != nil {
		return nil, err
	}
	if !utf8.Valid(text) {
		if err = d.newSyntaxError(len(text), errInvalidUTF8); !d.skipsLongValues {
			err = d.abort(err)
		}
		return nil, err
	}
	return text, nil
}

func (d *decoder) skipToken() error {
	if kind := d.tokens.PeekKind(); kind == '"' || kind == '0' {
		_, _ = d.readValueBytes() // A long value is skipped, and any other error is d.fatalError.
		return d.fatalError
	}
	if _, err := d.tokens.ReadToken(); err != nil {
		return d.abort(err)
	}
	return nil
}

// skipTo discards tokens until every value nested below depth has ended.
func (d *decoder) skipTo(depth int) error {
	// The tokenizer keeps the current name of each open object. That name is the token before a nested
	// container. outerStackBytes holds the value of source.stackBytes outside each open container.
	var outerStackBytes []int64
	var previousTokenBytes int64
	for d.fatalError == nil && d.tokens.StackDepth() > depth {
		if d.skipsLongValues && d.tokens.StackDepth() == maxTokenizerDepth {
			d.skipDeepMember()
			outerStackBytes = nil
			continue
		}
		startOffset, startDepth := d.tokens.InputOffset(), d.tokens.StackDepth()
		if err := d.skipToken(); err != nil {
			return err
		}
		if last := len(outerStackBytes) - 1; d.tokens.StackDepth() > startDepth {
			outerStackBytes = append(outerStackBytes, d.source.stackBytes)
			d.source.stackBytes += stackLevelBytes
			if parentKind, _ := d.tokens.StackIndex(startDepth); parentKind == '{' {
				d.source.stackBytes += previousTokenBytes
			}
		} else if d.tokens.StackDepth() < startDepth && last >= 0 {
			outerStackBytes, d.source.stackBytes = outerStackBytes[:last], outerStackBytes[last]
		}
		previousTokenBytes = d.tokens.InputOffset() - startOffset
	}
	return d.fatalError
}

// skipNull consumes the next value if it is null.
func (d *decoder) skipNull() (bool, error) {
	if d.tokens.PeekKind() != 'n' {
		return false, nil
	}
	return true, d.skipToken()
}

// rejectValue consumes the first token of a value that has the wrong type.
func (d *decoder) rejectValue(expected string) error {
	var actual string
	var err error
	switch d.tokens.PeekKind() {
	case '{':
		actual, err = "an object", d.skipToken()
	case '[':
		actual, err = "an array", d.skipToken()
	default:
		var value []byte
		value, err = d.readValueText()
		actual = truncateText(value)
	}
	if err != nil {
		return err
	}
	return d.newError(" is %s, expected %s", actual, expected)
}

// readRaw returns the text of the next value, which must be of kind. The text
// is valid until the next read.
func (d *decoder) readRaw(kind jsontext.Kind, expected string) ([]byte, error) {
	if d.tokens.PeekKind() != kind {
		return nil, d.rejectValue(expected)
	}
	return d.readValueText()
}

// readText returns the next string, unescaped. It is valid until the next read.
func (d *decoder) readText() ([]byte, error) {
	quoted, err := d.readRaw('"', "a string")
	if err != nil {
		return nil, err
	}
	if bytes.IndexByte(quoted, '\\') < 0 {
		return quoted[1 : len(quoted)-1], nil
	}
	if d.text, err = jsontext.AppendUnquote(d.text[:0], quoted); err != nil {
		// The escape of an unpaired surrogate is well-formed JSON, so reading can resume.
		return nil, d.newSyntaxError(len(quoted), err)
	}
	return d.text, nil
}

// readContainer calls readElement for each element of an array ('[') or each
// member of an object ('{').
func (d *decoder) readContainer(kind jsontext.Kind, readElement func() error) error {
	expected, end := "an object", jsontext.Kind('}')
	if kind == '[' {
		expected, end = "an array", ']'
	}
	if d.tokens.PeekKind() != kind {
		return d.rejectValue(expected)
	}
	if err := d.skipToken(); err != nil {
		return err
	}
	for {
		// Kind 0 is a syntax error, which skipToken reports.
		if next := d.tokens.PeekKind(); next == end || next == 0 {
			return d.skipToken()
		}
		if err := readElement(); err != nil {
			return err
		}
	}
}

// readArray reads an array of at most limit elements.
func (d *decoder) readArray(limit int, readElement func() error) error {
	count := 0
	return d.readContainer('[', func() error {
		if count++; count > limit {
			return apierror.New(apierror.InvalidArgument, "%s has more than the limit of %d elements", d.getArrayPath(), limit)
		}
		return readElement()
	})
}

// getArrayPath returns the path of the array that is being read.
func (d *decoder) getArrayPath() string {
	pointer := d.tokens.StackPointer()
	for range max(0, strings.Count(string(pointer), "/")-d.tokens.StackDepth()+1) {
		pointer = pointer.Parent()
	}
	return formatPath(pointer)
}

// readKey reads a key that must be in keys and not yet in the bit set seen.
func (d *decoder) readKey(keys []string, seen *uint) (string, error) {
	name, err := d.readText()
	if err != nil {
		return "", err
	}
	index := slices.IndexFunc(keys, func(key string) bool { return key == string(name) })
	switch {
	case index < 0 && len(keys) == 0:
		return "", d.newError(" is an unknown key, expected no keys")
	case index < 0:
		return "", d.newError(" is an unknown key, expected one of: %s", strings.Join(keys, ", "))
	case *seen&(1<<index) != 0:
		return "", d.newError(" is a duplicate key")
	}
	*seen |= 1 << index
	return keys[index], nil
}

// readObject reads an object with distinct keys from keys.
func (d *decoder) readObject(keys []string, readValue func(key string) error) error {
	var seen uint
	return d.readContainer('{', func() error {
		key, err := d.readKey(keys, &seen)
		if err != nil {
			return err
		}
		return readValue(key)
	})
}

// readOptions is readObject for an object in which null equals an absent key.
func (d *decoder) readOptions(keys []string, readValue func(key string) error) error {
	return d.readObject(keys, func(key string) error {
		if isNull, err := d.skipNull(); isNull {
			return err
		}
		return readValue(key)
	})
}

func (d *decoder) skipValue() error {
	if d.fatalError != nil {
		return d.fatalError
	}
	depth := d.tokens.StackDepth()
	if err := d.skipToken(); err != nil {
		return err
	}
	return d.skipTo(depth)
}
