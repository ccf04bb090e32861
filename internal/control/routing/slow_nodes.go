package routing

import (
	"context"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/replication/slowness"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// A call without a hedge that takes minSlowCallDuration renews the report of its node, once that is slowReportInterval old.
const minSlowCallDuration, slowReportInterval = 5 * time.Millisecond, 2 * time.Second

// WatchSlowNodes makes a suspect of each node that listSlowNodes returns, until Close. Other
// slow nodes are found by their reports, which a hedged call or checkSlowness causes to be fetched.
func (r *Router) WatchSlowNodes(listSlowNodes func() map[transport.NodeID]slowness.Cause) {
	r.probes.Start(func(ctx context.Context) {
		for concurrent.WaitForTick(ctx, suspectInterval) {
			for node, cause := range listSlowNodes() {
				r.setSlowCause(node, cause)
			}
		}
	})
}

// checkSlowness takes the duration of a call that node has answered.
func (r *Router) checkSlowness(node transport.NodeID, duration time.Duration) {
	if node != r.self && duration >= minSlowCallDuration && r.getHealth(node).lastReport.getAge() >= slowReportInterval {
		r.refreshNode(node)
	}
}

func (r *Router) setSlowCause(node transport.NodeID, cause slowness.Cause) {
	// A request that has reached a node with a slow network would only cross that network again.
	isSlow := cause != slowness.NotSlow && (node != r.self || cause != slowness.Network)
	r.getHealth(node).isSlow.Store(isSlow)
	if isSlow && r.GetTable() != nil {
		r.markSuspect(node)
	}
}
