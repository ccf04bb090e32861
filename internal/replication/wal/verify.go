package wal

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"

	"github.com/lagbound/lagbound/internal/base/concurrent"
)

// VerifySegments returns ErrCorrupt if a durable frame is damaged, as the next Open would. It does not delay writes.
func (l *Log) VerifySegments(ctx context.Context) error {
	syncedEnd := l.syncedEnd.Load()
	lastNumber, lastSize := uint32(syncedEnd>>32), int64(uint32(syncedEnd))
	for _, listed := range l.listSegments() {
		var err error
		if listed.number < lastNumber {
			err = l.verifySegment(ctx, listed.number, listed.size, true)
		} else if listed.number == lastNumber {
			err = l.verifySegment(ctx, listed.number, lastSize, false)
		}
		// A rotation may have removed the file meanwhile.
		if err != nil && slices.Contains(l.listSegments(), listed) {
			return fmt.Errorf("verify the Raft log in %s: %w", l.config.Directory, err)
		}
	}
	return ctx.Err()
}

func (l *Log) listSegments() []*segment {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.segments)
}

// verifySegment reads the first size bytes of a segment. Unless it isClosed, the writer may be replacing its sync marker.
func (l *Log) verifySegment(ctx context.Context, number uint32, size int64, isClosed bool) error {
	file, err := l.config.FS.Open(l.getPath(formatSegmentName(number)))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: segment %d is missing", ErrCorrupt, number)
	} else if err != nil {
		return err
	}
	defer file.Close()
	marker, err := (&segment{number: number, file: file}).readHeader()
	if err != nil {
		return err
	}
	offset := int64(segmentHeaderBytes)
	if marker != nil {
		if offset = int64(firstFrameOffset); isClosed && !isValidHeader(marker) {
			return fmt.Errorf("%w: segment %d has an invalid sync marker", ErrCorrupt, number)
		}
	}
	var yielder concurrent.Yielder
	source := bufio.NewReaderSize(io.NewSectionReader(file, offset, size-offset), scanBufferBytes)
	for offset < size && ctx.Err() == nil {
		frameBytes, err := skipFrame(source)
		if errors.Is(err, errInvalidFrame) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return fmt.Errorf("%w: offset %d of segment %d: %w", ErrCorrupt, offset, number, errInvalidFrame)
		} else if err != nil {
			return err
		}
		offset += frameBytes
		yielder.YieldAtLowestPriority()
	}
	return nil
}

// skipFrame checks the next frame of source within its buffer, however large the frame is, and returns its size.
func skipFrame(source *bufio.Reader) (int64, error) {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(source, header[:]); err != nil {
		return 0, err
	}
	if !isValidHeader(header[:]) {
		return 0, errInvalidFrame
	}
	size, checksum := int(binary.LittleEndian.Uint32(header[16:])), uint32(0)
	for remaining := size; remaining > 0; {
		chunk, err := source.Peek(min(remaining, source.Size()))
		if err != nil {
			return 0, err
		}
		checksum, remaining = crc32.Update(checksum, castagnoli, chunk), remaining-len(chunk)
		_, _ = source.Discard(len(chunk)) // It cannot fail for buffered bytes.
	}
	if checksum != binary.LittleEndian.Uint32(header[20:]) {
		return 0, errInvalidFrame
	}
	return int64(frameHeaderBytes + size), nil
}
