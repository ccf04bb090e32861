package transfer

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/cli/transfer/rowformat"
)

func TestPartsOfATableAreRefused(t *testing.T) {
	options := rowformat.ReadOptions{Schema: newSchema(t)}
	for _, marker := range []string{"_delta_log/1.json", ".hoodie/hoodie.properties", "metadata/v2.metadata.json"} {
		root, link := filepath.Join(t.TempDir(), "table[1]"), filepath.Join(t.TempDir(), "link")
		directory := filepath.Join(root, "data", "2027")
		require.NoError(t, os.MkdirAll(directory, 0o700))
		require.NoError(t, os.Symlink(directory, link))
		require.NoError(t, parquet.WriteFile(filepath.Join(directory, "0.parquet"), []struct{ ID string }{{"a"}}))
		_, err := OpenParquetDirectory(directory, options)
		require.NoError(t, err)

		require.NoError(t, os.Mkdir(filepath.Join(root, filepath.Dir(marker)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(root, marker), nil, 0o600))
		for _, path := range []string{directory, link, root, filepath.Dir(root)} {
			_, err = OpenParquetDirectory(path, options)
			require.ErrorContains(t, err, "include deleted rows", path)
		}
		file, err := os.Open(filepath.Join(link, "0.parquet"))
		require.NoError(t, err)
		_, err = OpenInput(file, rowformat.Parquet, options)
		require.ErrorContains(t, err, "include deleted rows")
		require.NoError(t, file.Close())
	}
}
