package dataservice

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

func TestFewCallsDescribeManyReplicasAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const replicaCount = 1024
		service := &Service{descriptions: newDescriptionLimit(memory.MinLimit)}
		service.data.Store(&Data{})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := service.descriptions.waitForRoom(ctx, replicaCount)
		require.NoError(t, err)
		release, err := service.descriptions.waitForRoom(ctx, replicaCount)
		require.NoError(t, err)

		_, err = NewDigestsServer(service).GetDigests(ctx, &peerpb.GetDigestsRequest{ShardIds: []uint64{1}})
		require.ErrorContains(t, err, "wait for the earlier calls")
		release()
		_, err = service.descriptions.waitForRoom(ctx, replicaCount)
		require.NoError(t, err, "a call that finds room does not depend on its context")
	})
}
