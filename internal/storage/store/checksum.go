package store

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"io"
	"slices"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/storage/datalog"
)

// RecordVisitor receives a record with all its parts, which is valid until it returns.
type RecordVisitor func(record.Key, *record.Record, record.Embedding) error

// unorderedDigest combines the hashes of its writes, whatever their order.
type unorderedDigest [sha256.Size]byte

func (d *unorderedDigest) Write(message []byte) (int, error) {
	hash := sha256.Sum256(message)
	subtle.XORBytes(d[:], d[:], hash[:])
	return len(message), nil
}

// ComputeChecksum visits every record, and returns a digest that is equal on replicas with equal content.
// It omits the changes, because each node truncates them at its own time.
func (s *Snapshot) ComputeChecksum(visit RecordVisitor) ([]byte, error) {
	var digest unorderedDigest
	err := s.writeChecksumMessages(&messageWriter{writer: &digest}, visit)
	return digest[:], err
}

func (s *Snapshot) writeChecksumMessages(stream *messageWriter, visit RecordVisitor) error {
	state := s.State.Clone()
	state.Raft, state.Splits = nil, nil
	if err := stream.write(stateMessage, state.encode()); err != nil {
		return err
	}
	var decoded record.Record
	err := s.scanRecords(func(stored *item, values *partValues) (err error) {
		decoded, err = s.store.decodeRecord(stored)
		if err != nil {
			return err
		}
		values.completeRecord(&decoded)
		if err := visit(stored.key, &decoded, values.embedding); err != nil {
			return err
		}
		return stream.writeRecord(stored, values)
	})
	if err != nil {
		return err
	}
	// The changes are read only for their checksums, since Encode would fail on them.
	if err := s.WithView(func(view *View) error { return s.encodeChanges(view, &messageWriter{writer: io.Discard}) }); err != nil {
		return err
	}
	return s.encodeResults(stream)
}

// VerifySegments checks every frame of the log. The cleaner reads garbage too, and damage there fails the store.
func (s *Store) VerifySegments(ctx context.Context) error {
	var yielder concurrent.Yielder
	for _, segment := range s.log.ListSegments() {
		err := s.log.ScanFrames(segment, 0, func(*datalog.Frame) error {
			yielder.YieldAtLowestPriority()
			return cmp.Or(ctx.Err(), s.ctx.Err())
		})
		// The cleaner may have removed the file meanwhile.
		if err != nil && slices.ContainsFunc(s.log.ListSegments(), func(listed datalog.Segment) bool {
			return listed.Number == segment.Number && !listed.IsRetired()
		}) {
			return s.checkError(err)
		}
	}
	return nil
}
