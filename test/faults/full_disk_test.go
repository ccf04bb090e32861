package faults

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/faultinject"
	"github.com/lagbound/lagbound/test/clustertest"
	"github.com/lagbound/lagbound/test/driver"
)

// exhaustReserve fails every write of a leader with ENOSPC, so its reserve files do not help.
func (c *testCluster) exhaustReserve() {
	victim := c.findLeader()
	startCount := victim.countLogMessages("msg=started")
	require.Positive(c.t, startCount)
	victim.inject(faultinject.Faults{IsDiskFull: true})
	c.waitUntilFired(func() bool { return victim.countLogMessages("writes to it wait for space") > 0 })
	c.holdFault(victim)
	c.Query(victim, driver.ProbeQuery)
	c.WaitUntil("the node serves metrics", func(ctx context.Context) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+victim.HTTPAddress+"/metrics", nil)
		require.NoError(c.t, err)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		require.Equal(c.t, http.StatusOK, response.StatusCode)
		return response.Body.Close()
	})
	victim.heal()
	c.WaitUntilRepaired()
	require.Equal(c.t, startCount, victim.countLogMessages("msg=started"))
}

func TestFullDiskCausesNoRestart(t *testing.T) {
	c, _ := startScenario(t, clusterConfig{seed: 7300})
	c.runSchedule([]fault{{"exhaust-reserve", (*testCluster).exhaustReserve}, findFault(t, "kill-all")})
}

// H84. The last write before the failure is acknowledged, and the next leader cannot know that.
func TestKeyReadsContinueWhileTheOnlyFollowerIsFullAndBehind(t *testing.T) {
	c, nodes := startScenario(t, clusterConfig{seed: 7301})
	failed, current, full := nodes[0], nodes[1], nodes[2]
	c.StartWorkload()
	c.RequireProgress(nodes)
	full.kill()
	require.NoError(t, os.RemoveAll(filepath.Join(full.DataDirectory, "reserve")))
	full.inject(faultinject.Faults{IsDiskReportedFull: true})
	c.writeNumberedRecords("edited", nodes[:2])
	var stableIDs []string
	for _, write := range c.writeNumberedRecords("stable", nodes[:2]) {
		stableIDs = append(stableIDs, write.ID)
	}
	c.RequireProgress(nodes[:2])
	edits := c.writeNumberedRecords("edited", nodes[:2])
	forEach(nodes[:2], (*testNode).kill)
	forEach(nodes[1:], (*testNode).start)

	c.WaitUntil("the records without a recent write can be read", func(ctx context.Context) error {
		return driver.ConvertCall(current.client.Read(ctx, stableIDs).Call)
	})
	for _, edit := range edits {
		// The checker accepts a failure or the last version.
		driver.RunWithTimeout(100*time.Millisecond, func(ctx context.Context) { current.client.Read(ctx, []string{edit.ID}) })
	}
	full.heal()
	failed.start()
	c.Converge()
}

// K48
func TestResponseAboveTheRequestMemoryNeedsNoDiskSpace(t *testing.T) {
	const recordCount = 400
	c, nodes := startScenario(t, clusterConfig{seed: 7302, nodeCount: 1, replicaCount: 1, memoryLimit: 128 << 20})
	send := func(path, body string) (response string) {
		c.WaitUntil("a request to "+path+" succeeds", func(ctx context.Context) (err error) {
			var status int
			status, response, err = clustertest.SendHTTP(ctx, c.processes, http.MethodPost, nodes[0].GetURL(path), "", body)
			if err == nil && (status != http.StatusOK || strings.Contains(response, `"error"`)) {
				return fmt.Errorf("HTTP %d: %.300s", status, response)
			}
			return err
		})
		return response
	}
	formatPayload := func(index int) string { return fmt.Sprint(index, strings.Repeat("x", 60_000)) }
	var ids []string
	for index := range recordCount {
		ids = append(ids, fmt.Sprintf(`"r%d"`, index))
		send("/v1/write", fmt.Sprintf(`{"operations": [{"op": "put", "id": %s, "fields": {"price": %d}, "payload": %q}]}`,
			ids[index], index, formatPayload(index)))
	}
	nodes[0].inject(faultinject.Faults{IsDiskReportedFull: true})
	for path, body := range map[string]string{
		"/v1/read":  `{"ids": [` + strings.Join(ids, ",") + `]}`,
		"/v1/query": `{"order_by": {"field": "price"}, "limit": 1000, "consistency": "strong", "timeout_ms": 60000}`,
	} {
		var response struct{ Records []struct{ Payload string } }
		require.NoError(t, json.Unmarshal([]byte(send(path, body)), &response))
		require.Len(t, response.Records, recordCount, path)
		for index, actual := range response.Records {
			require.True(t, actual.Payload == formatPayload(index), "%s has a wrong payload at index %d", path, index)
		}
	}
}
