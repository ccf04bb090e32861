// Package safefile reads and writes versioned, checksummed streams, and
// replaces files that hold them atomically.
//
// A stream is a sequence of blocks. Each block is a little-endian uint32
// length, a CRC-32C chained from the previous block's, and that many bytes. The
// first block holds the format's uint32 version and its name. An empty block
// ends the stream.
package safefile

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

const (
	blockHeaderBytes = 8
	maxBlockBytes    = 256 << 10
)

var (
	// ErrCorrupt reports a truncated stream or a checksum mismatch.
	ErrCorrupt = errors.New("corrupt data")
	// ErrMixedFiles reports intact files that cannot have existed together. It matches ErrCorrupt.
	ErrMixedFiles = fmt.Errorf("%w: files are from different times or data directories", ErrCorrupt)
	// ErrUnsupportedVersion reports an intact stream of another format version.
	ErrUnsupportedVersion = errors.New("unsupported format version")

	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// Format identifies the content of a stream.
type Format struct {
	Name    string
	Version uint32
	// OldestVersion, unless 0, makes Decode accept the versions from it to Version.
	OldestVersion uint32
}

// GetVersion returns the format version of the reader that Decode passed to its decode function.
func GetVersion(reader io.Reader) uint32 { return reader.(*blockReader).version }

// Encode writes one stream to destination. The encode function supplies the
// content through a buffered writer.
func Encode(destination io.Writer, format Format, encode func(io.Writer) error) error {
	writer := &blockWriter{destination: destination, block: make([]byte, blockHeaderBytes, 4096)}
	writer.block = append(binary.LittleEndian.AppendUint32(writer.block, format.Version), format.Name...)
	if err := writer.writeBlock(); err != nil {
		return err
	}
	if err := encode(writer); err != nil {
		return err
	}
	if len(writer.block) > blockHeaderBytes {
		if err := writer.writeBlock(); err != nil {
			return err
		}
	}
	return writer.writeBlock()
}

// Decode reads one stream from source. The decode function must consume the
// whole content, and sees only bytes whose checksum has been verified.
func Decode(source io.Reader, format Format, decode func(io.Reader) error) error {
	reader := &blockReader{source: source}
	if err := reader.readBlock(); err != nil {
		return err
	}
	if len(reader.unread) < 4 || string(reader.unread[4:]) != format.Name {
		return fmt.Errorf("%w: the header does not name the format %q", ErrCorrupt, format.Name)
	}
	version := binary.LittleEndian.Uint32(reader.unread)
	if version < cmp.Or(format.OldestVersion, format.Version) || version > format.Version {
		return fmt.Errorf("%w: %s has version %d, and this build reads version %d",
			ErrUnsupportedVersion, format.Name, version, format.Version)
	}
	reader.unread, reader.version = nil, version
	if err := decode(reader); err != nil {
		return err
	}
	trailingBytes, err := io.Copy(io.Discard, reader)
	if err == nil && trailingBytes > 0 {
		return fmt.Errorf("%w: %s has %d trailing bytes", ErrCorrupt, format.Name, trailingBytes)
	}
	return err
}

func computeChecksum(previous uint32, length, content []byte) uint32 {
	return crc32.Update(crc32.Update(previous, castagnoli, length), castagnoli, content)
}

type blockWriter struct {
	destination io.Writer
	block       []byte
	checksum    uint32
}

func (w *blockWriter) Write(data []byte) (int, error) {
	written := 0
	for written < len(data) {
		size := min(len(data)-written, blockHeaderBytes+maxBlockBytes-len(w.block))
		w.block = append(w.block, data[written:written+size]...)
		written += size
		if len(w.block) == blockHeaderBytes+maxBlockBytes {
			if err := w.writeBlock(); err != nil {
				return written, err
			}
		}
	}
	return written, nil
}

func (w *blockWriter) writeBlock() error {
	content := w.block[blockHeaderBytes:]
	binary.LittleEndian.PutUint32(w.block, uint32(len(content)))
	w.checksum = computeChecksum(w.checksum, w.block[:4], content)
	binary.LittleEndian.PutUint32(w.block[4:], w.checksum)
	_, err := w.destination.Write(w.block)
	w.block = w.block[:blockHeaderBytes]
	return err
}

type blockReader struct {
	source   io.Reader
	version  uint32
	buffer   []byte
	unread   []byte
	checksum uint32
	err      error
}

func (r *blockReader) Read(data []byte) (int, error) {
	if len(r.unread) == 0 && r.err == nil {
		if r.err = r.readBlock(); r.err == nil && len(r.unread) == 0 {
			r.err = io.EOF
		}
	}
	size := copy(data, r.unread)
	r.unread = r.unread[size:]
	return size, r.err
}

func (r *blockReader) readBlock() error {
	var header [blockHeaderBytes]byte
	if err := r.readFull(header[:]); err != nil {
		return err
	}
	length := binary.LittleEndian.Uint32(header[:])
	if length > maxBlockBytes {
		return fmt.Errorf("%w: block length %d exceeds %d", ErrCorrupt, length, maxBlockBytes)
	}
	if cap(r.buffer) < int(length) {
		r.buffer = make([]byte, length)
	}
	content := r.buffer[:length]
	if err := r.readFull(content); err != nil {
		return err
	}
	r.checksum = computeChecksum(r.checksum, header[:4], content)
	if stored := binary.LittleEndian.Uint32(header[4:]); stored != r.checksum {
		return fmt.Errorf("%w: block checksum is %08x, expected %08x", ErrCorrupt, r.checksum, stored)
	}
	r.unread = content
	return nil
}

func (r *blockReader) readFull(data []byte) error {
	_, err := io.ReadFull(r.source, data)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: the stream is truncated", ErrCorrupt)
	}
	return err
}
