package faults

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/test/driver"
)

const importedRowCount = 20_000

// TestSeededCommandSchedules copies a file through import, backup, restore and
// export. Nodes fail, shards split and the command is killed during each step.
func TestSeededCommandSchedules(t *testing.T) {
	runSeeds(t, 1, 12, func(t *testing.T, seed uint64) {
		directory, config := t.TempDir(), clusterConfig{seed: seed, shardCount: 1}
		inputPath, backupPath, outputPath :=
			filepath.Join(directory, "input.jsonl"), filepath.Join(directory, "backup"), filepath.Join(directory, "output.jsonl")
		var imported map[string]*lagboundv1.Record
		// Each subtest releases its cluster's slot.
		require.True(t, t.Run("source", func(t *testing.T) {
			c := startCluster(t, config)
			rows, connection := c.writeInput(inputPath), c.newGoClient()
			feed, err := connection.ReadChanges(t.Context(), &lagboundv1.ReadChangesRequest{})
			require.NoError(t, err)
			checkpointPath := inputPath + ".checkpoint"
			output := c.runInterrupted(c.drawInterruptions(joinFault), func() bool { return isExistingFile(checkpointPath) },
				"import", inputPath, "--resume", "--checkpoint", checkpointPath)
			require.Contains(t, output, fmt.Sprintf("Imported rows: %d. Rejected rows: 0.", importedRowCount))
			imported = requireRowsAppliedOnce(t, connection, feed.Cursor, rows)
			c.runInterrupted(c.drawInterruptions(),
				func() bool { return !isExistingFile(filepath.Join(backupPath, "manifest.json")) }, "backup", backupPath)
			c.requireConsistent(len(imported))
		}))
		t.Run("target", func(t *testing.T) {
			c := startCluster(t, config)
			c.runInterrupted(c.drawInterruptions(joinFault), func() bool { return true }, "restore", backupPath)
			c.runInterrupted(c.drawInterruptions(), func() bool { return !isExistingFile(outputPath) },
				"export", outputPath, "--resume")
			requireExportedRecords(t, outputPath, imported)
			c.requireConsistent(len(imported))
		})
	})
}

func isExistingFile(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// writeInput writes rows whose price is their index. About one in a thousand repeats an earlier id.
func (c *testCluster) writeInput(path string) []*lagboundv1.Record {
	rows, random := make([]*lagboundv1.Record, importedRowCount), driver.Generator{Rand: c.random}
	var content []byte
	for i := range rows {
		rows[i] = &lagboundv1.Record{
			Id: fmt.Sprint("row-", i), Fields: client.Fields{
				"price": client.Int64(int64(i)), "seller": client.Keyword(random.GenerateSeller()),
			},
			Embedding: random.GenerateEmbedding().GenerateVector(), Payload: `"` + strings.Repeat("p", random.IntN(700)) + `"`,
		}
		rows[i].Fields["sizes"] = client.KeywordList(random.GenerateSizes(i % 4)...)
		if i > 0 && random.IntN(1000) == 0 {
			rows[i].Id = rows[i-1-random.IntN(min(i, 3*driver.MaxBatchSize))].Id
		}
		line, err := json.Marshal(encodeObject(rows[i].ProtoReflect()))
		require.NoError(c.t, err)
		content = append(append(content, line...), '\n')
	}
	require.NoError(c.t, os.WriteFile(path, content, 0o600))
	return rows
}

// requireRowsAppliedOnce requires that the changes after cursor have no row twice or after a later
// row of its id, and end with each id's last row. It returns those last rows, with their versions.
func requireRowsAppliedOnce(
	t *testing.T, connection *client.Client, cursor string, rows []*lagboundv1.Record,
) map[string]*lagboundv1.Record {
	applied := map[string]*lagboundv1.Record{}
	for hasChanges := true; hasChanges; {
		page, err := connection.ReadChanges(t.Context(), &lagboundv1.ReadChangesRequest{Cursor: cursor})
		require.NoError(t, err)
		cursor, hasChanges = page.Cursor, len(page.Changes) > 0
		for _, change := range page.Changes {
			id, rowIndex := change.Record.Id, change.Record.Fields["price"].GetInt64()
			if previous := applied[id]; previous != nil {
				require.Greater(t, rowIndex, previous.Fields["price"].GetInt64(), "row indexes of consecutive changes to id %s", id)
			}
			applied[id], rows[rowIndex].Version = rows[rowIndex], change.Record.Version
		}
	}
	for i, row := range rows {
		require.NotNil(t, applied[row.Id], "change to id %s", row.Id)
		require.GreaterOrEqual(t, applied[row.Id].Fields["price"].GetInt64(), int64(i), "last applied row of id %s", row.Id)
	}
	return applied
}

func requireExportedRecords(t *testing.T, path string, expected map[string]*lagboundv1.Record) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	remaining := maps.Clone(expected)
	for line := range strings.Lines(string(content)) {
		record := &lagboundv1.Record{}
		require.NoError(t, decodeMessage(json.RawMessage(line), record.ProtoReflect()))
		if !proto.Equal(remaining[record.Id], record) {
			t.Fatalf("the export has %v, expected %v once", record, expected[record.Id])
		}
		delete(remaining, record.Id)
	}
	require.Empty(t, slices.Collect(maps.Keys(remaining)), "ids that the export lacks")
}

func (c *testCluster) requireConsistent(recordCount int) {
	response, err := c.Verify()
	require.NoError(c.t, err)
	require.True(c.t, response.Consistent, "%v", response)
	require.EqualValues(c.t, recordCount, response.RecordCount)
}
