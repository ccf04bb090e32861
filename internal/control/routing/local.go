package routing

import (
	"context"

	"google.golang.org/grpc"

	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

// localClient calls the node's own data service directly. Requests and
// responses are shared with the server, so neither side may modify them.
type localClient struct{ server peerpb.DataServer }

func (c localClient) Write(ctx context.Context, request *peerpb.WriteRequest, _ ...grpc.CallOption) (*peerpb.WriteResponse, error) {
	return c.server.Write(ctx, request)
}

func (c localClient) Read(ctx context.Context, request *peerpb.ReadRequest, _ ...grpc.CallOption) (*peerpb.ReadResponse, error) {
	return c.server.Read(ctx, request)
}

func (c localClient) Search(ctx context.Context, request *peerpb.SearchRequest, _ ...grpc.CallOption) (*peerpb.SearchResponse, error) {
	return c.server.Search(ctx, request)
}

func (c localClient) Query(ctx context.Context, request *peerpb.QueryRequest, _ ...grpc.CallOption) (*peerpb.QueryResponse, error) {
	return c.server.Query(ctx, request)
}

func (c localClient) Count(ctx context.Context, request *peerpb.CountRequest, _ ...grpc.CallOption) (*peerpb.CountResponse, error) {
	return c.server.Count(ctx, request)
}

func (c localClient) Facets(
	ctx context.Context, request *peerpb.FacetsRequest, _ ...grpc.CallOption,
) (*peerpb.FacetsResponse, error) {
	return c.server.Facets(ctx, request)
}

func (c localClient) StepPurge(ctx context.Context, request *peerpb.StepPurgeRequest, _ ...grpc.CallOption) (*peerpb.StepPurgeResponse, error) {
	return c.server.StepPurge(ctx, request)
}

func (c localClient) StartChecksum(ctx context.Context, request *peerpb.StartChecksumRequest, _ ...grpc.CallOption) (*peerpb.StartChecksumResponse, error) {
	return c.server.StartChecksum(ctx, request)
}

func (c localClient) Verify(ctx context.Context, request *peerpb.VerifyRequest, _ ...grpc.CallOption) (*peerpb.VerifyResponse, error) {
	return c.server.Verify(ctx, request)
}

func (c localClient) Split(ctx context.Context, request *peerpb.SplitRequest, _ ...grpc.CallOption) (*peerpb.SplitResponse, error) {
	return c.server.Split(ctx, request)
}

func (c localClient) GetReport(ctx context.Context, request *peerpb.GetReportRequest, _ ...grpc.CallOption) (*peerpb.NodeReport, error) {
	return c.server.GetReport(ctx, request)
}
