package itemlog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/base/wire"
)

const (
	lockCount, itemsPerLock = 4096, 64
	itemsPerBatch           = 512
)

// Age holds checkpoint sequences of an item, each of which is 0 if the log has no such version.
type Age struct {
	// Saved is that of its newest version, and Changed that of the newest one that was not a refresh.
	Saved, Changed uint32
}

// Item is a saved version of an item. Its Content is valid only during the call that receives it.
type Item struct {
	Number uint32
	// Sequence is that of the checkpoint that wrote it.
	Sequence uint32
	// IsChanged is false for a refresh.
	IsChanged bool
	skipCount uint8
	Content   []byte
}

// Read returns the age of each item. Unless visit is nil, it calls it with the newest version of each, on up to
// workerCount goroutines. Older versions may precede it. Calls for one item never overlap.
// The caller closes the result, which is outside any memory budget.
func (d Directory) Read(log *Log, workerCount int, visit func(workerIndex int, item Item) error) (*memory.Array[Age], error) {
	ages, err := memory.NewScratchArray[Age](log.GetItemCount())
	if err != nil {
		return nil, err
	}
	var locks [lockCount]sync.Mutex
	// visitRun handles the first of items and those after it that have the same lock, and returns the rest.
	visitRun := func(workerIndex int, items []Item) (_ []Item, err error) {
		group := items[0].Number / itemsPerLock
		locks[group%lockCount].Lock()
		defer locks[group%lockCount].Unlock()
		for ; err == nil && len(items) > 0 && items[0].Number/itemsPerLock == group; items = items[1:] {
			if ages.Items[items[0].Number].addVersion(&items[0]) && visit != nil {
				err = visit(workerIndex, items[0])
			}
		}
		return items, err
	}
	err = d.readFrames(log, workerCount, func(workerIndex int, items []Item) (err error) {
		for err == nil && len(items) > 0 {
			items, err = visitRun(workerIndex, items)
		}
		return err
	})
	if err != nil {
		ages.Close()
		return nil, err
	}
	return ages, nil
}

// addVersion reports whether item is the newest version so far.
func (a *Age) addVersion(item *Item) bool {
	isNewest := item.Sequence > a.Saved
	a.Saved = max(a.Saved, item.Sequence)
	if item.IsChanged {
		a.Changed = max(a.Changed, item.Sequence)
	}
	return isNewest
}

// ReadNewest takes the result of Read, and passes only the newest version of each item to visit, in batches.
func (d Directory) ReadNewest(log *Log, ages []Age, workerCount int, visit func(workerIndex int, items []Item) error) error {
	return d.readFrames(log, workerCount, func(workerIndex int, items []Item) error {
		return visit(workerIndex, slices.DeleteFunc(items, func(item Item) bool {
			return item.Sequence != ages[item.Number].Saved
		}))
	})
}

// Prefetch starts to read log into the page cache, on up to workerCount goroutines.
func (d Directory) Prefetch(log *Log, workerCount int) {
	segments := log.committed.segments
	concurrent.RunParts(len(segments), concurrent.CountParts(len(segments), 1, workerCount), func(_, start, end int) {
		for i := start; i < end; i++ {
			// The read that follows reports any error.
			if file, err := d.FS.Open(d.getPath(&segments[i])); err == nil {
				safefile.Prefetch(file, 0, segments[i].size)
				_ = file.Close()
			}
		}
	})
}

// readFrames passes all versions to visit, in batches. Each worker reads whole segments, newest first.
func (d Directory) readFrames(log *Log, workerCount int, visit func(workerIndex int, items []Item) error) error {
	segments := log.committed.segments
	var remainingCount atomic.Int64
	remainingCount.Store(int64(len(segments)))
	errs := make([]error, max(1, min(workerCount, len(segments))))
	concurrent.RunParallel(len(errs), func(workerIndex int) {
		reader := segmentReader{
			directory: d, state: &log.committed, buffer: make([]byte, maxFrameBytes+trailerBytes),
			visit: func(items []Item) error { return visit(workerIndex, items) },
		}
		for index := remainingCount.Add(-1); index >= 0; index = remainingCount.Add(-1) {
			if err := concurrent.CatchPanic(func() error { return reader.readSegment(&segments[index]) }); err != nil {
				errs[workerIndex] = fmt.Errorf("read %s: %w", d.getPath(&segments[index]), err)
				remainingCount.Store(0)
			}
		}
	})
	return cmp.Or(errs...)
}

type segmentReader struct {
	directory Directory
	state     *state
	visit     func([]Item) error
	buffer    []byte
	batch     [itemsPerBatch]Item
}

// readSegment visits the frames of a segment, newest first.
func (r *segmentReader) readSegment(s *segment) (err error) {
	file, err := r.directory.FS.Open(r.directory.getPath(s))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	safefile.Prefetch(file, 0, s.size)
	for end := s.size; end > 0; {
		frame, err := readFrame(file, end, r.buffer)
		if err != nil {
			return err
		}
		end -= int64(len(frame))
		items, trailer := frame[:len(frame)-trailerBytes], frame[len(frame)-trailerBytes:]
		if s.computeChecksum(end, frame[:len(frame)-4]) != binary.LittleEndian.Uint32(trailer[8:]) {
			return fmt.Errorf("%w: the frame at offset %d has a wrong checksum", safefile.ErrCorrupt, end)
		}
		if err := r.visitItems(binary.LittleEndian.Uint32(trailer), s.obsoleteAt, items); err != nil {
			return fmt.Errorf("frame at offset %d: %w", end, err)
		}
	}
	return nil
}

// readFrame reads the frame that ends at offset end.
func readFrame(file io.ReaderAt, end int64, buffer []byte) ([]byte, error) {
	readTail := func(length int64) ([]byte, error) {
		if length > min(end, int64(len(buffer))) {
			return nil, fmt.Errorf("%w: the frame that ends at offset %d has length %d", safefile.ErrCorrupt, end, length)
		}
		if count, err := file.ReadAt(buffer[:length], end-length); int64(count) < length {
			return nil, fmt.Errorf("read up to offset %d: %w", end, err)
		}
		return buffer[:length], nil
	}
	trailer, err := readTail(trailerBytes)
	if err != nil {
		return nil, err
	}
	return readTail(int64(binary.LittleEndian.Uint32(trailer[4:])) + trailerBytes)
}

func (r *segmentReader) visitItems(sequence uint32, obsoleteAt uint64, data []byte) (err error) {
	decoder, number := wire.NewDecoder(data), int64(0)
	for err == nil && decoder.HasMore() {
		batch := r.batch[:0]
		for decoder.HasMore() && len(batch) < itemsPerBatch {
			number += decoder.ReadVarint()
			header := decoder.ReadUvarint()
			content := decoder.ReadFixed(header >> 1)
			if decoder.Err() != nil || number < 0 || number > math.MaxInt32 {
				return wire.ErrMalformed
			}
			// The array may have been longer.
			if number < int64(r.state.itemCount) {
				batch = append(batch, Item{
					Number: uint32(number), Sequence: sequence, IsChanged: header&1 != 0, Content: content,
					skipCount: r.state.computeSkipCount(uint32(number), obsoleteAt),
				})
			}
		}
		err = r.visit(batch)
	}
	return err
}
