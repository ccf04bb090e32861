// Package mainjob runs the main job on a small cluster of node processes. It is in the default tier.
package mainjob

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/cli/bench"
	"github.com/lagbound/lagbound/test/clustertest"
)

func TestMain(m *testing.M) {
	clustertest.RunSubcommand()
	os.Exit(m.Run())
}

// The benchmark checks every answer against its model. Its conditions on speed do not apply here.
func TestListingsStaySearchableThroughAPurgeAndAKilledNode(t *testing.T) {
	status, stdout, stderr := clustertest.RunCommand(strings.Fields(
		"bench --json --nodes 3 --records 5000 --mix churn --duration 6s --rate 500 --purge-fraction 0.08 " +
			"--kill leader@2s --search-rate 50 --query-rate 50 --read-rate 100 " +
			"--search-only-duration 0 --recall-queries 20")...)
	require.Zero(t, status, stderr)
	var report bench.Report
	require.NoError(t, json.Unmarshal([]byte(stdout), &report))

	require.Empty(t, report.Violations)
	require.Len(t, report.Faults, 1)
	require.Len(t, report.Purges, 1)
	require.Positive(t, report.Purges[0].DeletedCount)
	require.True(t, report.Verify.Consistent)
	require.Positive(t, report.ReadBack.LiveCount)
	require.NotEmpty(t, report.Recall)
	for _, result := range report.Recall {
		if result.Recall != nil {
			require.GreaterOrEqual(t, *result.Recall, 0.95, result.Class)
		}
	}
}
