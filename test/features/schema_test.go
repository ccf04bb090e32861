package features_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/test/clustertest"
)

func TestIndexIsDroppedAndBuiltAgainWhileANodeIsDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3}, 2)
	c.putListings(3000)
	c.requireSuccess("index drop price")
	c.requireFailure("query --order-by price", "whose index was dropped")
	c.requireFailure(`purge --filter {"price":1}`, "whose index was dropped")
	c.requireFailure("index add price keyword", "declared as int64")
	c.requireFailure("index drop color", "names no field")
	require.Contains(t, c.requireSuccess("status"), "price is dropped")
	c.requireSuccess("patch m2000 -f price=-1")

	// The node's checkpoint and schema lack both fields.
	stale := c.GetNodes()[0]
	require.NoError(t, stale.Stop(t.Context()))
	c.requireSuccess("index add price int64")
	c.requireSuccess("index add brand keyword")
	c.requireSuccess("patch m5 -f brand=acme")
	require.Equal(t, "101\n", c.requireSuccess(`count --filter {"price":{"lt":100}}`))

	require.NoError(t, stale.Start())
	direct, err := client.New(client.Config{
		Endpoints: []string{stale.GRPCAddress}, DisableRouting: true, Timeout: clustertest.WaitTimeout,
	})
	require.NoError(t, err)
	defer direct.Close()
	found, err := direct.Get(t.Context(), &lagboundv1.GetRequest{Id: "m5"})
	require.NoError(t, err)
	require.Equal(t, "acme", found.Record.Fields["brand"].GetKeyword())
	counted, err := direct.Count(t.Context(), &lagboundv1.CountRequest{
		Filter: map[string]*lagboundv1.Condition{"price": client.LessThan(100)},
	})
	require.NoError(t, err)
	require.EqualValues(t, 101, counted.Count)
	c.requireConsistent()

	status, _ := c.sendHTTP(http.MethodDelete, "/v1/indexes/brand", "")
	require.Equal(t, http.StatusOK, status)
	status, _ = c.sendHTTP(http.MethodPut, "/v1/indexes/brand", `{"type": "keyword"}`)
	require.Equal(t, http.StatusOK, status)
	c.waitUntil("the index answers", func() bool {
		status, response := c.sendHTTP(http.MethodPost, "/v1/count", `{"filter": {"brand": "acme"}}`)
		if status == http.StatusOK {
			require.Contains(t, response, `"count":1,`)
		} else {
			require.Contains(t, response, "being built")
		}
		return status == http.StatusOK
	})
}

// putLongSellers writes records with distinct sellers, and waits until a count includes them.
func (c *testCluster) putLongSellers(recordCount uint64) {
	var operations []*lagboundv1.Operation
	for i := range recordCount {
		seller := client.Keyword(fmt.Sprint(i, strings.Repeat("x", 245)))
		operations = append(operations, &lagboundv1.Operation{
			Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: fmt.Sprint(i), Fields: map[string]*lagboundv1.Value{"seller": seller},
		})
		if len(operations) == 1000 {
			c.write(operations)
			operations = nil
		}
	}
	c.requireSuccess("count")
}

func TestIndexThatDoesNotFitIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1, MemoryLimit: 128 << 20}, 1)
	// The stored keywords of a dropped index take more than all index memory.
	c.requireSuccess("index drop seller")
	c.putLongSellers(c.getStatus().Nodes[0].RecordCapacity * 2 / 3)
	c.requireFailure("index add seller keyword", "CAPACITY_EXCEEDED")
	require.Contains(t, c.requireSuccess("status"), "seller is dropped")
}

func TestNodeThatMissedAnAddWarnsOfItsWaitingBackfill(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3, MemoryLimit: 256 << 20}, 1)
	c.requireSuccess("index drop seller")
	c.putLongSellers(50_000)
	c.requireConsistent()
	small := c.GetNodes()[2]
	require.NoError(t, small.Stop(t.Context()))
	c.requireSuccess("index add seller keyword")
	small.MemoryLimit = 128 << 20
	require.NoError(t, small.Start())
	c.waitUntil("status warns of the backfill", func() bool {
		return strings.Contains(strings.Join(c.getStatus().Warnings, "\n"), "the index backfill on node")
	})
}

func TestExpiryRunsOncePerDueTimeAcrossFailovers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3}, 2)
	c.requireFailure("expiry set seller --every 1s", "expected an int64 or timestamp field")
	c.requireFailure("expiry set expires_at --daily-at 25:00", "expected a UTC time")
	require.Regexp(t, `next at \S+T03:30:00Z`, c.requireSuccess("expiry set expires_at --daily-at 03:30"))
	c.requireFailure("index drop expires_at", "expiry schedule uses")
	c.requireSuccess("put unset {}")
	c.requireSuccess("put never -f expires_at=0")
	c.requireSuccess(fmt.Sprint("put future -f expires_at=", time.Now().Unix()+3600))

	start := time.Now().Unix()
	c.requireSuccess("expiry set expires_at --every 1s")
	// One of these nodes leads the metadata group when it is killed.
	for _, node := range c.GetNodes() {
		node.Kill()
		c.requireSuccess(fmt.Sprint("put expired -f expires_at=", start))
		c.waitUntil("the expired record is deleted", func() bool { return c.requireSuccess("count") == "3\n" })
		require.NoError(t, node.Start())
		require.NoError(t, c.WaitUntilReady(t.Context()))
	}
	var purgeCount int64
	_, err := fmt.Sscan(c.getStatus().Expiry.LastPurgeId, &purgeCount)
	require.NoError(t, err)
	require.LessOrEqual(t, purgeCount, time.Now().Unix()-start+1)
	c.requireSuccess("expiry clear")
	c.requireSuccess("get never")
	c.waitUntil("no schedule is reported", func() bool { return c.getStatus().Expiry == nil })
}

