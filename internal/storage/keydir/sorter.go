package keydir

import (
	"container/heap"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/failpoint"
)

// runBlockCount blocks, or 1 MiB, are sorted in memory at a time.
const runBlockCount = 128

// Sorter is an external merge sort of entries. It holds one run in memory while
// entries are added, and one block of each run while they are visited.
type Sorter struct {
	fs            vfs.FS
	path          string
	runBlockCount int
	pending       []Entry
	// runs holds the full runs one after another. It is nil until there is one.
	runs *Table
}

// NewSorter returns a sorter that may create a file at path. The caller must close it.
func NewSorter(fs vfs.FS, path string) *Sorter {
	return &Sorter{fs: fs, path: path, runBlockCount: failpoint.Vary(runBlockCount, 1)}
}

// Add adds entry, in any order.
func (s *Sorter) Add(entry Entry) (err error) {
	s.pending = append(s.pending, entry)
	if len(s.pending) < s.runBlockCount*blockEntryCount {
		return nil
	}
	if s.runs == nil {
		s.runs, err = CreateTable(s.fs, s.path)
		if err != nil {
			return err
		}
	}
	slices.SortFunc(s.pending, Entry.Compare)
	for _, sorted := range s.pending {
		if err := s.runs.Add(sorted); err != nil {
			return err
		}
	}
	s.pending = s.pending[:0]
	return nil
}

// VisitSorted visits all entries in order, until the first error. Call it once, after the last Add.
func (s *Sorter) VisitSorted(visit func(Entry) error) error {
	cursors, err := s.openCursors()
	for err == nil && len(cursors) > 0 {
		first := cursors[0]
		if err := visit(first.entries[first.index]); err != nil {
			return err
		}
		first.index++
		switch {
		case first.index < len(first.entries):
		case first.nextBlock < first.endBlock:
			if err := first.readBlock(s.runs); err != nil {
				return err
			}
		default:
			heap.Pop(&cursors)
			continue
		}
		heap.Fix(&cursors, 0)
	}
	return err
}

func (s *Sorter) openCursors() (cursors cursorHeap, err error) {
	if len(s.pending) > 0 {
		slices.SortFunc(s.pending, Entry.Compare)
		cursors = append(cursors, &runCursor{entries: s.pending})
	}
	if s.runs == nil {
		return cursors, nil
	}
	if err := s.runs.Finish(); err != nil {
		return nil, err
	}
	for block := 0; block < s.runs.count/blockEntryCount; block += s.runBlockCount {
		cursor := &runCursor{nextBlock: block, endBlock: block + s.runBlockCount}
		if err := cursor.readBlock(s.runs); err != nil {
			return nil, err
		}
		heap.Push(&cursors, cursor)
	}
	return cursors, nil
}

// Close removes the sorter's file.
func (s *Sorter) Close() error {
	if s.runs == nil {
		return nil
	}
	return errors.Join(s.runs.Close(), s.fs.Remove(s.path))
}

// runCursor is at entries[index] of a run that continues from nextBlock to endBlock.
type runCursor struct {
	entries                    []Entry
	index, nextBlock, endBlock int
}

func (c *runCursor) readBlock(runs *Table) (err error) {
	c.entries, err = runs.readBlock(c.entries[:0], c.nextBlock)
	c.index, c.nextBlock = 0, c.nextBlock+1
	return err
}

// cursorHeap implements heap.Interface.
type cursorHeap []*runCursor

func (h *cursorHeap) Len() int      { return len(*h) }
func (h *cursorHeap) Swap(i, j int) { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *cursorHeap) Push(c any)    { *h = append(*h, c.(*runCursor)) }

func (h *cursorHeap) Less(i, j int) bool {
	a, b := (*h)[i], (*h)[j]
	return a.entries[a.index].isLess(b.entries[b.index])
}

func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
