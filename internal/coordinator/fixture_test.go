package coordinator

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// fakeMetadata is the metadata that all coordinators of a test share.
type fakeMetadata struct {
	mutex  sync.Mutex
	state  atomic.Pointer[metadata.State]
	leader atomic.Uint64
}

// fakeCluster is one node's handle on fakeMetadata.
type fakeCluster struct {
	*fakeMetadata
	data *fakeData
	self transport.NodeID
}

func (c fakeCluster) GetState() *metadata.State { return c.state.Load() }

func (c fakeCluster) Refresh(context.Context) (*metadata.State, error) { return c.state.Load(), nil }

func (fakeCluster) PublishAndWait(context.Context, time.Duration) []metadata.Node { return nil }

func (c fakeCluster) IsLeader() bool { return c.leader.Load() == uint64(c.self) }

func (c fakeCluster) Update(ctx context.Context, mutate func(*metadata.State) error) (*metadata.State, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	next := c.state.Load().Clone()
	if err := next.MutateOnce(ctx, mutate); err != nil {
		return nil, err
	}
	next.Version++
	c.state.Store(next)
	return next, nil
}

func (c fakeCluster) CollectReports(context.Context) nodeReports {
	c.data.mutex.Lock()
	defer c.data.mutex.Unlock()
	reports := nodeReports{}
	for _, node := range c.GetState().Nodes {
		if !c.data.paused[node.ID] {
			reports[node.ID] = c.data.newReport(node.ID)
		}
	}
	return reports
}

func (fakeCluster) GetWarnings(nodeReports) []string { return []string{"example warning"} }

func (fakeCluster) Init(context.Context, *lagboundv1.InitRequest) (bool, error) { return true, nil }

func (fakeCluster) Resume(context.Context, *lagboundv1.ResumeRequest) (*lagboundv1.ResumeResponse, error) {
	return &lagboundv1.ResumeResponse{}, nil
}

func (fakeCluster) Fork(context.Context, []string) error { return nil }

func (fakeCluster) Recover(context.Context, *lagboundv1.RecoverRequest) (*lagboundv1.RecoverResponse, error) {
	return &lagboundv1.RecoverResponse{}, nil
}

func (fakeCluster) FinalizeUpgrade(context.Context) error { return nil }

func (fakeCluster) Decommission(_ context.Context, name string) error {
	return apierror.New(apierror.NotFound, "name %q names no node", name)
}

// fixture is a cluster of fake data servers with real transports. Nodes have IDs
// from 1, and shard i is on nodes i, i+1 and i+2. The embedded coordinator is node 1's.
// Tests run it under synctest.Test, whose simulated clock lets no timeout expire for lack of CPU time.
type fixture struct {
	*Coordinator
	t          *testing.T
	data       *fakeData
	metadata   *fakeMetadata
	backups    fakeBackupServer
	changeLog  fakeChangeLog
	transports map[transport.NodeID]*transport.Transport
	// coordinators maps a transport.NodeID to its latest *Coordinator.
	coordinators sync.Map
}

var processStartTime = time.Now()

func newFixture(t *testing.T, nodeCount int) *fixture {
	t.Helper()
	// A simulated clock begins in 2000, but the router's timestamps count from the start of the process.
	time.Sleep(time.Until(processStartTime))
	schema, err := record.NewSchema(4, vector.L2, record.DefaultFieldTypes)
	require.NoError(t, err)
	f := &fixture{t: t, data: newFakeData(), metadata: &fakeMetadata{}, transports: map[transport.NodeID]*transport.Transport{}}
	state := &metadata.State{Version: 1, ClusterID: 7, Schema: schema, LagBound: 5e9, ReplicaCount: min(3, nodeCount)}
	for i, keyRange := range record.FullRange.Divide(nodeCount) {
		id := transport.NodeID(i + 1)
		var members []transport.NodeID
		for j := range min(3, nodeCount) {
			members = append(members, transport.NodeID((i+j)%nodeCount+1))
		}
		state.Nodes = append(state.Nodes, metadata.Node{
			ID: id, Name: fmt.Sprint("n", i+1), GRPCAddress: fmt.Sprint("address", i+1),
		})
		state.Shards = append(state.Shards, metadata.Shard{
			ID: uint64(id), Range: keyRange, Target: members, Members: members, PreferredLeader: id,
		})
		f.data.shards = append(f.data.shards, &fakeShard{id: uint64(id), keyRange: keyRange, leader: id, term: 1, members: members})
	}
	f.metadata.state.Store(state)
	f.metadata.leader.Store(1)
	f.startTransports(state.Nodes)
	f.Coordinator = f.startCoordinator(1)
	return f
}

