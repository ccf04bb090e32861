package features_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/cli/backup"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

func TestRepeatedRestoreReloadsAnEmptiedClusterWithHigherVersions(t *testing.T) {
	t.Parallel()
	const count = 100
	c, directory := startCluster(t, localcluster.Config{NodeCount: 3}, 2), t.TempDir()
	feed := startConsumer(c)
	c.putListings(count)
	expected := c.readListings(count)
	c.requireSuccess("backup " + directory)
	for range 3 {
		c.requireSuccess("patch m1 -f price=200")
		c.requireSuccess(`purge --wait --filter {"price":{"gt":0}}`)
		c.requireFailure("restore "+directory, "holds 1 records")
		c.requireSuccess("delete m0")
		require.Contains(t, c.requireSuccess("restore "+directory), "Restored the backup.")
		require.Contains(t, c.requireSuccess("restore "+directory), "nothing was changed")

		c.requireFailure(fmt.Sprint("delete m1 --if-version ", expected[1].Version), "VERSION_CONFLICT")
		restored := c.readListings(count)
		for i := range restored {
			require.Greater(t, restored[i].GetVersion(), expected[i].Version)
			expected[i].Version = restored[i].Version
		}
		requireEqualRecords(t, expected, restored)
	}
	feed.readToEnd(c, 1000)
	require.Len(t, feed.versions["m1"], 10)
	for id, versions := range feed.versions {
		require.IsIncreasing(t, versions, id)
	}
	c.requireConsistent()
}

func TestRestoreCarriesTheExpirySchedule(t *testing.T) {
	t.Parallel()
	source, directory := startCluster(t, localcluster.Config{NodeCount: 1}, 1), t.TempDir()
	dailyAt := time.Now().UTC().Add(12 * time.Hour).Format("15:04")
	source.requireSuccess("expiry set expires_at --daily-at " + dailyAt)
	source.requireSuccess(fmt.Sprint("put expired -f expires_at=", time.Now().Unix()))
	source.requireSuccess("backup " + directory)
	source.Kill()

	target := startNodes(t, localcluster.Config{NodeCount: 1})
	target.requireSuccess("restore --replicas 1 --no-expiry " + directory)
	require.Nil(t, target.getStatus().Expiry)
	target.requireSuccess("delete expired")
	target.requireSuccess("index drop expires_at")
	target.requireSuccess("restore " + directory)
	require.Equal(t, dailyAt, target.getStatus().GetExpiry().GetDailyAt())

	// Neither the backup's schedule nor the cluster's own may delete most of the restored records.
	config := newBackupConfig(target, directory)
	manifest, err := backup.ReadManifest(t.Context(), config.Storage)
	require.NoError(t, err)
	target.requireSuccess("delete expired")
	target.requireSuccess("expiry clear")
	for _, intervalSeconds := range []uint64{1, 3600} {
		manifest.Expiry = &backup.Expiry{Field: "expires_at", IntervalSeconds: intervalSeconds}
		_, err = backup.Restore(t.Context(), config, manifest)
		require.NoError(t, err)
		require.EqualValues(t, 1, target.getStatus().GetExpiry().GetIntervalSeconds())
		target.waitUntil("the schedule is suspended", target.isExpirySuspended)
		target.requireSuccess("get expired")
		target.requireSuccess("expiry set expires_at --every 1s --allow-expired-majority")
		target.waitUntil("the expired record is deleted", func() bool { return target.requireSuccess("count") == "0\n" })
		require.False(t, target.isExpirySuspended())
	}
}
