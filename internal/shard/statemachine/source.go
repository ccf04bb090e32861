package statemachine

import (
	"unsafe"

	"github.com/lagbound/lagbound/internal/storage/store"
)

// sourceLocator finds the parts of a transaction in the log's files.
type sourceLocator struct {
	locateEntry func(Entry) (store.SourceLocation, bool)
	// entries are those of the current Machine.Apply.
	entries []Entry
	// With hasResult, location and isLocated are the results of locateEntry for the entry at index.
	index                int
	hasResult, isLocated bool
	location             store.SourceLocation
}

func (l *sourceLocator) setEntries(entries []Entry) {
	*l = sourceLocator{locateEntry: l.locateEntry, entries: entries}
}

// locateValue returns false unless value is a slice of an entry. Successive values are usually in the entries' order.
func (l *sourceLocator) locateValue(value []byte) (store.SourceLocation, bool) {
	for i := range l.entries {
		index := (l.index + i) % len(l.entries)
		offset, isInside := findSubslice(l.entries[index].Data, value)
		if !isInside {
			continue
		}
		if !l.hasResult || index != l.index {
			l.index, l.hasResult = index, true
			l.location, l.isLocated = l.locateEntry(l.entries[index])
		}
		location := l.location
		location.Offset += uint32(offset)
		return location, l.isLocated
	}
	return store.SourceLocation{}, false
}

// findSubslice returns the offset of part in the memory of whole.
func findSubslice(whole, part []byte) (offset int, isInside bool) {
	distance := uintptr(unsafe.Pointer(unsafe.SliceData(part))) - uintptr(unsafe.Pointer(unsafe.SliceData(whole)))
	return int(distance), len(part) <= len(whole) && distance <= uintptr(len(whole)-len(part))
}
