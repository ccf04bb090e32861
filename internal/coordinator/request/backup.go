package request

import (
	"encoding/binary"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
)

// BackupCursor is a position in a snapshot that one node holds.
type BackupCursor struct {
	Node, LeaseID        uint64
	LastHash, MaxVersion uint64
	// After is the last key returned, or the zero Key.
	After record.Key
}

// Encode returns the text that ParseBackupCursor reads.
func (c BackupCursor) Encode(clusterID uint64) string {
	var content []byte
	for _, value := range []uint64{c.Node, c.LeaseID, c.LastHash, c.MaxVersion} {
		content = binary.BigEndian.AppendUint64(content, value)
	}
	return encodeToken(backupCursorFormat, clusterID, append(content, c.After[:]...))
}

// ParseBackupCursor is the inverse of BackupCursor.Encode.
func ParseBackupCursor(clusterID uint64, text string) (cursor BackupCursor, err error) {
	err = decodeToken(backupCursorFormat, clusterID, text, func(decoder *wire.Decoder) {
		cursor = BackupCursor{
			decoder.ReadUint64(), decoder.ReadUint64(), decoder.ReadUint64(), decoder.ReadUint64(), record.ReadKey(decoder),
		}
	})
	return cursor, err
}
