// Package rowformat reads and writes records as the rows of JSON Lines, CSV and
// Parquet files.
package rowformat

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
)

// Format names a file format.
type Format string

// The supported formats.
const (
	JSONLines Format = "jsonl"
	CSV       Format = "csv"
	Parquet   Format = "parquet"
)

// maxRowBytes bounds the text of one row. No valid record comes near it.
const maxRowBytes = 4 << 20

// FindFormat returns the format that the extension of path denotes.
func FindFormat(path string) (Format, error) {
	switch extension := filepath.Ext(path); strings.ToLower(extension) {
	case ".jsonl", ".ndjson", ".json":
		return JSONLines, nil
	case ".csv", ".tsv":
		return CSV, nil
	case ".parquet", ".pq":
		return Parquet, nil
	default:
		return "", fmt.Errorf("the extension of %s is %q, expected .jsonl, .csv, .tsv or .parquet", path, extension)
	}
}

// GetPositionUnit returns what Row.Position counts.
func (f Format) GetPositionUnit() string {
	if f == Parquet {
		return "row"
	}
	return "line"
}

// Row is one row of a file.
type Row struct {
	// Position is the row's first line, or its number in a Parquet file, from 1.
	Position int64
	// Operation is a put or patch whose values have the schema's types. It is valid only if Err is nil.
	Operation *lagboundv1.Operation
	// Corrections are those of the embeddings in Operation, to which they are not applied.
	Corrections vector.Corrections
	// Err says why this row cannot be decoded. Later rows are still readable.
	Err error
	// LacksLineBreak says that only the end of the input ends this CSV row, so it may be a prefix of another.
	LacksLineBreak bool
}

// Reader reads rows in file order.
type Reader interface {
	// ReadRow returns io.EOF after the last row. Any other error is final too.
	ReadRow() (Row, error)
}

// Writer writes records.
type Writer interface {
	WriteRecords(records []*lagboundv1.Record) error
	// Close completes the file, and leaves the destination open.
	Close() error
}

// ReadOptions says how columns map to records.
type ReadOptions struct {
	Schema *record.Schema
	// ConfirmSchema is nil if Schema is current. Otherwise it returns an error unless Schema has every declared field.
	ConfirmSchema func() error
	Mode          Mode
	// ClearsEmbeddings lets a row without an embedding remove the stored one. It requires the mode Replace.
	ClearsEmbeddings bool
	// IgnoredColumns are dropped.
	IgnoredColumns []string
	// PayloadColumns become the members of a JSON object that is the payload.
	PayloadColumns []string
	// TextPartitions names the partitions of a Parquet directory whose values are text, even 77.0 or nan.
	TextPartitions []string
	// NumberPartitions names the partitions whose integers are plain numbers, and no durations.
	NumberPartitions []string
	// ListSeparator is the separator argument of ParseKeywordList.
	ListSeparator string
	// HasSameColumns says that every header in a CSV input has the columns of the first.
	HasSameColumns bool
	// IsComplete says that a stream does not end inside a row.
	IsComplete  bool
	Dialect     Dialect
	Apostrophes Apostrophes
}

// decodeText converts input to UTF-8 as its byte order mark says, if it has one.
func decodeText(input io.Reader) io.Reader {
	return transform.NewReader(input, unicode.BOMOverride(transform.Nop))
}
