package faults

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/faultinject"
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
