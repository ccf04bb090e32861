package datalog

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

// MergeExtent appends next to extents, or extends the last one if next closely follows it.
func MergeExtent(extents []Extent, next Extent) []Extent {
	if len(extents) > 0 {
		last := &extents[len(extents)-1]
		isClose := last.Slot == next.Slot && next.Start >= last.End && next.Start-last.End <= maxExtentGapBytes
		if isClose && next.End-last.Start <= maxExtentBytes {
			last.End = next.End
			return extents
		}
	}
	return append(extents, next)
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
