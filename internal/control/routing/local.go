package routing

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

const (
	// A local call is abandoned if it runs for cancellationTimeout after its context has ended.
	cancellationTimeout = 100 * time.Millisecond
	// maxAbandonedCalls bounds the threads and memory that a hung disk holds.
	maxAbandonedCalls = 64
)

// localClient calls the node's own data service directly. Requests and
// responses are shared with the server, so neither side may modify them.
type localClient struct {
	server         peerpb.DataServer
	callers        *concurrent.Pool
	abandonedCount atomic.Int32
}

// callWithDiskAccess calls method on another goroutine, because no context interrupts a read of a hung disk.
func callWithDiskAccess[Request, Response any](
	ctx context.Context, c *localClient,
	method func(peerpb.DataServer, context.Context, *Request) (*Response, error), request *Request,
) (*Response, error) {
	if count := c.abandonedCount.Load(); count >= maxAbandonedCalls {
		return nil, apierror.New(apierror.Unavailable, "%d earlier calls still wait for this node's disk", count)
	}
	var result struct {
		response      *Response
		err, panicErr error
	}
	done := make(chan struct{})
	c.callers.Go(func() {
		defer close(done)
		result.panicErr = concurrent.CatchPanic(func() error {
			result.response, result.err = method(c.server, ctx, request)
			return nil
		})
	})
	if !c.waitForCall(ctx, done) {
		return nil, fmt.Errorf("the node's disk may be hung: %w", ctx.Err())
	}
	if result.panicErr != nil {
		panic(result.panicErr)
	}
	return result.response, result.err
}

// waitForCall returns false if it abandons the call that closes done.
func (c *localClient) waitForCall(ctx context.Context, done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	case <-ctx.Done():
	}
	select {
	case <-done:
		return true
	case <-time.After(cancellationTimeout):
	}
	c.abandonedCount.Add(1)
	go func() {
		<-done
		c.abandonedCount.Add(-1)
	}()
	return false
}

// waitForAbandonedCalls must precede the closing of the store that they read.
func (c *localClient) waitForAbandonedCalls() {
	for c.abandonedCount.Load() > 0 {
		time.Sleep(cancellationTimeout)
	}
}

func (c *localClient) Write(
	ctx context.Context, request *peerpb.WriteRequest, _ ...grpc.CallOption,
) (*peerpb.WriteResponse, error) {
	return callWithDiskAccess(ctx, c, peerpb.DataServer.Write, request)
}

func (c *localClient) Read(
	ctx context.Context, request *peerpb.ReadRequest, _ ...grpc.CallOption,
) (*peerpb.ReadResponse, error) {
	return callWithDiskAccess(ctx, c, peerpb.DataServer.Read, request)
}

func (c *localClient) Search(
	ctx context.Context, request *peerpb.SearchRequest, _ ...grpc.CallOption,
) (*peerpb.SearchResponse, error) {
	if request.GetScope().GetAttachment().GetCount() > 0 {
		return callWithDiskAccess(ctx, c, peerpb.DataServer.Search, request)
	}
	return c.server.Search(ctx, request)
}

func (c *localClient) Query(
	ctx context.Context, request *peerpb.QueryRequest, _ ...grpc.CallOption,
) (*peerpb.QueryResponse, error) {
	return callWithDiskAccess(ctx, c, peerpb.DataServer.Query, request)
}

func (c *localClient) Count(
	ctx context.Context, request *peerpb.CountRequest, _ ...grpc.CallOption,
) (*peerpb.CountResponse, error) {
	return c.server.Count(ctx, request)
}

func (c *localClient) Facets(
	ctx context.Context, request *peerpb.FacetsRequest, _ ...grpc.CallOption,
) (*peerpb.FacetsResponse, error) {
	return c.server.Facets(ctx, request)
}

func (c *localClient) SearchText(
	ctx context.Context, request *peerpb.SearchTextRequest, _ ...grpc.CallOption,
) (*peerpb.SearchTextResponse, error) {
	if request.GetScope().GetAttachment().GetCount() > 0 {
		return callWithDiskAccess(ctx, c, peerpb.DataServer.SearchText, request)
	}
	return c.server.SearchText(ctx, request)
}

func (c *localClient) ListCompletions(
	ctx context.Context, request *peerpb.ListCompletionsRequest, _ ...grpc.CallOption,
) (*peerpb.ListCompletionsResponse, error) {
	return c.server.ListCompletions(ctx, request)
}

func (c *localClient) FindTextMatches(
	ctx context.Context, request *peerpb.FindTextMatchesRequest, _ ...grpc.CallOption,
) (*peerpb.FindTextMatchesResponse, error) {
	return c.server.FindTextMatches(ctx, request)
}

func (c *localClient) GetTermStatistics(
	ctx context.Context, request *peerpb.GetTermStatisticsRequest, _ ...grpc.CallOption,
) (*peerpb.GetTermStatisticsResponse, error) {
	return callWithDiskAccess(ctx, c, peerpb.DataServer.GetTermStatistics, request)
}

func (c *localClient) StepPurge(
	ctx context.Context, request *peerpb.StepPurgeRequest, _ ...grpc.CallOption,
) (*peerpb.StepPurgeResponse, error) {
	return callWithDiskAccess(ctx, c, peerpb.DataServer.StepPurge, request)
}

func (c *localClient) StartChecksum(
	ctx context.Context, request *peerpb.StartChecksumRequest, _ ...grpc.CallOption,
) (*peerpb.StartChecksumResponse, error) {
	return c.server.StartChecksum(ctx, request)
}

func (c *localClient) Verify(
	ctx context.Context, request *peerpb.VerifyRequest, _ ...grpc.CallOption,
) (*peerpb.VerifyResponse, error) {
	return callWithDiskAccess(ctx, c, peerpb.DataServer.Verify, request)
}

func (c *localClient) Split(
	ctx context.Context, request *peerpb.SplitRequest, _ ...grpc.CallOption,
) (*peerpb.SplitResponse, error) {
	return c.server.Split(ctx, request)
}

func (c *localClient) GetReport(
	ctx context.Context, request *peerpb.GetReportRequest, _ ...grpc.CallOption,
) (*peerpb.NodeReport, error) {
	return c.server.GetReport(ctx, request)
}
