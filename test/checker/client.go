package checker

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/peer"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

const (
	maxResponseBytes = 64 << 20
	// reconnectInterval is short so that a restarted node is queried as soon as it listens.
	reconnectInterval = 10 * time.Millisecond
)

// Client sends each request once, to one node, and records it. It is safe for
// concurrent use.
type Client struct {
	// Service makes calls that are not recorded, which must not change records.
	Service    lagboundv1.LagboundClient
	node       string
	recorder   *Recorder
	connection *grpc.ClientConn
}

// Connect returns a client of the node with the given name and gRPC address.
func (r *Recorder) Connect(node, address string, options ...grpc.DialOption) (*Client, error) {
	connection, err := grpc.NewClient("passthrough:///"+address, append(options,
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(), grpc.WithDisableRetry(),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxResponseBytes)),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: reconnectInterval, Multiplier: 1, MaxDelay: reconnectInterval},
			MinConnectTimeout: 10 * time.Second,
		}))...)
	if err != nil {
		return nil, fmt.Errorf("connect to node %s at %s: %w", node, address, err)
	}
	return &Client{Service: lagboundv1.NewLagboundClient(connection), node: node, recorder: r, connection: connection}, nil
}

// Close closes the connection.
func (c *Client) Close() error { return c.connection.Close() }

// CheckReady returns an error unless the node's health service reports SERVING.
func (c *Client) CheckReady(ctx context.Context) error {
	response, err := healthv1.NewHealthClient(c.connection).Check(ctx, &healthv1.HealthCheckRequest{})
	if err == nil && response.Status != healthv1.HealthCheckResponse_SERVING {
		return fmt.Errorf("the health of node %s is %s, expected SERVING", c.node, response.Status)
	}
	return err
}

