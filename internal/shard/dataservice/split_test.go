package dataservice

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"

	"github.com/lagbound/lagbound/internal/base/diskspace"
	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/builder"
	"github.com/lagbound/lagbound/internal/replication/host"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/shard"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
	"github.com/lagbound/lagbound/internal/storage/store"
)

const (
	localNode, otherNode = 1, 2
	parentID, childID    = 1, 2
	upperRecordCount     = 20
	waitTimeout          = 30 * time.Second
)

var upperHalf = record.FullRange.Divide(2)[1]

// splitFixture is the only replica of a shard whose records all lie in upperHalf.
type splitFixture struct {
	t       *testing.T
	service *Service
	backups *BackupServer
	host    *host.Host
	replica *shard.Replica
	keys    []byte
	disk    *reportingDisk
	// startToken follows the writes, and lets a read reuse any later barrier.
	startToken []byte
}

func openFixture(t *testing.T, lagBound time.Duration, raftState membership.AppliedState) *splitFixture {
	filesystem, logger := vfs.NewMem(), slog.New(slog.DiscardHandler)
	requests := memory.NewBudget("requests", 64<<20)
	peers := transport.New(transport.Config{NodeID: localNode, Listener: bufconn.Listen(1), Logger: logger})
	t.Cleanup(peers.Close)
	base, err := store.Open(store.Config{
		FS: filesystem, Directory: "/store", MemtableBytes: 1 << 20, CacheBytes: 1 << 20, Logger: logger,
		OnFailure: func(err error) { t.Error(err) },
	})
	require.NoError(t, err)
	host, err := host.Open(host.Config{FS: filesystem, Directory: "/raft", Transport: peers})
	require.NoError(t, err)
	schema, err := record.NewSchema(2, vector.Cosine, record.DefaultFieldTypes)
	require.NoError(t, err)
	data := &Data{LagBound: waitTimeout, Builder: builder.New(builder.Config{
		FS: filesystem, CheckpointPath: "/checkpoint", Store: base, Logger: logger,
		Index: index.Config{Schema: schema, Budget: memory.NewBudget("index", 32<<20), Workers: 1},
		// Without retention, the first checkpoint truncates the change log that countChanges reads from sequence 0.
		Retention: builder.Retention{Duration: time.Hour, MaxBytes: 1 << 30},
	})}
	disk := &reportingDisk{FS: vfs.NewMem()}
	data.Replicas, err = shard.Open(shard.Config{
		CheckWritable: func() error { return nil }, Disk: diskspace.Open(disk, "", logger),
		NodeID: localNode, Store: base, Builder: data.Builder, Host: host, LagBound: lagBound,
		Proposals: memory.NewBudget("proposals", 1<<20), OnRefusal: func(string) {}, Logger: logger,
	})
	require.NoError(t, err)
	require.NoError(t, data.Replicas.Bootstrap(parentID, record.FullRange, raftState))
	f := &splitFixture{t: t, disk: disk, host: host, replica: data.Replicas.Get(parentID)}
	f.service = New(Config{Transport: peers, Store: base, Requests: requests, UnindexedBytes: 1 << 20})
	f.service.data.Store(data)
	f.backups = NewBackupServer(f.service)
	data.Builder.Start()
	host.Start()
	t.Cleanup(func() {
		assert.NoError(t, f.backups.Close())
		assert.NoError(t, host.Close())
		data.Replicas.Close()
		data.Builder.Close()
		assert.NoError(t, base.Close())
	})
	return f
}

func startSplitFixture(t *testing.T) *splitFixture { return startFixtureWithLagBound(t, 5*time.Second) }

func startFixtureWithLagBound(t *testing.T, lagBound time.Duration) *splitFixture {
	f := openFixture(t, lagBound, newRaftState(localNode))
	require.Eventually(t, func() bool { return f.replica.GetRaftStatus().IsLeader }, waitTimeout, time.Millisecond)
	f.putRecords(nil)
	// Until the index holds the records, a bounded scan may omit them.
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		_, err := f.replica.WaitForIndex(t.Context(), true, 0)
		assert.NoError(collect, err)
	}, waitTimeout, time.Millisecond)
	f.startToken = peerpb.NewStartToken(t.Context())
	return f
}

