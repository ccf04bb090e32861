package store

import (
	"errors"
	"fmt"

	"github.com/lagbound/lagbound/internal/storage/datalog"
	"github.com/lagbound/lagbound/internal/storage/keydir"
)

// The disk reads up to this many items of a sequential scan, or bytes of them, concurrently.
const (
	sequentialItemCount = 512
	sequentialItemBytes = 128 << 10
)

// scanSequentially visits all items of the snapshot in the order of their locations, so
// that neighbors share a read. It prefetches the blobs of the selected parts.
func (s *Snapshot) scanSequentially(view *View, parts PartFilter, visit func(*item) error) (err error) {
	sorter := s.store.newSorter()
	defer func() { err = errors.Join(err, sorter.Close()) }()
	err = view.scanEntries(s.State.Range, func(entries []keydir.Entry) (bool, error) {
		for _, entry := range entries {
			if err := sorter.Add(swapFields(entry)); err != nil {
				return false, err
			}
		}
		return true, nil
	})
	if err != nil {
		return err
	}
	scan := sequentialScan{store: s.store, parts: parts, visit: visit}
	if err := sorter.VisitSorted(func(entry keydir.Entry) error { return scan.add(swapFields(entry)) }); err != nil {
		return err
	}
	return scan.visitPending()
}

// swapFields makes entries sort by location. It is its own inverse.
func swapFields(entry keydir.Entry) keydir.Entry {
	return keydir.Entry{Hash: uint64(entry.Location), Location: datalog.Location(entry.Hash)}
}

// sequentialScan reads entries that are in order of location, in batches.
type sequentialScan struct {
	store *Store
	parts PartFilter
	visit func(*item) error

	pending      []keydir.Entry
	pendingBytes int

	extents                  []datalog.Extent
	items                    []item
	extentBuffer, itemBuffer []byte
}

func (s *sequentialScan) add(entry keydir.Entry) error {
	s.pending, s.pendingBytes = append(s.pending, entry), s.pendingBytes+entry.Location.GetSize()
	if len(s.pending) < sequentialItemCount && s.pendingBytes < sequentialItemBytes {
		return nil
	}
	return s.visitPending()
}

func (s *sequentialScan) visitPending() error {
	if err := s.readItems(); err != nil {
		return s.store.checkError(err)
	}
	s.prefetchBlobs()
	for i := range s.items {
		if err := s.visit(&s.items[i]); err != nil {
			return err
		}
	}
	s.pending, s.pendingBytes = s.pending[:0], 0
	return nil
}

func (s *sequentialScan) readItems() (err error) {
	s.extents, s.items, s.itemBuffer = s.extents[:0], s.items[:0], s.itemBuffer[:0]
	for _, entry := range s.pending {
		s.extents = append(s.extents, entry.Location.GetExtent())
	}
	s.extents = datalog.MergeExtents(s.extents)
	s.store.log.PrefetchExtents(s.extents)
	unread := s.pending
	for _, extent := range s.extents {
		s.extentBuffer, err = s.store.log.AppendExtent(s.extentBuffer[:0], extent)
		if err != nil {
			return err
		}
		for ; len(unread) > 0 && extent.Contains(unread[0].Location.GetExtent()); unread = unread[1:] {
			if err := s.addItem(unread[0], s.extentBuffer[unread[0].Location.GetOffset()-extent.Start:]); err != nil {
				return err
			}
		}
	}
	return nil
}

// addItem copies and decodes the item of entry, with which data starts.
func (s *sequentialScan) addItem(entry keydir.Entry, data []byte) error {
	start := len(s.itemBuffer)
	s.itemBuffer, s.items = append(s.itemBuffer, data[:entry.Location.GetSize()]...), append(s.items, item{})
	stored := &s.items[len(s.items)-1]
	if err := stored.decode(s.itemBuffer[start:], entry.Location); err != nil {
		return err
	}
	if stored.key.Hash() != entry.Hash {
		return fmt.Errorf("%w: the entry with hash %x points to record %x", ErrCorrupt, entry.Hash, stored.key)
	}
	return nil
}

func (s *sequentialScan) prefetchBlobs() {
	s.extents = s.extents[:0]
	for i := range s.items {
		for blob := range s.items[i].parts.all() {
			if blob.isBlob() && s.parts.selects(blob.id) {
				s.extents = append(s.extents, blob.pointer.GetExtent())
			}
		}
	}
	s.store.log.PrefetchExtents(datalog.MergeExtents(s.extents))
}
