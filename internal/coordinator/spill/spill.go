// Package spill holds the records of a large response on disk, from when they are
// read and validated until they are sent.
package spill

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/crc32"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/memory"
)

const (
	// DefaultLimitBytes is room for five of the largest responses.
	DefaultLimitBytes = 512 << 20
	// LoadBytes bounds the memory that loading and encoding one record takes.
	LoadBytes  = 512 << 10
	retryDelay = 100 * time.Millisecond
	// collectionCheckBytes of records are stored or loaded between two checks of the heap.
	collectionCheckBytes = 128 << 10
)

// Area is the disk space of a node's files. It is safe for concurrent use.
type Area struct {
	FS vfs.FS
	// Path names each file from its creation until it is unlinked, directly
	// afterwards. A crash therefore leaves at most one empty file.
	Path string
	// Budget bounds the bytes in all files.
	Budget     *memory.Budget
	IsDiskFull func() bool

	pathMutex sync.Mutex
}

func (a *Area) createFile() (vfs.File, error) {
	if a.IsDiskFull() {
		return nil, errors.New("the disk is full")
	}
	a.pathMutex.Lock()
	defer a.pathMutex.Unlock()
	file, err := a.FS.Create(a.Path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := a.FS.Remove(a.Path); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

type extent struct {
	offset   int64
	size     int
	checksum uint32
}

// Reader reads one record again, and returns nil if it is absent. ctx is that of NewFile.
type Reader func(ctx context.Context) (*lagboundv1.Record, error)

// source describes a record whose encoding had checksum.
type source struct {
	read     Reader
	checksum [sha256.Size]byte
}

// File holds the records of one response. It touches the disk only from the first
// Store on, and is not safe for concurrent use.
type File struct {
	ctx  context.Context
	area *Area
	file vfs.File
	size int64
	// extents locates the record of each placeholder.
	extents map[*lagboundv1.Record]extent
	// sources has the placeholders of Defer.
	sources map[*lagboundv1.Record]source
	// storeError is the first failure of Store, which every later call returns.
	storeError error
	// uncheckedBytes counts the records since the last check of the heap.
	uncheckedBytes int
}

type contextKey struct{}

// NewFile returns an empty file, and a context that offers it to the service.
func (a *Area) NewFile(ctx context.Context) (context.Context, *File) {
	file := &File{ctx: ctx, area: a}
	return context.WithValue(ctx, contextKey{}, file), file
}

// GetFile returns the file of the request, or nil if its response must be in memory.
func GetFile(ctx context.Context) *File {
	file, _ := ctx.Value(contextKey{}).(*File)
	return file
}

// Store writes record, and returns an empty placeholder for it. The error is
// Overloaded or Unavailable.
func (f *File) Store(record *lagboundv1.Record) (*lagboundv1.Record, error) {
	if f.storeError != nil {
		return nil, f.storeError
	}
	location, err := f.appendRecord(record)
	switch {
	case errors.Is(err, memory.ErrExhausted):
		f.storeError = apierror.NewOverloaded(retryDelay,
			"the response does not fit in memory, and other responses use the %d bytes of disk space for that", f.area.Budget.Limit())
	case err != nil:
		f.storeError = apierror.New(apierror.Unavailable,
			"the response does not fit in memory, and cannot be held on disk: %v", err)
	default:
		placeholder := &lagboundv1.Record{}
		f.extents[placeholder] = location
		return placeholder, nil
	}
	return nil, f.storeError
}

func (f *File) appendRecord(record *lagboundv1.Record) (extent, error) {
	encoded, err := proto.Marshal(record)
	if err != nil {
		return extent{}, err
	}
	f.limitGarbage(len(encoded))
	if f.file == nil {
		if f.file, err = f.area.createFile(); err != nil {
			return extent{}, err
		}
		f.extents = map[*lagboundv1.Record]extent{}
	}
	if err := f.area.Budget.TryReserve(int64(len(encoded))); err != nil {
		return extent{}, err
	}
	location := extent{offset: f.size, size: len(encoded), checksum: crc32.ChecksumIEEE(encoded)}
	f.size += int64(len(encoded))
	_, err = f.file.WriteAt(encoded, location.offset)
	return location, err
}

// Defer is Store for a full disk: it keeps only a checksum of record, and Load gets the record from read.
// Load fails if the record has changed meanwhile, because the response was validated with this version.
func (f *File) Defer(record *lagboundv1.Record, read Reader) (*lagboundv1.Record, error) {
	checksum, err := f.computeChecksum(record)
	if err != nil {
		return nil, err
	}
	if f.sources == nil {
		f.sources = map[*lagboundv1.Record]source{}
	}
	placeholder := &lagboundv1.Record{}
	f.sources[placeholder] = source{read, checksum}
	return placeholder, nil
}

func (f *File) computeChecksum(record *lagboundv1.Record) ([sha256.Size]byte, error) {
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(record)
	f.limitGarbage(len(encoded))
	return sha256.Sum256(encoded), err
}

// limitGarbage is called for each record of size bytes. Its copies become garbage
// without any reservation, which is what otherwise waits for a collector that is behind.
func (f *File) limitGarbage(size int) {
	if f.uncheckedBytes += size; f.uncheckedBytes >= collectionCheckBytes {
		f.uncheckedBytes = 0
		memory.CollectExcessGarbage()
	}
}

// IsEmpty reports whether the file has no record.
func (f *File) IsEmpty() bool { return len(f.extents)+len(f.sources) == 0 }

// Load returns the record of a placeholder, with the placeholder's distance and score. It
// returns any other record unchanged.
func (f *File) Load(placeholder *lagboundv1.Record) (record *lagboundv1.Record, err error) {
	if location, isStored := f.extents[placeholder]; isStored {
		record, err = f.readExtent(location)
	} else if deferred, isDeferred := f.sources[placeholder]; isDeferred {
		record, err = f.readSource(deferred)
	} else {
		return placeholder, nil
	}
	if err == nil {
		record.Distance, record.Score = placeholder.Distance, placeholder.Score
	}
	return record, err
}

func (f *File) readExtent(location extent) (*lagboundv1.Record, error) {
	f.limitGarbage(location.size)
	encoded, record := make([]byte, location.size), &lagboundv1.Record{}
	if _, err := f.file.ReadAt(encoded, location.offset); err != nil {
		return nil, fmt.Errorf("read the spilled record at offset %d: %w", location.offset, err)
	}
	if crc32.ChecksumIEEE(encoded) != location.checksum {
		return nil, fmt.Errorf("the spilled record at offset %d has a wrong checksum", location.offset)
	}
	return record, proto.Unmarshal(encoded, record)
}

func (f *File) readSource(deferred source) (*lagboundv1.Record, error) {
	record, err := deferred.read(f.ctx)
	if err != nil {
		return nil, err
	}
	if checksum, err := f.computeChecksum(record); err != nil || checksum != deferred.checksum {
		return nil, errors.Join(errors.New("a record changed while its response was sent"), err)
	}
	return record, nil
}

// Close frees the file's disk space.
func (f *File) Close() error {
	if f.file == nil {
		return nil
	}
	defer f.area.Budget.Release(f.size)
	return f.file.Close()
}