func newRaftState(node transport.NodeID) membership.AppliedState {
	return membership.NewInitialState([]transport.NodeID{node})
}

func encodeEmbedding(values ...float32) record.Embedding {
	return record.Embedding{}.AppendValues(values)
}

// executeCommand bypasses the check of a split's members, as a leader of release 0.3.0 does.
func (f *splitFixture) executeCommand(command statemachine.Command) {
	f.executeEntry(statemachine.EncodeEntry(statemachine.Header{RecordLimit: 100}, []statemachine.Command{command}))
}

func (f *splitFixture) executeEntry(entry []byte) {
	result := make(chan error, 1)
	f.host.GetGroup(parentID).Propose(entry, func(_ any, err error) { result <- err })
	require.NoError(f.t, <-result)
}

func (f *splitFixture) putRecords(fields record.Fields) {
	var operations []byte
	for i := 0; len(f.keys) < upperRecordCount*record.KeySize; i++ {
		id := fmt.Sprint(i)
		if key := record.NewKey(id); upperHalf.Contains(key.Hash()) {
			put := record.Operation{
				Kind: record.Put, Key: key, ID: []byte(id), Fields: fields, Embedding: encodeEmbedding(1, float32(i)),
			}
			operations, f.keys = put.Append(operations), append(f.keys, key[:]...)
		}
	}
	write, err := statemachine.NewWrite(operations, nil, nil)
	require.NoError(f.t, err)
	f.executeCommand(write)
}

func (f *splitFixture) newSplit(childNode transport.NodeID) *statemachine.Split {
	raftState, err := newRaftState(childNode).MarshalBinary()
	require.NoError(f.t, err)
	return &statemachine.Split{Range: record.FullRange, NewShardID: childID, Raft: raftState}
}

// soleVoterHistory reports that otherNode is the only voter, and has all entries of term.
type soleVoterHistory struct {
	peerpb.UnimplementedHistoryServer
	term uint64
}

func (h soleVoterHistory) GetHistory(context.Context, *peerpb.GetHistoryRequest) (*peerpb.GetHistoryResponse, error) {
	return &peerpb.GetHistoryResponse{
		LastIndexByTerm: map[uint64]uint64{h.term: 1 << 30}, Voters: []uint64{uint64(otherNode)},
	}, nil
}

