package cluster

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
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

// R1010
func TestWaitingRefreshesShareALaterExchange(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		followers := c.listFollowers()
		node := followers[0]
		_, err := node.Refresh(c.newContext())
		require.NoError(t, err)
		updated, err := followers[1].Update(c.newContext(), func(state *metadata.State) error {
			state.NextPurgeID++
			return nil
		})
		require.NoError(t, err)
		for range maxRefreshCount {
			node.refreshSlots <- struct{}{}
		}
		earlierCount := node.refreshCount.Load()
		var calls sync.WaitGroup
		for range 100 {
			calls.Go(func() {
				state, err := node.Refresh(c.newContext())
				if assert.NoError(t, err) {
					assert.GreaterOrEqual(t, state.Version, updated.Version)
				}
			})
		}
		synctest.Wait()
		<-node.refreshSlots
		calls.Wait()
		require.Equal(t, earlierCount+1, node.refreshCount.Load())
	})
}
