package client

import (
	"cmp"
	"context"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// findReadGate returns the gate of the shard that a Get needs, the one of the queries that need all shards, or nil.
func (c *Client) findReadGate(request any) *shardGate {
	switch request := request.(type) {
	case *lagboundv1.GetRequest:
		return c.router.getGates(getRefreshInterval(c.router.getClock())).findRoute(request.GetId()).readGate
	case interface{ GetAllowPartial() bool }:
		if !request.GetAllowPartial() {
			return c.queryGate
		}
	}
	return nil
}

// sendGatedAttempt is sendAttempt that keeps the reads for a stalled shard in the client, so
// that they leave the endpoints' slots to other reads until the nodes have found the outage.
func (r *rpc[Request, Response]) sendGatedAttempt(ctx context.Context) outcome[Response] {
	gate := r.client.findReadGate(r.request)
	if gate.isStalled() {
		release := gate.waitForTurn(ctx)
		if release == nil {
			return outcome[Response]{failure: cmp.Or(r.lastUnavailable,
				newError(Unavailable, "not sent, because earlier reads of the same shards have no answer"))}
		}
		defer release()
		r.target = r.client.routeAttempt(r.callPolicy, nil)
	}
	if gate != nil {
		gate.unansweredCount.Add(1)
	}
	start := time.Now()
	result := r.sendAttempt(ctx)
	isUnavailable := result.failure != nil && result.failure.Code == Unavailable
	if isUnavailable {
		r.lastUnavailable = result.failure
	} else if gate != nil {
		gate.recordAnswer()
	}
	if r.pacer != nil && ctx.Err() == nil {
		r.recordRead(start, result.failure)
	}
	return result
}
