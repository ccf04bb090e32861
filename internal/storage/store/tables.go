package store

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/lagbound/lagbound/internal/storage/keydir"
)

// The tables directory holds the entries of open and staged snapshots, the
// saved results of the staged ones, and the runs of sorts.
const (
	tablesName    = "tables"
	entriesSuffix = ".entries"
	resultsSuffix = ".results"
	runsSuffix    = ".runs"
)

func (s *Store) getTablePath(id uint64, suffix string) string {
	return s.config.FS.PathJoin(s.getPath(tablesName), fmt.Sprint(id, suffix))
}

func (s *Store) newSorter() *keydir.Sorter {
	return keydir.NewSorter(s.config.BulkFS, s.getTablePath(s.tableCount.Add(1), runsSuffix))
}

func (s *Store) getResultTablePath(id, index uint64) string {
	return s.getTablePath(id, fmt.Sprint(".", index, resultsSuffix))
}

func (s *Store) removeTableFiles(id uint64) {
	s.logCleanupError(s.removeTables(func(other uint64) bool { return other == id }))
}

// removeTables removes the files whose table ID is selected. A file with another kind of name has ID 0.
func (s *Store) removeTables(isSelected func(id uint64) bool) error {
	names, err := s.config.FS.List(s.getPath(tablesName))
	for _, name := range names {
		prefix, _, _ := strings.Cut(name, ".")
		if id, _ := strconv.ParseUint(prefix, 10, 64); isSelected(id) {
			err = errors.Join(err, s.config.FS.Remove(s.config.FS.PathJoin(s.getPath(tablesName), name)))
		}
	}
	return err
}

func (s *Store) logCleanupError(err error) {
	if err != nil {
		s.config.Logger.Warn("could not close or remove a table of the store", "error", err)
	}
}

// removeUnusedTables keeps only the tables that recovery has read.
func (s *Store) removeUnusedTables() error {
	return s.removeTables(func(id uint64) bool { return !slices.Contains(s.writer.installedTables, id) })
}
