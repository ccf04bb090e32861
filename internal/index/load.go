package index

import (
	"errors"
	"fmt"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/index/component"
	"github.com/lagbound/lagbound/internal/index/itemlog"
)

// Load reads the checkpoint with the given manifest. The index has the checkpoint's fields, not those of
// config.Schema, and those components of config that the checkpoint holds and that GetSectionError does not name.
// A panic is returned as an error, with all memory released.
func Load(config Config, directory itemlog.Directory, manifest []byte) (*Index, error) {
	return newFilledIndex(config, func(x *Index) error { return x.readCheckpoint(directory, manifest) })
}

func newFilledIndex(config Config, fill func(*Index) error) (*Index, error) {
	x, err := newBareIndex(config)
	if err != nil {
		return nil, err
	}
	if err := concurrent.CatchPanic(func() error { return fill(x) }); err != nil {
		x.Close()
		return nil, fmt.Errorf("load index checkpoint: %w", err)
	}
	return x, nil
}

// GetSectionError returns why Load omitted components that the checkpoint holds, or nil. Only those need a backfill.
// An error in DefaultEmbeddingID fails Load instead, so that the replicas do not count as ready without it.
func (x *Index) GetSectionError() error { return x.saved.sectionErr }

func (x *Index) readCheckpoint(directory itemlog.Directory, encoded []byte) error {
	saved, err := decodeManifest(encoded)
	if err != nil {
		return fmt.Errorf("manifest: %w", err)
	}
	var definitions []component.Definition
	for _, definition := range x.config.GetDefinitions(x.config.Schema) {
		if _, isSaved := saved.sections[definition.ID]; isSaved {
			definitions = append(definitions, definition)
		}
	}
	if err := errors.Join(x.SetFields(saved.fields), x.SetComponents(definitions)); err != nil {
		return err
	}
	x.newestEmbedding.Store(saved.newestEmbedding)
	x.checkpointSequence, x.fieldSequences, x.saved.rows = saved.sequence, saved.fieldSequences, saved.rows
	for _, m := range x.listMembers() {
		m.firstSequence = saved.sections[m.ID].firstSequence
		m.isPending.Store(saved.sections[m.ID].isPending)
	}
	// The rows get the disk first, so that their indexes are built while the components are read.
	ages, err := directory.Read(&x.saved.rows, x.config.Workers, nil)
	if err != nil {
		return err
	}
	defer ages.Close()
	return x.loadRowsAndMembers(directory,
		func(parser *rowParser) error {
			defer ages.Close()
			return x.readRows(parser, directory, ages.Items)
		},
		func(m *member) error { return m.ReadCheckpoint(directory, saved.sections[m.ID].content) })
}

// loadRowsAndMembers calls readMember for one member after the other, beside readRows, and connects the results.
// A member without row states follows the rows, so that it is loaded while the others' larger files are read.
func (x *Index) loadRowsAndMembers(
	directory itemlog.Directory, readRows func(*rowParser) error, readMember func(*member) error,
) error {
	var rowsErr error
	members := x.listMembers()
	errs := make([]error, len(members))
	concurrent.RunParallelForwardingPanic(2, func(task int) {
		if task == 0 {
			for i, m := range members {
				if m.hasRowStates() {
					errs[i] = readMember(m)
				}
			}
			return
		}
		parser := x.newRowParser(x.config.Workers)
		if rowsErr = readRows(parser); rowsErr == nil {
			// A key that was deleted and created again may occur twice. The replay corrects whichever row is kept.
			rowsErr = parser.loader.BuildIndexes(x.config.Workers, x.rows.ChangedRows.Add)
		}
		for i, m := range members {
			if rowsErr == nil && !m.hasRowStates() {
				if errs[i] = readMember(m); errs[i] == nil {
					errs[i] = m.FinishLoad(directory)
				}
			}
		}
	})
	if rowsErr != nil {
		return rowsErr
	}
	for i, m := range members {
		err := errs[i]
		if err == nil && m.hasRowStates() {
			err = m.FinishLoad(directory)
		}
		if err != nil && m.ID == DefaultEmbeddingID {
			return err
		} else if err != nil {
			x.saved.sectionErr = errors.Join(x.saved.sectionErr, fmt.Errorf("component %d: %w", m.ID, err))
			m.isDropped.Store(true)
		}
	}
	_, err := x.closeDroppedMembers()
	return err
}

func (m *member) hasRowStates() bool {
	_, isHolder := m.Component.(component.RowStateHolder)
	return isHolder
}
