package coordinator

import (
	"context"
	"sync"
	"time"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
)

const outageProbeInterval = 100 * time.Millisecond

// outageTracker remembers the Raft groups that did not answer until a background
// probe succeeds, so that a request need not wait for their timeouts again.
type outageTracker struct {
	probes *concurrent.Group
	// failures maps a group's ID to its *apierror.Error.
	failures sync.Map
}

// findFailure returns nil unless the group is in an outage.
func (t *outageTracker) findFailure(groupID uint64) *apierror.Error {
	value, _ := t.failures.Load(groupID)
	failure, _ := value.(*apierror.Error)
	return failure
}

// recordFailure starts an outage, which lasts until hasEnded returns true.
func (t *outageTracker) recordFailure(groupID uint64, failure *apierror.Error, hasEnded func(context.Context) bool) {
	if _, isKnown := t.failures.LoadOrStore(groupID, failure); isKnown {
		return
	}
	t.probes.Start(func(ctx context.Context) {
		defer t.failures.Delete(groupID)
		for ctx.Err() == nil && !hasEnded(ctx) {
			concurrent.Sleep(ctx, outageProbeInterval)
		}
	})
}
