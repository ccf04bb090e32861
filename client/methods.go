package client

import (
	"context"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/retry"
)

// readPolicy hedges and retries freely.
var readPolicy, indexQueryPolicy = callPolicy{}, callPolicy{findEndpoint: (*router).findCoordinator}

func newKeyReadPolicy(ids ...string) callPolicy {
	if len(ids) != 1 {
		return callPolicy{findEndpoint: (*router).findRandomLeader}
	}
	id := ids[0]
	return callPolicy{findEndpoint: func(r *router) *endpoint { return r.findKeyReader(id) }}
}

// Get reads one record, linearizably. It fails with NotFound if the record is absent.
func (c *Client) Get(ctx context.Context, request *lagboundv1.GetRequest) (*lagboundv1.GetResponse, error) {
	return call(ctx, c, newKeyReadPolicy(request.GetId()), lagboundv1.LagboundClient.Get, request)
}

// Read reads up to 1,000 records, each linearizably.
func (c *Client) Read(ctx context.Context, request *lagboundv1.ReadRequest) (*lagboundv1.ReadResponse, error) {
	response, err := call(ctx, c, newKeyReadPolicy(request.GetIds()...), lagboundv1.LagboundClient.Read, request)
	for _, result := range response.GetRecords() {
		markUnreadEmbeddings(request.GetWithEmbedding(), result.GetRecord())
	}
	return response, err
}

// Query returns one page of the records that match a filter.
func (c *Client) Query(ctx context.Context, request *lagboundv1.QueryRequest) (*lagboundv1.QueryResponse, error) {
	response, err := call(ctx, c, indexQueryPolicy, lagboundv1.LagboundClient.Query, request)
	markUnreadEmbeddings(request.GetWithEmbedding(), response.GetRecords()...)
	return response, err
}

// Count counts the records that match a filter.
func (c *Client) Count(ctx context.Context, request *lagboundv1.CountRequest) (*lagboundv1.CountResponse, error) {
	return call(ctx, c, indexQueryPolicy, lagboundv1.LagboundClient.Count, request)
}

// Facets counts the records that match a filter, by the values of some fields.
func (c *Client) Facets(ctx context.Context, request *lagboundv1.FacetsRequest) (*lagboundv1.FacetsResponse, error) {
	return call(ctx, c, indexQueryPolicy, lagboundv1.LagboundClient.Facets, request)
}

// Search returns the records that best match a text, an embedding, or both.
func (c *Client) Search(ctx context.Context, request *lagboundv1.SearchRequest) (*lagboundv1.SearchResponse, error) {
	response, err := call(ctx, c, indexQueryPolicy, lagboundv1.LagboundClient.Search, request)
	markUnreadEmbeddings(request.GetWithEmbedding(), response.GetRecords()...)
	return response, err
}

// Suggest completes the last word of a text that is being typed.
func (c *Client) Suggest(ctx context.Context, request *lagboundv1.SuggestRequest) (*lagboundv1.SuggestResponse, error) {
	return call(ctx, c, indexQueryPolicy, lagboundv1.LagboundClient.Suggest, request)
}

// CreatePurge starts a durable job that deletes the records matching a filter. On expires_at or the
// scheduled expiry field, a range without a lower bound keeps the values of 0 or less, which never expire.
// A call starts at most one job: until an upgrade to 0.7.0 is finalized, OutcomeUnknown is not retried.
func (c *Client) CreatePurge(
	ctx context.Context, request *lagboundv1.CreatePurgeRequest,
) (*lagboundv1.CreatePurgeResponse, error) {
	return createJob(ctx, c, lagboundv1.LagboundClient.CreatePurge, request)
}

// createJob sends the request for a purge or an update. Whether an unknown outcome may be retried
// must be known before the first attempt, because a node of the previous release ignores that attempt's key.
func createJob[Request interface{ GetDryRun() bool }, Response any](
	ctx context.Context, c *Client, method method[Request, Response], request Request,
) (response Response, _ error) {
	if request.GetDryRun() {
		return call(ctx, c, readPolicy, method, request)
	}
	ctx, cancel := c.applyDefaultTimeout(ctx)
	defer cancel()
	hasIdempotentJobs := &c.pool.binding.hasIdempotentJobs
	if !hasIdempotentJobs.Load() && !c.config.DisableRetries {
		// A final failure may be that of a proxy that passes only some methods.
		if _, err := c.GetRoutes(ctx, &lagboundv1.GetRoutesRequest{}); retry.IsRetryable(GetCode(err)) {
			return response, err
		}
	}
	return call(ctx, c, callPolicy{kind: mutationCall, isAtMostOnce: !hasIdempotentJobs.Load()}, method, request)
}

