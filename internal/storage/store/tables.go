package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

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

func (s *Store) removeTableFiles(id uint64) {
	for _, suffix := range []string{entriesSuffix, resultsSuffix} {
		if err := s.config.FS.Remove(s.getTablePath(id, suffix)); !errors.Is(err, fs.ErrNotExist) {
			s.logCleanupError(err)
		}
	}
}

func (s *Store) logCleanupError(err error) {
	if err != nil {
		s.config.Logger.Warn("could not close or remove a table of the store", "error", err)
	}
}

// removeUnusedTables keeps only the tables that recovery has read.
func (s *Store) removeUnusedTables() error {
	var used []string
	for _, id := range s.writer.installedTables {
		used = append(used, s.getTablePath(id, entriesSuffix), s.getTablePath(id, resultsSuffix))
	}
	names, err := s.config.FS.List(s.getPath(tablesName))
	for _, name := range names {
		if path := s.config.FS.PathJoin(s.getPath(tablesName), name); !slices.Contains(used, path) {
			err = errors.Join(err, s.config.FS.Remove(path))
		}
	}
	return err
}
