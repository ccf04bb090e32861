package cells

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/index/itemlog"
)

// A checkpoint has a log of the centroids and one of the rows. Tags are computed again.
//
//	manifest: version u8, the two logs, unit f32, origin f32 per dimension
//	centroid: nothing for an unused cell; step f32, an int8 per padded dimension
//	row:      nothing if it is in no cell; its cell's label u64, the ID of its embedding u64, its code
//
// A label holds a cell's number plus one, and a hash of its centroid. So items that were saved at different
// moments may be combined: a row is restored only with the centroid and the embedding that its code is from.
const (
	// storedVersion must change with the rotation and with the codes of rows.
	storedVersion    = 1
	labelCellBits    = 20
	rowHeaderBytes   = 16
	logRefreshFactor = 1
)

var errClosed = errors.New("the cells were dropped during the checkpoint, for lack of memory")

// Logs describes the last committed checkpoint of a partition.
type Logs struct {
	Centroids, Rows itemlog.Log
	// labels identifies the saved centroid of each cell.
	labels []uint64
}

// Checkpoint is a checkpoint in progress. A partition has at most one at a time.
type Checkpoint struct {
	partition *Partition
	rows      itemlog.Source
	labels    []uint64
}

// GetLogs returns the logs of the partition's checkpoints, which outlive it.
func (p *Partition) GetLogs() *Logs { return p.saved }

// BeginCheckpoint starts a checkpoint that covers the changes until now. The result of getEmbeddingID
// must change with a row's embedding.
func (p *Partition) BeginCheckpoint(getEmbeddingID func(row uint32) uint64) *Checkpoint {
	changedCount := p.changedRows.Seal(p.rowLimit)
	return &Checkpoint{partition: p, labels: p.listLabels(), rows: itemlog.Source{
		ItemCount: p.rowLimit, Changes: &p.changedRows, ChangedCount: changedCount,
		GarbageCount: p.changedRows.CountSealed(p.saved.Rows.GetItemCount()), RefreshFactor: logRefreshFactor,
		AppendItem: func(buffer []byte, row uint32) []byte {
			position, exists := p.findPosition(row)
			if !exists {
				return buffer
			}
			buffer = binary.LittleEndian.AppendUint64(buffer, p.getLabel(p.owners.Items[position/blockRows]))
			return p.records.appendRecord(binary.LittleEndian.AppendUint64(buffer, getEmbeddingID(row)), position)
		},
	}}
}

// WriteLogs returns the manifest for Open. It fails if the partition is closed before its last read.
func (c *Checkpoint) WriteLogs(outer itemlog.Writer) ([]byte, error) {
	p, writer := c.partition, new(outer)
	writer.Guard = func(read func()) error {
		p.closeMutex.Lock()
		defer p.closeMutex.Unlock()
		if p.isClosed {
			return errClosed
		}
		return outer.ReadGuarded(read)
	}
	if err := writer.Write(&p.saved.Rows, c.rows); err != nil {
		return nil, err
	}
	if err := c.writeCentroids(writer); err != nil {
		return nil, err
	}
	manifest := p.saved.Rows.AppendPending(p.saved.Centroids.AppendPending([]byte{storedVersion}))
	err := writer.ReadGuarded(func() {
		manifest = appendFloat(manifest, p.space.unit)
		for _, value := range p.space.origin[:p.space.dimensions] {
			manifest = appendFloat(manifest, value)
		}
	})
	return manifest, err
}

// writeCentroids saves the cells whose labels have changed.
func (c *Checkpoint) writeCentroids(writer *itemlog.Writer) error {
	p := c.partition
	source := itemlog.Source{ItemCount: len(c.labels), Changes: &itemlog.ChangeSet{}, RefreshFactor: logRefreshFactor}
	if err := source.Changes.Initialize(memory.NewBudget("changed cells", math.MaxInt64), source.ItemCount+1); err != nil {
		return err
	}
	defer source.Changes.Close()
	if err := source.Changes.Grow(source.ItemCount); err != nil {
		return err
	}
	for id, label := range c.labels {
		if id >= len(p.saved.labels) || label != p.saved.labels[id] {
			source.Changes.Add(uint32(id))
		}
	}
	source.ChangedCount = source.Changes.Seal(source.ItemCount)
	source.GarbageCount = source.Changes.CountSealed(min(source.ItemCount, len(p.saved.labels)))
	source.AppendItem = func(buffer []byte, id uint32) []byte {
		c.labels[id] = p.getLabel(id)
		if c.labels[id] == 0 {
			return buffer
		}
		return append(appendFloat(buffer, p.cells[id].step), p.getCentroidComponents(id)...)
	}
	return writer.Write(&p.saved.Centroids, source)
}

// Commit reports that the manifest is durable, and returns its logs. The partition may be closed.
func (c *Checkpoint) Commit() *Logs {
	saved := c.partition.saved
	saved.Centroids.Commit()
	saved.Rows.Commit()
	saved.labels = c.labels
	c.partition.changedRows.RemoveSealed()
	return saved
}

func appendFloat(buffer []byte, value float32) []byte {
	return binary.LittleEndian.AppendUint32(buffer, math.Float32bits(value))
}

// getLabel returns 0 for an unused cell.
func (p *Partition) getLabel(id uint32) uint64 {
	if !p.cells[id].isOpen {
		return 0
	}
	return p.cells[id].label
}

func (p *Partition) listLabels() []uint64 {
	labels := make([]uint64, len(p.cells))
	for id := range labels {
		labels[id] = p.getLabel(uint32(id))
	}
	return labels
}

func computeLabel(id uint32, center *point) uint64 {
	return (xxhash.Sum64(center.components)+uint64(math.Float32bits(center.step)))<<labelCellBits | uint64(id+1)
}
