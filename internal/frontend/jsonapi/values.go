package jsonapi

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"strconv"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/fieldtype"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
)

// Heap sizes of decoded parts, rounded up, without the bytes of their strings.
const (
	stringHeapBytes    = 48
	elementHeapBytes   = 24
	valueHeapBytes     = 96
	mapHeapBytes       = 272
	mapEntryHeapBytes  = 64
	operationHeapBytes = 160
	conditionHeapBytes = 160
)

const maxInternedNameCount = 2 * record.MaxFieldCount

func (d *decoder) readString() (string, error) {
	text, err := d.readText()
	if err != nil {
		return "", err
	}
	return string(text), d.charge(stringHeapBytes + len(text))
}

func (d *decoder) readBool() (bool, error) {
	kind := d.tokens.PeekKind()
	if kind != 't' && kind != 'f' {
		return false, d.rejectValue("true or false")
	}
	return kind == 't', d.skipToken()
}

func (d *decoder) readNumber() (*lagboundv1.Value, error) {
	text, err := d.readRaw('0', "a number")
	if err != nil {
		return nil, err
	}
	value := fieldtype.NewJSONNumber(text)
	return value, d.charge(len(value.GetJsonNumber()))
}

func readUnsigned[T uint32 | uint64](d *decoder) (T, error) {
	text, err := d.readRaw('0', "an integer")
	if err != nil {
		return 0, err
	}
	value, err := strconv.ParseUint(string(text), 10, 64)
	if err != nil || value > uint64(^T(0)) {
		return 0, d.newError(" is %s, expected an integer that is not negative and at most %d", truncateText(text), ^T(0))
	}
	return T(value), nil
}

func readOptionalUnsigned[T uint32 | uint64](d *decoder) (*T, error) {
	value, err := readUnsigned[T](d)
	return &value, err
}

func (d *decoder) readOptionalFloat64() (*float64, error) {
	text, err := d.readRaw('0', "a number")
	if err != nil {
		return nil, err
	}
	value, err := strconv.ParseFloat(string(text), 64)
	if err != nil {
		return nil, d.newError(" is %s, outside the float64 range", truncateText(text))
	}
	return &value, nil
}

// readValue reads a scalar. It does not know the schema: every string is a keyword, and a number is
// an int64 if it can be. The field's type converts them.
func (d *decoder) readValue() (*lagboundv1.Value, error) {
	if err := d.charge(valueHeapBytes); err != nil {
		return nil, err
	}
	switch d.tokens.PeekKind() {
	case '"':
		keyword, err := d.readString()
		return fieldtype.NewKeyword(keyword), err
	case '0':
		return d.readNumber()
	case 't', 'f':
		value, err := d.readBool()
		return fieldtype.NewBool(value), err
	default:
		return nil, d.rejectValue("a string, a number, true or false")
	}
}

// readKeywordList reads an array of strings.
func (d *decoder) readKeywordList() (*lagboundv1.Value, error) {
	if err := d.charge(2 * valueHeapBytes); err != nil {
		return nil, err
	}
	keywords := make([]string, 0, record.MaxListLength)
	err := d.readArray(record.MaxListLength, func() error {
		text, err := d.readText()
		if err != nil {
			return err
		}
		keywords = append(keywords, string(text))
		return d.charge(elementHeapBytes + len(text))
	})
	list := &lagboundv1.KeywordList{Keywords: append([]string(nil), keywords...)}
	return &lagboundv1.Value{Kind: &lagboundv1.Value_KeywordList{KeywordList: list}}, err
}

// readFieldMap reads an object whose keys are field names.
func readFieldMap[V any](d *decoder, readValue func(*decoder) (V, error)) (map[string]V, error) {
	return readNamedValues(d, func(string) (V, error) { return readValue(d) })
}

