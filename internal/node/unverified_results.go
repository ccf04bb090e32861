package node

import (
	"context"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
)

// unverifiedResultsRetention is how long release 0.3.0 kept a saved result.
const unverifiedResultsRetention = 11 * time.Minute

// expireUnverifiedResults ends the refusal of undated writes, once every result that the store may lack has expired.
func (n *node) expireUnverifiedResults(ctx context.Context) {
	if !n.store.HasUnverifiedResults() {
		return
	}
	n.config.Logger.Warn("the data is from release 0.3.0, so writes with an idempotency key need Lagbound-Call-Start",
		"duration", unverifiedResultsRetention)
	if !concurrent.Sleep(ctx, unverifiedResultsRetention) {
		return
	}
	if err := n.store.ExpireUnverifiedResults(); err != nil {
		n.config.Logger.Warn("could not record that the results of release 0.3.0 have expired", "error", err)
	}
}
