package rowformat

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/vector"
)

// maxExactFloat is the magnitude from which a float64 may be a rounded integer.
const maxExactFloat = 1 << 53

// cell is one value that is not null.
type cell struct {
	text string
	// isJSON says that text is a JSON literal, such as a number, instead of a string's content.
	isJSON bool
}

// rowBuilder converts the cells of one row to an operation, and keeps the first error.
type rowBuilder struct {
	operation *lagboundv1.Operation
	// payload is the unterminated object of the payload columns.
	payload         []byte
	listSeparator   string
	clearsEmbedding bool
	// hasNullEmbedding removes the default embedding in a put that has a named one, as in the API.
	hasNullEmbedding bool
	// missingColumns are those whose cells are empty or null.
	missingColumns []column
	corrections    vector.Corrections
	err            error
}

func newRowBuilder(options *ReadOptions) rowBuilder {
	operation := &lagboundv1.Operation{Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Fields: client.Fields{}}
	if options.Mode != Replace {
		operation.Op, operation.Upsert = lagboundv1.OperationKind_OPERATION_KIND_PATCH, options.Mode != Patch
	}
	return rowBuilder{operation: operation, listSeparator: options.ListSeparator, clearsEmbedding: options.ClearsEmbeddings}
}

func (b *rowBuilder) setError(err error) {
	if b.err == nil {
		b.err = err
	}
}

func (b *rowBuilder) setCell(destination column, value cell) {
	if destination.role == ignoredRole {
		return
	}
	if !utf8.ValidString(value.text) {
		b.setError(fmt.Errorf("%s is %.64q, which is not valid UTF-8: save the file as UTF-8", destination.name, value.text))
		return
	}
	var err error
	switch destination.role {
	case idRole:
		b.operation.Id, err = parseKeyword(value)
	case keywordRole:
		var keyword string
		if keyword, err = parseKeyword(value); err == nil {
			b.operation.Fields[destination.name], err = destination.fieldType.ParseText(keyword)
		}
	case scalarRole:
		b.operation.Fields[destination.name], err = destination.fieldType.ParseText(value.text)
	case listRole:
		var keywords []string
		keywords, err = parseListCell(value, b.listSeparator)
		b.operation.Fields[destination.name] = client.KeywordList(keywords...)
	case int64Role:
		var number int64
		number, err = parseInt64(value.text)
		b.operation.Fields[destination.name] = client.Int64(number)
	case sourceVersionRole:
		b.operation.SourceVersion, err = parseSourceVersion(value.text)
	case embeddingRole:
		var values []float32
		if values, err = parseEmbedding(value.text); err == nil {
			numbers, _ := cutBrackets(strings.TrimSpace(value.text))
			vector.AddDecimals(&b.corrections, values, numbers)
		}
		b.setEmbedding(destination, values)
	case payloadRole:
		b.operation.Payload = value.text
	case payloadMemberRole:
		b.appendPayloadMember(destination.name, value)
	}
	if err != nil {
		b.setError(fmt.Errorf("%s%w", destination.name, err))
	}
}

// setJSON sets destination to value, which is valid JSON without outer white space.
func (b *rowBuilder) setJSON(destination column, value string) {
	switch {
	case value == jsonNull && destination.role == sourceVersionRole:
		b.setError(fmt.Errorf("%s is null, expected at least 1: omit the key to write the row unconditionally", destination.name))
	case value == jsonNull:
		b.clearCell(destination)
	case destination.role == payloadRole || destination.role == payloadMemberRole:
		b.setCell(destination, cell{text: value, isJSON: true})
	default:
		if decoded, err := decodeJSONCell(value); err != nil {
			b.setError(fmt.Errorf("%s%w", destination.name, err))
		} else {
			b.setCell(destination, decoded)
		}
	}
}

// setMissing takes an empty cell, or a null of a database or of Parquet.
func (b *rowBuilder) setMissing(destination column) {
	b.missingColumns = append(b.missingColumns, destination)
}

// clearCell makes the operation remove the stored value of destination.
func (b *rowBuilder) clearCell(destination column) {
	// A put clears what it omits, apart from embeddings.
	if b.operation.Op == lagboundv1.OperationKind_OPERATION_KIND_PUT && !destination.isNamedEmbedding() {
		b.hasNullEmbedding = b.hasNullEmbedding || destination.role == embeddingRole
		return
	}
	switch destination.role {
	case keywordRole, listRole, int64Role, scalarRole:
		b.operation.Fields[destination.name] = client.Null()
	case embeddingRole:
		b.setEmbedding(destination, nil)
	case payloadRole:
		b.operation.ClearPayload = true
	case payloadMemberRole:
		b.appendPayloadMember(destination.name, cell{text: jsonNull, isJSON: true})
	}
}

func (b *rowBuilder) appendPayloadMember(key string, value cell) {
	b.payload = append(appendQuoted(append(b.payload, ','), key), ':')
	if value.isJSON {
		b.payload = append(b.payload, value.text...)
	} else {
		b.payload = appendQuoted(b.payload, value.text)
	}
}

