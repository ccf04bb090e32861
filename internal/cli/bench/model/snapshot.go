package model

import (
	"encoding/binary"
	"io"
	"time"

	"github.com/lagbound/lagbound/internal/cli/workload"
)

const encodedEntrySize = 20

// GetEpoch returns the number of purges that have begun.
func (m *Model) GetEpoch() uint32 { return m.epoch.Load() }

// WriteSlots encodes every slot for ReadSlots. No write may be in flight.
func (m *Model) WriteSlots(output io.Writer) error {
	buffer := make([]byte, 0, encodedEntrySize)
	for slot := range m.slotCount.Load() {
		s := m.lockSlot(slot)
		latest, _ := s.getLatest()
		buffer = binary.LittleEndian.AppendUint64(buffer[:0], s.version)
		buffer = binary.LittleEndian.AppendUint32(buffer, latest.listing.Generation)
		buffer = binary.LittleEndian.AppendUint16(buffer, s.priceRevision)
		buffer = binary.LittleEndian.AppendUint16(buffer, s.titleRevision)
		buffer = binary.LittleEndian.AppendUint16(buffer, s.embeddingRevision)
		buffer = append(buffer, s.epoch, byte(s.flags))
		s.unlock()
		if _, err := output.Write(buffer); err != nil {
			return err
		}
	}
	return nil
}

// ReadSlots fills an empty model with the output of WriteSlots. It treats the listings of unresolved writes and
// unfinished purges as deleted, and returns them: the caller must delete them, and wait for the indexes.
func (m *Model) ReadSlots(input io.Reader, slotCount, epoch uint32) (unresolved []workload.Identity, err error) {
	m.epoch.Store(epoch)
	m.origin = m.origin.Add(-time.Hour) // Every restored listing is older than the lag bound.
	for chunk := 0; chunk*chunkSize < int(slotCount); chunk++ {
		m.chunks[chunk] = new([chunkSize]entry)
	}
	m.slotCount.Store(slotCount)
	buffer := make([]byte, encodedEntrySize)
	for slot := range slotCount {
		if _, err := io.ReadFull(input, buffer); err != nil {
			return nil, err
		}
		s := m.lockSlot(slot)
		*s.entry = entry{
			version: binary.LittleEndian.Uint64(buffer), generation: binary.LittleEndian.Uint32(buffer[8:]),
			priceRevision: binary.LittleEndian.Uint16(buffer[12:]), titleRevision: binary.LittleEndian.Uint16(buffer[14:]),
			embeddingRevision: binary.LittleEndian.Uint16(buffer[16:]), epoch: buffer[18], flags: flags(buffer[19]),
		}
		if s.flags&(isUnresolved|isReserved) != 0 {
			unresolved = append(unresolved, s.getAcknowledged().listing.Identity)
			s.flags = isUsed
		}
		if s.flags&isLive != 0 {
			m.liveCount.Add(1)
		} else {
			s.freeSlot()
		}
		s.unlock()
	}
	return unresolved, nil
}
