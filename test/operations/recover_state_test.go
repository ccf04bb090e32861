package operations

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/cli/backup"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// startInterruptedRestore returns a cluster that holds part of the 1,000 records of the backup in directory.
func startInterruptedRestore(t *testing.T) (c *testCluster, directory string) {
	c = startCluster(t, localcluster.Config{NodeCount: 3})
	return c, interruptRestore(t, c)
}

// interruptRestore is startInterruptedRestore for the empty cluster c.
func interruptRestore(t *testing.T, c *testCluster) (directory string) {
	directory = t.TempDir()
	c.putRecords("a", 1000)
	storage, err := backup.OpenStorage(directory, backup.S3Config{})
	require.NoError(t, err)
	config := backup.Config{Storage: storage, Client: c.client, Concurrency: 1}
	manifest, err := backup.Create(newContext(t), config)
	require.NoError(t, err)
	requireSuccess(t, "purge", "--wait", "--filter", `{"seller": "a"}`, "--endpoints", c.nodes[0].GRPCAddress)

	ctx, cancel := context.WithCancel(newContext(t))
	defer cancel()
	config.OnProgress = func(uint64, uint64) { cancel() }
	_, err = backup.Restore(ctx, config, manifest)
	require.ErrorIs(t, err, context.Canceled)
	return directory
}

func TestRestoreFinishesAfterARecoveryWithoutReplacements(t *testing.T) {
	t.Parallel()
	c, directory := startInterruptedRestore(t)
	survivor, lost := c.nodes[0], c.nodes[1:]
	for _, node := range lost {
		node.Kill()
	}
	c.recoverWithout(survivor, lost...)
	require.Contains(t, requireSuccess(t, "restore", directory, "--endpoints", survivor.GRPCAddress), "Restored the backup.")
	c.replaceDisks(lost...)
	c.requireHealthy(1000)
}

func TestRestoreSetsItsScheduleAfterARecoveryWithoutReplacements(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	survivor, lost := c.nodes[0], c.nodes[1:]
	requireSuccess(t, "expiry", "set", "expires_at", "--daily-at", time.Now().UTC().Add(-time.Hour).Format("15:04"),
		"--endpoints", survivor.GRPCAddress)
	directory := interruptRestore(t, c)
	for _, node := range lost {
		node.Kill()
	}
	c.recoverWithout(survivor, lost...)
	requireSuccess(t, "expiry", "clear", "--endpoints", survivor.GRPCAddress)
	output := requireSuccess(t, "restore", directory, "--endpoints", survivor.GRPCAddress)
	require.Contains(t, output, "Restored the backup.")
	require.Contains(t, requireSuccess(t, "status", "--endpoints", survivor.GRPCAddress), "daily at")
	c.replaceDisks(lost...)
	c.requireHealthy(1000)
}

func TestIndexIsAddedAfterARecoveryWithoutReplacements(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	survivor, lost := c.nodes[0], c.nodes[1:]
	c.putRecords("a", 100)
	c.requireHealthy(100)
	for _, node := range lost {
		node.Kill()
	}
	c.recoverWithout(survivor, lost...)
	requireSuccess(t, "index", "add", "color", "keyword", "--endpoints", survivor.GRPCAddress)
	c.replaceDisks(lost...)
	c.requireHealthy(100)
}

func TestRestoreLoadsTheMissingRecordsAfterARecovery(t *testing.T) {
	t.Parallel()
	c, directory := startInterruptedRestore(t)
	survivor, lost := c.nodes[0], c.nodes[1:]
	c.replaceDisks(lost...)
	c.recoverWithout(survivor, lost...)
	require.NoError(t, c.WaitUntilReady(newContext(t)))

	require.Contains(t, requireSuccess(t, "restore", directory, "--endpoints", survivor.GRPCAddress), "Restored the backup.")
	c.requireHealthy(1000)
}

