// Package lineage names the durable points in the history of a log.
//
// Whatever depends on a log stores the log's latest stamp. A log that does not
// contain that stamp is an older copy, has continued from an older copy, or is
// another log.
package lineage

import (
	"fmt"
	"math/rand/v2"

	"github.com/lagbound/lagbound/internal/base/wire"
)

const maxEpochCount = 1024

// Stamp is a durable point in the history of one log. Every history contains the
// zero Stamp.
type Stamp struct {
	// Epoch is random, and changes whenever the log is opened.
	Epoch uint64
	// Counter rises as the log grows.
	Counter uint64
}

func (s Stamp) String() string { return fmt.Sprintf("counter %d of epoch %016x", s.Counter, s.Epoch) }

// Append appends the encoding that ReadStamp reads.
func (s Stamp) Append(buffer []byte) []byte { return wire.AppendUvarints(buffer, s.Epoch, s.Counter) }

// ReadStamp reads a Stamp from decoder.
func ReadStamp(decoder *wire.Decoder) Stamp {
	return Stamp{decoder.ReadUvarint(), decoder.ReadUvarint()}
}

// History holds the last stamp of each recent epoch, oldest first.
type History []Stamp

// GetLast returns the latest stamp, which is zero for an empty history.
func (h History) GetLast() Stamp {
	if len(h) == 0 {
		return Stamp{}
	}
	return h[len(h)-1]
}

// BeginEpoch adds an epoch, and keeps at most maxEpochCount.
func (h *History) BeginEpoch() {
	next := Stamp{Epoch: rand.Uint64() | 1, Counter: h.GetLast().Counter + 1}
	*h = append((*h)[max(0, len(*h)+1-maxEpochCount):], next)
}

// SetCounter sets the counter of the last epoch.
func (h History) SetCounter(counter uint64) { h[len(h)-1].Counter = counter }

// Contains reports whether stamp is in the history, or precedes the epochs that
// the history has kept.
func (h History) Contains(stamp Stamp) bool {
	for _, last := range h {
		if last.Epoch == stamp.Epoch {
			return stamp.Counter <= last.Counter
		}
	}
	isForgotten := len(h) == maxEpochCount && stamp.Counter < h[0].Counter
	return stamp == Stamp{} || isForgotten
}

// Append appends the encoding that ReadHistory reads.
func (h History) Append(buffer []byte) []byte {
	buffer = wire.AppendUvarints(buffer, uint64(len(h)))
	for _, stamp := range h {
		buffer = stamp.Append(buffer)
	}
	return buffer
}

// ReadHistory reads a History from decoder.
func ReadHistory(decoder *wire.Decoder) (history History) {
	for range decoder.ReadListLength(2) {
		history = append(history, ReadStamp(decoder))
	}
	return history
}
