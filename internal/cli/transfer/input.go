package transfer

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/lagbound/lagbound/internal/cli/transfer/rowformat"
)

// Input is the source of an import.
type Input struct {
	rows rowformat.Reader
	// identity changes when a regular file is modified. It is empty for a stream.
	identity string
	// getFraction returns the share of the input that was read after rowCount rows, or 0 if it is unknown.
	getFraction   func(rowCount int64) float64
	mergesPayload bool
	// closer is nil unless the Input has opened files.
	closer io.Closer
	// parts is empty unless the source is a directory.
	parts    []partFile
	isStream bool
	// needsFinalLineBreak says that the source also ends if its producer fails.
	needsFinalLineBreak bool
}

type countingReader struct {
	io.Reader
	byteCount int64
}

func (r *countingReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	r.byteCount += int64(count)
	return count, err
}

// OpenInput reads the header of source, which stays open after Close. A Parquet
// stream is first copied to a temporary file, because its index is at the end.
func OpenInput(source io.Reader, format rowformat.Format, options rowformat.ReadOptions) (*Input, error) {
	input := &Input{getFraction: func(int64) float64 { return 0 }, mergesPayload: options.MergesPayload()}
	counter := &countingReader{Reader: source}
	var size int64
	file, isFile := source.(*os.File)
	if isFile {
		info, err := file.Stat()
		if err != nil {
			return nil, err
		}
		if isFile = info.Mode().IsRegular(); isFile {
			size = info.Size()
			input.identity = describeFile(info)
			input.getFraction = func(int64) float64 { return float64(counter.byteCount) / float64(max(size, 1)) }
		}
	}
	input.isStream, input.needsFinalLineBreak = !isFile, !isFile && !options.IsComplete
	var err error
	switch {
	case format == rowformat.JSONLines:
		input.rows = rowformat.NewJSONLinesReader(counter, options)
	case format == rowformat.CSV:
		input.rows, err = rowformat.NewCSVReader(counter, options)
	case isFile:
		if err = checkNotInTable(file.Name()); err == nil {
			err = input.openParquet(file, size, options)
		}
	default:
		err = input.spoolParquet(source, options)
	}
	if err != nil {
		return nil, errors.Join(err, input.Close())
	}
	return input, nil
}

func describeFile(info os.FileInfo) string {
	return fmt.Sprintf("%d bytes, modified at %s", info.Size(), info.ModTime().UTC().Format("2006-01-02T15:04:05.999999999Z"))
}

func (i *Input) spoolParquet(source io.Reader, options rowformat.ReadOptions) error {
	spool, err := os.CreateTemp("", "lagbound-import-")
	if err != nil {
		return err
	}
	i.closer = spool
	// An unlinked file disappears however the process ends.
	if err := os.Remove(spool.Name()); err != nil {
		return err
	}
	size, err := io.Copy(spool, source)
	if err != nil {
		return err
	}
	return i.openParquet(spool, size, options)
}

func (i *Input) openParquet(file io.ReaderAt, size int64, options rowformat.ReadOptions) error {
	reader, err := rowformat.NewParquetReader(file, size, options)
	if err != nil {
		return err
	}
	i.rows = reader
	i.getFraction = func(rowCount int64) float64 { return float64(rowCount) / float64(max(reader.GetRowCount(), 1)) }
	return nil
}

// Close closes the files that the Input has opened.
func (i *Input) Close() error {
	if i.closer == nil {
		return nil
	}
	return i.closer.Close()
}
