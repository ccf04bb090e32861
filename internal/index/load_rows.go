package index

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
	"github.com/lagbound/lagbound/internal/index/itemlog"
)

// rowParser fills the table's columns and the links from batches of rows.
type rowParser struct {
	index   *Index
	loader  *fieldindex.RowLoader
	batches []rowBatch // by worker
	// mutex guards the links.
	mutex sync.Mutex
}

type rowBatch struct {
	rows  []fieldindex.LoadedRow
	slots []savedSlot
}

type savedSlot struct {
	link       uint64
	generation uint8
}

func (x *Index) newRowParser(workerCount int) *rowParser {
	return &rowParser{index: x, loader: x.table.NewRowLoader(workerCount), batches: make([]rowBatch, max(1, workerCount))}
}

func (p *rowParser) growRows(rowLimit int) error {
	return errors.Join(p.loader.Grow(rowLimit), p.index.links.growRows(rowLimit))
}

// parseRow adds a row to the batch, and returns it.
func (b *rowBatch) parseRow(decoder *wire.Decoder, row uint32) *fieldindex.LoadedRow {
	loaded := fieldindex.LoadedRow{
		Row: row, Key: record.ReadKey(decoder), VersionByte: decoder.ReadUint8(), Fields: decoder.ReadBytes(),
	}
	slot := savedSlot{link: decoder.ReadUvarint()}
	if slot.link != 0 {
		slot.generation = decoder.ReadUint8()
	}
	b.rows, b.slots = append(b.rows, loaded), append(b.slots, slot)
	return &b.rows[len(b.rows)-1]
}

// storeBatch empties a worker's batch. Until linkLoadedRows, a row's link to the previous
// sibling holds the generation that its slot must have.
func (p *rowParser) storeBatch(workerIndex int) error {
	batch, links := p.batches[workerIndex], &p.index.links
	p.batches[workerIndex] = rowBatch{batch.rows[:0], batch.slots[:0]}
	if err := p.loader.SetRows(workerIndex, batch.rows); err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for i, slot := range batch.slots {
		if slot.link > uint64(links.maxSlotLink) {
			return fmt.Errorf("row %d has slot %d, expected less than %d", batch.rows[i].Row, slot.link-1, links.maxSlotLink)
		}
		links.slots.Set(batch.rows[i].Row, uint32(slot.link))
		links.previousRows.Set(batch.rows[i].Row, uint32(slot.generation))
	}
	return nil
}

// readRows reads the log twice, so that the keywords of older versions take no memory.
func (x *Index) readRows(parser *rowParser, directory itemlog.Directory) error {
	if err := parser.growRows(x.saved.rows.GetItemCount()); err != nil {
		return err
	}
	ages, err := directory.Read(&x.saved.rows, x.config.Workers, nil)
	if err != nil {
		return err
	}
	defer ages.Close()
	if row := slices.Index(ages.Items[:x.table.GetRowLimit()], itemlog.Age{}); row >= 0 {
		return fmt.Errorf("row %d is in no segment", row)
	}
	var newestFieldSequence uint32
	for _, sequence := range x.fieldSequences {
		newestFieldSequence = max(newestFieldSequence, sequence)
	}
	return directory.ReadNewest(&x.saved.rows, ages.Items, x.config.Workers, func(workerIndex int, items []itemlog.Item) error {
		for _, item := range items {
			if len(item.Content) == 0 {
				continue
			}
			decoder := wire.NewDecoder(item.Content)
			loaded := parser.batches[workerIndex].parseRow(&decoder, item.Number)
			if err := decoder.Finish(); err != nil {
				return fmt.Errorf("row %d: %w", item.Number, err)
			}
			if item.Sequence < newestFieldSequence {
				loaded.Fields = x.appendValidFields(make(record.Fields, 0, len(loaded.Fields)), loaded.Fields, item.Sequence)
			}
		}
		return parser.storeBatch(workerIndex)
	})
}

// appendValidFields omits the values of a field that was dropped and added again after the checkpoint with sequence.
func (x *Index) appendValidFields(valid, saved record.Fields, sequence uint32) record.Fields {
	for id, value := range saved.All() {
		if x.fieldSequences[id] <= sequence {
			valid = valid.Append(id, value)
		}
	}
	return valid
}

// prefetchLoadedSlots overlaps the cache misses of linkLoadedRows for changesPerSlice rows.
func (x *Index) prefetchLoadedSlots(firstRow uint32) {
	var loaded uint32
	for row := firstRow; row < min(firstRow+changesPerSlice, uint32(x.table.GetRowLimit())); row++ {
		slot := x.links.getSlot(row)
		loaded += x.links.getFirstRow(slot) + uint32(x.graph.GetGeneration(slot))
	}
	runtime.KeepAlive(loaded)
}

// linkLoadedRows attaches each row to its slot if the slot still holds the row's
// embedding, and deletes the slots that get no row.
func (x *Index) linkLoadedRows() error {
	links := &x.links
	if err := links.growSlots(x.graph.GetStats().SlotCount); err != nil {
		return err
	}
	for row := range uint32(x.table.GetRowLimit()) {
		if row%changesPerSlice == 0 {
			x.prefetchLoadedSlots(row)
		}
		slot, generation := links.getSlot(row), uint8(links.previousRows.Get(row))
		if slot != noSlot && (!x.table.IsLive(row) || !x.graph.IsLive(slot) || x.graph.GetGeneration(slot) != generation) {
			slot = noSlot
			links.changedRows.Add(row)
		}
		links.slots.setTarget(row, noSlot)
		links.setSlot(row, slot)
	}
	x.graph.FinishLoad(func(slot uint32) bool { return links.getFirstRow(slot) != noRow })
	return nil
}
