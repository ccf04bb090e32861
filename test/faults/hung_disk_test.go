package faults

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/faultinject"
)

func TestNodeThatCannotStoreMetadataBlocksNoRequest(t *testing.T) {
	c := startCluster(t, clusterConfig{seed: 7301})
	healthy, victim := c.getNodes()[0], c.getNodes()[2]
	victim.inject(faultinject.Faults{IsDiskFull: true})
	c.WaitUntil("an index is added", func(ctx context.Context) error {
		_, err := healthy.client.Service.AddIndex(ctx, &lagboundv1.AddIndexRequest{Field: "brand", Type: "keyword"})
		return err
	})
	ctx, cancel := context.WithTimeout(t.Context(), recoveryTimeout)
	defer cancel()
	_, err := victim.client.Service.Status(ctx, &lagboundv1.StatusRequest{})
	require.NoError(t, err)
	_, err = victim.client.Service.Status(ctx, &lagboundv1.StatusRequest{Linearizable: true})
	require.Error(t, err)
	require.NoError(t, ctx.Err(), "the node must refuse the request by itself")

	c.WaitUntil("the index is ready without the node", func(ctx context.Context) error {
		status, err := healthy.client.Service.Status(ctx, &lagboundv1.StatusRequest{})
		for _, index := range status.GetIndexes() {
			if index.State != lagboundv1.IndexState_INDEX_STATE_READY {
				return fmt.Errorf("the index of %s is %s", index.Field, index.State)
			}
		}
		return err
	})
	victim.heal()
	c.WaitUntil("the node stores the metadata", func(ctx context.Context) error {
		_, err := victim.client.Service.Status(ctx, &lagboundv1.StatusRequest{Linearizable: true})
		return err
	})
}
