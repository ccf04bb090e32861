package coordinator

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
)

const (
	// A request is a long scan once its candidates need over 1/longScanDivisor of the budget.
	longScanDivisor = 16
	// The long scans of a node together have half of its budget, in longScanShareCount shares.
	longScanShareCount = 64
	// longScanPermitTimeout is how long a scan waits for the other long scans.
	longScanPermitTimeout = 500 * time.Millisecond
	// longScanMemoryTimeout is how long an admitted scan waits for other requests to release its memory.
	longScanMemoryTimeout, longScanPollInterval = time.Second, 2 * time.Millisecond
	maxLongScanRetryDelay                       = 4 * time.Second
)

// errNoLongScanPermit stops a request, which then calls longScanPermit.waitForShares.
var errNoLongScanPermit = apierror.NewOverloaded(longScanPermitTimeout, "other long scans hold their half of the request memory")

// longScanPermit admits a request's long scan. If all grew at once, they would fill the
// budget, and each would be refused after most of its work.
type longScanPermit struct {
	available   *semaphore.Weighted
	waiterCount *atomic.Int64
	// shareCount is 0 until the request becomes a long scan.
	shareCount int64
	isHeld     bool
}

// isRefused reports whether the request has stopped because other long scans are running.
func (p *longScanPermit) isRefused() bool { return p.shareCount > 0 && !p.isHeld }

// waitForShares returns an Overloaded error after longScanPermitTimeout. Each retry repeats the work that precedes
// the permit, and so slows the scans that hold one. Its delay therefore grows with the number of waiting scans.
func (p *longScanPermit) waitForShares(ctx context.Context) error {
	waiterCount := p.waiterCount.Add(1)
	defer p.waiterCount.Add(-1)
	if p.isHeld = concurrent.AcquireWithin(ctx, p.available, p.shareCount, longScanPermitTimeout); p.isHeld {
		return nil
	}
	return apierror.NewOverloaded(min(time.Duration(waiterCount)*longScanPermitTimeout, maxLongScanRetryDelay),
		"the request must read thousands of candidates, and other long scans have held their half of the request "+
			"memory for %s", longScanPermitTimeout)
}

func (p *longScanPermit) releaseShares() {
	if p.isHeld {
		p.available.Release(p.shareCount)
	}
	p.shareCount, p.isHeld = 0, false
}

// reserveLongScan refuses a long scan early, or reserves the most that it can need.
func (c *collector) reserveLongScan(ctx context.Context, scans []assignedScan) error {
	count, bytesPerCandidate, limit := 0, candidateBytes+c.groups.getBytesPerKey(), int(c.memory.budget.Limit())
	heldBytes := len(c.seen) * c.groups.getBytesPerKey()
	for i := range c.sources {
		count += len(c.sources[i].candidates)
		heldBytes += measureCandidates(c.sources[i].candidates)
	}
	for i := range scans {
		count += scans[i].limit
	}
	// A request that has waited for its permit takes its memory at once.
	if count*bytesPerCandidate <= limit/longScanDivisor && !c.longScan.isHeld {
		return nil
	}
	maxBytes, shareCount := c.measureLongScan()
	if permit := &c.longScan; !permit.isHeld {
		permit.shareCount = shareCount
		if permit.isHeld = permit.available.TryAcquire(permit.shareCount); !permit.isHeld {
			return errNoLongScanPermit
		}
	}
	return c.memory.accumulateHeadroom(ctx, min(maxBytes-heldBytes, int(c.memory.getChargeableBytes())))
}

// measureLongScan returns the most memory that the request can need as a long scan, and the shares of its permit.
func (c *collector) measureLongScan() (maxBytes int, shareCount int64) {
	maxCount, limit := c.firstSourceCount*c.computeMaxScanLength(c.firstSourceCount), int(c.memory.budget.Limit())
	maxBytes = min(maxCount*(candidateBytes+c.groups.getBytesPerKey()), limit/3) + roundCopies*c.getRoundBytes()
	return maxBytes, int64(1 + maxBytes/(limit/2/longScanShareCount))
}

// requirePermitIfRefused makes the request a long scan if err refuses it this node's memory well after its first batch.
// Otherwise many retried requests fill the budget, and none grows large enough to wait for a permit.
func (c *collector) requirePermitIfRefused(err error) {
	if c.longScan.shareCount > 0 || len(c.failures) > 0 || c.takenCount < c.firstBatchSize+minScanLength {
		return
	}
	if cause, isAPIError := errors.AsType[*apierror.Error](err); isAPIError && cause.Code == apierror.Overloaded {
		_, c.longScan.shareCount = c.measureLongScan()
	}
}

// checkRoomToFinish is checkRoomForResponse, except for a long scan, which has reserved its memory.
func (s *session) checkRoomToFinish(size int64) error {
	if s.longScan.isHeld {
		return nil
	}
	return s.memory.checkRoomForResponse(size)
}

// accumulateHeadroom is reserveHeadroom, but takes the memory in steps as other requests release it.
func (r *reservation) accumulateHeadroom(ctx context.Context, size int) error {
	for deadline := time.Now().Add(longScanMemoryTimeout); r.reservedBytes-r.getAccountedBytes() < int64(size); {
		next := min(int64(size), r.reservedBytes-r.getAccountedBytes()+r.budget.Limit()/longScanShareCount)
		if err := r.reserveHeadroom(int(next)); err != nil &&
			(time.Now().After(deadline) || !concurrent.Sleep(ctx, longScanPollInterval)) {
			return err
		}
	}
	return nil
}
