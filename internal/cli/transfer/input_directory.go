package transfer

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/lagbound/lagbound/internal/cli/transfer/rowformat"
)

// partFile is one Parquet file of a directory.
type partFile struct {
	// name is the slash-separated path below the directory.
	name string
	// The part has the rows after rowOffset, up to lastPosition.
	rowOffset, lastPosition int64
}

// directoryReader reads the parts in order, with one open at a time, and numbers their rows consecutively.
type directoryReader struct {
	directory string
	options   rowformat.ReadOptions
	parts     []partFile
	partIndex int
	// rows is nil between parts.
	rows *rowformat.ParquetReader
	// file is atomic because Close may interrupt ReadRow.
	file atomic.Pointer[os.File]
}

// OpenParquetDirectory checks the columns of every Parquet file below directory.
func OpenParquetDirectory(directory string, options rowformat.ReadOptions) (*Input, error) {
	if err := checkNotInTable(directory); err != nil {
		return nil, err
	}
	names, err := listPartNames(directory)
	if err != nil {
		return nil, err
	}
	reader, digest := &directoryReader{directory: directory, options: options}, sha256.New()
	var totalRowCount int64
	for _, name := range names {
		rows, info, err := reader.openPart(name)
		if err := errors.Join(err, reader.Close()); err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		reader.parts = append(reader.parts, partFile{name, totalRowCount, totalRowCount + rows.GetRowCount()})
		totalRowCount += rows.GetRowCount()
		digest.Write(fmt.Appendf(nil, "%q %s\n", name, describeFile(info)))
	}
	return &Input{
		rows: reader, closer: reader, parts: reader.parts, mergesPayload: options.MergesPayload(),
		identity:    fmt.Sprintf("%d files whose names, sizes and times have the digest %x", len(names), digest.Sum(nil)[:8]),
		getFraction: func(rowCount int64) float64 { return float64(rowCount) / float64(max(totalRowCount, 1)) },
	}, nil
}

// listPartNames returns the data files in lexical order. Like Spark, it skips names such as _SUCCESS and .part-0.crc.
func listPartNames(directory string) (names []string, err error) {
	err = fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || name == "." {
			return err
		}
		base := entry.Name()
		isHidden := base[0] == '.' || base[0] == '_' && !strings.Contains(base, "=")
		switch {
		case isHidden && entry.IsDir():
			return cmp.Or(checkHiddenDirectory(directory, name), fs.SkipDir)
		case entry.IsDir():
			return checkNotTableRoot(filepath.Join(directory, name))
		case !isHidden:
			names = append(names, name)
		}
		return nil
	})
	if err == nil && len(names) == 0 {
		return nil, errors.New("the directory has no data files, expected at least one Parquet file")
	}
	return names, err
}

func splitDirectoryNames(name string) []string { return strings.Split(path.Dir(name), "/") }

// checkHiddenDirectory fails if hiddenName ends with a part of a partition's value, as in skill=C#/.NET.
func checkHiddenDirectory(directory, hiddenName string) error {
	if !strings.Contains(path.Dir(hiddenName), "=") {
		return nil
	}
	// A hidden directory need not be readable.
	return fs.WalkDir(os.DirFS(directory), hiddenName, func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && hasSplitPartition(directory, name) {
			return fmt.Errorf("%s may be a hidden directory, or a value whose slash fastparquet did not escape: "+
				"move it away, or write the files with pyarrow", hiddenName)
		}
		return nil
	})
}

func hasSplitPartition(directory, name string) bool {
	file, err := os.Open(filepath.Join(directory, name))
	if err != nil {
		return false
	}
	defer file.Close()
	info, err := file.Stat()
	return err == nil && rowformat.HasSplitPartition(file, info.Size(), splitDirectoryNames(name))
}

// openPart leaves the file open until Close, also after an error.
func (r *directoryReader) openPart(name string) (*rowformat.ParquetReader, fs.FileInfo, error) {
	partPath := filepath.Join(r.directory, name)
	info, err := os.Stat(partPath)
	if err != nil {
		return nil, nil, err
	}
	if !info.Mode().IsRegular() {
		return nil, nil, fmt.Errorf("the file mode is %s, expected a regular file", info.Mode())
	}
	file, err := os.Open(partPath)
	if err != nil {
		return nil, nil, err
	}
	r.file.Store(file)
	rows, err := rowformat.NewParquetReader(file, info.Size(), r.options, splitDirectoryNames(name)...)
	return rows, info, err
}

func (r *directoryReader) ReadRow() (rowformat.Row, error) {
	for ; r.partIndex < len(r.parts); r.partIndex++ {
		part := r.parts[r.partIndex]
		row, err := r.readPartRow(part)
		if err == nil {
			return row, nil
		}
		if !errors.Is(err, io.EOF) {
			return rowformat.Row{}, fmt.Errorf("%s: %w", part.name, err)
		}
		r.rows = nil
		if err := r.Close(); err != nil {
			return rowformat.Row{}, err
		}
	}
	return rowformat.Row{}, io.EOF
}

func (r *directoryReader) readPartRow(part partFile) (rowformat.Row, error) {
	if r.rows == nil {
		rows, _, err := r.openPart(part.name)
		if err != nil {
			// The cause is not wrapped: a truncated file's may match io.EOF.
			return rowformat.Row{}, errors.New("the file changed during the import: " + err.Error())
		}
		if expected := part.lastPosition - part.rowOffset; rows.GetRowCount() != expected {
			return rowformat.Row{}, fmt.Errorf("the file changed during the import from %d to %d rows",
				expected, rows.GetRowCount())
		}
		r.rows = rows
	}
	row, err := r.rows.ReadRow()
	row.Position += part.rowOffset
	return row, err
}

// Close closes the open part, if there is one.
func (r *directoryReader) Close() error {
	if file := r.file.Swap(nil); file != nil {
		return file.Close()
	}
	return nil
}

// LocateRow converts a row's position in the input called inputName to a file and a position in that file.
func (i *Input) LocateRow(inputName string, position int64) (string, int64) {
	index, _ := slices.BinarySearchFunc(i.parts, position, func(part partFile, position int64) int {
		return cmp.Compare(part.lastPosition, position)
	})
	if index == len(i.parts) {
		return inputName, position
	}
	return filepath.Join(inputName, i.parts[index].name), position - i.parts[index].rowOffset
}
