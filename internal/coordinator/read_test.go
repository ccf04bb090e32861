package coordinator

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/coordinator/request"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

func (f *fixture) countListings() uint64 {
	f.t.Helper()
	response, err := f.Count(f.t.Context(), &lagboundv1.CountRequest{})
	require.NoError(f.t, err)
	return response.Count
}

func TestGetReturnsWhatWasPut(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 5)
		fields := map[string]*lagboundv1.Value{"price": newInt64(-5), "seller": {Kind: &lagboundv1.Value_Keyword{Keyword: "é"}}}
		put, err := f.Put(t.Context(), &lagboundv1.PutRequest{
			Id: "..", Fields: fields, Embedding: []float32{1, 2, 3, 0.1}, Payload: `{"a": 1}`,
		})
		require.NoError(t, err)
		response, err := f.Get(t.Context(), &lagboundv1.GetRequest{Id: ".."})
		require.NoError(t, err)
		expected := &lagboundv1.Record{
			Id: "..", Version: put.Version, Fields: fields, Embedding: []float32{1, 2, 3, 0.1}, Payload: `{"a": 1}`,
		}
		require.Equal(t, expected.String(), response.Record.String())

		deleted, err := f.Delete(t.Context(), &lagboundv1.DeleteRequest{Id: ".."})
		require.NoError(t, err)
		require.True(t, deleted.Found)
		_, err = f.Get(t.Context(), &lagboundv1.GetRequest{Id: ".."})
		requireCode(t, apierror.NotFound, err)
	})
}

func (f *fixture) putLargeRecords(ids []string) {
	for _, id := range ids {
		put := newPut(id, 1)
		put.Payload = strconv.Quote(strings.Repeat("x", 60<<10))
		f.mustWrite(put)
	}
}

func TestReadReturnsLargeRecordsInOrderWithinBudget(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 5)
		ids := listIDs(0, 60)
		f.putLargeRecords(ids)
		message := &lagboundv1.ReadRequest{Ids: append([]string{"absent", "m7"}, ids...)}
		response, err := f.Read(t.Context(), message)
		require.NoError(t, err)
		require.Nil(t, response.Records[0].Record)
		for i, id := range message.Ids[1:] {
			require.Equal(t, id, response.Records[i+1].Record.GetId())
		}

		require.NoError(t, f.budget.TryReserve(30<<20))
		_, err = f.Read(t.Context(), message)
		requireCode(t, apierror.Overloaded, err)
		f.budget.Release(30 << 20)

		f.budget = memory.NewBudget("requests", 4<<20)
		_, err = f.Read(t.Context(), message)
		require.True(t, requireCode(t, apierror.InvalidArgument, err).TooLarge)
		waitUntilReleased(t, f.budget)
	})
}

func TestLargeReadIsRefusedEarlyWithoutRoomForItsResponse(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		ids := listIDs(0, 40)
		f.putLargeRecords(ids)
		// The free memory holds the read, but the servers would refuse its response.
		f.budget = memory.NewBudget("requests", 64<<20)
		require.NoError(t, f.budget.TryReserve(44<<20))
		_, err := f.Read(t.Context(), &lagboundv1.ReadRequest{Ids: ids})
		requireCode(t, apierror.Overloaded, err)
		_, err = f.Read(t.Context(), &lagboundv1.ReadRequest{Ids: ids[:3]})
		require.NoError(t, err, "a small response has a higher ceiling")

		f.budget.Release(4 << 20)
		_, err = f.Read(t.Context(), &lagboundv1.ReadRequest{Ids: ids})
		require.NoError(t, err)
	})
}

func TestReadOfSeveralRoundsDoesNotStartWithoutRoom(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		f.budget = memory.NewBudget("requests", 16<<20)
		// A round of 2 MiB fits the budget, but not the ceiling of 11 MiB on large responses.
		reads := f.budget.GetShare(memory.Reads)
		require.NoError(t, reads.TryReserve(10<<20))
		message := &lagboundv1.ReadRequest{Ids: listIDs(0, 1000)}
		_, err := f.Read(t.Context(), message)
		requireCode(t, apierror.Overloaded, err)
		require.Empty(t, takeCalls[*peerpb.ReadRequest](f))
		_, err = f.Read(t.Context(), &lagboundv1.ReadRequest{Ids: listIDs(0, 400)})
		require.NoError(t, err, "a read of one round has no ceiling")

		reads.Release(10 << 20)
		require.NoError(t, f.budget.GetShare(memory.Writes).TryReserve(10<<20))
		_, err = f.Read(t.Context(), message)
		require.NoError(t, err, "writes do not prevent its start")
	})
}

func TestReadsGoAroundFailedReplicas(t *testing.T) {
	faults := map[string]func(*fixture){
		"paused local node": func(f *fixture) { f.change(func(data *fakeData) { data.paused[1] = true }) },
		"paused peers":      func(f *fixture) { f.change(func(data *fakeData) { data.paused[3], data.paused[4] = true, true }) },
		"killed peers":      func(f *fixture) { f.transports[3].Close(); f.transports[4].Close() },
		"unannounced split": func(f *fixture) { f.change(func(data *fakeData) { data.splitShard(0); data.splitShard(2) }) },
		"unannounced move": func(f *fixture) {
			f.change(func(data *fakeData) { data.shards[0].members = []transport.NodeID{2, 3, 4} })
		},
		"refused ranges": func(f *fixture) {
			f.change(func(data *fakeData) {
				data.refuse = func(node transport.NodeID, shard *fakeShard) *apierror.Error {
					if node != shard.members[1] {
						return apierror.New(apierror.Unavailable, "recovering")
					}
					return nil
				}
			})
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, 6)
				f.loadListings(300)
				injectFault(f)
				require.EqualValues(t, 300, f.countListings())
				require.Equal(t, listIDs(0, 10), f.searchOrigin(&lagboundv1.SearchRequest{}))
				response, err := f.Read(t.Context(), &lagboundv1.ReadRequest{Ids: listIDs(0, 300)})
				require.NoError(t, err)
				for i, id := range listIDs(0, 300) {
					require.Equal(t, id, response.Records[i].Record.GetId())
				}
			})
		})
	}
}

