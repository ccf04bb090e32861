package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/safefile"
)

// Storage holds the objects of one backup. It is safe for concurrent use.
type Storage interface {
	// WriteObject replaces an object atomically and durably. It may modify data.
	WriteObject(ctx context.Context, name string, data []byte) error
	// ReadObject returns an error that matches fs.ErrNotExist for a missing object.
	ReadObject(ctx context.Context, name string) ([]byte, error)
	// String returns the location.
	String() string
}

// OpenStorage returns the storage at location: s3://BUCKET/PREFIX or a directory.
func OpenStorage(location string, config S3Config) (Storage, error) {
	if path, isS3 := strings.CutPrefix(location, "s3://"); isS3 {
		return newS3Storage(path, config)
	}
	if location == "" || strings.Contains(location, "://") {
		return nil, fmt.Errorf("location is %q, expected a directory or s3://BUCKET/PREFIX", location)
	}
	return directoryStorage{fs: vfs.Default, directory: location}, nil
}

type directoryStorage struct {
	fs        vfs.FS
	directory string
}

func (s directoryStorage) String() string { return s.directory }

func (s directoryStorage) WriteObject(_ context.Context, name string, data []byte) error {
	if err := safefile.CreateDirectory(s.fs, s.directory); err != nil {
		return err
	}
	return safefile.Replace(s.fs, s.fs.PathJoin(s.directory, name), "backup", func(writer io.Writer) error {
		_, err := writer.Write(data)
		return err
	})
}

func (s directoryStorage) ReadObject(_ context.Context, name string) ([]byte, error) {
	file, err := s.fs.Open(s.fs.PathJoin(s.directory, name))
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(io.LimitReader(file, maxObjectBytes))
	return data, errors.Join(err, file.Close())
}
