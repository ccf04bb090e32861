package coordinator

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/control/cluster"
)

// observedCluster calls onPublish before the nodes confirm a state.
type observedCluster struct {
	Cluster
	onPublish func()
}

func (c observedCluster) PublishAndWait(ctx context.Context) []cluster.Node {
	c.onPublish()
	return c.Cluster.PublishAndWait(ctx)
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
		_, err := f.BeginRestore(t.Context(), &lagboundv1.BeginRestoreRequest{BackupId: "b1", Schema: describeSchema(initial.Schema)})
		require.ErrorContains(t, err, "holds 3 records, expected an empty cluster")
		require.Zero(t, f.metadata.state.Load().Restore)
	})
}
