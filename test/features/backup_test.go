package features_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli/backup"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

func newBackupConfig(c *testCluster, directory string) backup.Config {
	storage, err := backup.OpenStorage(directory, backup.S3Config{})
	require.NoError(c.t, err)
	return backup.Config{Storage: storage, Client: c.client, Concurrency: 1, PartBytes: 1}
}

func TestRestoreIntoAnotherTopologyIsExact(t *testing.T) {
	t.Parallel()
	const count = 5000
	source, directory := startCluster(t, localcluster.Config{NodeCount: 3}, 3), t.TempDir()
	source.putListings(count)
	source.requireSuccess("index add brand keyword")
	source.requireSuccess("patch m1 -f brand=acme")
	source.requireSuccess("index drop seller")
	deletedVersion := source.write([]*lagboundv1.Operation{{Op: lagboundv1.OperationKind_OPERATION_KIND_DELETE, Id: "m2"}})[0]
	expected := source.readListings(count)
	require.Contains(t, source.requireSuccess("backup "+directory), "Records: 4999.")
	source.requireFailure("backup "+directory, "holds a backup already")
	source.requireFailure("restore "+directory, "the cluster holds 4999 records")
	source.requireSuccess("patch m1 -f price=1")
	source.Kill()

	target := startNodes(t, localcluster.Config{NodeCount: 2})
	require.Contains(t, target.requireSuccess("restore "+directory+" --shards 5 --replicas 2"), "Restored the backup.")
	requireEqualRecords(t, expected, target.readListings(count))
	require.Len(t, target.getStatus().Shards, 5)
	target.requireConsistent()
	require.Equal(t, "1\n", target.requireSuccess(`count --filter {"brand":"acme"}`))
	target.requireFailure(`count --filter {"seller":"s1"}`, "was dropped")
	require.Contains(t, target.requireSuccess("restore "+directory), "nothing was changed")

	versions := target.write([]*lagboundv1.Operation{{Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: "m2"}, {
		Op: lagboundv1.OperationKind_OPERATION_KIND_DELETE, Id: "m3",
	}})
	require.Greater(t, versions[0], deletedVersion)
	require.Greater(t, versions[1], expected[3].Version)
	target.requireFailure("restore "+directory, "has changed since it restored")

	// A delayed batch of the restore must not re-create the deleted record.
	manifest, err := backup.ReadManifest(t.Context(), newBackupConfig(target, directory).Storage)
	require.NoError(t, err)
	_, err = target.client.RestoreRecords(t.Context(), &lagboundv1.RestoreRecordsRequest{
		BackupId: manifest.BackupID, Records: expected[3:4],
	})
	require.ErrorContains(t, err, "the restore has finished")
	require.Nil(t, target.readListings(4)[3])
}

func TestBackupSurvivesNodeFailuresAndHoldsOneMoment(t *testing.T) {
	t.Parallel()
	const count = 4000
	source, directory := startCluster(t, localcluster.Config{NodeCount: 3}, 1), t.TempDir()
	source.putListings(count)
	expected := source.readListings(count)

	// The first snapshot is lost with its node. A whole purge runs during the second.
	config, previousCount, isRestarted := newBackupConfig(source, directory), uint64(0), false
	var restartOnce, purgeOnce sync.Once
	config.OnProgress = func(doneCount, _ uint64) {
		isRestarted, previousCount = isRestarted || doneCount < previousCount, doneCount
		if doneCount > 0 && isRestarted {
			purgeOnce.Do(func() { source.requireSuccess(`purge --wait --filter {"price":{"lt":1000}}`) })
		} else if doneCount > 0 {
			restartOnce.Do(func() {
				source.Kill()
				require.NoError(t, source.StartNodes())
				require.NoError(t, source.WaitUntilReady(t.Context()))
			})
		}
	}
	manifest, err := backup.Create(t.Context(), config)
	require.NoError(t, err)
	require.EqualValues(t, count, manifest.RecordCount)
	require.Equal(t, "3000\n", source.requireSuccess("count"))
	source.GetNodes()[0].Kill()
	require.Contains(t, source.requireSuccess("backup "+t.TempDir()), "Records: 3000.")
	source.Kill()

	// The restore is interrupted, and its node crashes.
	target := startCluster(t, localcluster.Config{NodeCount: 1}, 2)
	ctx, cancel := context.WithCancel(t.Context())
	var batchCount atomic.Int64
	config.Client, config.OnProgress = target.client, func(uint64, uint64) {
		if batchCount.Add(1) == 3 {
			cancel()
		}
	}
	_, err = backup.Restore(ctx, config, manifest)
	require.ErrorIs(t, err, context.Canceled)
	target.Kill()
	require.NoError(t, target.StartNodes())
	require.NoError(t, target.WaitUntilReady(t.Context()))
	status, response := target.sendHTTP(http.MethodPut, "/v1/records/a", "{}")
	require.Equal(t, http.StatusServiceUnavailable, status)
	require.Contains(t, response, "is being restored")
	_, err = target.client.BeginRestore(t.Context(), &lagboundv1.BeginRestoreRequest{
		BackupId: "other", Schema: manifest.GetSchema(),
	})
	require.Equal(t, client.InvalidArgument, client.GetCode(err))

	target.requireSuccess("restore " + directory)
	requireEqualRecords(t, expected, target.readListings(count))
	target.requireConsistent()
}

func TestRestoreRefusesDamageAndAnotherSchema(t *testing.T) {
	t.Parallel()
	source, directory := startCluster(t, localcluster.Config{NodeCount: 1}, 1), t.TempDir()
	source.putListings(10)
	source.requireFailure("restore "+directory, "holds no complete backup")
	source.requireSuccess("backup " + directory)
	require.Contains(t, source.requireSuccess("restore --verify-only "+directory), "intact")

	target := startNodes(t, localcluster.Config{NodeCount: 1})
	target.requireSuccess(fmt.Sprint("init --replicas 1 --dimensions ", dimensions+1))
	target.requireFailure("restore "+directory, "4 float32 dimensions")
	status, response := target.sendHTTP(http.MethodPost, "/v1/restore/begin",
		`{"backup_id": "b", "schema": {"dimensions": 5, "metric": "cosine", "fields": {"price": "keyword"}}}`)
	require.Equal(t, http.StatusBadRequest, status)
	require.Contains(t, response, "which the cluster lacks")

	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(t, err)
	require.Len(t, paths, 2)
	for _, path := range paths {
		intact, err := os.ReadFile(path)
		require.NoError(t, err)
		damaged := append([]byte(nil), intact...)
		damaged[len(damaged)-10] ^= 1
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		target.requireFailure("restore "+directory, "corrupt data")
		require.NoError(t, os.WriteFile(path, intact, 0o600))
	}
	target.requireSuccess("put a {}")
}

// A coordinator reaches its own node's replicas through a peer connection too.
func TestFeaturesWorkWithTLSAndTokens(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1, Secure: true}, 1)
	feed := startConsumer(c)
	c.putListings(10)
	feed.readToEnd(c, 1000)
	require.Len(t, feed.versions, 10)
	_, err := c.client.AddIndex(t.Context(), &lagboundv1.AddIndexRequest{Field: "brand", Type: "keyword"})
	require.NoError(t, err)
	manifest, err := backup.Create(t.Context(), newBackupConfig(c, t.TempDir()))
	require.NoError(t, err)
	require.EqualValues(t, 10, manifest.RecordCount)
	status, _ := c.sendHTTP(http.MethodPost, "/v1/backup/read", "{}")
	require.Equal(t, http.StatusUnauthorized, status)
}
