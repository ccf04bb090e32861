package index

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/index/component"
	"github.com/lagbound/lagbound/internal/index/itemlog"
	"github.com/lagbound/lagbound/internal/index/vectorindex"
)

// Up to release 0.3.0, a checkpoint is a sequence of blocks and then the graph's checkpoint. A block
// is a little-endian uint32 length and that many bytes. Field lists and rows are as in manifest.go.
//
//	header block:  uvarint version, field list
//	row blocks:    whole rows; an empty block ends them
//	trailer block: field list of the fields that stayed indexed throughout
const (
	legacyVersion       = 1
	maxLegacyBlockBytes = 128 << 10
)

// LoadLegacy is Load for a checkpoint that is one stream. It reads nothing after it from reader. rowReader yields
// the same bytes, and is read up to the graph, so that the rows and the graph load concurrently.
// The next checkpoint writes the whole index.
func LoadLegacy(config Config, reader, rowReader io.Reader) (*Index, error) {
	return newFilledIndex(config, func(x *Index) error {
		var retained []record.Field
		embedding, isDeclared := config.Schema.FindEmbeddingByPart(record.EmbeddingPart)
		if !isDeclared {
			return errors.New("the checkpoint's only embedding was dropped")
		}
		if err := x.SetComponents([]component.Definition{newEmbeddingDefinition(embedding)}); err != nil {
			return err
		}
		err := x.loadRowsAndMembers(itemlog.Directory{}, func(parser *rowParser) (err error) {
			retained, err = x.readLegacyTable(parser, newBlockReader(rowReader))
			return err
		}, func(m *member) error {
			if err := newBlockReader(reader).skipTable(); err != nil {
				return err
			}
			return m.Component.(*vectorindex.Index).ReadLegacyCheckpoint(reader)
		})
		if err != nil {
			return err
		}
		return x.SetFields(retained)
	})
}

// blockReader returns empty blocks after its first error.
type blockReader struct {
	reader io.Reader
	buffer []byte
	err    error
}

func newBlockReader(reader io.Reader) *blockReader {
	return &blockReader{reader: reader, buffer: make([]byte, maxLegacyBlockBytes)}
}

func (r *blockReader) readBlock() *wire.Decoder {
	var content []byte
	if r.err == nil {
		content, r.err = wire.ReadBlock(r.reader, r.buffer)
	}
	decoder := wire.NewDecoder(content)
	return &decoder
}

// skipTable reads everything before the graph, which follows the block after the empty one.
func (r *blockReader) skipTable() error {
	for hasMore := true; hasMore; {
		hasMore = r.readBlock().HasMore()
	}
	r.readBlock()
	return r.err
}

// readLegacyTable reads everything before the graph, and returns the trailer's fields.
func (x *Index) readLegacyTable(parser *rowParser, reader *blockReader) ([]record.Field, error) {
	header := reader.readBlock()
	if version := header.ReadUvarint(); version != legacyVersion {
		return nil, cmp.Or(reader.err, fmt.Errorf("version is %d, expected %d", version, legacyVersion))
	}
	fields := readFields(header)
	if err := cmp.Or(header.Finish(), x.SetFields(fields)); err != nil {
		return nil, fmt.Errorf("header: %w", err)
	}
	for block := reader.readBlock(); block.HasMore(); block = reader.readBlock() {
		if err := parser.readLegacyRows(block); err != nil {
			return nil, fmt.Errorf("after %d rows: %w", x.table.GetRowLimit(), err)
		}
	}
	trailer := reader.readBlock()
	retained := readFields(trailer)
	if err := cmp.Or(reader.err, trailer.Finish()); err != nil {
		return nil, fmt.Errorf("after %d rows: %w", x.table.GetRowLimit(), err)
	}
	for _, field := range retained {
		if !slices.Contains(fields, field) {
			return nil, fmt.Errorf("trailer has field %q, which the header lacks", field.Name)
		}
	}
	return retained, nil
}

func (p *rowParser) readLegacyRows(block *wire.Decoder) error {
	firstRow := p.index.table.GetRowLimit()
	rowLimit := firstRow
	for ; block.HasMore(); rowLimit++ {
		loaded, state := readRow(block, uint32(rowLimit))
		p.batches[0].rows = append(p.batches[0].rows, loaded)
		p.batches[0].addState(DefaultEmbeddingID, loaded.Row, state, math.MaxUint32)
	}
	if err := cmp.Or(block.Err(), p.growRows(rowLimit)); err != nil {
		return err
	}
	for row := firstRow; row < rowLimit; row++ {
		p.index.rows.ChangedRows.Add(uint32(row))
	}
	return p.storeBatch(0)
}
