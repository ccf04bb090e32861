package purge

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// maxClockSpreadSeconds is the largest difference between clocks that agree.
const maxClockSpreadSeconds = 60

type nodeReports = map[transport.NodeID]*peerpb.NodeReport

// clusterTime is the only time source of expiry, in Unix seconds. It exists while the clocks of a majority of
// listClockNodes agree, so its bounds differ by at most maxClockSpreadSeconds. See journal/expiry-time-source.md.
type clusterTime struct {
	// lower is the latest time that a majority has reached. Values up to it have expired.
	lower int64
	// upper is the earliest time that a majority has not passed. Values above it are future times.
	upper int64
}

func (m *Manager) readClusterTime(ctx context.Context) (clusterTime, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return computeClusterTime(m.cluster.GetState(), m.cluster.CollectReports(ctx))
}

// listClockNodes omits the nodes that are down and hold no replica, such as spares and replaced nodes.
func listClockNodes(state *metadata.State, reports nodeReports) []metadata.Node {
	hasReplica := map[transport.NodeID]bool{}
	for _, id := range state.Metadata.Members {
		hasReplica[id] = true
	}
	for i := range state.Shards {
		for _, id := range state.Shards[i].Members {
			hasReplica[id] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(state.Nodes), func(node metadata.Node) bool {
		return reports[node.ID] == nil && !hasReplica[node.ID]
	})
}

func computeClusterTime(state *metadata.State, reports nodeReports) (clusterTime, error) {
	nodes := listClockNodes(state, reports)
	getTime := func(node metadata.Node) int64 { return reports[node.ID].GetUnixSeconds() }
	live := slices.DeleteFunc(slices.Clone(nodes), func(node metadata.Node) bool { return reports[node.ID] == nil })
	majorityCount := len(nodes)/2 + 1
	if len(live) < majorityCount {
		return clusterTime{}, apierror.New(apierror.Unavailable,
			"expiry waits for the clocks of a majority, and %d of the %d nodes reported theirs", len(live), len(nodes))
	}
	slices.SortStableFunc(live, func(a, b metadata.Node) int { return cmp.Compare(getTime(a), getTime(b)) })
	for i, last := range live[majorityCount-1:] {
		if getTime(last)-getTime(live[i]) <= maxClockSpreadSeconds {
			return clusterTime{lower: getTime(live[len(live)-majorityCount]), upper: getTime(live[majorityCount-1])}, nil
		}
	}
	var readings []string
	for _, node := range live {
		readings = append(readings, fmt.Sprintf("%s has %s", node.Name, formatTime(getTime(node))))
	}
	return clusterTime{}, apierror.New(apierror.Unavailable,
		"expiry waits for the clocks of %d of the %d nodes to agree within %d s: %s; synchronize them with NTP",
		majorityCount, len(nodes), maxClockSpreadSeconds, strings.Join(readings, ", "))
}

func formatTime(unixSeconds int64) string {
	return time.Unix(unixSeconds, 0).UTC().Format(time.RFC3339)
}
