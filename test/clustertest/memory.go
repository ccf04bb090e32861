package clustertest

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/test/testtier"
)

var peakMemoryPattern = regexp.MustCompile(`VmHWM:\s+(\d+) kB`)

// RequireMemoryWithinLimit compares each node's limit with the kernel's peak, or with the node's own where there is no /proc.
func RequireMemoryWithinLimit(t *testing.T, cluster *localcluster.Cluster) {
	t.Helper()
	for i, node := range cluster.GetNodes() {
		require.True(t, node.IsRunning(), "%s has exited", node.Name)
		content, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.GetPID()))
		var peak int64
		if errors.Is(err, os.ErrNotExist) {
			status, err := NewClient(t, cluster.GetClientConfig()).Status(t.Context(), &lagboundv1.StatusRequest{})
			require.NoError(t, err)
			peak = int64(status.GetNodes()[i].GetPeakMemoryBytes())
		} else {
			require.NoError(t, err)
			peak, err = strconv.ParseInt(string(peakMemoryPattern.FindSubmatch(content)[1]), 10, 64)
			require.NoError(t, err)
			peak <<= 10
		}
		t.Logf("peak RSS of %s: %d of %d MiB", node.Name, peak>>20, node.MemoryLimit>>20)
		// The RSS of a race build includes the detector's shadow memory.
		if !testtier.IsRaceBuild() {
			require.LessOrEqual(t, peak, node.MemoryLimit, "peak RSS of %s", node.Name)
		}
	}
}
