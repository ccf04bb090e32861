package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/safefile"
)

// Storage holds the objects of one backup. It is safe for concurrent use.
type Storage interface {
	// WriteObject replaces an object atomically and durably. It may modify data.
	WriteObject(ctx context.Context, name string, data []byte) error
	// CreateObject is WriteObject, but returns an error that matches fs.ErrExist if the object exists.
	// After an internal retry, that object may be the one that this call has created.
	CreateObject(ctx context.Context, name string, data []byte) error
	// CheckExclusiveCreate returns an error if CreateObject could replace another caller's object.
	CheckExclusiveCreate(ctx context.Context) error
	// ReadObject returns an error that matches fs.ErrNotExist for a missing object.
	ReadObject(ctx context.Context, name string) ([]byte, error)
	// DiscardObject makes one attempt to remove an object that is no longer needed.
	DiscardObject(ctx context.Context, name string)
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

// writeTemporaryFile returns a path that no simultaneous backup uses.
func (s directoryStorage) writeTemporaryFile(name string, data []byte) (string, error) {
	if err := safefile.CreateDirectory(s.fs, s.directory); err != nil {
		return "", err
	}
	path := s.fs.PathJoin(s.directory, name+"."+rand.Text())
	return path, safefile.Replace(s.fs, path, "backup", func(writer io.Writer) error {
		_, err := writer.Write(data)
		return err
	})
}

func (s directoryStorage) WriteObject(_ context.Context, name string, data []byte) error {
	temporaryPath, err := s.writeTemporaryFile(name, data)
	if err != nil {
		return err
	}
	if err := s.fs.Rename(temporaryPath, s.fs.PathJoin(s.directory, name)); err != nil {
		return errors.Join(err, s.fs.Remove(temporaryPath))
	}
	return safefile.SyncDirectory(s.fs, s.directory)
}

func (directoryStorage) CheckExclusiveCreate(context.Context) error { return nil }

func (s directoryStorage) CreateObject(_ context.Context, name string, data []byte) error {
	temporaryPath, err := s.writeTemporaryFile(name, data)
	if err != nil {
		return err
	}
	path := s.fs.PathJoin(s.directory, name)
	err = s.fs.Link(temporaryPath, path)
	if err != nil && !errors.Is(err, fs.ErrExist) {
		err = renameExclusively(temporaryPath, path)
	}
	_ = s.fs.Remove(temporaryPath) // Nothing reads a file that remains.
	if err != nil {
		return err
	}
	return safefile.SyncDirectory(s.fs, s.directory)
}

// renameExclusively is for file systems without hard links, such as exFAT. A crash may leave newPath empty.
func renameExclusively(oldPath, newPath string) error {
	file, err := os.OpenFile(newPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), os.Rename(oldPath, newPath))
}

func (s directoryStorage) DiscardObject(_ context.Context, name string) {
	_ = s.fs.Remove(s.fs.PathJoin(s.directory, name))
}

func (s directoryStorage) ReadObject(_ context.Context, name string) ([]byte, error) {
	file, err := s.fs.Open(s.fs.PathJoin(s.directory, name))
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(io.LimitReader(file, maxObjectBytes))
	return data, errors.Join(err, file.Close())
}
