package statemachine

import (
	"encoding/binary"
)

// Checksum asks every replica to keep a snapshot for comparison. ID is not 0.
type Checksum struct{ ID uint64 }

// GetWeight implements Command.
func (*Checksum) GetWeight() uint64 { return 0 }

// GetSize implements Command.
func (*Checksum) GetSize() int { return 9 }

func (c *Checksum) appendTo(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, checksumKind), c.ID)
}

func (c *Checksum) applyTo(t *transaction) (Result, error) {
	t.commit.ChecksumID = c.ID
	return Result{}, nil
}
