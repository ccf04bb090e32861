package features_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

func TestOverlappingUpdatesApplyInTheOrderOfTheirCreation(t *testing.T) {
	t.Parallel()
	const recordCount, priceCount = 60_000, 100
	c := startCluster(t, localcluster.Config{NodeCount: 1}, 1)
	var puts []*lagboundv1.Operation
	for i := range recordCount {
		puts = append(puts, &lagboundv1.Operation{
			Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: fmt.Sprint("m", i),
			Fields: client.Fields{"seller": client.Keyword("ann"), "price": client.Int64(int64(i % priceCount))},
		})
	}
	for batch := range slices.Chunk(puts, 5000) {
		c.write(batch)
	}
	matchKeyword := func(field, value string) client.Filter { return client.Filter{field: {Eq: client.Keyword(value)}} }
	// The later updates have few matches, so they would overtake the first.
	var ids []string
	for _, request := range []*lagboundv1.CreateUpdateRequest{
		{Filter: matchKeyword("seller", "ann"), Fields: client.Fields{"category": client.Keyword("hidden")}},
		{Filter: client.Filter{"price": {Eq: client.Int64(0)}}, Fields: client.Fields{"category": client.Keyword("shown")}},
		{Filter: matchKeyword("category", "shown"), Fields: client.Fields{"seller": client.Keyword("bo")}},
	} {
		created, err := c.client.CreateUpdate(t.Context(), request)
		require.NoError(t, err)
		ids = append(ids, created.UpdateId)
	}
	for _, id := range ids {
		c.waitUntil("update "+id+" is done", func() bool {
			update, err := c.client.GetUpdate(t.Context(), &lagboundv1.GetUpdateRequest{UpdateId: id})
			return err == nil && update.State == lagboundv1.PurgeState_PURGE_STATE_DONE
		})
	}
	for _, filter := range []client.Filter{matchKeyword("category", "shown"), matchKeyword("seller", "bo")} {
		counted, err := c.client.Count(t.Context(), &lagboundv1.CountRequest{Filter: filter})
		require.NoError(t, err)
		require.EqualValues(t, recordCount/priceCount, counted.Count)
	}
}
