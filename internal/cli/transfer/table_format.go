package transfer

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// tableMarkers match a path in the root of a Delta, Hudi or Iceberg table.
var tableMarkers = []string{"_delta_log", ".hoodie", "metadata/*.metadata.json*"}

// checkNotTableRoot refuses a table, because only its metadata tells which of its files and rows are current.
func checkNotTableRoot(directory string) error {
	for _, pattern := range tableMarkers {
		// Glob fails only for a malformed pattern.
		if matches, _ := fs.Glob(os.DirFS(directory), pattern); len(matches) > 0 {
			return fmt.Errorf("%s marks a table whose files include deleted rows, expected plain Parquet output",
				filepath.Join(directory, matches[0]))
		}
	}
	return nil
}

// checkNotInTable checks path and every directory above it.
func checkNotInTable(path string) error {
	path, err := filepath.Abs(path)
	if err != nil {
		return err
	}
	// Standard input may be a file without a name.
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	for ; ; path = filepath.Dir(path) {
		if err := checkNotTableRoot(path); err != nil || path == filepath.Dir(path) {
			return err
		}
	}
}
