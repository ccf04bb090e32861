package cli

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/test/testtier"
)

func exportWithoutVersions(t *testing.T) string {
	return regexp.MustCompile(`"version":\d+,`).ReplaceAllString(requireSuccess(t, "export"), "")
}

func TestExportThenImportRestoresRecords(t *testing.T) {
	testtier.RequireIntegration(t)
	startDev(t, "--nodes", "1", "--dimensions", "2")
	directory := t.TempDir()
	t.Setenv("XDG_CACHE_HOME", directory)
	input := `{"id":"=a","fields":{"seller":"","price":-9223372036854775808},"embedding":[1e-45,-0],"payload":{"n":1.50}}` +
		"\n" +
		`{"id":"b","price":19.99}` + "\n" + `{"id":"007"}` + "\n"
	for index := range 1200 {
		input += fmt.Sprintf(`{"id":"m%d","price":%d,"embedding":[%d.1,1]}`+"\n", index%1100, index, index)
	}
	require.Contains(t, runCommand(input, "import", "-", "--dry-run").stdout, "Valid rows: 1202. Rejected rows: 1.")
	require.Equal(t, "0\n", requireSuccess(t, "count --consistency strong"))
	result := runCommand(input, "import", "-")
	require.Equal(t, exitFailure, result.status)
	require.Contains(t, result.stderr, `standard input: line 2: price is "19.99", expected an int64`)
	require.Contains(t, result.stdout, "Imported rows: 1202. Rejected rows: 1.")
	require.Contains(t, requireSuccess(t, "get m5 --json"), `"price":1105`)
	require.Equal(t, 1, strings.Count(requireSuccess(t, `export --filter {"price":{"lt":0}}`), "\n"))

	expected := exportWithoutVersions(t)
	for _, extension := range []string{"jsonl", "csv", "tsv", "parquet"} {
		path := filepath.Join(directory, "records."+extension)
		require.JSONEq(t, `{"exported_count":1102}`, requireSuccess(t, "export --json "+path))
		require.Contains(t, runCommand("", "export", path).stderr, "--overwrite")
		requireSuccess(t, `purge --wait --filter {"seller":{"not_in":["x"]}}`)
		require.Empty(t, exportWithoutVersions(t))
		requireSuccess(t, "import --resume "+path)
		require.Equal(t, expected, exportWithoutVersions(t), extension)
	}
	result = runCommand(requireSuccess(t, "export --format parquet"), "import", "-", "--format", "parquet")
	require.Contains(t, result.stdout, "Imported rows: 1102. Rejected rows: 0.")
}
