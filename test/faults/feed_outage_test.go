package faults

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/faultinject"
)

func TestChangesDoNotExpireInAnOutageShorterThanTheLagBound(t *testing.T) {
	t.Parallel()
	const retention = 12 * time.Second
	c := startCluster(t, clusterConfig{shardCount: 1, lagBound: time.Hour, changeRetention: retention})
	connection := c.newGoClient()
	feed, err := connection.ReadChanges(t.Context(), &lagboundv1.ReadChangesRequest{})
	require.NoError(t, err)
	_, err = connection.Put(t.Context(), &lagboundv1.PutRequest{Id: "a"})
	require.NoError(t, err)
	// Verify waits until every replica has applied and indexed the change.
	_, err = connection.Verify(t.Context(), &lagboundv1.VerifyRequest{})
	require.NoError(t, err)
	// A graceful stop writes a checkpoint, after which only retention keeps the log.
	for _, node := range c.getNodes() {
		require.NoError(t, node.stop())
	}
	forEach(c.getNodes(), (*testNode).start)
	c.WaitUntilRepaired()
	cutLinks(c.getNodes(), c.getNodes(), faultinject.Reset)
	time.Sleep(retention + 3*time.Second)
	forEach(c.getNodes(), (*testNode).heal)
	page, err := connection.ReadChanges(t.Context(), &lagboundv1.ReadChangesRequest{Cursor: feed.Cursor})
	require.NoError(t, err)
	require.Len(t, page.Changes, 1)
}
