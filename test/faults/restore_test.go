package faults

import (
	"context"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/faultinject"
	"github.com/lagbound/lagbound/internal/cli/backup"
	"github.com/lagbound/lagbound/test/driver"
)

// TestResumedRestoreIsCompleteAfterWritesAtAStaleNode sends creates through a node that has
// not learned of a restore. The restore must wait for it, and then refuse the cluster,
// in which they could take the place of the backup's records.
func TestResumedRestoreIsCompleteAfterWritesAtAStaleNode(t *testing.T) {
	c, nodes := startScenario(t, clusterConfig{seed: 20501})
	stale, current, directory := nodes[0], nodes[1], filepath.Join(c.directory, "backup")
	requireCommand := func(name string) {
		output, err := c.runCommand(name, directory, "--endpoints", current.GRPCAddress,
			"--connect-timeout", recoveryTimeout.String())
		require.NoError(t, err, "%s", output)
		c.logEvent("%s", output)
	}
	records := generatePuts(1, driver.ProbeCount/2)
	c.Write(nodes, records...)
	requireCommand("backup")
	c.Write(nodes, generateDeletes(listWriteIDs(records)...)...)
	storage, err := backup.OpenStorage(directory, backup.S3Config{})
	require.NoError(t, err)
	manifest, err := backup.ReadManifest(t.Context(), storage)
	require.NoError(t, err)

	// The restart moves the metadata leadership away. The failpoint then acts as a slow disk.
	require.NoError(t, stale.stop())
	stale.start()
	c.WaitUntilRepaired()
	stale.inject(faultinject.Faults{PausedFailpoint: "cluster-state/before-rename"})
	c.WaitUntil("the restore waits for the stale node", func(ctx context.Context) error {
		_, err := current.client.Service.BeginRestore(ctx, &lagboundv1.BeginRestoreRequest{
			BackupId: manifest.BackupID, Schema: manifest.GetSchema(), MaxVersion: manifest.MaxVersion,
		})
		require.Error(t, err, "BeginRestore succeeded while a node accepts writes")
		if strings.Contains(err.Error(), "lagbound decommission "+stale.Name) {
			return nil
		}
		return err
	})
	driver.RunWithTimeout(recoveryTimeout, func(ctx context.Context) {
		stale.client.Write(ctx, driver.GenerateToken(), driver.GenerateProbes())
	})
	stale.heal()

	output, err := c.runCommand("restore", directory, "--endpoints", current.GRPCAddress)
	require.Error(t, err, "%s", output)
	require.Contains(t, string(output), "expected an empty cluster")
	c.Write(nodes, generateDeletes(listWriteIDs(driver.GenerateProbes())...)...)
	requireCommand("restore")
	var response *lagboundv1.ReadResponse
	c.WaitUntil("the restored records are read", func(ctx context.Context) (err error) {
		response, err = current.client.Service.Read(ctx, &lagboundv1.ReadRequest{Ids: listWriteIDs(records)})
		return err
	})
	var missingIDs []string
	for i, result := range response.Records {
		if result.Record == nil {
			missingIDs = append(missingIDs, records[i].ID)
		}
	}
	require.Empty(t, missingIDs, "%d of the backup's %d records are absent", len(missingIDs), len(records))
}
