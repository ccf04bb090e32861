package faults

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/test/clustertest"
)

// The commands of the previous release use its Go client.
func TestClientOfThePreviousReleaseWorks(t *testing.T) {
	currentBinary := prepareUpgrade(t)
	t.Parallel()
	startNode := func() (runCommand func(commandLine string) string) {
		c := startNewNode(t, currentBinary)
		return func(commandLine string) string {
			return c.requireCommand(*previousBinary, strings.Fields(commandLine)...)
		}
	}
	runCommand, directory := startNode(), t.TempDir()
	runCommand("init --replicas 1 --dimensions 2 --schema ../../examples/results-page/schema.json")
	runCommand(`put a {"fields":{"seller":"s1","sizes":["m","l"],"price":1},"embedding":[1,0],"payload":{"title":"old"}}`)
	runCommand(`patch b {"fields":{"seller":"s1"},"embedding":[0,1],"upsert":true}`)
	require.Contains(t, runCommand(`query --json {"filter":{"sizes":{"all":["m","l"]}},"consistency":"strong"}`), `"id":"a"`)
	require.NotContains(t, runCommand(`search --json {"embedding":[1,0],"group_by":{"field":"seller"}}`), `"id":"b"`)

	inputPath, backupPath := filepath.Join(directory, "titles.csv"), filepath.Join(directory, "backup")
	require.NoError(t, os.WriteFile(inputPath, []byte("id,title\na,new\n"), 0o600))
	require.Contains(t, runCommand("import --payload-columns title "+inputPath), "Imported rows: 1. Rejected rows: 0.")
	const purge = `purge --filter {"price":{"exists":false}}`
	runCommand(purge)
	runCommand("index drop seller")
	runCommand("backup " + backupPath + "-beside-purge")
	runCommand(purge + " --wait")
	runCommand("backup " + backupPath)

	runCommand = startNode()
	runCommand("restore --replicas 1 " + backupPath + "-beside-purge")
	require.Contains(t, runCommand("get a --json"), `"title":"new"`)
	require.Regexp(t, `"record_count":[12]\b`, runCommand("verify --json"))

	runCommand = startNode()
	runCommand("restore --replicas 1 " + backupPath)
	require.Contains(t, runCommand("get a --json"), `"title":"new"`)
	require.Contains(t, runCommand("verify --json"), `"record_count":1`)
	require.Contains(t, runCommand("status"), "keyword_list")
}

func TestBackupAndRestoreWorkWithNodesOfThePreviousRelease(t *testing.T) {
	currentBinary := prepareUpgrade(t)
	t.Parallel()
	source, target, backupPath := startNewNode(t, *previousBinary), startNewNode(t, *previousBinary), t.TempDir()
	source.requireCommand(*previousBinary, "init", "--replicas", "1", "--dimensions", "2")
	source.requireCommand(*previousBinary, "put", "a", `{"fields":{"seller":"s1"},"embedding":[1,0],"payload":"text"}`)
	source.requireCommand(currentBinary, "backup", backupPath)
	target.requireCommand(currentBinary, "restore", "--replicas", "1", backupPath)

	readArguments := []string{"get", "a", "--json"}
	expected := source.requireCommand(*previousBinary, readArguments...)
	require.JSONEq(t, expected, target.requireCommand(*previousBinary, readArguments...))
}

// R1141
func TestRestoreFailsIfNodesOfThePreviousReleaseRefuseItsSynonyms(t *testing.T) {
	currentBinary := prepareUpgrade(t)
	t.Parallel()
	source, target, backupPath := startNewNode(t, currentBinary), startNewNode(t, *previousBinary), t.TempDir()
	source.requireCommand(currentBinary, "init", "--replicas", "1")
	source.requireCommand(currentBinary, "text", "set", "--synonyms", "№,number")
	source.requireCommand(currentBinary, "backup", backupPath)
	output, err := exec.CommandContext(t.Context(), currentBinary, "restore", "--replicas", "1", backupPath,
		"--connect-timeout", recoveryTimeout.String(), "--endpoints", target.processes.GetEndpoints()[0]).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "the cluster lacks the backup's language and synonyms")
}

// startNewNode returns a cluster of one node that is not initialized.
func startNewNode(t *testing.T, binary string) *testCluster {
	c := &testCluster{t: t, processes: clustertest.NewCluster(t, localcluster.Config{NodeCount: 1})}
	node := c.processes.GetNodes()[0]
	node.Binary = binary
	require.NoError(t, node.Start())
	return c
}
