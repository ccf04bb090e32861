package resultstore

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lagbound/lagbound/internal/base/lineage"
	"github.com/lagbound/lagbound/internal/base/wire"
)

// The bounds tie the results to the caller's log. Pebble always keeps a prefix of its
// writes, so bounds that are stored as keys describe whatever it has kept.
var (
	boundsGroup   = Group(bytes.Repeat([]byte{0xff}, len(Group{})))
	lowerBoundKey = newBoundKey("lower-bound-v1")
	upperBoundKey = newBoundKey("upper-bound-v1")
)

func newBoundKey(name string) (key Key) {
	copy(key[copy(key[:], boundsGroup[:]):], name)
	return key
}

// SetUpperBound must precede every write or deletion that depends on the log up to stamp.
// One goroutine at a time may call it.
func (s *Store) SetUpperBound(stamp lineage.Stamp) error {
	if stamp == s.upperBound {
		return nil
	}
	if err := s.db.Set(upperBoundKey[:], stamp.Append(nil), pebble.NoSync); err != nil {
		return err
	}
	s.upperBound = stamp
	return nil
}

// SetLowerBound declares that all results up to the log's counter have been persisted.
func (s *Store) SetLowerBound(counter uint64) error {
	return s.db.Set(lowerBoundKey[:], wire.AppendUvarints(nil, counter), pebble.NoSync)
}

// ReadBounds returns the stored bounds. One that was never set is zero.
func (s *Store) ReadBounds() (lowerBound uint64, upperBound lineage.Stamp, err error) {
	reader := s.NewReader()
	value, lowerErr := reader.Get(lowerBoundKey)
	lowerBound = new(wire.NewDecoder(value)).ReadUvarint()
	value, upperErr := reader.Get(upperBoundKey)
	upperBound = lineage.ReadStamp(new(wire.NewDecoder(value)))
	return lowerBound, upperBound, errors.Join(lowerErr, upperErr, reader.Close())
}
