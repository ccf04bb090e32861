package wal

import (
	"sync"

	"github.com/lagbound/lagbound/internal/base/lineage"
	"github.com/lagbound/lagbound/internal/base/wire"
)

// Stamp names a durable point in the history of one log. Peers keep the latest
// stamp that they have seen, so that a log restored from an older copy can be
// recognized. Its counter rises with every sync of Raft state and with every Open.
type Stamp = lineage.Stamp

// LocalStamp keeps the log's latest stamp outside its disk. An error of either method fails the log.
type LocalStamp interface {
	// BeginEpoch is called by Open, before the log that ends with last stores next.
	BeginEpoch(last, next Stamp) error
	// RecordSync is called once stamp is durable, and before the Done of the writes that it covers.
	RecordSync(stamp Stamp) error
}

// stampBook holds this log's history and the stamps witnessed of other logs.
type stampBook struct {
	mutex     sync.Mutex
	epochs    lineage.History
	witnessed map[uint64]Stamp
	unsaved   map[uint64]Stamp
}

func (l *Log) beginEpoch() error {
	last := l.GetStamp()
	l.stamps.epochs.BeginEpoch()
	if local := l.config.LocalStamp; local != nil {
		if err := local.BeginEpoch(last, l.GetStamp()); err != nil {
			return err
		}
	}
	if err := l.rotateSegment(); err != nil {
		return err
	}
	return l.recordSync()
}

func (l *Log) recordSync() error {
	if l.config.LocalStamp == nil {
		return nil
	}
	return l.config.LocalStamp.RecordSync(l.GetStamp())
}

// AdvanceStamp is Sync, and also gives the log a stamp that no earlier copy of it contains.
func (l *Log) AdvanceStamp() error { return l.appendAndWait(Write{advancesStamp: true}) }

// GetStamp returns a stamp that covers every write whose Done was called.
func (l *Log) GetStamp() Stamp {
	l.stamps.mutex.Lock()
	defer l.stamps.mutex.Unlock()
	return l.stamps.epochs.GetLast()
}

// ContainsStamp reports whether stamp, which GetStamp once returned, is in this
// log's history. If it is not, the log has lost synced writes.
func (l *Log) ContainsStamp(stamp Stamp) bool {
	l.stamps.mutex.Lock()
	defer l.stamps.mutex.Unlock()
	return l.stamps.epochs.Contains(stamp)
}

// WitnessStamp records a stamp of node's log. It becomes durable with the next
// frame.
func (l *Log) WitnessStamp(node uint64, stamp Stamp) {
	l.stamps.mutex.Lock()
	defer l.stamps.mutex.Unlock()
	if stamp.Counter > l.stamps.witnessed[node].Counter {
		l.stamps.witnessed[node], l.stamps.unsaved[node] = stamp, stamp
	}
}

// GetWitnessedStamp returns the latest stamp recorded for node, or zero.
func (l *Log) GetWitnessedStamp(node uint64) Stamp {
	l.stamps.mutex.Lock()
	defer l.stamps.mutex.Unlock()
	return l.stamps.witnessed[node]
}

// FlushStamps starts a frame if any witnessed stamp is not durable yet.
func (l *Log) FlushStamps() {
	l.stamps.mutex.Lock()
	defer l.stamps.mutex.Unlock()
	if len(l.stamps.unsaved) > 0 {
		l.wakeWriter()
	}
}

func (b *stampBook) setCounter(counter uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.epochs.SetCounter(counter)
}

func (b *stampBook) appendUnsaved(frame []byte) []byte {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for node, stamp := range b.unsaved {
		frame = wire.AppendUvarints(frame, recordStamp, node, stamp.Epoch, stamp.Counter)
	}
	clear(b.unsaved)
	return frame
}

func (b *stampBook) restoreWitnessed(node uint64, stamp Stamp) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if stamp.Counter > b.witnessed[node].Counter {
		b.witnessed[node] = stamp
	}
}

func (b *stampBook) appendCheckpoint(frame []byte) []byte {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	frame = b.epochs.Append(frame)
	frame = wire.AppendUvarints(frame, uint64(len(b.witnessed)))
	for node, stamp := range b.witnessed {
		frame = wire.AppendUvarints(frame, node, stamp.Epoch, stamp.Counter)
	}
	return frame
}

func (b *stampBook) readCheckpoint(reader *wire.Decoder) {
	b.epochs = lineage.ReadHistory(reader)
	for range reader.ReadListLength(3) {
		b.restoreWitnessed(reader.ReadUvarint(), lineage.ReadStamp(reader))
	}
}
