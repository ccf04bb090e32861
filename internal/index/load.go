package index

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
	"github.com/lagbound/lagbound/internal/index/hnsw"
)

// loadBufferBytes bounds a batch of rows.
const loadBufferBytes = 8 * maxBlockBytes

// loader is the state of one call of Load.
type loader struct {
	index  *Index
	reader io.Reader
	// rows is the batch that is being read, whose fields alias buffer.
	rows   []fieldindex.LoadedRow
	buffer []byte
}

// Load reads the concatenated slices of a CheckpointWriter from reader, and nothing
// after them. rowReader yields the same bytes, and is read up to the graph, so that
// the rows and the graph load concurrently. The index has the checkpoint's fields,
// not those of config.Schema. A panic is returned as an error, with all memory released.
func Load(config Config, reader, rowReader io.Reader) (*Index, error) {
	x, err := newWithoutGraph(config)
	if err != nil {
		return nil, err
	}
	if err := concurrent.CatchPanic(func() error { return x.readCheckpoint(reader, rowReader) }); err != nil {
		x.Close()
		return nil, fmt.Errorf("load index checkpoint: %w", err)
	}
	return x, nil
}

func (x *Index) readCheckpoint(reader, rowReader io.Reader) error {
	l := loader{index: x, reader: rowReader, buffer: make([]byte, 0, loadBufferBytes)}
	var tableErr, graphErr error
	concurrent.RunParallelForwardingPanic(2, func(task int) {
		if task == 0 {
			if graphErr = skipTable(reader); graphErr == nil {
				x.graph, graphErr = hnsw.Load(x.getGraphConfig(), reader)
			}
		} else if tableErr = l.readTable(); tableErr == nil {
			// A key that was deleted and created again may occur twice. The replay
			// corrects whichever row is kept.
			tableErr = x.table.BuildIndexes(x.config.Workers)
		}
	})
	if err := cmp.Or(tableErr, graphErr); err != nil {
		return err
	}
	return l.linkRows()
}

// skipTable reads everything before the graph, which follows the block after the empty one.
func skipTable(reader io.Reader) error {
	l := loader{reader: reader, buffer: make([]byte, 0, maxBlockBytes)}
	for isTrailer := false; ; l.buffer = l.buffer[:0] {
		block, err := l.readBlock()
		if err != nil || isTrailer {
			return err
		}
		isTrailer = !block.HasMore()
	}
}

// readBlock appends a block to the buffer, which has room for it.
func (l *loader) readBlock() (wire.Decoder, error) {
	content, err := wire.ReadBlock(l.reader, l.buffer[len(l.buffer):][:maxBlockBytes])
	l.buffer = l.buffer[:len(l.buffer)+len(content)]
	return wire.NewDecoder(content), err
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
	if block.Finish() != nil {
		return nil, fmt.Errorf("field list: %w", wire.ErrMalformed)
	}
	return fields, nil
}

// readRows adds the rows in batches of several blocks.
func (l *loader) readRows() error {
	x := l.index
	for isLastBatch := false; !isLastBatch; {
		l.rows, l.buffer = l.rows[:0], l.buffer[:0]
		for !isLastBatch && len(l.buffer)+maxBlockBytes <= loadBufferBytes {
			block, err := l.readBlock()
			isLastBatch = !block.HasMore()
			for err == nil && block.HasMore() {
				err = l.readRow(&block)
			}
			if err != nil {
				return err
			}
		}
		if err := x.table.AppendUnindexed(l.rows, x.config.Workers); err != nil {
			return err
		}
	}
	l.buffer = l.buffer[:0]
	return nil
}

// readRow adds one row to the batch. Until linkRows, its link to the previous
// sibling holds the generation that its slot must have.
func (l *loader) readRow(block *wire.Decoder) error {
	links, row := &l.index.links, l.index.table.GetRowLimit()+len(l.rows)
	l.rows = append(l.rows, fieldindex.LoadedRow{Key: record.ReadKey(block), VersionByte: block.ReadUint8(), Fields: block.ReadBytes()})
	slotLink, generation := block.ReadUvarint(), uint8(0)
	if slotLink != 0 {
		generation = block.ReadUint8()
	}
	if block.Err() != nil || slotLink > uint64(links.maxSlotLink) {
		return wire.ErrMalformed
	}
	if err := links.growRows(row + 1); err != nil {
		return err
	}
	links.slots.Set(uint32(row), uint32(slotLink))
	links.previousRows.Set(uint32(row), uint32(generation))
	return nil
}

// linkRows attaches each row to its slot if the slot still holds the row's
// embedding, and deletes the slots that get no row.
func (l *loader) linkRows() error {
	x, links := l.index, &l.index.links
	if err := links.growSlots(x.graph.GetStats().SlotCount); err != nil {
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
