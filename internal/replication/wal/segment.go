package wal

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/safefile"
)

const (
	// A segment starts with the magic string, the format version and the
	// version's complement, which tells another version from a damaged one.
	segmentMagic       = "lagbound-wal"
	formatVersion      = 2
	oldestVersion      = 1
	segmentHeaderBytes = len(segmentMagic) + 2

	// A frame header holds the segment's salt (8 bytes), the sync counter (8),
	// the payload's size (4) and checksum (4), and its own checksum (4). The
	// random salt tells frames from entry data and from the previous content
	// of a file that an earlier release recycled.
	frameHeaderBytes = 28
	// The sync marker lies between the segment's header and its first frame. It is a frame header
	// with the salt's complement, and with the end of the synced frames as its counter. Salts are
	// odd, which tells it from the first frame of a segment that has no marker.
	firstFrameOffset = segmentHeaderBytes + frameHeaderBytes
	scanBufferBytes  = 256 << 10
	pageBytes        = 4 << 10
)

// errInvalidFrame reports the end of a segment's intact frames.
var errInvalidFrame = errors.New("incomplete frame or checksum mismatch")

type segment struct {
	number uint32
	// size is the end of the last intact frame.
	size int64
	file vfs.File
}

func (s *segment) readAt(data []byte, offset int64) error {
	size, err := s.file.ReadAt(data, offset)
	if size == len(data) {
		return nil
	}
	if err == nil || errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: segment %d ends before offset %d", ErrCorrupt, s.number, offset+int64(len(data)))
	}
	return err
}

// segmentWriter belongs to the writer goroutine.
type segmentWriter struct {
	segment    *segment
	file       vfs.File
	salt       uint64
	entryCount int
	// preallocatedBytes is what createSegmentFile allocated.
	preallocatedBytes int64
	buffer            []byte
	syncMarker        [frameHeaderBytes]byte
}

// beginFrame returns a buffer to append the payload to.
func (w *segmentWriter) beginFrame() []byte {
	return append(w.buffer[:0], make([]byte, frameHeaderBytes)...)
}

// putFrameHeader fills in the first frameHeaderBytes of frame.
func putFrameHeader(frame []byte, salt, counter uint64) {
	payload := frame[frameHeaderBytes:]
	binary.LittleEndian.PutUint64(frame, salt)
	binary.LittleEndian.PutUint64(frame[8:], counter)
	binary.LittleEndian.PutUint32(frame[16:], uint32(len(payload)))
	binary.LittleEndian.PutUint32(frame[20:], crc32.Checksum(payload, castagnoli))
	binary.LittleEndian.PutUint32(frame[24:], crc32.Checksum(frame[:24], castagnoli))
}

// commitFrame makes frame durable, and then the proof that it was. Without the second sync, damage
// to an acknowledged frame could not be told from a write that a power loss tore.
func (w *segmentWriter) commitFrame(frame []byte, counter uint64) error {
	if err := w.writeFrame(frame, counter); err != nil {
		return err
	}
	if _, err := w.file.WriteAt(w.encodeSyncMarker(w.segment.size), int64(segmentHeaderBytes)); err != nil {
		return err
	}
	return w.file.SyncData()
}

func (w *segmentWriter) encodeSyncMarker(syncedSize int64) []byte {
	putFrameHeader(w.syncMarker[:], ^w.salt, uint64(syncedSize))
	return w.syncMarker[:]
}

// writeFrame completes the header of frame, appends it to the file and syncs.
func (w *segmentWriter) writeFrame(frame []byte, counter uint64) error {
	putFrameHeader(frame, w.salt, counter)
	end := w.segment.size + int64(len(frame))
	if end > w.preallocatedBytes {
		// XFS would allocate more than the segment's size for this write, and never free it.
		_ = w.file.Preallocate(w.segment.size, int64(len(frame)))
	}
	if _, err := w.file.WriteAt(frame, w.segment.size); err != nil {
		return err
	}
	w.segment.size = end
	if cap(frame) <= maxIdleBufferBytes {
		w.buffer = frame
	}
	failpoint.Reach("wal/before-sync")
	return w.file.SyncData()
}

func isValidHeader(header []byte) bool {
	return len(header) >= frameHeaderBytes && crc32.Checksum(header[:24], castagnoli) == binary.LittleEndian.Uint32(header[24:])
}

func isValidPayload(header, payload []byte) bool {
	return crc32.Checksum(payload, castagnoli) == binary.LittleEndian.Uint32(header[20:])
}

// frameReader reads a segment's frames in order.
type frameReader struct {
	segment  *segment
	source   *bufio.Reader
	fileSize int64
	salt     []byte
	// syncedSize is the sync marker's, or zero.
	syncedSize int64
	// The last frame read extends from frameOffset to offset, and has payload and counter.
	frameOffset, offset int64
	payload             []byte
	counter             uint64
}