// readNamedValues is readFieldMap for values whose form depends on their name.
func readNamedValues[V any](d *decoder, readValue func(name string) (V, error)) (map[string]V, error) {
	entries, fieldCount := map[string]V{}, 0
	if err := d.charge(mapHeapBytes); err != nil {
		return nil, err
	}
	return entries, d.readContainer('{', func() error {
		name, err := d.readFieldName()
		if err != nil {
			return err
		}
		if _, exists := entries[name]; exists {
			return d.newError(" is a duplicate key")
		}
		if !lagboundv1.IsReservedKey(name) {
			fieldCount++
		}
		if fieldCount > record.MaxFieldCount {
			return d.newError(" exceeds the limit of %d fields", record.MaxFieldCount)
		}
		entries[name], err = readValue(name)
		return err
	})
}

func (d *decoder) readFieldName() (string, error) {
	text, err := d.readText()
	if err != nil {
		return "", err
	}
	if name, exists := d.names[string(text)]; exists {
		return name, d.charge(mapEntryHeapBytes)
	}
	name := string(text)
	if len(name) <= maxQuotedBytes {
		if len(d.names) == maxInternedNameCount {
			clear(d.names)
		}
		d.names[name] = name
	}
	return name, d.charge(mapEntryHeapBytes + len(name))
}

// readEmbedding splits the text of the whole array, which is faster than reading a token for each number.
func (d *decoder) readEmbedding() ([]float32, error) {
	if d.tokens.PeekKind() == '{' {
		return d.readPackedEmbedding()
	}
	if values, isRead, err := d.readUntokenizedEmbedding(); isRead {
		return values, err
	}
	text, err := d.readRaw('[', "an array of numbers")
	if err != nil {
		return nil, err
	}
	var length int
	if d.floats, length = vector.AppendJSONArray(d.floats[:0], text); length == 0 {
		return nil, d.newEmbeddingError(bytes.TrimSpace(text[1 : len(text)-1]))
	}
	values, heapBytes := d.copyEmbedding(text)
	return values, d.charge(heapBytes)
}

// copyEmbedding returns a copy of d.floats, which were parsed from text, and the heap size of it and its correction.
func (d *decoder) copyEmbedding(text []byte) (values []float32, heapBytes int) {
	values = slices.Clone(d.floats)
	if d.corrections != nil {
		if vector.AddDecimals(d.corrections, values, text); d.corrections.Find(values) != nil {
			return values, 8*len(values) + embeddingHeapBytes
		}
	}
	return values, 4 * len(values)
}

// newEmbeddingError describes the elements of a valid JSON array, of which only d.floats could be parsed.
func (d *decoder) newEmbeddingError(elements []byte) error {
	if len(elements) == 0 {
		return d.newError(" is an empty array, expected 1 to %d numbers", record.MaxDimensions)
	}
	if len(d.floats) == record.MaxDimensions {
		dimensions := 1 + bytes.Count(elements, []byte(","))
		return d.newError(" has %d dimensions, above the limit of %d dimensions", dimensions, record.MaxDimensions)
	}
	number := bytes.TrimSpace(bytes.SplitN(elements, []byte(","), len(d.floats)+2)[len(d.floats)])
	if _, err := strconv.ParseFloat(string(number), 32); errors.Is(err, strconv.ErrRange) {
		return d.newError("[%d] is %s, outside the float32 range of ±%g",
			len(d.floats), truncateText(number), float32(math.MaxFloat32))
	}
	return d.newError("[%d] is %s, expected a number", len(d.floats), truncateText(number))
}

// readPayload returns the text of the next value unchanged.
func (d *decoder) readPayload() (string, error) {
	text, err := d.readValueText()
	if err != nil {
		return "", err
	}
	if len(text) > record.MaxPayloadBytes {
		return "", apierror.NewTooLarge("%s is %d bytes, above the limit of %d",
			formatPath(d.tokens.StackPointer()), len(text), record.MaxPayloadBytes)
	}
	return string(text), d.charge(len(text))
}
