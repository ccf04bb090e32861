package index

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/memory"
)

const (
	// minOverlappedChanges row writes are worth a goroutine beside a graph insertion.
	minOverlappedChanges = 128
	// The rows of a chunk of embeddings are written while the next is linked. A worker's share of a chunk
	// outweighs its wait for the slowest worker.
	minChunkLength, chunkLengthPerWorker = 512, 128
	// The links of the first chunk and the rows of the last overlap nothing, so a large batch has at least minChunkCount.
	minChunkCount = 8
	// maxChunkBytes bounds the codes of a chunk.
	maxChunkBytes = 2 << 20
	// maxOverlappedReclaim bounds a slice of the sweep beside a row writer that is blocked.
	maxOverlappedReclaim = 50 * time.Millisecond
)

// getSpareSlotCount includes the memory of optional cells, because an insert without a slot waits for a sweep.
func (x *Index) getSpareSlotCount() int {
	return x.countSpareSlots(x.graph.GetStats(), !x.areCellsOptional())
}

// insertEmbeddings applies as many of changes as there are spare slots, and the
// batch's changes that need no slot. It returns the rest.
func (x *Index) insertEmbeddings(changes []netChange, mayReclaim bool) ([]netChange, error) {
	b := &x.batch
	isOverlapped := x.config.Workers > 1 &&
		(len(b.deletes)+len(b.writes) >= minOverlappedChanges || len(changes) > minChunkLength)
	if !isOverlapped {
		if err := x.writeOtherRows(); err != nil {
			return nil, err
		}
	}
	count := min(len(changes), x.getSpareSlotCount())
	if count == 0 {
		stats := x.graph.GetStats()
		return nil, fmt.Errorf("%w: the graph needs up to %d more slots, and its %d hold %d embeddings and %d tombstones",
			memory.ErrExhausted, len(changes), stats.SlotCount, stats.LiveCount, stats.TombstoneCount)
	}
	if isOverlapped {
		return changes[count:], x.linkAndWriteRows(changes[:count], mayReclaim && count > minChunkLength)
	}
	count = min(count, x.getChunkLength())
	if err := x.linkEmbeddings(changes[:count]); err != nil {
		return nil, err
	}
	x.recordNewSlots(changes[:count])
	return changes[count:], x.writeRows(changes[:count])
}

// getChunkLength returns the most embeddings in one call of linkEmbeddings.
func (x *Index) getChunkLength() int {
	return min(max(minChunkLength, chunkLengthPerWorker*x.config.Workers), maxChunkBytes/x.config.Schema.Dimensions)
}

// linkAndWriteRows is a pipeline. One goroutine links the chunks of changes in the
// graph. The calling one, which only reads the graph, writes the rows that need no slot,
// and then writes those of each linked chunk and assigns them to cells. With mayReclaim, the first
// goroutine then sweeps until the rows are written.
func (x *Index) linkAndWriteRows(changes []netChange, mayReclaim bool) error {
	var (
		linkErr, writeErr error
		isWriterDone      atomic.Bool
	)
	chunkLength := min(x.getChunkLength(), max(minChunkLength, len(changes)/minChunkCount+1))
	linked := make(chan []netChange, len(changes)/chunkLength+1)
	linkChunks := func() {
		defer close(linked)
		for chunk := range slices.Chunk(changes, chunkLength) {
			if linkErr = x.linkEmbeddings(chunk); linkErr != nil {
				return
			}
			if linked <- chunk; isWriterDone.Load() {
				return
			}
		}
	}
	writeChunks := func() {
		defer isWriterDone.Store(true)
		writeErr = x.writeOtherRows()
		for chunk := range linked {
			x.recordNewSlots(chunk)
			if writeErr == nil {
				writeErr = errors.Join(x.writeRows(chunk), x.assignChangedRows())
			}
			isWriterDone.Store(writeErr != nil)
		}
	}
	updateGraph := func() {
		if linkChunks(); mayReclaim && !isWriterDone.Load() {
			x.graph.ReclaimUntil(maxOverlappedReclaim, isWriterDone.Load)
		}
	}
	stages := [...]func(){writeChunks, updateGraph}
	concurrent.RunParallelForwardingPanic(len(stages), func(index int) { stages[index]() })
	return errors.Join(writeErr, linkErr)
}

// linkEmbeddings inserts the embeddings of changes in the graph, and sets their slots.
func (x *Index) linkEmbeddings(changes []netChange) error {
	b := &x.batch
	b.embeddings, b.hints = b.embeddings[:0], b.hints[:0]
	for _, net := range changes {
		change := &b.changes[net.lastEmbedding]
		b.embeddings, b.hints = append(b.embeddings, change.Embedding.GetValues()), append(b.hints, change.Hint)
	}
	defer clear(b.embeddings)
	b.newSlots = slices.Grow(b.newSlots[:0], len(changes))[:len(changes)]
	start, liveCount := time.Now(), x.graph.GetStats().LiveCount
	if err := x.graph.InsertBatch(b.embeddings, b.hints, b.newSlots); err != nil {
		return err
	}
	x.recordGraphWork(x.graph.GetStats().LiveCount-liveCount, time.Since(start))
	x.sampleDistances(b.newSlots)
	for i, slot := range b.newSlots {
		changes[i].slot = slot
	}
	return nil
}

// recordNewSlots makes Apply delete the slots of linked changes if they get no row.
func (x *Index) recordNewSlots(changes []netChange) {
	for _, net := range changes {
		x.batch.vacatedSlots = append(x.batch.vacatedSlots, net.slot)
	}
}
