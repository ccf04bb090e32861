package bench

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
)

// defect is a fault planted in a fakeCluster.
type defect string

const (
	noDefect           defect = ""
	losesEdits         defect = "loses edits"
	ignoresDeletes     defect = "ignores deletes"
	omitsFromIndex     defect = "omits from index"
	skipsNearest       defect = "skips nearest"
	exceedsMemoryLimit defect = "exceeds memory limit"
	failsVerify        defect = "fails verify"
	miscountsPrices    defect = "miscounts prices"
	skipsAfterCursor   defect = "skips after cursor"
)

// fakeCluster is a linearizable store in memory. It refuses some writes, and
// reports an unknown outcome for some that it has applied.
type fakeCluster struct {
	lagboundv1.UnimplementedLagboundServer
	defect   defect
	endpoint string
	// httpAddress is set by startHTTP.
	httpAddress string

	mutex        sync.Mutex
	records      map[string]*lagboundv1.Record
	results      map[string]*lagboundv1.OperationResult
	lastVersion  uint64
	requestCount int
	// tombstoneCount never falls.
	tombstoneCount uint64
}

func startFakeCluster(t *testing.T, defect defect) *fakeCluster {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	f := &fakeCluster{
		defect: defect, endpoint: listener.Addr().String(),
		records: map[string]*lagboundv1.Record{}, results: map[string]*lagboundv1.OperationResult{},
	}
	server := grpc.NewServer(grpc.UnaryInterceptor(func(
		ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler,
	) (any, error) {
		f.mutex.Lock()
		f.requestCount++
		response, err := handler(ctx, request)
		delay := time.Duration(f.requestCount%4) * time.Millisecond
		f.mutex.Unlock()
		time.Sleep(delay) // Responses arrive out of order.
		return response, err
	}))
	lagboundv1.RegisterLagboundServer(server, f)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return f
}

func (f *fakeCluster) Write(_ context.Context, request *lagboundv1.WriteRequest) (*lagboundv1.WriteResponse, error) {
	if f.requestCount%7 == 0 {
		return nil, apierror.NewOverloaded(time.Millisecond, "planted refusal")
	}
	response, positions := &lagboundv1.WriteResponse{}, map[string]int{}
	for _, operation := range request.GetOperations() {
		positions[operation.GetId()]++
		key := fmt.Sprint(request.GetIdempotencyKey(), "/", operation.GetId(), "/", positions[operation.GetId()])
		if f.results[key] == nil {
			f.results[key] = f.applyOperation(operation)
		}
		response.Results = append(response.Results, f.results[key])
	}
	if f.requestCount%5 == 0 {
		return nil, apierror.New(apierror.OutcomeUnknown, "planted timeout")
	}
	return response, nil
}

func (f *fakeCluster) applyOperation(operation *lagboundv1.Operation) *lagboundv1.OperationResult {
	f.lastVersion++
	id := operation.GetId()
	previous := f.records[id]
	next := &lagboundv1.Record{
		Id: id, Version: f.lastVersion, Fields: operation.GetFields(), Embedding: operation.GetEmbedding(),
		Payload: operation.GetPayload(),
	}
	switch kind := operation.GetOp(); {
	case kind == lagboundv1.OperationKind_OPERATION_KIND_PUT:
		f.records[id] = next
	case kind == lagboundv1.OperationKind_OPERATION_KIND_DELETE:
		if f.defect != ignoresDeletes {
			delete(f.records, id)
		}
	case previous == nil:
		return &lagboundv1.OperationResult{Error: apierror.New(apierror.NotFound, "id is absent").ToProto()}
	case f.defect != losesEdits:
		next.Fields = maps.Clone(previous.GetFields())
		maps.Copy(next.Fields, operation.GetFields())
		if next.Embedding == nil {
			next.Embedding = previous.GetEmbedding()
		}
		f.records[id] = next
	}
	return &lagboundv1.OperationResult{Version: f.lastVersion, Found: previous != nil}
}

func (f *fakeCluster) Get(_ context.Context, request *lagboundv1.GetRequest) (*lagboundv1.GetResponse, error) {
	if f.records[request.GetId()] == nil {
		return nil, apierror.New(apierror.NotFound, "id is absent")
	}
	return &lagboundv1.GetResponse{Record: f.records[request.GetId()]}, nil
}

func (f *fakeCluster) Read(_ context.Context, request *lagboundv1.ReadRequest) (*lagboundv1.ReadResponse, error) {
	response := &lagboundv1.ReadResponse{}
	for _, id := range request.GetIds() {
		response.Records = append(response.Records, &lagboundv1.ReadResult{Record: f.records[id]})
	}
	return response, nil
}