// GetPurge reports the progress of a purge.
func (c *Client) GetPurge(ctx context.Context, request *lagboundv1.GetPurgeRequest) (*lagboundv1.GetPurgeResponse, error) {
	return call(ctx, c, readPolicy, lagboundv1.LagboundClient.GetPurge, request)
}

// CancelPurge stops a purge. Records that it has deleted stay deleted.
func (c *Client) CancelPurge(
	ctx context.Context, request *lagboundv1.CancelPurgeRequest,
) (*lagboundv1.CancelPurgeResponse, error) {
	return call(ctx, c, callPolicy{kind: mutationCall}, lagboundv1.LagboundClient.CancelPurge, request)
}

// Verify compares every index with its base data, and replicas with each other.
func (c *Client) Verify(ctx context.Context, request *lagboundv1.VerifyRequest) (*lagboundv1.VerifyResponse, error) {
	return call(ctx, c, callPolicy{isLongRunning: true}, lagboundv1.LagboundClient.Verify, request)
}

// GetRoutes reports which node leads each shard.
func (c *Client) GetRoutes(ctx context.Context, request *lagboundv1.GetRoutesRequest) (*lagboundv1.GetRoutesResponse, error) {
	return call(ctx, c, readPolicy, lagboundv1.LagboundClient.GetRoutes, request)
}

// Init creates the cluster, and returns when it accepts writes. It succeeds if
// the cluster exists with the same schema.
func (c *Client) Init(ctx context.Context, request *lagboundv1.InitRequest) (*lagboundv1.InitResponse, error) {
	return call(ctx, c, callPolicy{isLongRunning: true}, lagboundv1.LagboundClient.Init, request)
}

// FinalizeUpgrade activates the formats and features of the nodes' release. No rollback is possible after it.
func (c *Client) FinalizeUpgrade(
	ctx context.Context, request *lagboundv1.FinalizeUpgradeRequest,
) (*lagboundv1.FinalizeUpgradeResponse, error) {
	return call(ctx, c, callPolicy{kind: mutationCall}, lagboundv1.LagboundClient.FinalizeUpgrade, request)
}

// Resume lets the nodes that wait after a reboot continue without the confirmation of the absent nodes
// in request. It loses no acknowledged write unless the disk of a waiting node was rolled back.
func (c *Client) Resume(ctx context.Context, request *lagboundv1.ResumeRequest) (*lagboundv1.ResumeResponse, error) {
	return call(ctx, c, callPolicy{isLongRunning: true}, lagboundv1.LagboundClient.Resume, request)
}

// Decommission moves every replica off a node, and returns when none is left.
func (c *Client) Decommission(
	ctx context.Context, request *lagboundv1.DecommissionRequest,
) (*lagboundv1.DecommissionResponse, error) {
	return call(ctx, c, callPolicy{isLongRunning: true, kind: mutationCall}, lagboundv1.LagboundClient.Decommission, request)
}

// Fork makes copies of a cluster's nodes, which wait at new peer addresses, an independent cluster.
func (c *Client) Fork(ctx context.Context, request *lagboundv1.ForkRequest) (*lagboundv1.ForkResponse, error) {
	return call(ctx, c, callPolicy{isLongRunning: true, kind: mutationCall}, lagboundv1.LagboundClient.Fork, request)
}

// Recover continues the shards that have lost a majority of their replicas for good. It is
// a dry run unless request accepts the loss of data.
func (c *Client) Recover(ctx context.Context, request *lagboundv1.RecoverRequest) (*lagboundv1.RecoverResponse, error) {
	policy := callPolicy{isLongRunning: true}
	if request.GetAcceptDataLoss() {
		policy.kind = mutationCall
	}
	return call(ctx, c, policy, lagboundv1.LagboundClient.Recover, request)
}

// Status reports the nodes, shards and schema. Without request.Linearizable, the
// metadata is the answering node's copy, which may be out of date.
func (c *Client) Status(ctx context.Context, request *lagboundv1.StatusRequest) (*lagboundv1.StatusResponse, error) {
	return call(ctx, c, readPolicy, lagboundv1.LagboundClient.Status, request)
}
