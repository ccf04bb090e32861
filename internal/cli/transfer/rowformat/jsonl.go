package rowformat

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
)

const (
	maxCachedKeyCount = 256
	maxCachedKeyBytes = 256
	jsonNull          = "null"
	// absentKey, beside a fields object, lists the keys that a table would have with an empty cell.
	absentKey = "$absent"
)

var pagePrefix = []byte(`{"records":[`)

// jsonMember is a member of a row's object, or of the fields object in it.
type jsonMember struct {
	key, value string
	// numbers, unless nil, are the elements of value.
	numbers []float32
}

type jsonLinesReader struct {
	options  ReadOptions
	splitter jsonSplitter
	// lineNumber is the first line of the current row.
	lineNumber int64
	hasRow     bool
	tokens     jsontext.Decoder
	arrays     arrayCutter
	members    []jsonMember
	// pageRecords holds the unread records of the current line.
	pageRecords []jsontext.Value
	// columns caches resolved keys, and filled holds the current row's.
	columns map[string]column
	filled  []column
	// absentColumns caches the elements of absentKey. It has ignoredRole for those that no column matches.
	absentColumns map[string]column
	// ignoredKeys are those of the current row, and checkedKeys the last ones that passed checkIgnoredColumns.
	ignoredKeys, checkedKeys []string
}

// NewJSONLinesReader reads one object from each line. Fields are members of that
// object, or of its member "fields". A response of a query or search gives one row
// for each of its records.
func NewJSONLinesReader(input io.Reader, options ReadOptions) Reader {
	return &jsonLinesReader{
		options: options, splitter: newJSONSplitter(input), columns: map[string]column{}, absentColumns: map[string]column{},
	}
}

func (r *jsonLinesReader) ReadRow() (Row, error) {
	for len(r.pageRecords) == 0 {
		untrimmed, err := r.splitter.readLine()
		if err != nil {
			return Row{}, err
		}
		r.lineNumber = r.splitter.lineNumber
		line := bytes.TrimSpace(untrimmed)
		if len(line) == 0 {
			continue
		}
		if !r.hasRow && (line[0] == '[' || string(line) == "{") {
			return Row{}, fmt.Errorf("line %d starts a JSON array or an indented object, "+
				"expected one object on each line: convert an array with jq -c '.[]', or objects with jq -c '.'", r.lineNumber)
		}
		if !r.hasRow && bytes.IndexByte(line, 0) >= 0 {
			return Row{}, newBinaryError(r.lineNumber)
		}
		r.hasRow = true
		row, isPage := r.decodeObject(line)
		if row.Err != nil {
			if joined, err := r.splitter.joinLines(untrimmed); err != nil {
				return Row{}, err
			} else if joined != nil {
				row, isPage = r.decodeObject(bytes.TrimSpace(joined))
			}
		}
		if row.Err == nil {
			if err := r.splitter.checkTopLevel(r.lineNumber); err != nil {
				return Row{}, err
			}
		}
		if !isPage {
			return row, nil
		}
	}
	row := r.decodeRow(r.pageRecords[0])
	r.pageRecords = r.pageRecords[1:]
	return row, nil
}

// decodeObject returns a row, or sets pageRecords.
func (r *jsonLinesReader) decodeObject(object []byte) (row Row, isPage bool) {
	if r.pageRecords, isPage = decodePage(object); !isPage {
		row = r.decodeRow(object)
	}
	return row, isPage
}

