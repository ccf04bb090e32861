package operations

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/cli/backup"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

func TestRestoreLoadsTheMissingRecordsAfterARecovery(t *testing.T) {
	t.Parallel()
	c, directory := startCluster(t, localcluster.Config{NodeCount: 3}), t.TempDir()
	survivor, lost := c.nodes[0], c.nodes[1:]
	c.putRecords("a", 1000)
	storage, err := backup.OpenStorage(directory, backup.S3Config{})
	require.NoError(t, err)
	config := backup.Config{Storage: storage, Client: c.client, Concurrency: 1}
	manifest, err := backup.Create(newContext(t), config)
	require.NoError(t, err)
	requireSuccess(t, "purge", "--wait", "--filter", `{"seller": "a"}`, "--endpoints", survivor.GRPCAddress)

	ctx, cancel := context.WithCancel(newContext(t))
	defer cancel()
	config.OnProgress = func(uint64, uint64) { cancel() }
	_, err = backup.Restore(ctx, config, manifest)
	require.ErrorIs(t, err, context.Canceled)
	c.replaceDisks(lost...)
	c.recoverWithout(survivor, lost...)
	require.NoError(t, c.WaitUntilReady(newContext(t)))

	require.Contains(t, requireSuccess(t, "restore", directory, "--endpoints", survivor.GRPCAddress), "Restored the backup.")
	c.requireHealthy(1000)
}
