package coordinator

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/routing"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// A request joins a silenceProbe after one silenceTick, and that takes the rest of partialRetryTimeout.
// Counting ticks instead of reading the clock excludes pauses of this process.
const silenceTick = partialRetryTimeout / 5

// silenceProbe finds the shards that have lost their majority, long before a call to their last replica fails.
// A request cannot tell that by itself, because its calls may just be costly.
type silenceProbe struct {
	done chan struct{}
	// failures is readable once done is closed.
	failures []routing.Failure
}

// joinSilenceProbe returns the probe that is running, or starts one. It returns nil if the node is stopping.
func (o *shardOutages) joinSilenceProbe() *silenceProbe {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.silenceProbe != nil {
		return o.silenceProbe
	}
	probe := &silenceProbe{done: make(chan struct{})}
	isStarted := o.probes.Start(func(ctx context.Context) {
		defer close(probe.done)
		probe.failures = o.findSilentShards(ctx)
		o.mutex.Lock()
		defer o.mutex.Unlock()
		o.silenceProbe = nil
	})
	if isStarted {
		o.silenceProbe = probe
	}
	return o.silenceProbe
}

// findSilentShards returns the shards that serve no key read, and of whose voters no majority answers an empty call.
func (o *shardOutages) findSilentShards(ctx context.Context) (failures []routing.Failure) {
	callContext, cancel := context.WithCancel(ctx)
	defer cancel()
	table := o.router.GetTable()
	var calls sync.WaitGroup
	var answeredNodes, servedShards sync.Map
	startRead := func(node transport.NodeID, message *peerpb.ReadRequest, onAnswer func()) {
		calls.Go(func() {
			response, err := o.router.GetClient(node).Read(callContext, message)
			if err == nil && len(response.Refusals) == 0 || err != nil && isOverloaded(err) {
				onAnswer()
			}
		})
	}
	for _, node := range table.State.Nodes {
		startRead(node.ID, &peerpb.ReadRequest{}, func() { answeredNodes.Store(node.ID, true) })
	}
	isSilent := func(shard *routing.Shard) bool {
		silentVoters := slices.DeleteFunc(slices.Clone(shard.Voters), func(node transport.NodeID) bool {
			_, hasAnswered := answeredNodes.Load(node)
			return hasAnswered
		})
		_, isServed := servedShards.Load(shard.ID)
		return !isServed && 2*len(silentVoters) >= max(len(shard.Voters), 1)
	}
	concurrent.Sleep(ctx, silenceTick)
	for i := range table.Shards {
		// The other voters may be cut off only from this node.
		if shard := &table.Shards[i]; isSilent(shard) {
			for _, node := range shard.Voters {
				startRead(node, newAbsentKeyRead(shard.Range), func() { servedShards.Store(shard.ID, true) })
			}
		}
	}
	for elapsed := 2 * silenceTick; elapsed < partialRetryTimeout; elapsed += silenceTick {
		concurrent.Sleep(ctx, silenceTick)
	}
	for i := range table.Shards {
		if shard := &table.Shards[i]; isSilent(shard) {
			failures = append(failures, routing.Failure{Range: shard.Range, Error: errSilentShard})
		}
	}
	cancel()
	calls.Wait()
	return failures
}

var errSilentShard = apierror.New(apierror.Unavailable, "no majority of its replicas responds")

// runUnlessSilent calls run, which reads ranges. If some of those turn out to be silent meanwhile,
// it cancels run, and fails for them.
func (s *session) runUnlessSilent(ctx context.Context, ranges []record.Range, run func(context.Context) error) error {
	runContext, cancel := context.WithCancel(ctx)
	defer cancel()
	outages, found := &s.coordinator.shardOutages, make(chan []routing.Failure, 1)
	defer time.AfterFunc(silenceTick, func() {
		for probe := outages.joinSilenceProbe(); probe != nil; probe = outages.joinSilenceProbe() {
			select {
			case <-probe.done:
			case <-runContext.Done():
				return
			}
			failures := slices.DeleteFunc(slices.Clone(probe.failures), func(failure routing.Failure) bool {
				return !slices.ContainsFunc(ranges, failure.Range.Overlaps)
			})
			if len(failures) > 0 {
				outages.addDoubts(failures)
				found <- failures
				cancel()
				return
			}
		}
	}).Stop()
	err := run(runContext)
	if err != nil && len(found) > 0 {
		return s.checkFailures(<-found)
	}
	return err
}
