package coordinator

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/routing"
	"github.com/lagbound/lagbound/internal/coordinator/request"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

// outageTTL is how long outages are probed after the last request that met one.
const outageTTL = 10 * time.Second

// shardOutage is a range that no replica served in the latest probe.
type shardOutage struct {
	routing.Failure
	// Index queries have failed from since on, and key reads from keySince, which is zero while they succeed.
	since, keySince time.Time
}

// shardOutages is the node's record of the shards that reads cannot use. A request's failure may have a cause of its
// own, so it only makes a range doubtful. One goroutine probes all doubtful and unavailable ranges together.
type shardOutages struct {
	router *routing.Router
	probes *concurrent.Group
	// current is nil if there is no outage. Its elements are disjoint, and never modified.
	current atomic.Pointer[[]shardOutage]
	// waiterCount is the number of requests that wait for one of them.
	waiterCount atomic.Int32

	mutex              sync.Mutex
	doubtful           []record.Range
	isProbing          bool
	lastUse, lastReset time.Time
	// silenceProbe is nil unless one is running.
	silenceProbe *silenceProbe
}

// listOutages returns the outages for which isNeeded reports true.
func (o *shardOutages) listOutages(isNeeded func(shardOutage) bool) (needed []shardOutage) {
	current := o.current.Load()
	if current == nil {
		return nil
	}
	for _, outage := range *current {
		if isNeeded(outage) {
			needed = append(needed, outage)
		}
	}
	if len(needed) > 0 {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		o.lastUse = time.Now()
	}
	return needed
}

// addDoubts has the ranges of failures probed.
func (o *shardOutages) addDoubts(failures []routing.Failure) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.doubtful = record.Complement(record.Complement(append(o.doubtful, listFailedRanges(failures)...)))
	if o.lastUse = time.Now(); !o.isProbing {
		o.isProbing = o.probes.Start(o.runProbes)
	}
}

func listFailedRanges(failures []routing.Failure) []record.Range {
	ranges := make([]record.Range, len(failures))
	for i, failure := range failures {
		ranges[i] = failure.Range
	}
	return ranges
}

// reset ends all outages, after a request that every shard has served.
func (o *shardOutages) reset() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.current.Store(nil)
	o.lastReset = time.Now()
}

func (o *shardOutages) runProbes(ctx context.Context) {
	for ranges := o.takeRanges(); len(ranges) > 0 && ctx.Err() == nil; ranges = o.takeRanges() {
		start := time.Now()
		failures := o.probeRanges(ctx, ranges, newKeyProbe)
		readable, _ := routing.RemoveRange(ranges, listFailedRanges(failures)...)
		o.storeResults(start, failures, o.probeRanges(ctx, readable, newIndexProbe))
		concurrent.Sleep(ctx, outageProbeInterval)
	}
}

// takeRanges returns the ranges of the next probe. If there are none, the goroutine must end.
func (o *shardOutages) takeRanges() (ranges []record.Range) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if time.Since(o.lastUse) > outageTTL {
		o.current.Store(nil)
	}
	ranges, o.doubtful = o.doubtful, nil
	if current := o.current.Load(); current != nil {
		for _, outage := range *current {
			ranges = append(ranges, outage.Range)
		}
	}
	o.isProbing = len(ranges) > 0
	return record.Complement(record.Complement(ranges))
}

// probeRanges returns the ranges that are unavailable. One that is overloaded is not.
func (o *shardOutages) probeRanges(
	ctx context.Context, ranges []record.Range, newCall func([]record.Range) routing.Call[struct{}],
) []routing.Failure {
	gather := routing.Gather[struct{}]{Router: o.router, CallTimeout: retryTimeout, NewCall: newCall}
	_, failures := gather.Run(ctx, o.router.Assign(ranges))
	return slices.DeleteFunc(failures, func(failure routing.Failure) bool { return failure.Error.Code != apierror.Unavailable })
}

// newAbsentKeyRead reads one absent key of each range.
func newAbsentKeyRead(ranges ...record.Range) *peerpb.ReadRequest {
	message := &peerpb.ReadRequest{Keys: make([]byte, len(ranges)*record.KeySize)}
	for i, keyRange := range ranges {
		binary.BigEndian.PutUint64(message.Keys[i*record.KeySize:], keyRange.First)
	}
	return message
}

func newKeyProbe(ranges []record.Range) routing.Call[struct{}] {
	return routing.NewCall(routing.ReadMethod, newAbsentKeyRead(ranges...), ignoreResponse[*peerpb.ReadResponse])
}

// newIndexProbe has no query, so it waits for the index and scans nothing.
func newIndexProbe(ranges []record.Range) routing.Call[struct{}] {
	message := &peerpb.FindTextMatchesRequest{Scope: newScope(&request.Selection{}, ranges)}
	return routing.NewCall(routing.FindTextMatchesMethod, message, ignoreResponse[*peerpb.FindTextMatchesResponse])
}

func ignoreResponse[Response any](Response) (struct{}, error) { return struct{}{}, nil }

// storeResults replaces the outages with those of the probes that began at start.
func (o *shardOutages) storeResults(start time.Time, keyFailures, indexFailures []routing.Failure) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !o.lastReset.Before(start) {
		return
	}
	var outages []shardOutage
	previous := o.current.Load()
	for i, failure := range slices.Concat(keyFailures, indexFailures) {
		outage := shardOutage{Failure: failure, since: start}
		if i < len(keyFailures) {
			outage.keySince = start
		}
		if previous != nil {
			overlaps := func(earlier shardOutage) bool { return earlier.Range.Overlaps(failure.Range) }
			if index := slices.IndexFunc(*previous, overlaps); index >= 0 {
				earlier := (*previous)[index]
				if outage.since = earlier.since; !outage.keySince.IsZero() {
					outage.keySince = cmp.Or(earlier.keySince, start)
				}
			}
		}
		outages = append(outages, outage)
	}
	if len(outages) == 0 {
		o.current.Store(nil)
	} else {
		o.current.Store(&outages)
	}
}
