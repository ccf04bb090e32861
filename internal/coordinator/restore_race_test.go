package coordinator

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
)

// observedCluster calls onPublish before the nodes confirm a state.
type observedCluster struct {
	Cluster
	onPublish func()
}

func (c observedCluster) PublishAndWait(ctx context.Context, timeout time.Duration) []metadata.Node {
	c.onPublish()
	return c.Cluster.PublishAndWait(ctx, timeout)
}

func TestCreateBeforeTheConfirmationFailsTheRestoreWithoutAChange(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		initial := f.metadata.state.Load()
		f.cluster = observedCluster{f.cluster, func() {
			if f.metadata.state.Load().Restore.Unconfirmed {
				f.backups.shardRecordCount.Store(1)
			}
		}}
		_, err := f.BeginRestore(t.Context(), &lagboundv1.BeginRestoreRequest{
			BackupId: "b1", Schema: describeSchema(initial.Schema),
		})
		require.ErrorContains(t, err, "holds 3 records, expected an empty cluster")
		require.Zero(t, f.metadata.state.Load().Restore)
	})
}

// slowCluster has a node that takes storeDuration to store a reservation.
type slowCluster struct {
	Cluster
	storeDuration time.Duration
}

func (c slowCluster) PublishAndWait(_ context.Context, timeout time.Duration) []metadata.Node {
	if !c.GetState().Restore.Unconfirmed {
		return nil
	}
	if time.Sleep(min(timeout, c.storeDuration)); timeout < c.storeDuration {
		return []metadata.Node{{Name: "slow"}}
	}
	return nil
}

func TestRestoreWaitsForANodeWithASlowDisk(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		f.cluster = slowCluster{f.cluster, 3 * time.Second}
		schema := describeSchema(f.metadata.state.Load().Schema)
		_, err := f.BeginRestore(t.Context(), &lagboundv1.BeginRestoreRequest{BackupId: "b1", Schema: schema})
		require.NoError(t, err)
		require.Equal(t, metadata.Restore{BackupID: "b1"}, f.metadata.state.Load().Restore)
	})
}
