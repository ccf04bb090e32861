package dataservice

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

func newAttachingScope(attachment *peerpb.Attachment) *peerpb.Scope {
	return &peerpb.Scope{
		Ranges: []*peerpb.Range{peerpb.NewRange(upperHalf)}, Filter: record.Filter{}.Encode(), Attachment: attachment,
	}
}

// searchUntilAttached repeats a search whose barrier takes longer than attachmentTimeout.
func (f *splitFixture) searchUntilAttached(attachment *peerpb.Attachment) (response *peerpb.SearchResponse) {
	request := &peerpb.SearchRequest{Scope: newAttachingScope(attachment), Embedding: encodeEmbedding(1, 0), Limit: 8, Exact: true}
	require.Eventually(f.t, func() bool {
		response, _ = f.service.Search(f.t.Context(), request)
		return len(response.GetRecords()) > 0
	}, waitTimeout, time.Millisecond)
	return response
}

func TestAttachedRecordsEqualThoseOfARead(t *testing.T) {
	f := startSplitFixture(t)
	response := f.searchUntilAttached(&peerpb.Attachment{FirstIndex: 2, Count: 3, MaxBytes: 1 << 20})
	read, err := f.service.Read(t.Context(), &peerpb.ReadRequest{
		Keys: response.Keys[2*record.KeySize : 5*record.KeySize], DistanceFrom: encodeEmbedding(1, 0),
	})
	require.NoError(t, err)
	require.Positive(t, read.Records[0].PreciseDistance)
	require.True(t, proto.Equal(read, &peerpb.ReadResponse{Records: response.Records}))

	require.Len(t, f.searchUntilAttached(&peerpb.Attachment{FirstIndex: 6, Count: 100, MaxBytes: 1 << 20}).Records, 2)
	oneRecordBytes := uint32(len(read.Records[0].Record) + storedRecordBytes)
	require.Len(t, f.searchUntilAttached(&peerpb.Attachment{FirstIndex: 2, Count: 3, MaxBytes: oneRecordBytes}).Records, 1)

	query := &peerpb.QueryRequest{Scope: newAttachingScope(&peerpb.Attachment{Count: 3, MaxBytes: 1}), Limit: 8}
	oversized, err := f.service.Query(t.Context(), query)
	require.NoError(t, err)
	require.Empty(t, oversized.Records)
}

func TestScanReturnsOnlyCandidatesWhileItsBarrierWaits(t *testing.T) {
	f := startSplitFixture(t)
	paused, resumed := make(chan struct{}), make(chan struct{})
	pauseOnce := sync.OnceFunc(func() {
		close(paused)
		<-resumed
	})
	defer failpoint.SetHook(func(name string) {
		if name == "apply/before-commit" {
			pauseOnce()
		}
	})()
	var writer sync.WaitGroup
	defer writer.Wait()
	defer close(resumed)
	f.keys = nil
	writer.Go(func() { f.putRecords(record.Fields{}.Append(1, record.NewInt64(7))) })
	<-paused

	scope := newAttachingScope(&peerpb.Attachment{Count: 3, MaxBytes: 1 << 20})
	response, err := f.service.Search(t.Context(), &peerpb.SearchRequest{Scope: scope, Embedding: encodeEmbedding(1, 0), Limit: 8})
	require.NoError(t, err)
	require.NotEmpty(t, response.Keys)
	require.Empty(t, response.Refusals)
	require.Empty(t, response.Records, "the store lacks a committed write")
}

func TestOnlyABusyNodeThatReadsFromDiskAttachesFewerRecords(t *testing.T) {
	for _, test := range []struct {
		processorUse  float32
		missScore     int32
		expectedCount int
	}{{1, 0, 4}, {0.4, maxMissScore, 4}, {0.75, maxMissScore, 2}, {1.1, maxMissScore, 0}} {
		service := &Service{config: Config{GetProcessorUse: func() float32 { return test.processorUse }}}
		service.cacheMisses.score.Store(test.missScore)
		require.Equal(t, test.expectedCount, service.limitAttachedCount(4), "%+v", test)
	}
}
