package transport

import (
	"encoding/binary"
	"io"
)

// SchemaStamp describes a schema that the metadata group has committed. Both numbers only rise within an incarnation.
type SchemaStamp struct {
	Version uint64
	// EmbeddingSerial is the serial number of the last embedding that was added.
	EmbeddingSerial uint32
}

const (
	// announcementLength replaces the length of a frame. The sender's incarnation and its SchemaStamp follow.
	announcementLength = 1<<32 - 1
	announcementBytes  = 8 + 8 + 4
)

// AnnounceSchema makes stamp precede the next frame of every stream, unless a newer one is known. Whoever
// receives a call, a response or a Raft message thus knows of every schema that its sender knew of.
func (t *Transport) AnnounceSchema(stamp SchemaStamp) { t.incarnation.Load().raiseSchema(stamp) }

// GetNewestSchema returns the newest schema that this node or any sender of a received frame has announced.
func (t *Transport) GetNewestSchema() SchemaStamp { return *t.incarnation.Load().newestSchema.Load() }

// RefuteSchema replaces announced, a result of GetNewestSchema, with the older stamp that the metadata group has
// confirmed since. A node whose disk outlived a rollback of the others announces a schema that no longer exists.
func (t *Transport) RefuteSchema(announced, confirmed SchemaStamp) {
	own := t.incarnation.Load()
	own.refutedSchema.Store(&announced)
	if known := own.newestSchema.Load(); *known == announced {
		own.newestSchema.CompareAndSwap(known, &confirmed)
	}
}

func (i *incarnation) raiseSchema(stamp SchemaStamp) {
	for known := i.newestSchema.Load(); known.Version < stamp.Version; known = i.newestSchema.Load() {
		i.newestSchema.CompareAndSwap(known, new(stamp))
	}
}

// enableAnnouncements follows the handshake of a stream that was opened with header.
func (t *Transport) enableAnnouncements(stream *Stream, header string) {
	if header[0] == handshakeVersion {
		stream.announcer = t
	}
}

// appendAnnouncement appends what the stream has yet to announce, and returns that stamp, or else the last one.
// The caller holds sendMutex.
func (s *Stream) appendAnnouncement(buffer []byte) ([]byte, *SchemaStamp) {
	if s.announcer == nil {
		return buffer, nil
	}
	own := s.announcer.incarnation.Load()
	stamp := own.newestSchema.Load()
	if stamp != s.announced && stamp.Version > 0 {
		buffer = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(buffer, announcementLength), own.id)
		buffer = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(buffer, stamp.Version), stamp.EmbeddingSerial)
	}
	return buffer, stamp
}

// readAnnouncement ignores the schema of another incarnation, which may have been lost in a recovery.
func (s *Stream) readAnnouncement() error {
	var frame [lengthBytes + announcementBytes]byte
	if _, err := io.ReadFull(s.reader, frame[:]); err != nil {
		return err
	}
	body := frame[lengthBytes:]
	stamp := SchemaStamp{binary.LittleEndian.Uint64(body[8:]), binary.LittleEndian.Uint32(body[16:])}
	own := s.announcer.incarnation.Load()
	if refuted := own.refutedSchema.Load(); own.id == binary.LittleEndian.Uint64(body) && (refuted == nil || *refuted != stamp) {
		own.raiseSchema(stamp)
	}
	return nil
}