func (f *fixture) startTransports(nodes []metadata.Node) {
	addresses := map[transport.NodeID]string{}
	listeners := map[string]*bufconn.Listener{}
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		if listener := listeners[address]; listener != nil {
			return listener.DialContext(ctx)
		}
		return nil, fmt.Errorf("nothing listens at %s", address)
	}
	for i, node := range nodes {
		address := node.Name + ":1"
		listeners[address] = bufconn.Listen(64 << 10)
		peer := transport.New(transport.Config{
			NodeID: node.ID, Listener: listeners[address], AdvertiseAddress: address, Dial: dial,
		})
		peerpb.RegisterDataServer(peer, &fakeServer{data: f.data, node: node.ID})
		peerpb.RegisterVerificationServer(peer, &fixtureVerificationServer{fixture: f, node: node.ID})
		peerpb.RegisterForwardingServer(peer, &fixtureForwardingServer{fixture: f, node: node.ID})
		peerpb.RegisterBackupServer(peer, &f.backups)
		peerpb.RegisterChangeLogServer(peer, &f.changeLog)
		f.transports[node.ID], addresses[node.ID] = peer, address
		nodes[i].PeerAddress = addresses[node.ID]
		served := make(chan error, 1)
		go func() { served <- peer.Serve() }()
		f.t.Cleanup(func() {
			peer.Close()
			require.NoError(f.t, <-served)
		})
	}
	for _, peer := range f.transports {
		for node, address := range addresses {
			peer.SetAddress(node, address)
		}
	}
}

// connectedTransport is never silent. The fixture has no Raft groups, whose heartbeats a real node receives.
type connectedTransport struct{ *transport.Transport }

func (connectedTransport) GetSilence() time.Duration { return 0 }

func (connectedTransport) GetNewestSchema() transport.SchemaStamp { return transport.SchemaStamp{} }

func (connectedTransport) IgnoreForSilence(map[transport.NodeID]bool) {}

func (f *fixture) startCoordinator(node transport.NodeID) *Coordinator {
	return f.startCoordinatorWithBudget(node, 32<<20)
}

func (f *fixture) startCoordinatorWithBudget(node transport.NodeID, budgetBytes int64) *Coordinator {
	budget := memory.NewBudget("requests", budgetBytes)
	started := New(Config{
		Cluster: fakeCluster{f.metadata, f.data, node}, Transport: connectedTransport{f.transports[node]},
		LocalData: &fakeServer{data: f.data, node: node}, Budget: budget, Logger: slog.New(slog.DiscardHandler),
	})
	f.coordinators.Store(node, started)
	f.t.Cleanup(func() {
		started.Close()
		waitUntilReleased(f.t, budget)
	})
	return started
}

// waitUntilReleased waits, because a hedge that lost releases its reservation after the request has returned.
func waitUntilReleased(t *testing.T, budget *memory.Budget) {
	t.Helper()
	require.Eventually(t, func() bool { return budget.Used() == 0 }, 20*time.Second, time.Millisecond, "leaked reservation")
}

// change runs mutate under the lock of the fake data.
func (f *fixture) change(mutate func(*fakeData)) {
	f.data.mutex.Lock()
	defer f.data.mutex.Unlock()
	mutate(f.data)
}

