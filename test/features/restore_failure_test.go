package features_test

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli/backup"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

// backUpAndEmpty leaves a backup of count listings in directory, and no record in the cluster.
func (c *testCluster) backUpAndEmpty(directory string, count int) *backup.Manifest {
	c.putListings(count)
	manifest, err := backup.Create(c.t.Context(), newBackupConfig(c, directory))
	require.NoError(c.t, err)
	c.requireSuccess(`purge --wait --filter {"price":{"gte":0}}`)
	return manifest
}

func (c *testCluster) interruptRestore(directory string, manifest *backup.Manifest) {
	ctx, cancel := context.WithCancel(c.t.Context())
	defer cancel()
	config := newBackupConfig(c, directory)
	config.OnProgress = func(uint64, uint64) { cancel() }
	_, err := backup.Restore(ctx, config, manifest)
	require.ErrorIs(c.t, err, context.Canceled)
}

func TestReadsAreRefusedDuringARestore(t *testing.T) {
	t.Parallel()
	c, directory := startCluster(t, localcluster.Config{NodeCount: 1}, 2), t.TempDir()
	c.interruptRestore(directory, c.backUpAndEmpty(directory, 1000))
	for path, body := range map[string]string{
		"/v1/read": `{"ids": ["m1"]}`, "/v1/query": `{}`, "/v1/count": `{"allow_partial": true}`,
		"/v1/search": `{"embedding": [1, 2, 3, 4]}`, "/v1/facets": `{"facets": {"seller": {}}}`,
		"/v1/purges": `{"filter": {"price": 1}, "dry_run": true}`,
	} {
		status, response := c.sendHTTP(http.MethodPost, path, body)
		require.Equal(t, http.StatusServiceUnavailable, status, "%s: %s", path, response)
		require.Contains(t, response, "is being restored")
	}
	status, _ := c.sendHTTP(http.MethodGet, "/v1/records/m1", "")
	require.Equal(t, http.StatusServiceUnavailable, status)
	c.requireSuccess("restore " + directory)
	require.Equal(t, "1000\n", c.requireSuccess("count --consistency strong"))
}

func TestAbortedRestoreLeavesAnEmptyOpenCluster(t *testing.T) {
	t.Parallel()
	c, directory := startCluster(t, localcluster.Config{NodeCount: 3}, 2), t.TempDir()
	manifest := c.backUpAndEmpty(directory, 1000)
	manifest.Expiry = &backup.Expiry{Field: "expires_at", IntervalSeconds: 3600}
	c.interruptRestore(directory, manifest)
	c.requireFailure("restore --abort "+directory, "takes neither a location")
	require.Contains(t, c.requireSuccess("restore --abort"), "Aborted the restore of backup "+manifest.BackupID)
	require.Nil(t, c.getStatus().Expiry)

	delayed := &lagboundv1.RestoreRecordsRequest{
		BackupId: manifest.BackupID, Records: []*lagboundv1.Record{{Id: "m1", Version: 1}},
	}
	_, err := c.client.RestoreRecords(t.Context(), delayed)
	require.Equal(t, client.NotFound, client.GetCode(err))
	_, err = c.client.FinishRestore(t.Context(), &lagboundv1.FinishRestoreRequest{BackupId: manifest.BackupID})
	require.Equal(t, client.NotFound, client.GetCode(err))
	require.Equal(t, "0\n", c.requireSuccess("count --consistency strong"))
	c.requireSuccess("put a {}")
	c.requireSuccess("delete a")

	c.requireSuccess("restore " + directory)
	require.Contains(t, c.requireSuccess("restore --abort"), "nothing was changed")
	response, err := c.client.AbortRestore(t.Context(), &lagboundv1.AbortRestoreRequest{BackupId: manifest.BackupID})
	require.NoError(t, err)
	require.False(t, response.Aborted)
	require.Equal(t, "1000\n", c.requireSuccess("count --consistency strong"))
	c.requireConsistent()
}

func TestRestoreThatLoadsNothingLeavesTheClusterOpen(t *testing.T) {
	t.Parallel()
	c, directory := startCluster(t, localcluster.Config{NodeCount: 3}, 1), t.TempDir()
	manifest := c.backUpAndEmpty(directory, 10)
	c.GetNodes()[2].Kill()
	c.waitUntil("the restore is refused for the node that is down", func() bool {
		status, response := c.sendHTTP(http.MethodPost, "/v1/restore/begin",
			`{"backup_id": "b", "schema": {"dimensions": 4, "metric": "cosine"}}`)
		require.NotEqual(t, http.StatusOK, status)
		return strings.Contains(response, "has not confirmed the restore")
	})
	require.Empty(t, c.getStatus().RestoringBackupId)
	c.requireSuccess("delete a")

	require.NoError(t, c.GetNodes()[2].Start())
	require.NoError(t, os.Remove(filepath.Join(directory, manifest.Parts[0].Name)))
	_, err := backup.Restore(t.Context(), newBackupConfig(c, directory), manifest)
	require.ErrorIs(t, err, os.ErrNotExist)
	c.requireSuccess("put a {}")
}

