package component

import "github.com/lagbound/lagbound/internal/base/record"

// MaxRetainedWrites is the largest batch whose scratch memory may outlive its update.
const MaxRetainedWrites = 16384

// Change is the new state of one record.
type Change struct {
	Key     record.Key
	Version uint64
	Deleted bool
	// ReplacesParts removes every part that the change omits. Otherwise the row keeps those.
	ReplacesParts bool
	// With EmbeddingChanged, Embedding is the new default embedding, or empty for none.
	EmbeddingChanged bool
	Embedding        record.Embedding
	// Hint, if not empty, lists neighbors of the embedding that FindHintedPart names, in an index with the same key ranges.
	Hint []uint32
	// Fields holds all of the record's fields.
	Fields record.Fields
	// Parts holds the other parts that have changed. An empty value removes one.
	Parts record.Parts
}

// GetPart returns the value that the change gives to a part. A delete removes every part.
func (c *Change) GetPart(id record.PartID) (value []byte, isChanged bool) {
	if c.Deleted {
		return nil, true
	}
	if id == record.EmbeddingPart && c.EmbeddingChanged {
		return c.Embedding, true
	}
	if len(c.Parts) > 0 {
		value, isChanged = c.Parts.Get(id)
	}
	return value, isChanged || c.ReplacesParts
}

// FindHintedPart returns the embedding with the longest value among those that the change sets, if there is one.
func (c *Change) FindHintedPart() (id record.PartID, exists bool) {
	id, longest := record.EmbeddingPart, len(c.Embedding)
	for partID, value := range c.Parts.All() {
		if partID.IsEmbedding() && len(value) > longest {
			id, longest = partID, len(value)
		}
	}
	return id, longest > 0
}

// Write is the combined effect of a batch on one key.
type Write struct {
	// Number is the write's index in Batch.Writes, by which a component can keep state for it.
	// LastChange is the index of the key's last element of Batch.Changes.
	Number, LastChange int32
	// Row is rowtable.NoRow for a created key until Update.Publish.
	Row                  uint32
	IsDeleted, IsCreated bool
	// NeedsPrepare makes the index pass the write to Update.Prepare of every component. None may clear it.
	NeedsPrepare bool
	// IsEdited makes running reads examine an existing row again. Update.Publish sets it if it changes the row.
	IsEdited bool
	// ChangedFields is valid in Update.Publish, for a row that existed.
	ChangedFields record.FieldSet
}

// Batch is one component's view of the changes of one update. Replay, reconciliation and backfill all use it.
// A replay may repeat values that the rows already have. Its slices are valid until Update.Finish.
type Batch struct {
	Changes []Change
	// Writes has an element for each key.
	Writes []Write
	// RowCount is the number of rows after the batch.
	RowCount int
	PartID   record.PartID
	// PartChanges holds, for each write, the index of its last change of the part, or -1.
	// BeginUpdate may set it to -1 if the row already has the value.
	PartChanges []int32
	// IsFollowed is valid in Update.Finish, and says that another batch is about to start.
	IsFollowed bool
}

// IsPartChanged reports whether write sets or removes the part.
func (b *Batch) IsPartChanged(write *Write) bool { return b.PartChanges[write.Number] >= 0 }

// GetPart returns the part that write sets. It is empty if write keeps or removes the part.
func (b *Batch) GetPart(write *Write) (value []byte) {
	if b.IsPartChanged(write) {
		value, _ = b.Changes[b.PartChanges[write.Number]].GetPart(b.PartID)
	}
	return value
}

// GetHint returns the hint for the result of GetPart, which may be empty.
func (b *Batch) GetHint(write *Write) []uint32 {
	if !b.IsPartChanged(write) {
		return nil
	}
	change := &b.Changes[b.PartChanges[write.Number]]
	if id, _ := change.FindHintedPart(); id != b.PartID {
		return nil
	}
	return change.Hint
}

// Update applies one Batch to a component. The index passes it copies of the batch's writes.
//
// The writes with NeedsPrepare go through Prepare in chunks. All writes then reach the rows in short slices, each with
// either only deletes or none: Prefetch, and under the lock either Remove, or GrowRows, Reserve and Publish. Prepare
// may run on another goroutine, beside those methods and Flush for other writes. A write that meets an error
// is published nowhere, so each key keeps its old state or has its new one in all components.
type Update interface {
	// CountPreparable returns how many of the first writes there are spare entries for. It returns
	// memory.ErrExhausted instead of 0.
	CountPreparable(writes []Write) (int, error)
	// Prepare does the costly work and allocates its memory, without the lock. No reader may return its results yet.
	Prepare(writes []Write) error
	// Prefetch loads what Remove or Publish will need for up to fieldindex.MaxPrefetchCount writes into the CPU cache.
	Prefetch(writes []Write)
	// Remove precedes the deletion of the rows of writes. It allocates nothing from the budget. It may run on a
	// worker while the writer holds the lock, and must not read the ordered indexes or the keywords.
	Remove(writes []Write)
	// Reserve allocates what Publish needs and Prepare could not allocate without the lock.
	Reserve(writes []Write) error
	// Publish follows the write of the rows' columns, and gives them their new parts. It must not read the
	// ordered indexes.
	Publish(writes []Write)
	// Flush may follow the last Publish of a chunk, so that work for Finish overlaps the next Prepare.
	Flush() error
	// Finish frees what was prepared and not published. It also does the maintenance that must keep pace with writes,
	// whose time then counts toward admission.
	Finish() error
}

// Maintainer is an Update whose Finish may leave its maintenance to the next one, if Batch.IsFollowed.
type Maintainer interface {
	// Maintain does that work beside the first Prepare of a large batch. Otherwise it is left to Finish.
	Maintain() error
}

// SideWorker is an Update with work that depends on no row of its batch.
type SideWorker interface {
	// ListSideTasks follows BeginUpdate. The tasks run beside all other methods but Finish, or in their order before
	// those. Prepare may wait for them. They may run only urgent loops on the worker pool.
	ListSideTasks() []func()
}