func TestPausedReplicaIsAvoidedAfterHedge(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		f.loadListings(10)
		f.change(func(data *fakeData) { data.paused[1] = true })
		for range 5 {
			require.EqualValues(t, 10, f.countListings())
		}
		require.Less(t, len(takeCalls[*peerpb.CountRequest](f)[1]), 5)
	})
}

func TestAllowPartialListsMissingShards(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 6)
		f.retryTimeout = 100 * time.Millisecond
		f.loadListings(300)
		var expectedCount uint64
		f.change(func(data *fakeData) {
			data.paused[2], data.paused[3], data.paused[4] = true, true, true
			expectedCount = 300 - data.countRows(data.shards[1].keyRange)
		})
		_, err := f.Count(t.Context(), &lagboundv1.CountRequest{})
		require.Contains(t, requireCode(t, apierror.Unavailable, err).Message, "shard 2")

		count, err := f.Count(t.Context(), &lagboundv1.CountRequest{AllowPartial: true})
		require.NoError(t, err)
		require.Equal(t, []uint64{2}, count.MissingShards)
		require.Equal(t, expectedCount, count.Count)

		page, err := f.Query(t.Context(), &lagboundv1.QueryRequest{AllowPartial: true, Limit: new(uint32(1000))})
		require.NoError(t, err)
		require.Equal(t, []uint64{2}, page.MissingShards)
		require.Len(t, page.Records, int(expectedCount))
	})
}

// The index answers, and the base store then refuses.
func TestAllowPartialCoversValidationReads(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		f.loadListings(100)
		f.change(func(data *fakeData) {
			data.afterCall = func(fakeCall) error {
				data.refuse = refuseAll(apierror.Unavailable)
				return nil
			}
		})
		response, err := f.Search(t.Context(), &lagboundv1.SearchRequest{Embedding: origin, AllowPartial: true})
		require.NoError(t, err)
		require.Empty(t, response.Records)
		require.Equal(t, []uint64{1, 2, 3}, response.MissingShards)
	})
}

func TestAllowPartialDoesNotHideOverload(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		f.change(func(data *fakeData) { data.refuse = refuseAll(apierror.Overloaded) })
		_, err := f.Count(t.Context(), &lagboundv1.CountRequest{AllowPartial: true})
		requireCode(t, apierror.Overloaded, err)
	})
}

func TestHeldRecordIsChargedForItsFieldMessages(t *testing.T) {
	t.Parallel()
	var fields record.Fields
	for id := range record.FieldID(record.MaxFieldCount) {
		fields = fields.Append(id, record.Value{Type: record.Int64, Int64: 1})
	}
	holder := &session{memory: reservation{budget: memory.NewBudget("requests", 32<<20)}}
	defer holder.memory.release()
	_, err := holder.holdRecord(t.Context(), record.Record{Fields: fields}, &peerpb.StoredRecord{})
	require.NoError(t, err)
	// A field takes over 100 bytes as a message and a map entry.
	require.Greater(t, holder.memory.usedBytes, int64(100*record.MaxFieldCount))
}

func TestEncodedRecordIsChargedForItsFieldNames(t *testing.T) {
	t.Parallel()
	schema, base := &record.Schema{}, record.Record{}
	for id := range record.FieldID(record.MaxFieldCount) {
		schema.Fields = append(schema.Fields, record.Field{ID: id, Name: fmt.Sprintf("f%063d", id), Type: record.Int64})
		base.Fields = base.Fields.Append(id, record.Value{Type: record.Int64, Int64: 1})
	}
	holder := &session{schema: schema, memory: reservation{budget: memory.NewBudget("requests", 32<<20)}}
	defer holder.memory.release()
	_, err := holder.holdRecord(request.WithEncodedRecords(t.Context()), base, &peerpb.StoredRecord{Record: base.Append(nil)})
	require.NoError(t, err)
	message, err := request.NewEncodedRecord(schema, base, nil)
	require.NoError(t, err)
	require.GreaterOrEqual(t, holder.memory.usedBytes, int64(proto.Size(message)))
}

func TestFieldMessagesDoNotMakeAResponseTooLarge(t *testing.T) {
	t.Parallel()
	base := record.Record{Payload: make([]byte, 5000)}
	for id := range record.FieldID(record.MaxFieldCount) {
		base.Fields = base.Fields.Append(id, record.Value{Type: record.Int64, Int64: 1})
	}
	// The context has no spill.File, which is equivalent to a full disk.
	holder := &session{memory: reservation{budget: memory.NewBudget("requests", 14<<20)}}
	defer holder.memory.release()
	stored, records := &peerpb.StoredRecord{Record: base.Append(nil)}, make([]heldRecord, record.MaxBatchSize)
	for i := range records {
		var err error
		records[i], err = holder.holdRecord(t.Context(), base, stored)
		require.NoError(t, err)
	}
	require.GreaterOrEqual(t, holder.memory.budget.Used(), holder.memory.getLimit())
	for _, held := range records {
		holder.releaseRecord(held)
	}
	require.Zero(t, holder.memory.usedBytes)
	require.Zero(t, holder.memory.exemptBytes)
}