func TestRecoverDeclaresTheFieldsOfLostSchemaChanges(t *testing.T) {
	t.Parallel()
	c := startClusterToAlter(t)
	survivor, lost := c.nodes[0], c.nodes[1:]
	// The schema has the field IDs 0 to 3. The survivor has missed two declarations, but not the values of the second.
	alterRecords(t, survivor, func(batch *store.Batch, _ *store.ShardState, key record.Key, stored *record.Record) {
		stored.Fields = slices.Clone(stored.Fields).Append(5, record.NewKeyword("acme"))
		batch.SetRecord(key, stored)
	})
	c.Kill()
	restartNodes(t, survivor)
	output := requireSuccess(t, buildRecoverArguments(survivor, lost, "--accept-data-loss")...)

	requireReadable := func() {
		response, err := c.client.Get(newContext(t), &lagboundv1.GetRequest{Id: "a0"})
		require.NoError(t, err)
		require.Len(t, response.Record.Fields, 2)
		require.Equal(t, "acme", response.Record.Fields["recovered_field_5"].GetKeyword())
	}
	c.putRecords("b", 100)
	requireReadable()
	require.Contains(t, output, "recovered_field_4, recovered_field_5")
	output = requireSuccess(t, buildRecoverArguments(survivor, lost, "--accept-data-loss")...)
	require.Contains(t, output, "recovered_field_4, recovered_field_5", "the first response may have been lost")
	requireSuccess(t, "backup", t.TempDir(), "--endpoints", survivor.GRPCAddress)
	c.replaceDisks(lost...)
	c.requireHealthy(alteredRecordCount + 100)
	for _, name := range []string{"color", "material"} {
		requireSuccess(t, "index", "add", name, "keyword", "--endpoints", survivor.GRPCAddress)
	}
	requireReadable()
}

func TestRepeatOfAFinishedRecoverySucceeds(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	survivor, lost := c.nodes[0], c.nodes[1:]
	c.putRecords("a", 100)
	c.requireHealthy(100)
	for _, node := range lost {
		node.Kill()
	}
	c.recoverWithout(survivor, lost...)
	feed, err := c.client.ReadChanges(newContext(t), &lagboundv1.ReadChangesRequest{})
	require.NoError(t, err)

	c.recoverWithout(survivor, lost...)
	_, err = c.client.ReadChanges(newContext(t), &lagboundv1.ReadChangesRequest{Cursor: feed.Cursor})
	require.NoError(t, err, "a second recovery would expire the cursor")
	requireFailure(t, "nothing to recover", buildRecoverArguments(survivor, lost)...)
	c.replaceDisks(lost...)
	c.requireHealthy(100)
	c.waitForMetadataVoters()
	lost[0].Kill()
	requireFailure(t, "nothing to recover", buildRecoverArguments(survivor, lost[:1], "--accept-data-loss")...)
}

// W640. The survivor's disk from before the declarations gets the values and the tables that later writes have stored.
func TestRecoverKeepsTheTypesOfLostFields(t *testing.T) {
	t.Parallel()
	c := startClusterToAlter(t)
	survivor, lost := c.nodes[0], c.nodes[1:]
	require.NoError(t, survivor.Stop(newContext(t)))
	earlierDirectory := copyDataDirectory(t, survivor)
	restartNodes(t, survivor)
	values := map[string]*lagboundv1.Value{
		"float64": client.Float64(4.5), "bool": client.Bool(true), "int64": client.Int64(7),
		"timestamp": client.Timestamp(time.Unix(1_800_000_000, 0)), "geo_point": client.GeoPoint(52.52, 13.405),
	}
	typeNames := slices.Sorted(maps.Keys(values))
	for _, typeName := range typeNames {
		requireSuccess(t, "index", "add", typeName, typeName, "--endpoints", survivor.GRPCAddress)
	}
	request := &lagboundv1.WriteRequest{}
	for i := range alteredRecordCount {
		request.Operations = append(request.Operations, &lagboundv1.Operation{
			Op: lagboundv1.OperationKind_OPERATION_KIND_PATCH, Id: fmt.Sprint("a", i), Fields: values,
		})
	}
	c.writeAll(request)
	c.requireHealthy(alteredRecordCount)
	var fields record.Fields
	tables := map[uint64]record.LogicalTypeTable{}
	alterRecords(t, survivor, func(_ *store.Batch, state *store.ShardState, _ record.Key, stored *record.Record) {
		fields, tables[state.ID] = slices.Clone(stored.Fields), state.LogicalTypes
	})
	c.Kill()
	replaceDirectory(t, survivor.DataDirectory, earlierDirectory)
	restartNodes(t, survivor)
	alterRecords(t, survivor, func(batch *store.Batch, state *store.ShardState, key record.Key, stored *record.Record) {
		stored.Fields, state.LogicalTypes = fields, tables[state.ID]
		batch.SetRecord(key, stored)
		batch.SetState(state)
	})
	restartNodes(t, survivor)
	c.recoverWithout(survivor, lost...)

	response, err := c.connectTo(survivor).client.Get(newContext(t), &lagboundv1.GetRequest{Id: "a0"})
	require.NoError(t, err)
	for i, typeName := range typeNames {
		actual := response.Record.Fields[fmt.Sprint("recovered_field_", 4+i)]
		require.True(t, proto.Equal(values[typeName], actual), "%s is %v", typeName, actual)
	}
}
