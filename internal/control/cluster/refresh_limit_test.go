package cluster

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/apierror"
)

func TestRefreshWaitsForASlot(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		node := c.listFollowers()[0]
		for range maxRefreshCount {
			node.refreshSlots <- struct{}{}
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := node.Refresh(ctx)
		requireCode(t, err, apierror.Unavailable, "did not answer")
		<-node.refreshSlots
		_, err = node.Refresh(c.newContext())
		require.NoError(t, err)
	})
}