func invoke[Request, Response any](
	ctx context.Context, c *Client, method func(context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (Response, Call) {
	// gRPC sets receiver only once it has opened a stream.
	var receiver peer.Peer
	call := Call{Node: c.node, Start: c.recorder.ReadClock()}
	response, err := method(ctx, request, grpc.Peer(&receiver))
	call.End = c.recorder.ReadClock()
	if err != nil {
		call.setError(err, receiver.Addr != nil)
	}
	return response, call
}

// Write sends writes, and appends an Attempt to each. A write may be sent again, by any
// Client, under the same non-empty idempotencyKey and with all other writes on its id.
func (c *Client) Write(ctx context.Context, idempotencyKey string, writes []*Write) {
	request := &lagboundv1.WriteRequest{IdempotencyKey: idempotencyKey}
	for _, write := range writes {
		request.Operations = append(request.Operations, write.encode())
	}
	response, call := invoke(ctx, c, c.Service.Write, request)
	call.checkLength(len(response.GetResults()), len(writes))
	c.recorder.update(func(h *History) {
		previousCodes := map[string]Code{}
		for i, write := range writes {
			attempt := Attempt{Call: call}
			previousCode, hasPredecessor := previousCodes[write.ID]
			if call.Code == "" {
				result := response.Results[i]
				if attempt.Version, attempt.Found = result.Version, result.Found; result.Error != nil {
					attempt.setAPIError(result.Error)
				}
				attempt.IsOutdated = result.Error == nil && write.SourceVersion != 0 && !result.Applied
				attempt.Price = result.Fields["price"].GetInt64()
			}
			if previousCode.isEvaluatedRefusal() && attempt.Code != "" && !attempt.Code.IsUnknown() {
				attempt.Code = Skipped
			}
			previousCodes[write.ID], write.HasPredecessor = attempt.Code, hasPredecessor
			if write.Attempts = append(write.Attempts, attempt); len(write.Attempts) == 1 {
				h.Writes = append(h.Writes, write)
			}
		}
	})
}

func (c *Call) checkLength(actual, expected int) {
	if c.Code == "" && actual != expected {
		c.Code, c.Message = Malformed, fmt.Sprintf("the response has %d results, expected %d", actual, expected)
	}
}

// Read reads ids.
func (c *Client) Read(ctx context.Context, ids []string) Read {
	response, call := invoke(ctx, c, c.Service.Read, &lagboundv1.ReadRequest{Ids: ids, WithEmbedding: true})
	call.checkLength(len(response.GetRecords()), len(ids))
	read := Read{Call: call}
	for i := 0; call.Code == "" && i < len(ids); i++ {
		record := decodeRecord(response.Records[i].GetRecord())
		if record.Version != 0 && record.ID != ids[i] {
			read.Code, read.Message = Malformed, fmt.Sprintf("records[%d] has id %q, expected %q", i, record.ID, ids[i])
		}
		record.ID = ids[i]
		read.Records = append(read.Records, record)
	}
	c.recorder.update(func(h *History) { h.Reads = append(h.Reads, read) })
	return read
}

// Query runs a count, a search, or the pages of a field query.
func (c *Client) Query(ctx context.Context, request QueryRequest) Query {
	query := Query{QueryRequest: request}
	filter, consistency, limit := request.Filter.encode(), request.encodeConsistency(), uint32(request.Limit)
	switch {
	case request.Kind == Count && len(request.Facets) > 0:
		query.Pages = []Page{c.countFacets(ctx, &request)}
	case request.Kind == Count:
		response, call := invoke(ctx, c, c.Service.Count, &lagboundv1.CountRequest{
			Filter: filter, Consistency: consistency, AllowPartial: request.AllowsPartial,
		})
		query.Pages = []Page{{
			Call: call, Count: int(response.GetCount()),
			MissingShards: response.GetMissingShards(), IsUnconfirmed: response.GetMissingShardsUnconfirmed(),
			MissingRanges: convertRanges(response.GetMissingRanges()),
		}}
	case request.Kind == Search:
		query.Pages = c.searchPages(ctx, &request, func() *Client { return c })
	default:
		message := &lagboundv1.QueryRequest{
			Filter: filter, Limit: &limit, Consistency: consistency, WithEmbedding: true, AllowPartial: request.AllowsPartial,
		}
		if request.OrderByPrice {
			message.OrderBy = &lagboundv1.OrderBy{Field: "price", Descending: request.IsDescending}
		}
		for i := range request.Order {
			message.ThenBy = append(message.ThenBy, request.Order[i].encode())
		}
		if request.Order != nil {
			message.OrderBy, message.ThenBy = message.ThenBy[0], message.ThenBy[1:]
		}
		message.Count, message.Facets = request.HasSummary, encodeFacets(request.Facets)
		for len(query.Pages) == 0 || message.Cursor != "" && len(query.Pages) != request.MaxPages {
			response, call := invoke(ctx, c, c.Service.Query, message)
			message.Cursor = response.GetNextCursor()
			query.Pages = append(query.Pages, Page{
				Call: call, Records: decodeRecords(response.GetRecords()), HasCursor: message.Cursor != "",
				MissingShards: response.GetMissingShards(), IsUnconfirmed: response.GetMissingShardsUnconfirmed(),
				MissingRanges: convertRanges(response.GetMissingRanges()),
			})
			query.Pages[len(query.Pages)-1].decodeSummary(request.Facets, response)
		}
	}
	c.recorder.update(func(h *History) { h.Queries = append(h.Queries, query) })
	return query
}

// CreatePurge requests a purge job, in the form that every release reads.
func (c *Client) CreatePurge(ctx context.Context, filter Filter) *Purge {
	response, call := invoke(ctx, c, c.Service.CreatePurge, &lagboundv1.CreatePurgeRequest{Filter: filter.encode()})
	purge := &Purge{Call: call, ID: response.GetPurgeId(), Filter: filter}
	c.recorder.update(func(h *History) { h.Purges = append(h.Purges, purge) })
	return purge
}

// PollPurge sets purge.DoneAt if the job is done.
func (c *Client) PollPurge(ctx context.Context, purge *Purge) Call {
	response, call := invoke(ctx, c, c.Service.GetPurge, &lagboundv1.GetPurgeRequest{PurgeId: purge.ID})
	if purge.DoneAt == 0 && response.GetState() == lagboundv1.PurgeState_PURGE_STATE_DONE {
		purge.DoneAt, purge.DeletedCount = call.End, response.DeletedCount
	}
	return call
}

// GetStatus returns the cluster's status, and records its index lag and memory.
func (c *Client) GetStatus(ctx context.Context) (*lagboundv1.StatusResponse, Call) {
	response, call := invoke(ctx, c, c.Service.Status, &lagboundv1.StatusRequest{})
	for _, node := range response.GetNodes() {
		c.recorder.RecordMemory(node.Name, int64(node.PeakMemoryBytes))
	}
	sample := Status{Call: call}
	for _, shard := range response.GetShards() {
		sample.ShardIDs = append(sample.ShardIDs, shard.Id)
		for _, replica := range shard.Replicas {
			if replica.State == lagboundv1.ReplicaState_REPLICA_STATE_SERVING {
				sample.MaxIndexLag = max(sample.MaxIndexLag, time.Duration(replica.IndexLagMs)*time.Millisecond)
			}
		}
	}
	c.recorder.update(func(h *History) { h.Statuses = append(h.Statuses, sample) })
	return response, call
}
