package index

import (
	"cmp"
	"fmt"
	"math"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/index/itemlog"
	"github.com/lagbound/lagbound/internal/index/vectorindex/cells"
	"github.com/lagbound/lagbound/internal/index/vectorindex/hnsw"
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
	x.saved.rows = itemlog.ReadLog(&decoder)
	cellManifest := decoder.ReadBytes()
	if err := decoder.Err(); err != nil {
		return fmt.Errorf("manifest: %w", err)
	}
	err := x.loadTableAndGraph(
		func(parser *rowParser) error { return x.readRows(parser, directory) },
		func() (*hnsw.Graph, error) { return hnsw.Load(x.getGraphConfig(), directory, decoder.Remaining()) })
	if err != nil {
		return err
	}
	return x.dropCellsIfExhausted(x.restoreCells(directory, cellManifest))
}

// restoreCells leaves the rows that it cannot restore to FillCells.
func (x *Index) restoreCells(directory itemlog.Directory, manifest []byte) error {
	partition, err := cells.Open(x.getCellConfig(), manifest)
	if partition == nil {
		return err
	}
	x.saved.cells = partition.GetLogs()
	sample := x.sampleRows()
	if !x.hasRoomForCells(x.table.GetRowCount(), x.getCellMarginBytes()) || len(sample) > 0 && partition.IsOriginDistant(sample) {
		partition.Close()
		return nil
	}
	if err := x.installCells(partition); err != nil {
		return err
	}
	if err := partition.Restore(directory, x.getEmbeddingID); err != nil {
		return err
	}
	embeddingCount := 0
	for row := range uint32(x.table.GetRowLimit()) {
		if x.links.getSlot(row) != noSlot {
			embeddingCount++
		}
	}
	x.cells.isComplete = partition.GetRowCount() == embeddingCount
	return nil
}

// loadTableAndGraph runs its arguments concurrently, and connects their results.
func (x *Index) loadTableAndGraph(readRows func(*rowParser) error, readGraph func() (*hnsw.Graph, error)) error {
	var tableErr, graphErr error
	concurrent.RunParallelForwardingPanic(2, func(task int) {
		if task == 0 {
			x.graph, graphErr = readGraph()
			return
		}
		parser := x.newRowParser(x.config.Workers)
		tableErr = readRows(parser)
		if tableErr == nil {
			// A key that was deleted and created again may occur twice. The replay corrects whichever row is kept.
			tableErr = parser.loader.BuildIndexes(x.config.Workers, x.links.changedRows.Add)
		}
	})
	if err := cmp.Or(tableErr, graphErr); err != nil {
		return err
	}
	x.graph.SetWorkerPool(x.GetWorkerPool())
	return x.linkLoadedRows()
}

func readFields(decoder *wire.Decoder) (fields []record.Field) {
	for range decoder.ReadCount() {
		id, fieldType := decoder.ReadUvarint(), decoder.ReadUvarint()
		if id > math.MaxUint16 || fieldType > uint64(record.KeywordList) {
			decoder.Fail()
		}
		fields = append(fields, record.Field{
			ID: record.FieldID(id), Type: record.FieldType(fieldType), Name: string(decoder.ReadBytes()),
		})
	}
	return fields
}