func TestRestoreKeepsTheIndexesOfAnExistingCluster(t *testing.T) {
	t.Parallel()
	c, directory := startCluster(t, localcluster.Config{NodeCount: 1}, 1), t.TempDir()
	c.requireSuccess("index drop seller")
	c.requireSuccess("index drop expires_at")
	c.backUpAndEmpty(directory, 10)
	c.requireSuccess("index add seller keyword")
	c.requireSuccess("index add expires_at int64")
	c.requireSuccess("expiry set expires_at --every 8760h")
	c.requireSuccess("restore " + directory)
	require.Equal(t, "1\n", c.requireSuccess(`count --consistency strong --filter {"seller":"s1"}`))
	require.Equal(t, "expires_at", c.getStatus().GetExpiry().GetField())
}

func TestNoExpiryRefusesTheScheduleOfAnInterruptedRestore(t *testing.T) {
	t.Parallel()
	c, directory := startCluster(t, localcluster.Config{NodeCount: 1}, 1), t.TempDir()
	c.requireSuccess("expiry set expires_at --every 8760h")
	manifest := c.backUpAndEmpty(directory, 1000)
	c.requireSuccess("expiry clear")
	// The restore fails in its last step, after it has set the schedule.
	manifest.RecordCount++
	_, err := backup.Restore(t.Context(), newBackupConfig(c, directory), manifest)
	require.ErrorContains(t, err, "holds only 1000 records")

	c.requireFailure("restore --no-expiry "+directory, "lagbound expiry clear")
	c.requireSuccess("expiry clear")
	c.requireSuccess("restore --no-expiry " + directory)
	require.Nil(t, c.getStatus().Expiry)
}

func TestAbortClearsOnlyTheScheduleThatItsRestoreSet(t *testing.T) {
	t.Parallel()
	c, directory := startCluster(t, localcluster.Config{NodeCount: 1}, 1), t.TempDir()
	c.requireSuccess("expiry set expires_at --every 8760h")
	manifest := c.backUpAndEmpty(directory, 1000)
	manifest.RecordCount++
	abortAfterTheLastStep := func() {
		_, err := backup.Restore(t.Context(), newBackupConfig(c, directory), manifest)
		require.ErrorContains(t, err, "holds only 1000 records")
		require.NotNil(t, c.getStatus().Expiry)
		c.requireSuccess("restore --abort")
	}
	abortAfterTheLastStep()
	require.NotNil(t, c.getStatus().Expiry, "the cluster's own schedule")

	c.requireSuccess("expiry clear")
	abortAfterTheLastStep()
	c.requireSuccess("restore --no-expiry " + directory)
	require.Nil(t, c.getStatus().Expiry)
}

func TestLateRepeatsChangeNoLaterRestore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1}, 1)
	bodies := map[string]string{
		"begin": `{"backup_id": "b", "schema": {"dimensions": 4, "metric": "cosine"}}`, "abort": `{"backup_id": "b"}`,
	}
	for i, step := range []struct {
		call, key        string
		expectedStatus   int
		expectedBackupID string
	}{
		{"begin", "k1", http.StatusOK, "b"}, {"begin", "k1", http.StatusOK, "b"}, {"abort", "k2", http.StatusOK, ""},
		{"begin", "k1", http.StatusNotFound, ""}, {"begin", "k3", http.StatusOK, "b"}, {"abort", "k2", http.StatusOK, "b"},
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost,
			c.GetNodes()[0].GetURL("/v1/restore/"+step.call), strings.NewReader(bodies[step.call]))
		require.NoError(t, err)
		request.Header.Set(lagboundv1.IdempotencyKeyHeader, step.key)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, step.expectedStatus, response.StatusCode, "step %d", i)
		require.Equal(t, step.expectedBackupID, c.getStatus().RestoringBackupId, "step %d", i)
	}
}

func TestAbortsWithoutRecordsDoNotRaiseRestoredVersions(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1}, 2)
	loadRecords := func(records ...*lagboundv1.Record) {
		begin := &lagboundv1.BeginRestoreRequest{BackupId: "b1", Schema: c.getStatus().Schema, MaxVersion: 9}
		_, err := c.client.BeginRestore(t.Context(), begin)
		require.NoError(t, err)
		_, err = c.client.RestoreRecords(t.Context(), &lagboundv1.RestoreRecordsRequest{BackupId: "b1", Records: records})
		require.NoError(t, err)
	}
	restoreAfterAborts := func() (version uint64) {
		for range 2 {
			loadRecords()
			require.Contains(t, c.requireSuccess("restore --abort"), "Aborted")
		}
		loadRecords(&lagboundv1.Record{Id: "m1", Version: 7})
		_, err := c.client.FinishRestore(t.Context(), &lagboundv1.FinishRestoreRequest{BackupId: "b1", RecordCount: 1})
		require.NoError(t, err)
		restored, err := c.client.Get(t.Context(), &lagboundv1.GetRequest{Id: "m1"})
		require.NoError(t, err)
		return restored.Record.Version
	}
	require.EqualValues(t, 7, restoreAfterAborts())

	deleted, err := c.client.Delete(t.Context(), &lagboundv1.DeleteRequest{Id: "m1"})
	require.NoError(t, err)
	require.Equal(t, deleted.Version+1, restoreAfterAborts())
}
