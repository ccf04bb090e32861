package features_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

func TestGoClientKeepsUnreadPartsOnWriteBack(t *testing.T) {
	t.Parallel()
	const create = `put a -f seller=ann -f price=1 --payload {"n":1} --embedding 1,2,3,4`
	const strong = lagboundv1.Consistency_CONSISTENCY_STRONG
	c, ctx, embedding := startCluster(t, localcluster.Config{NodeCount: 1}, 1), t.Context(), []float32{1, 2, 3, 4}
	start, err := c.client.ReadChanges(ctx, &lagboundv1.ReadChangesRequest{})
	require.NoError(t, err)
	c.requireSuccess(create)
	c.requireSuccess("patch a -f price=2")

	read, err := c.client.Read(ctx, &lagboundv1.ReadRequest{Ids: []string{"a", "absent"}})
	require.NoError(t, err)
	queried, err := c.client.Query(ctx, &lagboundv1.QueryRequest{Consistency: strong})
	require.NoError(t, err)
	found, err := c.client.Search(ctx, &lagboundv1.SearchRequest{Embedding: embedding, Consistency: strong})
	require.NoError(t, err)
	bare, err := c.client.ReadChanges(ctx, &lagboundv1.ReadChangesRequest{Cursor: start.Cursor})
	require.NoError(t, err)
	full, err := c.client.ReadChanges(ctx,
		&lagboundv1.ReadChangesRequest{Cursor: start.Cursor, WithEmbedding: true, WithPayload: true})
	require.NoError(t, err)

	requireStored := func(expected, source string) {
		t.Helper()
		require.Contains(t, c.requireSuccess("get a --json"), `"fields":`+expected+"}\n", source)
	}
	for source, record := range map[string]*lagboundv1.Record{
		"read": read.Records[0].Record, "query": queried.Records[0], "search": found.Records[0],
		"change": bare.Changes[0].Record, "superseded change": full.Changes[0].Record, "field edit": full.Changes[1].Record,
	} {
		const expected = `{"price":3},"embedding":[1,2,3,4],"payload":{"n":1}`
		c.requireSuccess(create)
		record.Fields = client.Fields{"price": client.Int64(3)}
		response, err := c.client.Put(ctx,
			&lagboundv1.PutRequest{Id: "a", Fields: record.Fields, Embedding: record.Embedding, Payload: record.Payload})
		require.NoError(t, err)
		requireStored(expected, source)
		record.Version = response.Version
		updated, err := c.client.Update(ctx, record)
		require.NoError(t, err)
		requireStored(expected, source)

		record.Version = updated.Version
		encoded, err := proto.Marshal(proto.CloneOf(record))
		require.NoError(t, err)
		var decoded lagboundv1.Record
		require.NoError(t, proto.Unmarshal(encoded, &decoded))
		_, err = c.client.Update(ctx, &decoded)
		require.NoError(t, err)
		requireStored(expected, "a serialized clone from "+source)

		encoded, err = json.Marshal(&lagboundv1.Record{Embedding: decoded.Embedding, Payload: decoded.Payload})
		require.NoError(t, err)
		request := &lagboundv1.PutRequest{Id: "a", Fields: record.Fields}
		require.NoError(t, json.Unmarshal(encoded, request))
		_, err = c.client.Put(ctx, request)
		require.NoError(t, err)
		requireStored(expected, "a put of a serialized clone from "+source)
	}

	unread := bare.Changes[0].Record
	for expected, request := range map[string]*lagboundv1.PutRequest{
		`{},"embedding":[1,2,3,4]`: {Id: "a", Embedding: unread.Embedding},
		`{},"payload":{"n":1}`:     {Id: "a", Payload: unread.Payload, ClearEmbedding: true},
		`{}`:                       {Id: "a", Embedding: []float32{}, ClearEmbedding: true},
	} {
		c.requireSuccess(create)
		_, err := c.client.Put(ctx, request)
		require.NoError(t, err)
		requireStored(expected, "a put that omits a part")
	}
}