func (b *rowBuilder) buildRow(position int64) Row {
	// A source version stands for the whole row. A value kept from an older one would depend on the order of the rows.
	if b.operation.SourceVersion != nil {
		for _, destination := range b.missingColumns {
			b.clearCell(destination)
		}
	}
	if len(b.payload) > 0 {
		b.operation.Payload = "{" + string(b.payload[1:]) + "}"
	}
	hasNamed := b.operation.CarriesNamedEmbedding()
	if len(b.operation.Embedding) == 0 && (hasNamed && b.hasNullEmbedding || !hasNamed && b.clearsEmbedding) {
		b.operation.ClearEmbedding = true
	}
	return Row{Position: position, Operation: b.operation, Corrections: b.corrections, Err: b.err}
}

func appendQuoted(buffer []byte, text string) []byte {
	buffer, _ = jsontext.AppendQuote(buffer, text) // The only error is invalid UTF-8, which callers exclude.
	return buffer
}

// The errors of the parse functions continue a sentence that starts with the column's name.

// trimJSON validates text, and removes its outer white space. setCell reports invalid UTF-8.
func trimJSON(text string) (string, error) {
	if !jsontext.Value(text).IsValid(jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)) {
		return "", fmt.Errorf(" is %.64q, expected valid JSON in a column of the JSON type", text)
	}
	return strings.TrimSpace(text), nil
}

// decodeJSONCell unquotes the valid JSON in value if it is a string.
func decodeJSONCell(value string) (cell, error) {
	if value[0] != '"' {
		return cell{text: value, isJSON: true}, nil
	}
	text, err := jsontext.AppendUnquote(nil, value)
	if err != nil {
		return cell{}, fmt.Errorf(" is %.64q, which is not valid UTF-8: save the file as UTF-8", value)
	}
	return cell{text: string(text)}, nil
}

// parseKeyword accepts a string, or an integer as its decimal text.
func parseKeyword(value cell) (string, error) {
	if !value.isJSON {
		return value.text, nil
	}
	number, err := parseInt64(value.text)
	if err != nil {
		return "", fmt.Errorf(" is %.64s, expected a string or an int64", value.text)
	}
	return strconv.FormatInt(number, 10), nil
}

// parseInt64 accepts a decimal integer. It allows the suffix .0, which pandas adds
// in a column with missing values, but not .00 or .000, which suggest a price in
// major units or a thousands separator.
func parseInt64(text string) (int64, error) {
	digits, isFloat := strings.CutSuffix(text, ".0")
	number, err := strconv.ParseInt(digits, 10, 64)
	switch {
	case errors.Is(err, strconv.ErrRange):
		return 0, fmt.Errorf(" is %.64q, outside the int64 range", text)
	case err != nil && strings.ContainsAny(text, ".,"):
		return 0,
			fmt.Errorf(
				" is %.64q, expected an int64: an integer without a fraction, an exponent or separators, "+
					"such as 1999 minor units for 19.99", text)
	case err != nil:
		return 0, fmt.Errorf(" is %.64q, expected an int64: decimal digits with an optional sign", text)
	case isFloat && (number >= maxExactFloat || number <= -maxExactFloat):
		return 0, fmt.Errorf(" is %.64q, a floating-point number too large to be exact, expected an int64", text)
	}
	return number, nil
}

// cutBrackets removes a pair of brackets of any kind that encloses text.
func cutBrackets(text string) (content string, found bool) {
	if last := len(text) - 1; last > 0 {
		if kind := strings.IndexByte("[({", text[0]); kind >= 0 && text[last] == "])}"[kind] {
			return text[1:last], true
		}
	}
	return text, false
}

// parseEmbedding accepts numbers that commas or white space separate, in optional
// brackets: the forms of JSON, NumPy, Python tuples and SQL arrays.
func parseEmbedding(text string) ([]float32, error) {
	var scratch [vector.MaxDimensions]float32
	if values, length := vector.AppendJSONArray(scratch[:0], []byte(text)); length > 0 && length == len(text) {
		return slices.Clone(values), nil
	}
	text, _ = cutBrackets(strings.TrimSpace(text))
	if strings.TrimSpace(text) == "" {
		return nil, errors.New(" has no numbers, expected a vector, or a null for no embedding")
	}
	elements := strings.FieldsSeq(text)
	commaCount := strings.Count(text, ",")
	if commaCount > 0 {
		elements = strings.SplitSeq(text, ",")
	}
	embedding := make([]float32, 0, commaCount+1)
	for element := range elements {
		element = strings.TrimSpace(element)
		value, err := strconv.ParseFloat(element, 32)
		if err != nil {
			return nil, fmt.Errorf("[%d] is %.64q, expected a float32 with a decimal point, as in [0.1, -0.2]",
				len(embedding), element)
		}
		embedding = append(embedding, float32(value))
	}
	return embedding, nil
}
