package cli

import (
	"encoding/base64"
	"os"
	"path/filepath"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/test/testtier"
)

type partRow struct {
	ID string `parquet:"id"`
}

func writePart(t *testing.T, path string, rows ...partRow) {
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, parquet.WriteFile(path, rows))
}

func TestImportParquetDirectory(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	startDev(t, "--nodes", "1", "--dimensions", "2")
	directory := t.TempDir()
	requireError := func(expected string, flags ...string) {
		t.Helper()
		require.Contains(t, runCommand("", append([]string{"import", directory}, flags...)...).stderr, expected)
	}
	for _, name := range []string{"_SUCCESS", ".part-0.parquet.crc"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o600))
	}
	requireError("the directory has no data files")
	requireError("--format is csv", "--format", "csv")

	writePart(t, directory+"/_temporary/part-0.parquet", partRow{"uncommitted"})
	writePart(t, directory+"/price=1/seller=x%2Fy+z/part-0.snappy.parquet", partRow{"a"}, partRow{"b"})
	writePart(t, directory+"/price=1/seller=x%2Fy+z/part-1.snappy.parquet")
	writePart(t, directory+"/price=2/seller=__HIVE_DEFAULT_PARTITION__/part-0.parquet", partRow{"b"}, partRow{"c"})
	require.NoError(t, os.WriteFile(directory+"/z.parquet", nil, 0o600))
	requireError("z.parquet: invalid or truncated Parquet file")
	requireExport(t)

	writePart(t, directory+"/z.parquet", partRow{"a"}, partRow{""})
	requireError("z.parquet: row 2: ")
	require.NoError(t, os.Remove(directory+"/z.parquet"))
	require.Contains(t, requireSuccess(t, "import "+directory), "Imported rows: 4.")
	requireExport(t, `"fields":{"price":1,"seller":"x/y+z"}`, `"fields":{"price":2,"seller":"x/y+z"}`, `"fields":{"price":2}`)

	writePart(t, directory+"/day=7/part-0.parquet", partRow{"a"})
	requireError(`"day"`)
	requireSuccess(t, "import --ignore-columns day "+directory)
	require.NoError(t, os.Mkdir(directory+"/_delta_log", 0o700))
	requireError("include deleted rows")
}

func TestImportFloat16Embedding(t *testing.T) {
	startDev(t, "--nodes", "1", "--dimensions", "2")
	// pyarrow 25 wrote this file, with a list<halffloat> column.
	data, err := base64.StdEncoding.DecodeString(`
UEFSMRUEFQoVDkwVAhUAEgAABRABAAAAYRUAFRIVFiwVAhUQFQYVBhwAAAAJIAIAAAACAQECABUEFQgVDEwVBBUAEgAABAwAPAA4FQAVHhUiLB
UEFRAVBhUGHAAAAA84AgAAAAMCAgAAAAQDAQMCFQQZXDUAGAZzY2hlbWEVBAAVDCUCGAJpZCUATBwAAAA1AhgJZW1iZWRkaW5nFQIVBkw8AAAA
NQQYBGxpc3QVAgAVDhUEFQIYB2VsZW1lbnRs/AAAABYCGRwZLCYAHBUMGTUABhAZGAJpZBUCFgIWXhZmJjImCCksFQQVABUCABUAFRAVAgA8Fg
IZBhkmAAIAAAAmABwVDhk1AAYQGTgJZW1iZWRkaW5nBGxpc3QHZWxlbWVudBUCFgQWaBZwJpYBJm4pLBUEFQAVAgAVABUQFQIAPCkmAgIZRgAA
AAQAAAAWxgEWAiYIFtYBACggcGFycXVldC1jcHAtYXJyb3cgdmVyc2lvbiAyNS4wLjAZLBwAABwAAAAWAQAAUEFSMQ==`)
	require.NoError(t, err)
	require.Empty(t, runCommand(string(data), "import", "-", "--format", "parquet").stderr)
	require.Contains(t, exportWithoutVersions(t), `"embedding":[1,0.5]`)
}