// takeCalls returns the requests of type T since the last call, by node.
func takeCalls[T any](f *fixture) (calls map[transport.NodeID][]T) {
	calls = map[transport.NodeID][]T{}
	f.change(func(data *fakeData) {
		data.calls = slices.DeleteFunc(data.calls, func(call fakeCall) bool {
			message, matches := call.message.(T)
			if matches {
				calls[call.node] = append(calls[call.node], message)
			}
			return matches
		})
	})
	return calls
}

// findIDs returns count ids in the shard with the given ID.
func (f *fixture) findIDs(shardID uint64, count int) (ids []string) {
	keyRange := f.metadata.state.Load().FindShard(shardID).Range
	for i := 0; len(ids) < count; i++ {
		if id := fmt.Sprint("id", i); keyRange.Contains(record.NewKey(id).Hash()) {
			ids = append(ids, id)
		}
	}
	return ids
}

func newInt64(value int64) *lagboundv1.Value {
	return &lagboundv1.Value{Kind: &lagboundv1.Value_Int64{Int64: value}}
}

func newPut(id string, price int64, embedding ...float32) *lagboundv1.Operation {
	return &lagboundv1.Operation{
		Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: id, Embedding: embedding,
		Fields: map[string]*lagboundv1.Value{"price": newInt64(price)},
	}
}

func newClearingPut(id string, price int64) *lagboundv1.Operation {
	put := newPut(id, price)
	put.ClearEmbedding = true
	return put
}

func newDelete(id string) *lagboundv1.Operation {
	return &lagboundv1.Operation{Op: lagboundv1.OperationKind_OPERATION_KIND_DELETE, Id: id}
}

func newPriceFilter(below int64) map[string]*lagboundv1.Condition {
	return map[string]*lagboundv1.Condition{"price": {Lt: newInt64(below)}}
}

func (f *fixture) writeBatch(key string, operations ...*lagboundv1.Operation) []*lagboundv1.OperationResult {
	f.t.Helper()
	response, err := f.Write(f.t.Context(), &lagboundv1.WriteRequest{Operations: operations, IdempotencyKey: key})
	require.NoError(f.t, err)
	require.Len(f.t, response.Results, len(operations))
	return response.Results
}

func (f *fixture) mustWrite(operations ...*lagboundv1.Operation) {
	f.t.Helper()
	for batch := range slices.Chunk(operations, record.MaxBatchSize) {
		for _, result := range f.writeBatch("", batch...) {
			require.Nil(f.t, result.Error)
		}
	}
}

// loadListings writes listings "m0", "m1", ... Listing i has price i and is at
// distance i from the origin, in a random direction.
func (f *fixture) loadListings(count int) {
	f.t.Helper()
	random := rand.New(rand.NewPCG(1, 2))
	operations := make([]*lagboundv1.Operation, count)
	for i := range operations {
		embedding := make([]float32, 4)
		embedding[random.IntN(4)] = float32(i)
		operations[i] = newPut(fmt.Sprint("m", i), int64(i), embedding...)
	}
	f.mustWrite(operations...)
}

// listIDs returns the ids of listings first to end-1.
func listIDs(first, end int) (ids []string) {
	for i := first; i < end; i++ {
		ids = append(ids, fmt.Sprint("m", i))
	}
	return ids
}

func extractIDs(records []*lagboundv1.Record) (ids []string) {
	for _, found := range records {
		ids = append(ids, found.Id)
	}
	return ids
}

func requireCode(t *testing.T, expected apierror.Code, err error) apierror.Error {
	t.Helper()
	require.IsType(t, &apierror.Error{}, err)
	cause := apierror.From(err, 0)
	require.Equal(t, expected, cause.Code, cause.Message)
	return *cause
}

func listCodes(results []*lagboundv1.OperationResult) (codes []apierror.Code) {
	for _, result := range results {
		codes = append(codes, result.Error.GetCode())
	}
	return codes
}
