package coordinator

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/coordinator/request"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/test/testtier"
)

func TestFeedMarksAnUnreadPayload(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1)
		reader := changeReader{coordinator: f.Coordinator, request: &lagboundv1.ReadChangesRequest{}, limit: 1}
		reader.convertRecord = request.NewRecordMessage
		page := &peerpb.ScanChangesResponse{Changes: []*peerpb.LoggedChange{{Id: []byte("a")}}}
		require.NoError(t, reader.addPage(&request.ChangePosition{}, page))
		require.Equal(t, lagboundv1.UnreadPayload, reader.changes[0].Record.Payload)
	})
}

// writeAndSetConditions applies operations, and makes each conditional on its resulting version.
func (f *fixture) writeAndSetConditions(operations ...*lagboundv1.Operation) {
	for _, operation := range operations {
		result := f.writeBatch("", operation)[0]
		require.Nil(f.t, result.Error)
		operation.IfVersion = &result.Version
	}
}

func TestConditionalPutsOfManyShardsShareOneRead(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 24)
		var puts []*lagboundv1.Operation
		for _, id := range listIDs(0, 1000) {
			put := newPut(id, 1)
			put.Payload = `"` + strings.Repeat("x", 60_000) + `"`
			f.writeAndSetConditions(put)
			put.Payload = ""
			puts = append(puts, put)
		}
		f.mustWrite(puts...)
	})
}

func TestFailedReadEndsOnlyTheConditionalPutsOfItsShard(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		puts := []*lagboundv1.Operation{
			newPut(f.findIDs(1, 1)[0], 1), newPut(f.findIDs(2, 1)[0], 1), newPut(f.findIDs(3, 1)[0], 1, 1, 2, 3, 4),
		}
		f.writeAndSetConditions(puts...)
		puts[2].Embedding = nil
		f.change(func(data *fakeData) {
			data.refuse = func(_ transport.NodeID, shard *fakeShard) *apierror.Error {
				if shard.id == 1 {
					return apierror.New(apierror.Overloaded, "busy")
				}
				return nil
			}
		})
		require.Equal(t, []apierror.Code{apierror.Overloaded, 0, apierror.InvalidArgument}, listCodes(f.writeBatch("", puts...)))
	})
}

func TestConvertedConditionalPutCannotOmitAStoredEmbedding(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, put := newFixture(t, 1), newPut("a", 1, 1, 2, 3, 4)
		f.writeAndSetConditions(put)
		put.Embedding, put.Payload = nil, lagboundv1.UnreadPayload
		require.Equal(t, apierror.InvalidArgument, f.writeBatch("", put.KeepUnreadParts())[0].Error.GetCode())
		put.ClearEmbedding = true
		f.mustWrite(put.KeepUnreadParts())
	})
}

func TestValuesThatResembleMarksAreContent(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, put := newFixture(t, 1), newPut("a", 1)
		put.Payload = `"$lagbound:unread"`
		f.mustWrite(put)
		response, err := f.Read(t.Context(), &lagboundv1.ReadRequest{Ids: []string{"a"}})
		require.NoError(t, err)
		require.Equal(t, put.Payload, response.Records[0].Record.Payload)
		require.True(t, (&lagboundv1.Record{Embedding: lagboundv1.NewUnreadEmbedding()[:1]}).HasEmbedding())
	})
}

func TestSearchRefusesAnUnreadEmbedding(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		_, err := newFixture(t, 1).Search(t.Context(), &lagboundv1.SearchRequest{Embedding: lagboundv1.NewUnreadEmbedding()})
		require.ErrorContains(t, err, "read without with_embedding")
	})
}