// readHeader checks the header of s, and returns its unchecked sync marker, or nil if it has none.
func (s *segment) readHeader() (marker []byte, err error) {
	header := make([]byte, firstFrameOffset)
	if err := s.readAt(header, 0); err != nil {
		return nil, err
	}
	version := header[len(segmentMagic)]
	if !bytes.HasPrefix(header, []byte(segmentMagic)) || header[len(segmentMagic)+1] != ^version {
		return nil, fmt.Errorf("%w: segment %d has an invalid header", ErrCorrupt, s.number)
	}
	if version < oldestVersion || version > formatVersion {
		return nil, fmt.Errorf("%w: segment %d has version %d, and this build reads version %d",
			safefile.ErrUnsupportedVersion, s.number, version, formatVersion)
	}
	if marker = header[segmentHeaderBytes:]; marker[0]&1 != 0 {
		return nil, nil
	}
	return marker, nil
}

// newFrameReader returns a reader whose current frame is the checkpoint.
func newFrameReader(s *segment) (*frameReader, error) {
	marker, err := s.readHeader()
	if err != nil {
		return nil, err
	}
	info, err := s.file.Stat()
	if err != nil {
		return nil, err
	}
	r := &frameReader{segment: s, fileSize: info.Size(), offset: int64(segmentHeaderBytes)}
	if marker != nil {
		if !isValidHeader(marker) {
			return nil, fmt.Errorf("%w: segment %d has an invalid sync marker", ErrCorrupt, s.number)
		}
		r.salt = binary.LittleEndian.AppendUint64(nil, ^binary.LittleEndian.Uint64(marker))
		r.offset, r.syncedSize = int64(firstFrameOffset), int64(binary.LittleEndian.Uint64(marker[8:]))
	}
	r.source = bufio.NewReaderSize(io.NewSectionReader(s.file, r.offset, r.fileSize-r.offset), scanBufferBytes)
	return r, r.readSyncedFrame()
}

func (r *frameReader) getPayloadOffset() int64 { return r.offset - int64(len(r.payload)) }

func (r *frameReader) readFrame() error {
	if r.offset+frameHeaderBytes > r.fileSize {
		return errInvalidFrame
	}
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(r.source, header[:]); err != nil {
		return err
	}
	if r.salt == nil {
		r.salt = bytes.Clone(header[:8])
	}
	size := int64(binary.LittleEndian.Uint32(header[16:]))
	if !isValidHeader(header[:]) || !bytes.Equal(header[:8], r.salt) || r.offset+frameHeaderBytes+size > r.fileSize {
		return errInvalidFrame
	}
	r.payload = slices.Grow(r.payload[:0], int(size))[:size]
	if _, err := io.ReadFull(r.source, r.payload); err != nil {
		return err
	}
	if !isValidPayload(header[:], r.payload) {
		return errInvalidFrame
	}
	r.counter = binary.LittleEndian.Uint64(header[8:])
	r.frameOffset, r.offset = r.offset, r.offset+frameHeaderBytes+size
	return nil
}

// rereadFrame returns the last intact frame with its header. If the kernel has since evicted
// pages that it never wrote, the error is not ErrCorrupt: the next replay finds a torn frame.
func (r *frameReader) rereadFrame() ([]byte, error) {
	frame := make([]byte, r.offset-r.frameOffset)
	if err := r.segment.readAt(frame, r.frameOffset); err != nil {
		return nil, err
	}
	if !isValidHeader(frame) || !bytes.HasPrefix(frame, r.salt) || !isValidPayload(frame, frame[frameHeaderBytes:]) {
		return nil, fmt.Errorf("the frame at offset %d of segment %d changed during replay", r.frameOffset, r.segment.number)
	}
	return frame, nil
}

// readSyncedFrame reads a frame that is known to have been synced.
func (r *frameReader) readSyncedFrame() error {
	err := r.readFrame()
	if errors.Is(err, errInvalidFrame) {
		return fmt.Errorf("%w: offset %d of segment %d: %w", ErrCorrupt, r.offset, r.segment.number, err)
	}
	return err
}

// checkTornTail returns ErrCorrupt if the sync marker covers the invalid frame. In a segment without
// that marker, a frame or a marker after it is the proof: either was written only after its sync.
func (r *frameReader) checkTornTail() (isTorn bool, err error) {
	errDamaged := fmt.Errorf("%w: the frame at offset %d of segment %d was synced, and is damaged",
		ErrCorrupt, r.offset, r.segment.number)
	if r.offset < r.syncedSize {
		return false, errDamaged
	}
	buffer := make([]byte, scanBufferBytes+frameHeaderBytes)
	markerSalt := binary.LittleEndian.AppendUint64(nil, ^binary.LittleEndian.Uint64(r.salt))
	for offset := r.offset; offset < r.fileSize; offset += scanBufferBytes {
		chunk := buffer[:min(int64(len(buffer)), r.fileSize-offset)]
		if err := r.segment.readAt(chunk, offset); err != nil {
			return false, err
		}
		isTorn = isTorn || bytes.HasPrefix(chunk, r.salt)
		if containsHeader(chunk[1:], r.salt) || containsHeader(chunk[1:], markerSalt) {
			return false, errDamaged
		}
	}
	return isTorn, nil
}

// containsHeader reports whether data holds a valid header that starts with salt.
func containsHeader(data, salt []byte) bool {
	for start := bytes.Index(data, salt); start >= 0; start = bytes.Index(data, salt) {
		if isValidHeader(data[start:]) {
			return true
		}
		data = data[start+1:]
	}
	return false
}
