package index

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/index/component"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
	"github.com/lagbound/lagbound/internal/index/itemlog"
)

// rowParser fills the columns and the components' row states from batches of rows.
type rowParser struct {
	index   *Index
	loader  *fieldindex.RowLoader
	batches []rowBatch // by worker
}

type rowBatch struct {
	rows   []fieldindex.LoadedRow
	states []stateBatch
}

// stateBatch holds the states of one member.
type stateBatch struct {
	member *member
	holder component.RowStateHolder
	rows   []uint32
	states []uint64
}

func (x *Index) newRowParser(workerCount int) *rowParser {
	p := &rowParser{index: x, loader: x.table.NewRowLoader(workerCount), batches: make([]rowBatch, max(1, workerCount))}
	for _, m := range x.listMembers() {
		if holder, ok := m.Component.(component.RowStateHolder); ok {
			for i := range p.batches {
				p.batches[i].states = append(p.batches[i].states, stateBatch{member: m, holder: holder})
			}
		}
	}
	return p
}

func (p *rowParser) growRows(rowLimit int) error {
	return errors.Join(p.loader.Grow(rowLimit), p.index.growRows(rowLimit))
}

// addState takes a state from the checkpoint with sequence. It ignores that of a component that was dropped since.
func (b *rowBatch) addState(id component.ID, row uint32, state uint64, sequence uint32) {
	for i := range b.states {
		if s := &b.states[i]; s.member.ID == id && s.member.firstSequence <= sequence && state != 0 {
			s.rows, s.states = append(s.rows, row), append(s.states, state)
		}
	}
}

// parseItem adds the row of item to the batch, and returns it.
func (b *rowBatch) parseItem(item *itemlog.Item) (*fieldindex.LoadedRow, error) {
	decoder := wire.NewDecoder(item.Content)
	loaded, state := readRow(&decoder, item.Number)
	b.rows = append(b.rows, loaded)
	b.addState(DefaultEmbeddingID, item.Number, state, item.Sequence)
	for decoder.HasMore() {
		b.addState(component.ID(decoder.ReadUvarint()), item.Number, decoder.ReadUvarint(), item.Sequence)
	}
	return &b.rows[len(b.rows)-1], decoder.Finish()
}

// storeBatch empties a worker's batch.
func (p *rowParser) storeBatch(workerIndex int) error {
	batch := &p.batches[workerIndex]
	err := p.loader.SetRows(workerIndex, batch.rows)
	batch.rows = batch.rows[:0]
	for i := range batch.states {
		s := &batch.states[i]
		if err == nil {
			err = s.holder.SetRowStates(s.rows, s.states)
		}
		s.rows, s.states = s.rows[:0], s.states[:0]
	}
	return err
}

// readRows takes the ages from a first read of the log, so that the keywords of older versions take no memory.
func (x *Index) readRows(parser *rowParser, directory itemlog.Directory, ages []itemlog.Age) error {
	if err := parser.growRows(x.saved.rows.GetItemCount()); err != nil {
		return err
	}
	if row := slices.Index(ages[:x.table.GetRowLimit()], itemlog.Age{}); row >= 0 {
		return fmt.Errorf("row %d is in no segment", row)
	}
	var newestFieldSequence uint32
	for _, sequence := range x.fieldSequences {
		newestFieldSequence = max(newestFieldSequence, sequence)
	}
	return directory.ReadNewest(&x.saved.rows, ages, x.config.Workers, func(workerIndex int, items []itemlog.Item) error {
		for _, item := range items {
			if len(item.Content) == 0 {
				continue
			}
			loaded, err := parser.batches[workerIndex].parseItem(&item)
			if err != nil {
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
