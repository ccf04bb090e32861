package index

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
	"github.com/lagbound/lagbound/internal/index/hnsw"
	"github.com/lagbound/lagbound/internal/index/itemlog"
)

// Load reads the checkpoint with the given manifest. The index has the checkpoint's fields, not those of
// config.Schema. A panic is returned as an error, with all memory released.
func Load(config Config, directory itemlog.Directory, manifest []byte) (*Index, error) {
	return newFilledIndex(config, func(x *Index) error { return x.readCheckpoint(directory, manifest) })
}

func newFilledIndex(config Config, fill func(*Index) error) (*Index, error) {
	x, err := newWithoutGraph(config)
	if err != nil {
		return nil, err
	}
	if err := concurrent.CatchPanic(func() error { return fill(x) }); err != nil {
		x.Close()
		return nil, fmt.Errorf("load index checkpoint: %w", err)
	}
	return x, nil
}

func (x *Index) readCheckpoint(directory itemlog.Directory, manifest []byte) error {
	decoder := wire.NewDecoder(manifest)
	x.checkpointSequence = uint32(decoder.ReadUvarint())
	fields := readFields(&decoder)
	if err := x.SetFields(fields); err != nil {
		return err
	}
	for _, field := range fields {
		x.fieldSequences[field.ID] = uint32(decoder.ReadUvarint())
	}
	x.saved = savedIndex{rows: itemlog.ReadLog(&decoder), centroids: itemlog.ReadLog(&decoder)}
	space := decoder.ReadBytes()
	if err := decoder.Err(); err != nil {
		return fmt.Errorf("manifest: %w", err)
	}
	rowLimit := x.saved.rows.GetItemCount()
	labels, err := memory.NewScratchArray[uint32](rowLimit)
	if err != nil {
		return err
	}
	defer labels.Close()
	err = x.loadTableAndGraph(
		func() error { return x.readRows(directory, labels.Items[:rowLimit]) },
		func() (*hnsw.Graph, error) { return hnsw.Load(x.getGraphConfig(), directory, decoder.Remaining()) })
	if err != nil {
		return err
	}
	return x.dropCellsIfExhausted(x.restoreCells(directory, space, labels.Items[:rowLimit]))
}

// loadTableAndGraph runs its arguments concurrently, and connects their results.
func (x *Index) loadTableAndGraph(readRows func() error, readGraph func() (*hnsw.Graph, error)) error {
	var tableErr, graphErr error
	concurrent.RunParallelForwardingPanic(2, func(task int) {
		if task == 0 {
			x.graph, graphErr = readGraph()
			return
		}
		tableErr = readRows()
		if tableErr == nil {
			// A key that was deleted and created again may occur twice. The replay corrects whichever row is kept.
			tableErr = x.table.BuildIndexes(x.config.Workers, x.links.changedRows.Add)
		}
	})
	if err := cmp.Or(tableErr, graphErr); err != nil {
		return err
	}
	return x.linkLoadedRows()
}

func readFields(decoder *wire.Decoder) (fields []record.Field) {
	for range decoder.ReadCount() {
		id, fieldType := decoder.ReadUvarint(), decoder.ReadUvarint()
		if id > math.MaxUint16 || fieldType > uint64(record.Keyword) {
			decoder.Fail()
		}
		fields = append(fields, record.Field{ID: record.FieldID(id), Type: record.FieldType(fieldType), Name: string(decoder.ReadBytes())})
	}
	return fields
}

// readRows fills the table's columns, the links and the label of each row.
func (x *Index) readRows(directory itemlog.Directory, labels []uint32) error {
	if err := errors.Join(x.table.GrowUnindexed(len(labels)), x.links.growRows(len(labels))); err != nil {
		return err
	}
	var newestFieldSequence uint32
	for _, sequence := range x.fieldSequences {
		newestFieldSequence = max(newestFieldSequence, sequence)
	}
	var validFields record.Fields
	ages, err := directory.Read(&x.saved.rows, 1, func(_ int, row, sequence uint32, item []byte) error {
		if len(item) == 0 {
			return nil
		}
		decoder := wire.NewDecoder(item)
		loaded, hasSlot := x.parseRow(&decoder, row)
		if hasSlot && len(decoder.Remaining()) == 4 {
			labels[row] = binary.LittleEndian.Uint32(decoder.ReadFixed(4))
		}
		if err := decoder.Finish(); err != nil {
			return err
		}
		if sequence < newestFieldSequence {
			validFields = x.appendValidFields(validFields[:0], loaded.Fields, sequence)
			loaded.Fields = validFields
		}
		return x.table.SetUnindexed(row, &loaded)
	})
	ages.Close()
	return err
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

// parseRow sets the row's link to its slot. Until linkLoadedRows, its link to the previous
// sibling holds the generation that its slot must have.
func (x *Index) parseRow(decoder *wire.Decoder, row uint32) (_ fieldindex.LoadedRow, hasSlot bool) {
	loaded := fieldindex.LoadedRow{Key: record.ReadKey(decoder), VersionByte: decoder.ReadUint8(), Fields: decoder.ReadBytes()}
	slotLink := decoder.ReadUvarint()
	if slotLink > uint64(x.links.maxSlotLink) {
		decoder.Fail()
	} else if slotLink != 0 {
		x.links.slots.Set(row, uint32(slotLink))
		x.links.previousRows.Set(row, uint32(decoder.ReadUint8()))
	}
	return loaded, slotLink != 0
}

// linkLoadedRows attaches each row to its slot if the slot still holds the row's
// embedding, and deletes the slots that get no row.
func (x *Index) linkLoadedRows() error {
	links := &x.links
	if err := links.growSlots(x.graph.GetStats().SlotCount); err != nil {
		return err
	}
	for row := range uint32(x.table.GetRowLimit()) {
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
