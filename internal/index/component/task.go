package component

// Task is a kind of maintenance. The builder's scheduler decides when each runs. A structure that has no such
// work ignores it.
type Task uint8

const (
	// FillCache computes a missing cache, if there is room, or converts a structure to a smaller format.
	FillCache Task = iota
	// RefreshCache updates the parts of a cache that CompactValues has left stale.
	RefreshCache
	// DropCache gives the cache's memory to a write that lacks it.
	DropCache
	// ReleaseDropped makes the memory of values that a schema change has dropped, or a conversion has replaced,
	// usable for others.
	ReleaseDropped

	// CompactValues is the first step of a compaction, which runs each step until no structure has work for it, and
	// never while a checkpoint reads. It returns Footprint.FreeValueBytes to the budget.
	CompactValues
	// CompactRowIndexes shrinks whatever Footprint estimates from the row limit, apart from the arrays that are
	// indexed by row.
	CompactRowIndexes
	// CompactRows lowers the row limit. Only the columns run it, and components follow with MoveRows.
	CompactRows
	// CompactEntries lowers Footprint.EntryLimit. It may leave tombstones, and continue after a sweep.
	CompactEntries
)