// decodePage returns the records of line if it is the response of a query or search.
func decodePage(line []byte) (records []jsontext.Value, isPage bool) {
	if !bytes.HasPrefix(line, pagePrefix) {
		return nil, false
	}
	var page struct {
		Records       []jsontext.Value `json:"records"`
		MissingShards []uint64         `json:"missing_shards"`
	}
	// decodeLine checks the text of each record.
	err := json.Unmarshal(line, &page, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	if err != nil || page.MissingShards == nil {
		return nil, false
	}
	return page.Records, true
}

func (r *jsonLinesReader) decodeRow(object []byte) Row {
	builder := newRowBuilder(&r.options)
	builder.setError(r.decodeLine(object, &builder))
	return builder.buildRow(r.lineNumber)
}

func newBinaryError(lineNumber int64) error {
	return fmt.Errorf("line %d has NUL bytes, expected uncompressed text in UTF-8, or in UTF-16 with a byte order mark",
		lineNumber)
}

func (r *jsonLinesReader) decodeLine(line []byte, builder *rowBuilder) error {
	r.filled, r.ignoredKeys = r.filled[:0], r.ignoredKeys[:0]
	isNested, err := r.readMembers(r.arrays.cutArrays(line))
	if err != nil || len(r.arrays.pending) > 0 {
		r.arrays.pending = nil
		if isNested, err = r.readMembers(line); err != nil {
			return err
		}
	}
	var absentKeys string
	for _, member := range r.members {
		if isNested && member.key == absentKey {
			absentKeys = member.value
			continue
		}
		if isNested {
			if isResult, err := r.isResultKey(member.key); err != nil {
				return err
			} else if isResult {
				continue
			}
		}
		if isNested && member.key == sourceVersionName {
			member.key = getSourceVersionColumn(r.options.Schema)
		}
		// A put clears what it omits, apart from embeddings.
		if member.value == jsonNull && r.options.Mode == Replace && !strings.HasPrefix(normalizeName(member.key), "embedding") &&
			!isSourceVersionColumn(r.options.Schema, member.key) {
			continue
		}
		if err := r.setMember(member, builder); err != nil {
			return err
		}
	}
	if err := r.setAbsent(absentKeys, builder); err != nil {
		return err
	}
	if !slices.Equal(r.ignoredKeys, r.checkedKeys) {
		if err := r.options.checkIgnoredColumns(r.ignoredKeys); err != nil {
			return err
		}
		r.checkedKeys = slices.Clone(r.ignoredKeys)
	}
	return nil
}

// setAbsent takes the value of absentKey, or "". It skips the keys that the row has, or that this import cannot write.
func (r *jsonLinesReader) setAbsent(encodedKeys string, builder *rowBuilder) error {
	if encodedKeys == "" || findName(r.options.IgnoredColumns, absentKey) >= 0 {
		return nil
	}
	var keys []string
	if err := json.Unmarshal([]byte(encodedKeys), &keys); err != nil {
		return fmt.Errorf("key %q is %.64q, expected an array of keys", absentKey, encodedKeys)
	}
	for _, key := range keys {
		destination, isCached := r.absentColumns[key]
		if !isCached {
			var err error
			if destination, err = r.options.resolveColumn(key); errors.Is(err, ErrUnconfirmedSchema) {
				return err
			}
			if len(r.absentColumns) < maxCachedKeyCount && len(key) <= maxCachedKeyBytes {
				r.absentColumns[key] = destination
			}
		}
		if destination.role != ignoredRole && !slices.Contains(r.filled, destination) {
			builder.setMissing(destination)
		}
	}
	return nil
}

// isResultKey reports whether key, beside a fields object, is one that the API's records have and a write cannot set.
func (r *jsonLinesReader) isResultKey(key string) (bool, error) {
	if key != "version" && key != "distance" && key != "score" || findName(r.options.PayloadColumns, key) >= 0 {
		return false, nil
	}
	// Each record of the API has a version.
	hasVersion := slices.ContainsFunc(r.members, func(member jsonMember) bool {
		return member.key == "version" && integerPattern.MatchString(member.value)
	})
	isField := slices.ContainsFunc(r.options.Schema.Fields, func(field record.Field) bool { return normalizeName(field.Name) == key })
	if isField && !hasVersion && findName(r.options.IgnoredColumns, key) < 0 {
		return false, fmt.Errorf("key %q is beside fields, so it may be the field or the %[1]s of a result: "+
			"move it into fields, or remove it", key)
	}
	return true, nil
}

// readMembers sets r.members, and reports whether line has a fields object.
func (r *jsonLinesReader) readMembers(line []byte) (isNested bool, err error) {
	r.members = r.members[:0]
	// Payloads may have duplicate keys. setCell reports invalid UTF-8 with its column.
	r.tokens.Reset(bytes.NewBuffer(line), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	if isNested, err = r.readObject(line, ""); err != nil {
		return false, fmt.Errorf("invalid JSON: %s", strings.TrimPrefix(err.Error(), "jsontext: "))
	}
	if end := r.tokens.InputOffset(); int(end) < len(line) {
		return false, fmt.Errorf("text %.32q follows the object, expected one object on each line, ended by LF or CRLF", line[end:])
	}
	return isNested, nil
}

// readObject appends an object's members, and reports whether it has a fields object.
func (r *jsonLinesReader) readObject(line []byte, keyPrefix string) (isNested bool, err error) {
	if token, err := r.tokens.ReadToken(); err != nil {
		return false, err
	} else if token.Kind() != '{' {
		return false, fmt.Errorf("the line starts with %.32q, expected an object", token.String())
	}
	for r.tokens.PeekKind() != '}' {
		token, err := r.tokens.ReadToken()
		if err != nil {
			return false, err
		}
		key, keyEnd := keyPrefix+token.String(), r.tokens.InputOffset()
		if key == "fields" && r.tokens.PeekKind() == '{' {
			if _, err := r.readObject(line, fieldPrefix); err != nil {
				return false, err
			}
			isNested = true
			continue
		}
		if r.isEmbeddingsKey(key) && r.tokens.PeekKind() == '{' {
			if _, err := r.readObject(line, embeddingPrefix); err != nil {
				return false, err
			}
			continue
		}
		value, err := r.tokens.ReadValue()
		if err != nil {
			return false, err
		}
		var numbers []float32
		if key == "payload" {
			if payload, isEscaped := unescapePayload(line, keyEnd, r.tokens.InputOffset()); isEscaped {
				value = jsontext.Value(payload)
			}
		} else if array, isCut := r.arrays.takeArray(r.tokens.InputOffset()); isCut {
			value, numbers = array.text, array.values
		}
		// A null object names no field or embedding.
		if value.Kind() != 'n' || key != "fields" && !r.isEmbeddingsKey(key) {
			r.members = append(r.members, jsonMember{key, string(value), numbers})
		}
	}
	_, err = r.tokens.ReadToken()
	return isNested, err
}

// isEmbeddingsKey reports whether key holds the named embeddings. A record of the API has its fields under another key.
func (r *jsonLinesReader) isEmbeddingsKey(key string) bool {
	if key != "embeddings" || findName(r.options.PayloadColumns, key) >= 0 {
		return false
	}
	_, isField := r.options.Schema.FindField(key)
	return !isField || r.tokens.PeekKind() == '{'
}

func (r *jsonLinesReader) setMember(member jsonMember, builder *rowBuilder) (err error) {
	destination, isCached := r.columns[member.key]
	if !isCached {
		if destination, err = r.options.resolveColumn(member.key); err != nil {
			return err
		}
		if len(r.columns) < maxCachedKeyCount && len(member.key) <= maxCachedKeyBytes {
			r.columns[member.key] = destination
		}
	}
	isAlias := func(other jsonMember) bool { return differByFieldPrefix(other.key, member.key) }
	if destination.role == ignoredRole && slices.ContainsFunc(r.members, isAlias) {
		if destination, err = r.options.resolveColumnWith(findName, member.key); err != nil {
			return err
		}
	}
	if destination.role == ignoredRole {
		r.ignoredKeys = append(r.ignoredKeys, member.key)
		return nil
	}
	if slices.Contains(r.filled, destination) {
		return fmt.Errorf("key %q repeats %s, expected it once", member.key, destination.name)
	}
	r.filled = append(r.filled, destination)
	if destination.role == embeddingRole && member.numbers != nil {
		vector.AddDecimals(&builder.corrections, member.numbers, member.value)
		builder.setEmbedding(destination, member.numbers)
	} else {
		builder.setJSON(destination, member.value)
	}
	return nil
}

type jsonLinesWriter struct {
	output io.Writer
	schema *record.Schema
	buffer []byte
}

// NewJSONLinesWriter writes records in the form of the HTTP API, without buffering across calls.
func NewJSONLinesWriter(output io.Writer, schema *record.Schema) Writer {
	return &jsonLinesWriter{output: output, schema: schema}
}

func (w *jsonLinesWriter) WriteRecords(records []*lagboundv1.Record) error {
	w.buffer = w.buffer[:0]
	for _, source := range records {
		if payload, isEscaped := EscapePayload(source.GetPayload()); isEscaped {
			source = proto.CloneOf(source)
			source.Payload = payload
		}
		if w.buffer = jsonapi.AppendRecord(w.buffer, source); source.GetSourceVersion() != 0 {
			w.buffer = append(w.appendAbsent(w.buffer[:len(w.buffer)-1], source), '}')
		}
		w.buffer = append(w.buffer, '\n')
	}
	_, err := w.output.Write(w.buffer)
	return err
}

// appendAbsent adds the member absentKey, if source lacks any value.
// An import keeps what a row omits, so the record would otherwise have older values under the row's source version.
func (w *jsonLinesWriter) appendAbsent(buffer []byte, source *lagboundv1.Record) []byte {
	var keys []string
	for _, field := range w.schema.Fields {
		if field.ID != sourceVersionField && source.GetFields()[field.Name] == nil {
			keys = append(keys, fieldPrefix+field.Name)
		}
	}
	for embedding := range w.schema.AllEmbeddings {
		switch {
		case len(source.GetEmbeddingValues(embedding.Name)) > 0:
		case embedding.Name == record.DefaultEmbeddingName:
			keys = append(keys, "embedding")
		default:
			keys = append(keys, embeddingPrefix+embedding.Name)
		}
	}
	if source.GetPayload() == "" {
		keys = append(keys, "payload")
	}
	if len(keys) == 0 {
		return buffer
	}
	encoded, _ := json.Marshal(keys) // The only error is invalid UTF-8, which no name has.
	return append(append(buffer, `,"`+absentKey+`":`...), encoded...)
}

func (*jsonLinesWriter) Close() error { return nil }