// removeReplica reports otherNode as the only voter.
func (f *splitFixture) removeReplica() {
	listener, err := new(net.ListenConfig).Listen(f.t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	voter := transport.New(transport.Config{NodeID: otherNode, Listener: listener})
	defer voter.Close()
	peerpb.RegisterHistoryServer(voter, soleVoterHistory{term: f.replica.GetRaftStatus().Term})
	go voter.Serve() //nolint:errcheck // A failure makes the test time out.
	f.service.config.Transport.SetAddress(otherNode, listener.Addr().String())
	f.host.GetGroup(parentID).SetObservedVoters(1, []transport.NodeID{otherNode})
	require.NoError(f.t, f.host.RemoveGroup(parentID, 2))
	require.EventuallyWithT(f.t, func(t *assert.CollectT) {
		require.NoError(t, f.service.config.Store.WithDurableView(func(view *store.View) error {
			states, err := view.ListStates()
			assert.Empty(t, states)
			return err
		}))
	}, waitTimeout, time.Millisecond)
}

// recordCounter returns how many records of upperHalf one kind of request finds.
type recordCounter func(context.Context) (count int, isAnswered bool)

func (f *splitFixture) listCounters() map[string]recordCounter {
	scope := &peerpb.Scope{Ranges: []*peerpb.Range{peerpb.NewRange(upperHalf)}, Filter: record.Filter{}.Encode()}
	return map[string]recordCounter{
		"read": f.countReadRecords,
		"feed": f.countChanges,
		"backup": func(ctx context.Context) (int, bool) {
			return f.countBackupRecords(ctx, f.openBackup(ctx))
		},
		"count": func(ctx context.Context) (int, bool) {
			response, err := f.service.Count(ctx, &peerpb.CountRequest{Scope: scope})
			return int(response.GetCount()), err == nil && len(response.GetRefusals()) == 0
		},
		"search": func(ctx context.Context) (int, bool) {
			request := &peerpb.SearchRequest{Scope: scope, Embedding: encodeEmbedding(1, 0), Limit: 100, Exact: true}
			response, err := f.service.Search(ctx, request)
			return len(response.GetDistances()), err == nil && len(response.GetRefusals()) == 0
		},
		"grouped search": func(ctx context.Context) (int, bool) {
			request := &peerpb.SearchRequest{
				Scope: scope, Embedding: encodeEmbedding(1, 0), Limit: 100, Grouping: &peerpb.Grouping{Limit: 100},
			}
			response, err := f.service.Search(ctx, request)
			return len(response.GetDistances()), err == nil && len(response.GetRefusals()) == 0
		},
		"facets": func(ctx context.Context) (int, bool) {
			response, err := f.service.Facets(ctx, &peerpb.FacetsRequest{Scope: scope, Facets: []*peerpb.Facet{{Limit: 1}}})
			return int(response.GetCount()), err == nil && len(response.GetRefusals()) == 0
		},
		"query": func(ctx context.Context) (int, bool) {
			return f.countPositions(ctx, &peerpb.QueryRequest{Scope: scope, Limit: 100})
		},
		"sorted query": func(ctx context.Context) (int, bool) {
			return f.countPositions(ctx, &peerpb.QueryRequest{Scope: scope, Limit: 100, OrderField: new(uint32(1))})
		},
	}
}

func (f *splitFixture) countReadRecords(ctx context.Context) (count int, isAnswered bool) {
	response, err := f.service.Read(ctx, &peerpb.ReadRequest{Keys: f.keys, StartToken: f.startToken})
	for _, stored := range response.GetRecords() {
		if len(stored.GetRecord()) > 0 {
			count++
		}
	}
	return count, err == nil && len(response.GetRefusals()) == 0
}

func (f *splitFixture) countPositions(ctx context.Context, request *peerpb.QueryRequest) (count int, isAnswered bool) {
	response, err := f.service.Query(ctx, request)
	for decoder := wire.NewDecoder(response.GetPositions()); decoder.HasMore(); count++ {
		record.ReadPosition(&decoder)
	}
	return count, err == nil && len(response.GetRefusals()) == 0
}

func (f *splitFixture) countChanges(ctx context.Context) (count int, isAnswered bool) {
	response, err := NewChangeLogServer(f.service).ScanChanges(ctx, &peerpb.ScanChangesRequest{
		Range: peerpb.NewRange(record.FullRange), AfterSequence: new(uint64(0)), Limit: 100, MaxBytes: 1 << 20, WithPayload: true,
	})
	for _, change := range response.GetChanges() {
		if !change.GetSuperseded() {
			count++
		}
	}
	return count, err == nil && response.GetRefusal() == nil
}

// openBackup returns 0 after a refusal.
func (f *splitFixture) openBackup(ctx context.Context) (leaseID uint64) {
	response, err := f.backups.OpenSnapshot(ctx, &peerpb.OpenSnapshotRequest{Range: peerpb.NewRange(upperHalf)})
	assert.NoError(f.t, err)
	return response.GetLeaseId()
}

func (f *splitFixture) countBackupRecords(ctx context.Context, leaseID uint64) (count int, isAnswered bool) {
	request := &peerpb.ReadSnapshotRequest{LeaseId: leaseID, AfterKey: make([]byte, record.KeySize)}
	response, err := f.backups.ReadSnapshot(ctx, request)
	return len(response.GetRecords()), err == nil
}

// TestAnswersAreCompleteWhileARangeChangesOwner sends each kind of request continually,
// and also directly before and after each commit, and before deleted records leave the directory.
func TestAnswersAreCompleteWhileARangeChangesOwner(t *testing.T) {
	for name, test := range map[string]struct {
		changeOwner func(*splitFixture)
		staysLocal  bool
	}{
		"split that excludes the node": {func(f *splitFixture) { f.executeCommand(f.newSplit(otherNode)) }, false},
		"split that includes the node": {func(f *splitFixture) { f.executeCommand(f.newSplit(localNode)) }, true},
		"removal of the replica":       {(*splitFixture).removeReplica, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := startSplitFixture(t)
			counters := f.listCounters()
			checkAnswer := func(kind string) (isAnswered bool) {
				// Inside the hook, a new barrier waits for the paused Apply until this timeout.
				ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
				defer cancel()
				count, isAnswered := counters[kind](ctx)
				return isAnswered && assert.Equal(t, upperRecordCount, count, "records found by a %s", kind)
			}
			for kind := range counters {
				require.Eventually(t, func() bool { return checkAnswer(kind) }, waitTimeout, time.Millisecond, kind)
			}
			leaseID := f.openBackup(t.Context())

			var readers sync.WaitGroup
			var isStopped atomic.Bool
			defer readers.Wait()
			defer isStopped.Store(true)
			for kind := range counters {
				readers.Go(func() {
					for ; !isStopped.Load() && !t.Failed(); time.Sleep(100 * time.Microsecond) {
						checkAnswer(kind)
					}
				})
			}
			defer failpoint.SetHook(func(name string) {
				if name == "apply/before-commit" || name == "apply/after-commit" || name == "store/before-replace" {
					for kind := range counters {
						checkAnswer(kind)
					}
				}
			})()
			test.changeOwner(f)

			for _, kind := range []string{"read", "count"} {
				require.Eventually(t, func() bool {
					return checkAnswer(kind) == test.staysLocal
				}, waitTimeout, time.Millisecond, kind)
			}
			count, _ := f.countBackupRecords(t.Context(), leaseID)
			require.Equal(t, upperRecordCount, count, "records of a backup that was opened before the change")
		})
	}
}

