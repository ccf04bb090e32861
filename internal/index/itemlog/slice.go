package itemlog

import (
	"encoding/binary"
	"math/bits"
	"sync"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/invariant"
)

const (
	// These minimums make a worker's share of a slice outweigh the cost of waking it.
	minPartBytes, minPartItems = 256 << 10, 512
	// A worker takes itemsPerChunk items at a time, or one for each bytesPerChunkItem of a smaller part.
	itemsPerChunk, bytesPerChunkItem = 64, 1 << 10
)

// slicePart holds the frames that one worker has copied in a turn.
type slicePart struct {
	frames     []byte
	obsoleteAt uint64
}

// copySlice copies about maxBytes of items, in parallel.
func (w *Writer) copySlice(items *selection, appendItem func([]byte, uint32) []byte, maxBytes int) []slicePart {
	maxCount := concurrent.CountParts(maxBytes, minPartBytes, max(1, w.WorkerCount))
	parts := make([]slicePart, concurrent.CountParts(items.refreshCount+items.changedCount, minPartItems, maxCount))
	partBytes := maxBytes / len(parts)
	concurrent.RunParallelForwardingPanic(len(parts), func(i int) {
		parts[i] = w.copyPart(w.Slice[i*partBytes:][:0:partBytes], items, appendItem)
	})
	return parts
}

// copyPart leaves a quarter of buffer for its last chunk, and allocates if that needs more.
func (w *Writer) copyPart(buffer []byte, items *selection, appendItem func([]byte, uint32) []byte) (part slicePart) {
	var (
		content    []byte
		frameStart int
		previous   uint32
	)
	endFrame := func() {
		length := len(buffer) - frameStart
		if length > maxFrameBytes {
			invariant.Failf("a frame that ends with item %d has %d bytes, expected at most %d", previous, length, maxFrameBytes)
		}
		for _, value := range [...]uint32{w.Sequence, uint32(length), 0} {
			buffer = binary.LittleEndian.AppendUint32(buffer, value)
		}
		frameStart, previous = len(buffer), 0
	}
	chunk := make([]selectedItem, 0, min(itemsPerChunk, cap(buffer)/bytesPerChunkItem))
	for targetBytes := cap(buffer) * 3 / 4; len(buffer) < targetBytes; {
		chunk = items.fillChunk(chunk[:0])
		if len(chunk) == 0 {
			break
		}
		for _, item := range chunk {
			content = appendItem(content[:0], item.number)
			buffer = binary.AppendVarint(buffer, int64(item.number)-int64(previous))
			buffer = append(binary.AppendUvarint(buffer, uint64(len(content))<<1|item.changedBit), content...)
			previous, part.obsoleteAt = item.number, max(part.obsoleteAt, item.obsoleteAt)
			if len(buffer)-frameStart >= targetFrameBytes {
				endFrame()
			}
		}
	}
	if len(buffer) > frameStart {
		endFrame()
	}
	part.frames = buffer
	return part
}

// setChecksums completes the frames, which will follow the content of target.
func (p *slicePart) setChecksums(target *segment) {
	for end := len(p.frames); end > 0; {
		start := end - trailerBytes - int(binary.LittleEndian.Uint32(p.frames[end-8:]))
		binary.LittleEndian.PutUint32(p.frames[end-4:], target.computeChecksum(target.size+int64(start), p.frames[start:end-4]))
		end = start
	}
}

type selectedItem struct {
	number                 uint32
	changedBit, obsoleteAt uint64
}

// selection yields the refreshed items and then the changed ones. No item is both.
type selection struct {
	mutex                      sync.Mutex
	state                      *state
	changes                    *ChangeSet
	sweep                      *sweep
	refreshCount, changedCount int
	nextChanged                uint32
}

// fillChunk appends the next items up to the capacity of chunk. Its calls may overlap.
func (s *selection) fillChunk(chunk []selectedItem) []selectedItem {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(chunk) < cap(chunk) && s.hasMore() {
		number, changedBit := s.takeNext()
		obsoleteAt := s.state.findNextRefresh(number) + uint64(s.sweep.writtenSkipCount)*cycleLength
		chunk = append(chunk, selectedItem{number, changedBit, obsoleteAt})
	}
	return chunk
}

func (s *selection) hasMore() bool {
	for s.refreshCount > 0 {
		if number := uint32(s.state.cursor); s.sweep.isDue(number) && s.changes.getSealedBits(number)&1 == 0 {
			break
		}
		s.advanceCursor()
	}
	return s.refreshCount+s.changedCount > 0
}

func (s *selection) advanceCursor() {
	s.refreshCount--
	s.state.cursor++
	if number := s.state.cursor % cycleLength; number == uint64(s.state.itemCount) {
		s.state.cursor += cycleLength - number
	}
}

// takeNext follows a call of hasMore that reported true.
func (s *selection) takeNext() (number uint32, changedBit uint64) {
	if s.refreshCount > 0 {
		number = uint32(s.state.cursor)
		s.advanceCursor()
		return number, 0
	}
	for s.changes.getSealedBits(s.nextChanged) == 0 {
		s.nextChanged += itemsPerWord - s.nextChanged%itemsPerWord
	}
	number = s.nextChanged + uint32(bits.TrailingZeros64(s.changes.getSealedBits(s.nextChanged)))
	s.nextChanged = number + 1
	s.changedCount--
	return number, 1
}

// findNextRefresh returns the least cursor above the present one at which an item has just been refreshed.
func (s *state) findNextRefresh(number uint32) uint64 {
	return s.cursor + uint64(number-uint32(s.cursor)) + 1
}
