package index

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lagbound/lagbound/internal/hnsw"
	"github.com/lagbound/lagbound/internal/record"
	"github.com/lagbound/lagbound/internal/wire"
)

// loader is the state of one call of Load.
type loader struct {
	index  *Index
	reader io.Reader
	buffer []byte
}

// Load reads the concatenated slices of a CheckpointWriter, and nothing after
// them. The index has the checkpoint's fields, not those of config.Schema.
func Load(config Config, reader io.Reader) (*Index, error) {
	x, err := newWithoutGraph(config)
	if err != nil {
		return nil, err
	}
	l := loader{index: x, reader: reader, buffer: make([]byte, maxBlockBytes)}
	if err = l.readTable(); err == nil {
		// A key that was deleted and created again may occur twice. The replay
		// corrects whichever row is kept.
		var fieldIndexes errgroup.Group
		fieldIndexes.Go(func() error { return x.table.BuildIndexes(config.Workers) })
		x.graph, err = hnsw.Load(x.getGraphConfig(), reader)
		err = errors.Join(err, fieldIndexes.Wait())
	}
	if err == nil {
		err = l.linkRows()
	}
	if err != nil {
		x.Close()
		return nil, fmt.Errorf("load index checkpoint: %w", err)
	}
	return x, nil
}

func (l *loader) readBlock() (wire.Decoder, error) {
	if _, err := io.ReadFull(l.reader, l.buffer[:4]); err != nil {
		return wire.Decoder{}, err
	}
	length := binary.LittleEndian.Uint32(l.buffer)
	if length > maxBlockBytes {
		return wire.Decoder{}, fmt.Errorf("block length is %d, expected at most %d", length, maxBlockBytes)
	}
	_, err := io.ReadFull(l.reader, l.buffer[:length])
	return wire.NewDecoder(l.buffer[:length]), err
}

// readTable reads everything before the graph.
func (l *loader) readTable() error {
	block, err := l.readBlock()
	if err != nil {
		return err
	}
	if version := block.ReadUvarint(); version != checkpointVersion {
		return fmt.Errorf("version is %d, expected %d", version, checkpointVersion)
	}
	fields, err := readFieldList(&block)
	if err != nil {
		return err
	}
	if err := l.index.SetFields(fields); err != nil {
		return err
	}
	if err := l.readRows(); err != nil {
		return fmt.Errorf("after %d rows: %w", l.index.table.GetRowCount(), err)
	}
	if block, err = l.readBlock(); err != nil {
		return err
	}
	retained, err := readFieldList(&block)
	if err != nil {
		return err
	}
	for _, field := range retained {
		if !slices.Contains(fields, field) {
			return fmt.Errorf("trailer has field %q, which the header lacks", field.Name)
		}
	}
	return l.index.SetFields(retained)
}

func readFieldList(block *wire.Decoder) ([]record.Field, error) {
	var fields []record.Field
	for range block.ReadCount() {
		id, fieldType := block.ReadUvarint(), block.ReadUvarint()
		if id > math.MaxUint16 || fieldType > uint64(record.Keyword) {
			block.Fail()
		}
		fields = append(fields, record.Field{ID: record.FieldID(id), Type: record.FieldType(fieldType), Name: string(block.ReadBytes())})
	}
	if block.Err() != nil || block.HasMore() {
		return nil, fmt.Errorf("field list: %w", wire.ErrMalformed)
	}
	return fields, nil
}

func (l *loader) readRows() error {
	for {
		block, err := l.readBlock()
		if err != nil || !block.HasMore() {
			return err
		}
		for block.HasMore() {
			if err := l.readRow(&block); err != nil {
				return err
			}
		}
	}
}

// readRow adds one row. Until linkRows, its link to the previous sibling holds
// the generation that its slot must have.
func (l *loader) readRow(block *wire.Decoder) error {
	x := l.index
	key, version, fields := record.ReadKey(block), uint64(block.ReadUint8()), block.ReadBytes()
	slotLink, generation := block.ReadUvarint(), uint8(0)
	if slotLink != 0 {
		generation = block.ReadUint8()
	}
	if block.Err() != nil || slotLink > uint64(x.links.maxSlotLink) {
		return wire.ErrMalformed
	}
	if err := x.links.growRows(x.table.GetRowLimit() + 1); err != nil {
		return err
	}
	row, err := x.table.InsertUnindexed(key, version, fields)
	if err == nil {
		x.links.slots.Set(row, uint32(slotLink))
		x.links.previousRows.Set(row, uint32(generation))
	}
	return err
}

// linkRows attaches each row to its slot if the slot still holds the row's
// embedding, and deletes the slots that get no row.
func (l *loader) linkRows() error {
	x, links := l.index, &l.index.links
	if err := links.growSlots(x.graph.Stats().SlotCount); err != nil {
		return err
	}
	for row := range uint32(x.table.GetRowLimit()) {
		slot, generation := links.getSlot(row), uint8(links.previousRows.Get(row))
		if !x.table.IsLive(row) || !x.graph.IsLive(slot) || x.graph.GetGeneration(slot) != generation {
			slot = noSlot
		}
		links.slots.setTarget(row, noSlot)
		links.setSlot(row, slot)
	}
	x.graph.FinishLoad(func(slot uint32) bool { return links.getFirstRow(slot) != noRow })
	return nil
}