func TestExpiryRefusesAFieldWhoseValuesHaveMostlyPassed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1}, 2)
	c.putListings(100)
	c.requireFailure("expiry set price --every 1s", `99 of the 99 records with a positive "price"`)
	status, response := c.sendHTTP(http.MethodPut, "/v1/expiry", `{"field": "price", "interval_seconds": 1}`)
	require.Equal(t, http.StatusBadRequest, status, response)

	// The values of an index that is being built are checked too.
	c.requireSuccess("index drop price")
	c.requireFailure("expiry set price --every 1s", "expected an int64 or timestamp field that has an index")
	c.requireSuccess("index add price int64 --no-wait")
	c.requireFailure("expiry set price --every 1s", "99 of the 99")
	require.Nil(t, c.getStatus().Expiry)

	c.requireSuccess("index add ends_at int64 --no-wait")
	c.requireSuccess("expiry set ends_at --every 1s")
	now := time.Now().Unix()
	for i, value := range []int64{now - 3600, now, now + 3600} {
		c.requireSuccess(fmt.Sprintf("patch m%d -f expires_at=%d", i, value))
	}
	c.requireFailure("expiry set expires_at --every 1s", "2 of the 3")
	require.Equal(t, "ends_at", c.getStatus().Expiry.Field)
	require.Equal(t, "100\n", c.requireSuccess("count"))

	c.requireSuccess(fmt.Sprint("patch m3 -f expires_at=", now+3600))
	c.requireSuccess("expiry set expires_at --every 1s")
	c.waitUntil("the expired half is deleted", func() bool { return c.requireSuccess("count") == "98\n" })
}

func TestExpiredMajorityIsAllowedExplicitlyOrOnTheScheduledField(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1}, 1)
	c.requireSuccess("put expired -f expires_at=1")
	dailyAt := time.Now().UTC().Add(12 * time.Hour).Format("15:04")
	status, response := c.sendHTTP(http.MethodPut,
		"/v1/expiry", fmt.Sprintf(`{"field": "expires_at", "daily_at": %q, "allow_expired_majority": true}`, dailyAt))
	require.Equal(t, http.StatusOK, status, response)
	c.requireSuccess("expiry clear")
	c.requireFailure("expiry set expires_at --daily-at "+dailyAt, "--allow-expired-majority")
	c.requireSuccess("expiry set expires_at --allow-expired-majority --daily-at " + dailyAt)
	require.Equal(t, "1\n", c.requireSuccess("count"))
	c.requireSuccess("expiry set expires_at --every 1s")
	c.waitUntil("the expired record is deleted", func() bool { return c.requireSuccess("count") == "0\n" })
}

func (c *testCluster) isExpirySuspended() bool {
	return strings.Contains(strings.Join(c.getStatus().Warnings, "\n"), "scheduled expiry is suspended")
}

func TestExpirySetBeforeTheLoadDeletesNoPrices(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1}, 2)
	c.requireSuccess("expiry set price --every 1s")
	c.waitUntil("a due time has passed", func() bool { return c.getStatus().Expiry.LastPurgeId != "" })
	c.putListings(100)
	c.waitUntil("the schedule is suspended", c.isExpirySuspended)
	c.requireFailure("expiry set price --every 2s", "99 of the 99")
	require.Equal(t, "100\n", c.requireSuccess("count"))
}

func TestPurgeUpToATimeKeepsRecordsThatNeverExpire(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1}, 1)
	c.requireSuccess("index add ends_at int64")
	c.requireSuccess("expiry set ends_at --daily-at " + time.Now().UTC().Add(12*time.Hour).Format("15:04"))
	for i, value := range []int{-1, 0, 1, 50, 200} {
		c.requireSuccess(fmt.Sprintf("put m%d -f expires_at=%d -f ends_at=%[2]d -f price=%[2]d", i, value))
	}
	for filter, expectedCount := range map[string]int{
		`{"expires_at":{"lt":100}}`: 2, `{"ends_at":{"lte":1}}`: 1, `{"price":{"lt":100}}`: 4,
		`{"expires_at":{"gte":0,"lt":100}}`: 3, `{"expires_at":{"lt":1}}`: 2, `{"expires_at":0}`: 1,
		`{"expires_at":{"in":[0,1],"lt":100}}`: 2,
	} {
		require.Contains(t, c.requireSuccess("purge --dry-run --filter "+filter),
			fmt.Sprintf("records: %d.", expectedCount), filter)
	}
	require.Contains(t, c.requireSuccess(`purge --wait --filter {"expires_at":{"lt":100}}`), "Deleted records: 2.")
	require.Equal(t, "2\n", c.requireSuccess(`count --filter {"expires_at":{"lt":1}}`))
}
