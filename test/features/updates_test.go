package features_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

// startEdits patches the price of the id load until the result is called.
func (c *testCluster) startEdits() (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var editors errgroup.Group
	for range 4 {
		editors.Go(func() (err error) {
			for err == nil && ctx.Err() == nil {
				_, err = c.client.Patch(c.t.Context(), &lagboundv1.PatchRequest{
					Id: "load", Upsert: true, Increment: map[string]int64{"price": 1},
				})
			}
			return err
		})
	}
	return func() {
		cancel()
		require.NoError(c.t, editors.Wait())
	}
}

func TestUpdatePatchesEachMatchOnceAcrossFailover(t *testing.T) {
	t.Parallel()
	const matchCount = 50_000
	c := startCluster(t, localcluster.Config{NodeCount: 3}, 2)
	var operations []*lagboundv1.Operation
	for i := range matchCount + 1000 {
		operations = append(operations, &lagboundv1.Operation{
			Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: fmt.Sprint("m", i),
			Fields: client.Fields{"seller": client.Keyword(fmt.Sprint("s", i/matchCount)), "price": client.Int64(int64(i))},
		})
	}
	for batch := range slices.Chunk(operations, 5000) {
		c.write(batch)
	}
	feed, stopEdits := startConsumer(c), c.startEdits()
	created, err := c.client.CreateUpdate(t.Context(), &lagboundv1.CreateUpdateRequest{
		Filter: client.Filter{"seller": {Eq: client.Keyword("s0")}}, MaxCount: new(uint64(matchCount)),
		Fields: client.Fields{"category": client.Keyword("hidden")},
	})
	require.NoError(t, err)
	for len(feed.versions) < 2 {
		feed.readPage(c, 1000)
	}
	c.killLeader()
	require.Contains(t, c.requireSuccess("update status --wait "+created.UpdateId), "is done. Updated records: 50000.")
	stopEdits()

	feed.readToEnd(c, 1000)
	delete(feed.versions, "load")
	require.Len(t, feed.versions, matchCount)
	for id, versions := range feed.versions {
		require.Len(t, versions, 1, id)
	}
	require.Equal(t, "50000\n",
		c.requireSuccess(`count --consistency strong --filter {"seller":"s0","category":"hidden","price":{"gte":0}}`))
	require.NoError(t, c.StartNodes())
	c.requireConsistent()
}

func TestUpdatesThroughHTTPAndCommands(t *testing.T) {
	t.Parallel()
	const path, job = "/v1/updates", `"filter": {"seller": "s1"}, "fields": {"category": "c", "price": null}`
	c := startCluster(t, localcluster.Config{NodeCount: 1}, 2)
	c.putListings(100)
	c.requireSuccess("index add title text")
	c.requireSuccess("index add description text")
	c.requireSuccess("patch m1 -f description=kept")
	before := c.readListings(100)
	c.requireResponse("POST", path, `{`+job+`, "dry_run": true, "max_count": 0}`, `{"count": 10}`)
	for body, expectedMessage := range map[string]string{
		`{` + job + `, "max_count": 9}`:                            "above the max_count of 9",
		`{` + job + `, "max_count": 0}`:                            "above the max_count of 0",
		`{` + job + `, "dry_run": null}`:                           "dry_run",
		`{"filter": {"seller": "s1"}}`:                             "fields is empty",
		`{"filter": {"seller": "s1"}, "fields": {}}`:               "fields is empty",
		`{"filter": {"seller": "s1"}, "fields": {"price": "low"}}`: "fields.price",
		`{"filter": {"seller": "s1"}, "fields": {"size": 1}}`:      "size",
		`{"filter": {}, "fields": {"price": 1}}`:                   "filter is empty",
		`{"filter": {"$text": "a"}, "fields": {"price": 1}}`:       "$text",
	} {
		c.requireInvalid("POST", path, body, expectedMessage)
	}
	requireEqualRecords(t, before, c.readListings(100))

	c.requireResponse("POST", path, `{`+job+`, "max_count": 10}`, `{"update_id": "1"}`)
	c.requireSuccess("update status 1 --wait")
	for _, method := range []string{"GET", "DELETE"} {
		_, response := c.sendHTTP(method, path+"/1", "")
		require.Regexp(t, `^{"state":"done","updated_count":10,"filter":{"seller":"s1"},"created_at":"2`, response)
		status, _ := c.sendHTTP(method, "/v1/purges/1", "")
		require.Equal(t, http.StatusNotFound, status)
	}
	require.Contains(t, c.requireSuccess(`update --filter {"category":"c"} -f title=new --clear-field seller --wait`),
		"Updated records: 10.")
	after := c.readListings(2)[1]
	require.Contains(t, c.requireSuccess("get m1 --json"), `"fields":{"category":"c","description":"kept","title":"new"}`)
	require.Equal(t, []any{before[1].Embedding, before[1].Payload}, []any{after.Embedding, after.Payload})
	require.Contains(t, c.requireSuccess("update cancel 2"), "is done")
	require.Len(t, c.getStatus().Updates, 2)
	require.Empty(t, c.getStatus().Purges)
	c.requireConsistent()
}
