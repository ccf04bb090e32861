package features_test

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/test/testtier"
)

// runEarlierCommand runs the binary that the environment variable names, and skips the test if that is unset.
func (c *testCluster) runEarlierCommand(variable, commandLine, stdin string) (string, error) {
	if os.Getenv(variable) == "" {
		testtier.SkipOutsideCI(c.t, "needs "+variable)
	}
	command := exec.CommandContext(c.t.Context(), os.Getenv(variable), strings.Fields(c.addFlags(commandLine))...)
	command.Stdin = strings.NewReader(stdin)
	output, err := command.CombinedOutput()
	return string(output), err
}

func startClusterWithLaterTypes(t *testing.T) *testCluster {
	c := startCluster(t, localcluster.Config{NodeCount: 3}, 3)
	for _, field := range []string{
		"title text --weight 3", "rating float64", "sold bool", "listed_at timestamp", "location geo_point",
	} {
		c.requireSuccess("index add " + field)
	}
	c.requireHTTP("PUT", "/v1/records/m0", `{"embedding": [1, 2, 3, 4], "fields": {"price": 5, "title": "", "rating": 0,
		"sold": false, "listed_at": "2027-01-01T00:00:00Z", "location": {"lat": 1.5, "lon": 2.5}}}`)
	return c
}

var recordReadCommands = []string{
	"get m0 --json", "query --json --consistency strong", "search --json --consistency strong --embedding 1,2,3,4",
}

func TestCommandOfRelease050CannotEraseFieldsThatItCannotRead(t *testing.T) {
	t.Parallel()
	c := startClusterWithLaterTypes(t)
	expected := c.readListings(1)
	for _, commandLine := range recordReadCommands {
		output, err := c.runEarlierCommand("LAGBOUND_BINARY_0_5_0", commandLine, "")
		require.NoError(t, err, output)
		require.Equal(t, 5, strings.Count(output, `["$upgrade_client"]`), output)
		require.NotContains(t, output, "null")
	}
	for _, name := range []string{"title", "rating", "sold", "listed_at", "location"} {
		output, err := c.runEarlierCommand("LAGBOUND_BINARY_0_5_0", "put m0 -",
			`{"embedding": [1, 2, 3, 4], "fields": {"`+name+`": ["$upgrade_client"]}}`)
		require.Error(t, err)
		require.Contains(t, output, name)
		row := `{"id": "m0", "fields": {"` + name + `": ["$upgrade_client"]}}` + "\n"
		isDone, _ := c.runWithStreams("import -", strings.NewReader(row), io.Discard)
		require.False(t, isDone, name)
	}
	requireEqualRecords(t, expected, c.readListings(1))
}

func TestCommandsOfThePreviousReleaseReadEveryType(t *testing.T) {
	t.Parallel()
	const variable = "LAGBOUND_PREVIOUS_BINARY"
	c, directory := startClusterWithLaterTypes(t), t.TempDir()
	requireSuccess := func(target *testCluster, commandLine string) string {
		output, err := target.runEarlierCommand(variable, commandLine, "")
		require.NoError(t, err, output)
		return output
	}
	for _, commandLine := range recordReadCommands {
		require.Equal(t, c.requireSuccess(commandLine), requireSuccess(c, commandLine))
	}
	require.Contains(t, requireSuccess(c, "export -"), c.requireSuccess("export -"))
	c.requireSuccess("backup " + filepath.Join(directory, "current"))
	requireSuccess(c, "backup "+filepath.Join(directory, "previous"))
	for _, name := range []string{"current", "previous"} {
		restored := startNodes(t, localcluster.Config{NodeCount: 1})
		requireSuccess(restored, "restore --replicas 1 "+filepath.Join(directory, name))
		requireEqualRecords(t, c.readListings(1), restored.readListings(1))
	}
}