func matchesCondition(value *lagboundv1.Value, condition *lagboundv1.Condition) bool {
	isEqual := func(other *lagboundv1.Value) bool { return other.GetKeyword() == value.GetKeyword() }
	return (condition.Eq == nil || isEqual(condition.Eq)) &&
		(condition.Gte == nil || value.GetInt64() >= condition.Gte.GetInt64() && value.GetInt64() < condition.Lt.GetInt64()) &&
		(condition.In == nil || slices.ContainsFunc(condition.In.GetValues(), isEqual)) &&
		!slices.ContainsFunc(condition.NotIn.GetValues(), isEqual)
}

func (f *fakeCluster) findMatches(filter map[string]*lagboundv1.Condition) []*lagboundv1.Record {
	matches := slices.Collect(maps.Values(f.records))
	for name, condition := range filter {
		matches = slices.DeleteFunc(matches, func(r *lagboundv1.Record) bool {
			return !matchesCondition(r.GetFields()[name], condition)
		})
	}
	return matches
}

func (f *fakeCluster) Count(_ context.Context, request *lagboundv1.CountRequest) (*lagboundv1.CountResponse, error) {
	count := len(f.findMatches(request.GetFilter()))
	if f.defect == miscountsPrices && request.GetFilter()["price"] != nil {
		count++
	}
	return &lagboundv1.CountResponse{Count: uint64(count)}, nil
}

func (f *fakeCluster) Query(_ context.Context, request *lagboundv1.QueryRequest) (*lagboundv1.QueryResponse, error) {
	if f.defect == omitsFromIndex {
		return &lagboundv1.QueryResponse{}, nil
	}
	matches := f.findMatches(request.GetFilter())
	slices.SortFunc(matches, func(a, b *lagboundv1.Record) int {
		return cmp.Or(cmp.Compare(a.GetFields()["price"].GetInt64(), b.GetFields()["price"].GetInt64()),
			cmp.Compare(a.GetId(), b.GetId()))
	})
	// The length of a cursor is its offset.
	first := len(request.GetCursor())
	if f.defect == skipsAfterCursor && first > 0 {
		first++
	}
	end := min(len(matches), first+int(request.GetLimit()))
	response := &lagboundv1.QueryResponse{Records: matches[first:end]}
	if end < len(matches) {
		response.NextCursor = strings.Repeat("x", end)
	}
	return response, nil
}

func (f *fakeCluster) Search(_ context.Context, request *lagboundv1.SearchRequest) (*lagboundv1.SearchResponse, error) {
	var results []*lagboundv1.Record
	for _, match := range f.findMatches(request.GetFilter()) {
		if match.Embedding != nil {
			distance := vector.ComputeDistance(vector.Cosine, request.GetEmbedding(), match.Embedding)
			results = append(results, &lagboundv1.Record{
				Id: match.Id, Version: match.Version, Fields: match.Fields, Distance: proto.Float32(distance),
			})
		}
	}
	slices.SortFunc(results, func(a, b *lagboundv1.Record) int { return cmp.Compare(a.GetDistance(), b.GetDistance()) })
	if f.defect == skipsNearest && !request.GetExact() && len(results) > int(request.GetK())+2 {
		results = results[2:]
	}
	return &lagboundv1.SearchResponse{Records: results[:min(len(results), int(request.GetK()))]}, nil
}

func (f *fakeCluster) CreatePurge(
	_ context.Context, request *lagboundv1.CreatePurgeRequest,
) (*lagboundv1.CreatePurgeResponse, error) {
	for _, match := range f.findMatches(request.GetFilter()) {
		delete(f.records, match.GetId())
	}
	return &lagboundv1.CreatePurgeResponse{PurgeId: "1"}, nil
}

func (f *fakeCluster) GetPurge(context.Context, *lagboundv1.GetPurgeRequest) (*lagboundv1.GetPurgeResponse, error) {
	return &lagboundv1.GetPurgeResponse{State: lagboundv1.PurgeState_PURGE_STATE_DONE}, nil
}

func (f *fakeCluster) Verify(context.Context, *lagboundv1.VerifyRequest) (*lagboundv1.VerifyResponse, error) {
	return &lagboundv1.VerifyResponse{Consistent: f.defect != failsVerify, RecordCount: uint64(len(f.records))}, nil
}

// Status reports one microsecond of CPU time per applied operation.
func (f *fakeCluster) Status(context.Context, *lagboundv1.StatusRequest) (*lagboundv1.StatusResponse, error) {
	node := &lagboundv1.NodeStatus{
		Name: "n1", HttpAddress: f.httpAddress, CpuSeconds: 1 + float64(f.lastVersion)/1e6, PeakMemoryBytes: 100,
		MemoryLimitBytes: 100,
	}
	node.WrittenBytes = 100 * f.lastVersion
	if f.defect == exceedsMemoryLimit {
		node.PeakMemoryBytes++
	}
	return &lagboundv1.StatusResponse{
		RecordCount: uint64(len(f.records)), Nodes: []*lagboundv1.NodeStatus{node}, LagBoundMs: 100,
		TombstoneCount: f.tombstoneCount,
		Schema:         &lagboundv1.Schema{Dimensions: 8, Metric: "cosine", Fields: record.DefaultFieldTypes},
	}, nil
}
