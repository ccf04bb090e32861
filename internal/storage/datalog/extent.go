package datalog

import (
	"cmp"
	"slices"
)

const (
	// Reading maxExtentGapBytes that are not needed costs about as much as another read.
	maxExtentGapBytes = 8 << 10
	maxExtentBytes    = 128 << 10
)

// Extent is the bytes of one segment from Start to before End.
type Extent struct {
	Slot       Slot
	Start, End uint32
}

// GetExtent returns the bytes of the value at l.
func (l Location) GetExtent() Extent {
	return Extent{l.GetSlot(), l.GetOffset(), l.GetOffset() + uint32(l.GetSize())}
}

// GetExtent returns the bytes of the value at p.
func (p Pointer) GetExtent() Extent { return Extent{p.Slot, p.Offset, p.Offset + p.Size} }

// Contains reports whether all bytes of other are in e.
func (e Extent) Contains(other Extent) bool {
	return e.Slot == other.Slot && e.Start <= other.Start && other.End <= e.End
}

// MergeExtents sorts extents in place, and joins those that are close.
func MergeExtents(extents []Extent) []Extent {
	slices.SortFunc(extents, func(a, b Extent) int {
		return cmp.Or(cmp.Compare(a.Slot, b.Slot), cmp.Compare(a.Start, b.Start))
	})
	merged := extents[:0]
	for _, next := range extents {
		if len(merged) > 0 && merged[len(merged)-1].canExtendTo(next) {
			merged[len(merged)-1].End = next.End
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

func (e Extent) canExtendTo(next Extent) bool {
	return e.Slot == next.Slot && next.Start >= e.End && next.Start-e.End <= maxExtentGapBytes &&
		next.End-e.Start <= maxExtentBytes
}

// PrefetchExtents is Prefetch for each of extents.
func (l *Log) PrefetchExtents(extents []Extent) {
	for _, extent := range extents {
		l.Prefetch(extent.Slot, extent.Start, int(extent.End-extent.Start))
	}
}

// AppendExtent appends the bytes of extent, which the caller must verify.
func (l *Log) AppendExtent(buffer []byte, extent Extent) ([]byte, error) {
	return l.appendRead(buffer, extent.Slot, extent.Start, int(extent.End-extent.Start))
}
