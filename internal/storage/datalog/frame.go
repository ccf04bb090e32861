package datalog

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/safefile"
)

const (
	// A frame starts with three big-endian uint32: the checksum of the rest, the
	// size of the frame, and the index at which its metadata starts.
	frameHeaderBytes = 12
	// A frame ends with a big-endian uint64, the XOR of its epoch and the address of
	// its end, except in epoch 0.
	frameTrailerBytes = 8
	scanBufferBytes   = 256 << 10
)

// Frame is the unit of appending: values, which are read individually, followed
// by metadata, which is read by ScanFrames.
type Frame struct {
	Position Position
	// Data is the whole frame. A writer appends the values, calls StartMetadata,
	// and appends the metadata.
	Data []byte
	// stream is set by StartFrame.
	stream Stream
	// lastShared is the result of AddSharedBlob with the highest offset.
	lastShared Pointer
	// trailerBytes is set by ScanFrames.
	trailerBytes int
}

// GetLocation returns the location of Data[start:], which must not exceed
// MaxLocationBytes.
func (f *Frame) GetLocation(start int) Location {
	address := uint64(GetSlot(f.Position.Segment))<<offsetBits | (f.Position.Offset + uint64(start))
	return Location(address<<sizeBits | uint64(len(f.Data)-start))
}

// GetPointer returns a pointer to Data[start:].
func (f *Frame) GetPointer(start int) Pointer { return f.newPointer(start, f.Data[start:], false) }

func (f *Frame) newPointer(start int, value []byte, isPacked bool) Pointer {
	offset := f.Position.Offset + uint64(start)
	return Pointer{
		GetSlot(f.Position.Segment), uint32(offset),
		uint32(len(f.Data) - start), ComputeChecksum(offset, value), isPacked,
	}
}

// AppendBlob appends value, packed if possible, and returns a pointer to it.
func (f *Frame) AppendBlob(value []byte) Pointer {
	start := len(f.Data)
	data, isPacked := appendPacked(f.Data, value)
	if !isPacked {
		data = append(data, value...)
	}
	f.Data = data
	return f.newPointer(start, value, isPacked)
}

// Contains reports whether location is in the frame.
func (f *Frame) Contains(location Location) bool {
	return location.GetSlot() == GetSlot(f.Position.Segment) &&
		uint64(location.GetOffset())-f.Position.Offset < uint64(len(f.Data))
}

// GetValue returns the bytes at a location in the frame.
func (f *Frame) GetValue(location Location) []byte {
	return f.Data[uint64(location.GetOffset())-f.Position.Offset:][:location.GetSize()]
}

// StartMetadata ends the frame's values.
func (f *Frame) StartMetadata() { binary.BigEndian.PutUint32(f.Data[8:], uint32(len(f.Data))) }

// GetMetadata returns the bytes appended after StartMetadata.
func (f *Frame) GetMetadata() []byte {
	return f.Data[binary.BigEndian.Uint32(f.Data[8:]) : len(f.Data)-f.trailerBytes]
}

func appendTrailer(buffer []byte, epoch uint64, end Position) []byte {
	return binary.BigEndian.AppendUint64(buffer, epoch^end.GetAddress())
}

func (f *Frame) computeChecksum() uint32 {
	return ComputeChecksum(f.Position.GetAddress(), f.Data[4:])
}

func (f *Frame) writeHeader() {
	binary.BigEndian.PutUint32(f.Data[4:], uint32(len(f.Data)))
	binary.BigEndian.PutUint32(f.Data, f.computeChecksum())
}

// read reads the frame at f.Position, in a segment of segmentBytes.
func (f *Frame) read(reader io.Reader, segmentBytes uint64) error {
	f.Data = append(f.Data[:0], make([]byte, frameHeaderBytes)...)
	if _, err := io.ReadFull(reader, f.Data); err != nil {
		return err
	}
	size, metadataStart := int(binary.BigEndian.Uint32(f.Data[4:])), int(binary.BigEndian.Uint32(f.Data[8:]))
	if metadataStart < frameHeaderBytes || size < metadataStart+f.trailerBytes || f.Position.Offset+uint64(size) > segmentBytes {
		return fmt.Errorf("%w: the frame has size %d and metadata at %d", safefile.ErrCorrupt, size, metadataStart)
	}
	f.Data = slices.Grow(f.Data, size)[:size]
	if _, err := io.ReadFull(reader, f.Data[frameHeaderBytes:]); err != nil {
		return err
	}
	if binary.BigEndian.Uint32(f.Data) != f.computeChecksum() {
		return fmt.Errorf("%w: the frame has a wrong checksum", safefile.ErrCorrupt)
	}
	return nil
}

// ScanFrames visits the frames of a segment from offset on. A frame is valid only
// during its visit.
func (l *Log) ScanFrames(segment Segment, offset uint64, visit func(*Frame) error) (err error) {
	path := l.getSegmentPath(segment.Number)
	file, err := l.config.FS.Open(path, vfs.SequentialReadsOption)
	if err != nil {
		return classifyError(err)
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if segment.Stream == SharedBlobs {
		l.PrefetchSegment(segment, 0) // The scan of another segment reads its blobs into the page cache too.
	}
	reader := bufio.NewReaderSize(io.NewSectionReader(file, int64(offset), maxOffset), scanBufferBytes)
	frame := Frame{Position: Position{segment.Number, offset}}
	if segment.epoch != 0 {
		frame.trailerBytes = frameTrailerBytes
	}
	for ; frame.Position.Offset < segment.Size; frame.Position.Offset += uint64(len(frame.Data)) {
		if err := frame.read(reader, segment.Size); err != nil {
			return fmt.Errorf("read %s at offset %d: %w", path, frame.Position.Offset, classifyError(err))
		}
		if err := visit(&frame); err != nil {
			return err
		}
	}
	return nil
}
