package client

import (
	"cmp"
	"context"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// neededGate is the gate of some shards that a read needs.
type neededGate struct {
	*shardGate
	// probe is a cheap read of exactly those shards, or nil if the read is one itself. Any other read may
	// lack an answer for its own cost, or for another shard.
	probe func(context.Context) *Error
}

// listReadGates returns the gates of the shards without which request fails.
func (c *Client) listReadGates(request any) []neededGate {
	needsAllShards := false
	switch request := request.(type) {
	case *lagboundv1.GetRequest:
		if gate := c.getGateRoutes().findRoute(request.GetId()).readGate; gate != nil {
			return []neededGate{{shardGate: gate}}
		}
	case *lagboundv1.ReadRequest:
		return c.listKeyGates(request.GetIds()...)
	case *lagboundv1.ReadChangesRequest:
		needsAllShards = request.GetCursor() == ""
	case *lagboundv1.SuggestRequest:
		needsAllShards = true
	case *lagboundv1.SearchRequest:
		if needsAllShards = !request.GetAllowPartial(); !needsAllShards && request.GetLikeId() != "" {
			return c.listKeyGates(request.GetLikeId())
		}
	case interface{ GetAllowPartial() bool }:
		needsAllShards = !request.GetAllowPartial()
	}
	if needsAllShards {
		return []neededGate{{c.queryGate, c.sendQueryProbe}}
	}
	return nil
}

func (c *Client) getGateRoutes() routeTable {
	return c.router.getGates(getRefreshInterval(c.router.getClock()))
}

// listKeyGates keeps the order of the routes, so that no read waits for the slot of one that waits for it.
func (c *Client) listKeyGates(ids ...string) (gates []neededGate) {
	routes, exampleIDs := c.getGateRoutes(), map[*shardGate]string{}
	for _, id := range ids {
		exampleIDs[routes.findRoute(id).readGate] = id
	}
	for _, route := range routes {
		if id, isNeeded := exampleIDs[route.readGate]; isNeeded {
			gates = append(gates, neededGate{route.readGate, func(ctx context.Context) *Error {
				return sendProbe(ctx, c, lagboundv1.LagboundClient.Get, &lagboundv1.GetRequest{Id: id})
			}})
		}
	}
	return gates
}

// sendQueryProbe sends a bounded query, because a strong one would wait for lagging indexes. The last replica of an
// unavailable shard may still serve that query, so it also gets a change cursor, which needs a majority of each shard.
func (c *Client) sendQueryProbe(ctx context.Context) *Error {
	query := &lagboundv1.QueryRequest{Limit: new(uint32(1))}
	if failure := sendProbe(ctx, c, lagboundv1.LagboundClient.Query, query); failure != nil {
		return failure
	}
	return sendProbe(ctx, c, lagboundv1.LagboundClient.ReadChanges, &lagboundv1.ReadChangesRequest{})
}

// sendProbe makes one attempt, which passes no gate.
func sendProbe[Request, Response any](ctx context.Context, c *Client, method method[Request, Response], request Request) *Error {
	probe := rpc[Request, Response]{
		client: c, method: method, request: request, state: initialHedgeState, target: c.routeAttempt(readPolicy, nil),
	}
	return probe.sendAttempt(ctx).failure
}

// startProbe opens a stalled gate if its shards answer after all. Most stalls end before the probe is sent.
func (g neededGate) startProbe() {
	if g.probe == nil || !g.isStalled() || !g.isProbing.CompareAndSwap(false, true) {
		return
	}
	time.AfterFunc(readProbeDelay, func() {
		defer g.isProbing.Store(false)
		ctx, cancel := context.WithTimeout(context.Background(), maxGateWait)
		defer cancel()
		if g.isStalled() && isAnswer(g.probe(ctx)) {
			g.recordAnswer()
		}
	})
}

func isAnswer(failure *Error) bool { return failure == nil || failure.Code != Unavailable }

// sendGatedAttempt is sendAttempt that keeps the reads for a stalled shard in the client, so
// that they leave the endpoints' slots to other reads until the nodes have found the outage.
func (r *rpc[Request, Response]) sendGatedAttempt(ctx context.Context) outcome[Response] {
	gates := r.client.listReadGates(r.request)
	for _, gate := range gates {
		gate.startProbe()
	}
	for _, gate := range gates {
		if !gate.isStalled() {
			continue
		}
		release := gate.waitForTurn(ctx)
		if release == nil {
			return outcome[Response]{failure: cmp.Or(r.lastUnavailable,
				newError(Unavailable, "not sent, because earlier reads of the same shards have no answer"))}
		}
		defer release()
		r.target = r.client.routeAttempt(r.callPolicy, nil)
	}
	for _, gate := range gates {
		gate.unansweredCount.Add(1)
		gate.startProbe()
	}
	start := time.Now()
	result := r.sendAttempt(ctx)
	if isAnswer(result.failure) {
		for _, gate := range gates {
			gate.recordAnswer()
		}
	} else {
		r.lastUnavailable = result.failure
	}
	if r.pacer != nil && ctx.Err() == nil {
		r.recordRead(start, result.failure)
	}
	return result
}
