package jsonapi

import (
	"bufio"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/lagbound/lagbound/internal/base/record"
)

const (
	// maxTokenizerDepth is a constant of the tokenizer, which opens no further container.
	maxTokenizerDepth = 10_000
	// operationDepth counts a batch, its array of operations, and one operation.
	operationDepth  = 3
	valueStartBytes = `[{"-0123456789tfn`
)

var literalsByFirstByte = map[byte]string{'t': "true", 'f': "false", 'n': "null"}

// errDeepValue interrupts the tokenizer, which is then still before the value.
var errDeepValue = errors.New("the value exceeds record.MaxJSONDepth")

// readShallowValue is the tokenizer's ReadValue, which recurses for each level. No budget covers the
// goroutine's stack, so the depth is checked first: here for buffered text, and in source.Read for the rest.
func (d *decoder) readShallowValue() ([]byte, error) {
	s, kind := &d.source, d.tokens.PeekKind()
	isContainer := kind == '[' || kind == '{'
	if isContainer {
		s.depthScanner = record.JSONDepthScanner{}
		if s.depthScanner.ScanChunk(d.tokens.UnreadBuffer()) > record.MaxJSONDepth {
			return nil, errDeepValue
		}
	}
	s.isInterruptible, s.limitsDepth = d.skipsLongValues, isContainer
	text, err := d.tokens.ReadValue()
	if _, isSyntaxError := errors.AsType[*jsontext.SyntacticError](err); isSyntaxError {
		// The error's path has slices of the buffer from before reads moved it. A repeat finds the text buffered.
		text, err = d.tokens.ReadValue()
	}
	s.isInterruptible, s.limitsDepth = false, false
	return text, err
}

// skipDeepMember discards the rest of an operation's member, in which a container at maxTokenizerDepth has just opened.
// The tokenizer cannot drop its stack, so it restarts on a short document that leads to the same operation.
// Any error is d.fatalError.
func (d *decoder) skipDeepMember() {
	var openers []byte
	for depth := operationDepth + 1; depth < maxTokenizerDepth; depth++ {
		kind, _ := d.tokens.StackIndex(depth)
		openers = append(openers, byte(kind))
	}
	_, operationCount := d.tokens.StackIndex(operationDepth - 1)
	operationStart := `{"":null`
	if kind, _ := d.tokens.StackIndex(operationDepth); kind == '[' {
		operationStart = `[null`
	}
	replacement := `{"operations":[` + strings.Repeat("0,", int(operationCount)-1) + operationStart

	s := &d.source
	lastKind, _ := d.tokens.StackIndex(maxTokenizerDepth)
	s.prefix = slices.Concat([]byte{byte(lastKind)}, d.tokens.UnreadBuffer(), s.prefix)
	s.discardedBytes, s.deliveredBytes, s.stackBytes = d.getInputOffset()-1, 0, 0
	err := s.replaceRest(nil, func(r *bufio.Reader) (int64, error) { return d.skipContainers(r, openers) }, replacement)
	d.resetTokenizer()
	for err == nil && d.tokens.InputOffset() < int64(len(replacement)) {
		_, err = d.tokens.ReadToken()
	}
	if err != nil {
		_ = d.abort(err)
	}
}

// skipContainers validates the text from the start of a value to the end of the containers
// in openers, and returns its length. It holds one byte for each open container.
func (d *decoder) skipContainers(reader *bufio.Reader, openers []byte) (length int64, err error) {
	chargedCapacity := cap(openers)
	for expected := valueStartBytes; len(openers) > 0; length++ {
		character, err := reader.ReadByte()
		if err != nil {
			return 0, err
		} else if strings.IndexByte(whitespace, character) >= 0 {
			continue
		}
		isInObject := openers[len(openers)-1] == '{'
		if strings.IndexByte(expected, character) < 0 || character == ']' && isInObject || character == '}' && !isInObject {
			return 0, fmt.Errorf("invalid JSON: a deeply nested value has the unexpected character %q", character)
		}
		var restLength int64
		switch {
		case character == '[':
			openers, expected = append(openers, character), valueStartBytes+"]"
		case character == '{':
			openers, expected = append(openers, character), `"}`
		case character == ']' || character == '}':
			openers, expected = openers[:len(openers)-1], ",]}"
		case character == ',' && isInObject:
			expected = `"`
		case character == ',' || character == ':':
			expected = valueStartBytes
		case expected[0] == '"': // A key.
			restLength, err = skipStringContent(reader)
			expected = ":"
		default:
			restLength, err = skipScalar(reader, character)
			expected = ",]}"
		}
		if growth := cap(openers) - chargedCapacity; growth > 0 {
			chargedCapacity, err = cap(openers), d.charge(2*growth) // The array and its predecessor.
		}
		if err != nil {
			return 0, err
		}
		length += restLength
	}
	return length, nil
}

// skipScalar validates the scalar whose first byte was just read, and returns the length of its rest.
func skipScalar(reader *bufio.Reader, first byte) (int64, error) {
	if first == '"' {
		return skipStringContent(reader)
	}
	if literal, isLiteral := literalsByFirstByte[first]; isLiteral {
		suffix := literal[1:]
		if actual, err := reader.Peek(len(suffix)); err != nil {
			return 0, err
		} else if string(actual) != suffix {
			return 0, errors.New("invalid JSON: a literal is malformed")
		}
		length, err := reader.Discard(len(suffix))
		return int64(length), err
	}
	_ = reader.UnreadByte() // It follows a ReadByte.
	length, err := skipNumber(reader)
	return length - 1, err
}
