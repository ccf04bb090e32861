package itemlog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"
	"sync/atomic"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/base/wire"
)

const lockCount = 1024

// Age holds checkpoint sequences of an item, each of which is 0 if the log has no such version.
type Age struct {
	// Saved is that of its newest version, and Changed that of the newest one that was not a refresh.
	Saved, Changed uint32
}

// Visitor receives a version of an item. content is valid only during the call.
type Visitor func(workerIndex int, number uint32, sequence uint32, content []byte) error

type reader struct {
	directory Directory
	visit     Visitor
	ages      []Age
	locks     [lockCount]struct {
		sync.Mutex
		_ [56]byte // Each has its own cache line.
	}
}

// Read calls visit with the newest version of each item, on up to workerCount goroutines. With more than one, older
// versions may precede it. Calls never overlap if their numbers have the same quotient by 64.
// The caller closes the result, which is outside any memory budget.
func (d Directory) Read(log *Log, workerCount int, visit Visitor) (*memory.Array[Age], error) {
	itemCount, segments := log.committed.itemCount, log.committed.segments
	ages, err := memory.NewScratchArray[Age](itemCount)
	if err != nil {
		return nil, err
	}
	r := &reader{directory: d, visit: visit, ages: ages.Items[:itemCount]}
	var remainingCount atomic.Int64
	remainingCount.Store(int64(len(segments)))
	errs := make([]error, max(1, min(workerCount, len(segments))))
	concurrent.RunParallel(len(errs), func(workerIndex int) {
		buffer := make([]byte, maxFrameBytes+trailerBytes)
		for index := remainingCount.Add(-1); index >= 0; index = remainingCount.Add(-1) {
			err := concurrent.CatchPanic(func() error { return r.readSegment(workerIndex, &segments[index], buffer) })
			if err != nil {
				errs[workerIndex] = fmt.Errorf("read %s: %w", d.getPath(&segments[index]), err)
				remainingCount.Store(0)
			}
		}
	})
	if err := cmp.Or(errs...); err != nil {
		ages.Close()
		return nil, err
	}
	return ages, nil
}

// readSegment visits the frames of a segment, newest first.
func (r *reader) readSegment(workerIndex int, s *segment, buffer []byte) (err error) {
	file, err := r.directory.FS.Open(r.directory.getPath(s))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	safefile.Prefetch(file, 0, s.size)
	for end := s.size; end > 0; {
		frame, err := readFrame(file, end, buffer)
		if err != nil {
			return err
		}
		end -= int64(len(frame))
		items, trailer := frame[:len(frame)-trailerBytes], frame[len(frame)-trailerBytes:]
		if s.computeChecksum(end, frame[:len(frame)-4]) != binary.LittleEndian.Uint32(trailer[8:]) {
			return fmt.Errorf("%w: the frame at offset %d has a wrong checksum", safefile.ErrCorrupt, end)
		}
		if err := r.visitItems(workerIndex, binary.LittleEndian.Uint32(trailer), items); err != nil {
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

func (r *reader) visitItems(workerIndex int, sequence uint32, items []byte) error {
	decoder := wire.NewDecoder(items)
	for number := int64(0); decoder.HasMore(); {
		number += decoder.ReadVarint()
		header := decoder.ReadUvarint()
		content := decoder.ReadFixed(header >> 1)
		if decoder.Err() != nil || number < 0 || number > math.MaxInt32 {
			return wire.ErrMalformed
		}
		// The array may have shrunk.
		if int(number) >= len(r.ages) {
			continue
		}
		if err := r.visitItem(workerIndex, uint32(number), Age{Saved: sequence, Changed: sequence * uint32(header&1)}, content); err != nil {
			return fmt.Errorf("item %d: %w", number, err)
		}
	}
	return nil
}

func (r *reader) visitItem(workerIndex int, number uint32, age Age, content []byte) error {
	lock := &r.locks[number/itemsPerWord%lockCount]
	lock.Lock()
	defer lock.Unlock()
	newest := &r.ages[number]
	newest.Changed = max(newest.Changed, age.Changed)
	if age.Saved <= newest.Saved {
		return nil
	}
	newest.Saved = age.Saved
	return r.visit(workerIndex, number, age.Saved, content)
}
