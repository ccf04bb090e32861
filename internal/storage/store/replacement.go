package store

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/storage/datalog"
	"github.com/lagbound/lagbound/internal/storage/keydir"
)

const (
	viewPollInterval = time.Millisecond
	// maxSlicePause limits the wait after a slice, whose duration may include a pause of the process.
	maxSlicePause = 50 * time.Millisecond
)

// replacement is a committed change of whole ranges, which is too large for an
// undo list. New views read it instead of the directory. When the older views
// have closed, the directory is brought up to date in slices.
type replacement struct {
	ranges []record.Range
	// table holds the new entries of the ranges, or is nil for none.
	table *keydir.Table
	// blobBytes holds the sizes of the table's blobs in each segment.
	blobBytes   map[datalog.Slot]int64
	blobSamples []blobSample
	// onFinish, unless nil, is called once the directory is up to date.
	onFinish func()
	done     chan struct{}
}

func (r *replacement) contains(hash uint64) bool {
	return slices.ContainsFunc(r.ranges, func(keyRange record.Range) bool { return keyRange.Contains(hash) })
}

// clipRange lowers last until either all or none of the hashes from first to it
// are replaced.
func (r *replacement) clipRange(first, last uint64) (_ uint64, isReplaced bool) {
	for _, keyRange := range r.ranges {
		if keyRange.Contains(first) {
			return min(last, keyRange.Last), true
		} else if keyRange.First > first {
			last = min(last, keyRange.First-1)
		}
	}
	return last, false
}

// replaceRanges calls commit, and finishes the replacement in the background if
// commit published it. In that case it closes the replacement's table.
func (s *Store) replaceRanges(replaced *replacement, commit func() error) error {
	replaced.done = make(chan struct{})
	s.replacementMutex.Lock()
	err := commit()
	published := s.pinCurrent()
	s.pins.remove(published)
	if published.replacement != replaced {
		s.replacementMutex.Unlock()
		return err
	}
	number := published.number
	s.tasks.Go(func() { s.finishReplacement(replaced, number) })
	return err
}

func (s *Store) finishReplacement(replaced *replacement, number uint64) {
	err := s.waitForOlderViews(number)
	if err == nil {
		failpoint.Reach("store/before-replace")
		err = s.applyReplacement(replaced, s.editDirectoryAndPause)
		if err != nil {
			_ = s.fail(err)
		}
	}
	s.writer.mutex.Lock()
	s.directoryMutex.Lock()
	if err == nil {
		s.current.number, s.current.replacement = s.current.number+1, nil
		number = s.current.number
	} else {
		// The directory is behind the log, so it must not reach a checkpoint.
		s.failure.CompareAndSwap(nil, &err)
	}
	s.directoryMutex.Unlock()
	s.writer.mutex.Unlock()
	if replaced.onFinish != nil {
		replaced.onFinish()
	}
	close(replaced.done)
	s.replacementMutex.Unlock()
	concurrent.Signal(s.maintenance.wakeups)
	if replaced.table != nil {
		if err != nil || s.waitForOlderViews(number) != nil {
			<-s.ctx.Done()
		}
		s.logCleanupError(replaced.table.Close())
	}
}

// waitForOlderViews fails only if the store fails or closes.
func (s *Store) waitForOlderViews(number uint64) error {
	// The durable version counts as a view.
	s.RequestFlush()
	for s.pins.containsFunc(func(pinned *pin) bool { return !pinned.isDetached && pinned.number < number }) {
		if err := cmp.Or(s.getFailure(), s.ctx.Err()); err != nil {
			return err
		}
		concurrent.Sleep(s.ctx, viewPollInterval)
	}
	return nil
}

// applyReplacement changes the directory in slices, each within one call of edit.
func (s *Store) applyReplacement(replaced *replacement, edit func(change func())) (err error) {
	removedBytes := map[datalog.Slot]int64{}
	var entries []keydir.Entry
	for _, keyRange := range replaced.ranges {
		for isFirst := true; isFirst || len(entries) > 0; isFirst = false {
			edit(func() {
				entries, _ = s.directory.AppendRange(entries[:0], keyRange.First, keyRange.Last, scanEntryCount)
				for _, entry := range slices.Backward(entries) {
					s.applyUpdate(update{hash: entry.Hash, previous: entry.Location})
					removedBytes[entry.Location.GetSlot()] += getItemBytes(entry.Location)
				}
			})
		}
	}
	edit(func() { s.writer.usage.estimateRemovedBlobs(replaced, removedBytes) })
	for first, covered := uint64(0), uint64(0); replaced.table != nil && covered != math.MaxUint64; first = covered + 1 {
		entries, covered, err = replaced.table.AppendRange(entries[:0], first, math.MaxUint64, scanEntryCount)
		if err != nil {
			return err
		}
		edit(func() {
			for _, entry := range entries {
				s.applyUpdate(update{hash: entry.Hash, next: entry.Location})
			}
		})
	}
	edit(func() { s.writer.usage.addBlobs(replaced.blobBytes, replaced.blobSamples) })
	return nil
}

func (s *Store) editDirectory(change func()) {
	s.writer.mutex.Lock()
	defer s.writer.mutex.Unlock()
	s.directoryMutex.Lock()
	defer s.directoryMutex.Unlock()
	change()
}

// editDirectoryAndPause holds the locks for at most half of the time. A reader locks the
// directory for each key, so it would otherwise wait for a whole slice per key.
func (s *Store) editDirectoryAndPause(change func()) {
	var duration time.Duration
	s.editDirectory(func() {
		start := time.Now()
		change()
		duration = time.Since(start)
	})
	concurrent.Sleep(s.ctx, min(duration, maxSlicePause))
}
