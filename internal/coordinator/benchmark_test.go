package coordinator

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const benchmarkBatchSize = 100

// stubNode is a node that leads every shard and returns prepared responses, so
// that a benchmark measures the coordinator alone.
type stubNode struct {
	peerpb.UnimplementedDataServer
	search  peerpb.SearchResponse
	records []*peerpb.StoredRecord
	write   peerpb.WriteResponse
}

func (*stubNode) NodeID() transport.NodeID { return 1 }

func (*stubNode) TryStartCall(
	context.Context, transport.NodeID, string, any, any, transport.Completion,
) (transport.Call, bool) {
	return nil, false
}

func (*stubNode) GetConnection(transport.NodeID) grpc.ClientConnInterface { return nil }

func (*stubNode) GetSilence() time.Duration { return 0 }

func (*stubNode) GetNewestSchema() transport.SchemaStamp { return transport.SchemaStamp{} }

func (*stubNode) IgnoreForSilence(map[transport.NodeID]bool) {}

func (*stubNode) GetAddress(transport.NodeID) string                                  { return "" }
func (*stubNode) GetRelayedConnection(_, _ transport.NodeID) grpc.ClientConnInterface { return nil }

func (*stubNode) FindRelay(context.Context, transport.NodeID, []transport.NodeID) transport.NodeID {
	return 0
}

func (n *stubNode) Search(context.Context, *peerpb.SearchRequest) (*peerpb.SearchResponse, error) {
	return &n.search, nil
}

func (n *stubNode) Read(_ context.Context, message *peerpb.ReadRequest) (*peerpb.ReadResponse, error) {
	return &peerpb.ReadResponse{Records: n.records[:len(message.Keys)/record.KeySize]}, nil
}

func (n *stubNode) Write(context.Context, *peerpb.WriteRequest) (*peerpb.WriteResponse, error) {
	return &n.write, nil
}

// newStubCoordinator prepares responses for a batch of operations, and for a
// search with the default k.
func newStubCoordinator(b *testing.B, operations []*lagboundv1.Operation) *Coordinator {
	schema, err := record.NewSchema(64, vector.L2, record.DefaultFieldTypes)
	require.NoError(b, err)
	node, state := &stubNode{}, &metadata.State{Schema: schema}
	for i, keyRange := range record.FullRange.Divide(3) {
		state.Shards = append(state.Shards, metadata.Shard{ID: uint64(i + 1), Range: keyRange, Target: []transport.NodeID{1}})
		result := &peerpb.ShardWriteResult{}
		for _, message := range operations {
			if keyRange.Contains(record.NewKey(message.Id).Hash()) {
				result.Versions, result.Found = append(result.Versions, 1), append(result.Found, true)
			}
		}
		node.write.Results = append(node.write.Results, result)
	}
	fields := record.Fields(nil).Append(0, record.NewKeyword("shoes")).Append(1, record.NewInt64(1e9)).
		Append(2, record.NewInt64(4200)).Append(3, record.NewKeyword("s77"))
	for i, id := range listIDs(0, 14) {
		key, base := record.NewKey(id), record.Record{Version: 1, HasEmbedding: true, ID: []byte(id), Fields: fields}
		node.search.Keys, node.search.Distances = append(node.search.Keys, key[:]...), append(node.search.Distances, float32(i))
		node.records = append(node.records, &peerpb.StoredRecord{Record: base.Append(nil), PreciseDistance: float64(i)})
	}
	metadata := &fakeMetadata{}
	metadata.state.Store(state)
	started := New(Config{
		Cluster: fakeCluster{fakeMetadata: metadata, self: 1}, Transport: node, LocalData: node,
		Budget: memory.NewBudget("requests", 32<<20), Logger: slog.New(slog.DiscardHandler),
	})
	b.Cleanup(started.Close)
	b.ReportAllocs()
	return started
}

func BenchmarkWrite(b *testing.B) {
	for _, dimensions := range []int{0, 64} {
		b.Run(fmt.Sprint("dimensions=", dimensions), func(b *testing.B) {
			message := &lagboundv1.WriteRequest{IdempotencyKey: "key"}
			for _, id := range listIDs(0, benchmarkBatchSize) {
				message.Operations = append(message.Operations, newPut(id, 4200, make([]float32, dimensions)...))
			}
			coordinator := newStubCoordinator(b, message.Operations)
			for b.Loop() {
				if response, err := coordinator.Write(b.Context(), message); err != nil || response.Results[0].Error != nil {
					b.Fatal(response, err)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*benchmarkBatchSize), "ns/change")
		})
	}
}

func BenchmarkSearch(b *testing.B) {
	coordinator, message := newStubCoordinator(b, nil), &lagboundv1.SearchRequest{Embedding: make([]float32, 64)}
	for b.Loop() {
		if response, err := coordinator.Search(b.Context(), message); err != nil || len(response.Records) != 10 {
			b.Fatal(response, err)
		}
	}
}

func BenchmarkGet(b *testing.B) {
	coordinator, message := newStubCoordinator(b, nil), &lagboundv1.GetRequest{Id: "m0"}
	for b.Loop() {
		if _, err := coordinator.Get(b.Context(), message); err != nil {
			b.Fatal(err)
		}
	}
}