func TestLeaderDoesNotLogASplitThatExcludesAMember(t *testing.T) {
	f := startSplitFixture(t)
	_, failure := f.replica.Propose(f.newSplit(otherNode), false).Wait(t.Context())
	require.NotNil(t, failure)
	require.Contains(t, failure.Message, "the membership is changing")
	require.Equal(t, record.FullRange, f.replica.GetState().Range)
}

func TestStrongQueryOfAChildOmitsNoUnindexedChangeOfItsParent(t *testing.T) {
	f := startSplitFixture(t)
	resume := make(chan struct{})
	resumeBuilder := sync.OnceFunc(func() { close(resume) })
	defer resumeBuilder()
	defer failpoint.SetHook(func(name string) {
		if name == "builder/before-apply" {
			<-resume
		}
	})()
	f.keys = nil
	f.putRecords(record.Fields{}.Append(1, record.NewInt64(7)))
	f.executeCommand(f.newSplit(localNode))

	filter := record.Filter{{Field: 1, HasIn: true, In: []record.Value{record.NewInt64(7)}}}
	scope := &peerpb.Scope{Ranges: []*peerpb.Range{peerpb.NewRange(upperHalf)}, Filter: filter.Encode(), Strong: true}
	count, attemptCount := 0, 0
	require.Eventually(t, func() (isAnswered bool) {
		// The child may refuse until the builder resumes.
		attemptCount++
		if attemptCount == 10 {
			resumeBuilder()
		}
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		defer cancel()
		count, isAnswered = f.countPositions(ctx, &peerpb.QueryRequest{Scope: scope, Limit: 100, OrderField: new(uint32(1))})
		return isAnswered
	}, waitTimeout, time.Millisecond)
	require.Equal(t, upperRecordCount, count)
}

func TestChildOfASplitServesAtOnce(t *testing.T) {
	f := startSplitFixture(t)
	f.executeCommand(f.newSplit(localNode))
	require.True(t, f.service.data.Load().Replicas.Get(childID).GetIndexStatus().Serving)
}
