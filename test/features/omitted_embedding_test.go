package features_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

func (c *testCluster) newStub() lagboundv1.LagboundClient {
	connection, err := grpc.NewClient(c.GetEndpoints()[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, connection.Close()) })
	return lagboundv1.NewLagboundClient(connection)
}

func TestConditionalPutCannotOmitAStoredEmbedding(t *testing.T) {
	t.Parallel()
	const put = lagboundv1.OperationKind_OPERATION_KIND_PUT
	c, embedding := startCluster(t, localcluster.Config{NodeCount: 1}, 2), []float32{1, 2, 3, 4}
	versions := c.write([]*lagboundv1.Operation{
		{Op: put, Id: "m0", Embedding: embedding}, {Op: put, Id: "m1"},
		{Op: put, Id: "m2", Embedding: embedding}, {Op: put, Id: "m3", Embedding: embedding},
	})
	for _, format := range []string{`{"if_version": %d}`, `{"if_version": %d, "embedding": null}`} {
		status, body := c.sendHTTP("PUT", "/v1/records/m0", fmt.Sprintf(format, versions[0]))
		require.Equal(t, http.StatusBadRequest, status, body)
		require.Contains(t, body, "would erase")
	}
	request := &lagboundv1.WriteRequest{IdempotencyKey: "key", Operations: []*lagboundv1.Operation{
		{Op: put, Id: "m0", IfVersion: &versions[0]},
		{Op: put, Id: "m0"},
		{Op: put, Id: "m1", IfVersion: &versions[1]},
		{Op: put, Id: "m1", Embedding: embedding},
		{Op: put, Id: "m2", IfVersion: new(versions[2] + 100)},
		{Op: put, Id: "m3", IfVersion: &versions[3], ClearEmbedding: true},
	}}
	stub := c.newStub()
	for range 2 {
		response, err := stub.Write(t.Context(), request)
		require.NoError(t, err)
		for i, expected := range []lagboundv1.ErrorCode{
			client.InvalidArgument, client.InvalidArgument, 0, 0, client.VersionConflict, 0,
		} {
			require.Equal(t, expected, response.Results[i].GetError().GetCode(), "operation %d", i)
		}
	}
	records := c.readListings(4)
	require.Equal(t, embedding, records[0].Embedding)
	require.Empty(t, records[3].Embedding)
}

func TestPlainPutKeepsThePayloadThatTheFeedOmitted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1}, 1)
	stub := c.newStub()
	start, err := stub.ReadChanges(t.Context(), &lagboundv1.ReadChangesRequest{})
	require.NoError(t, err)
	c.requireSuccess(`put a -f price=1 --payload {"n":1}`)

	page, err := stub.ReadChanges(t.Context(), &lagboundv1.ReadChangesRequest{Cursor: start.Cursor})
	require.NoError(t, err)
	_, err = stub.Put(t.Context(), &lagboundv1.PutRequest{Id: "a", Payload: page.Changes[0].Record.Payload})
	require.NoError(t, err)
	require.Contains(t, c.requireSuccess("get a --json"), `"fields":{},"payload":{"n":1}`)

	var decoded struct {
		Changes []struct{ Record map[string]any }
	}
	_, body := c.sendHTTP("POST", "/v1/changes", fmt.Sprintf(`{"cursor": %q}`, start.Cursor))
	require.NoError(t, json.Unmarshal([]byte(body), &decoded))
	encoded, err := json.Marshal(map[string]any{"payload": decoded.Changes[0].Record["payload"]})
	require.NoError(t, err)
	for _, method := range []string{"PUT", "PATCH"} {
		status, body := c.sendHTTP(method, "/v1/records/a", string(encoded))
		require.Equal(t, http.StatusOK, status, body)
		require.Contains(t, c.requireSuccess("get a --json"), `"payload":{"n":1}`)
	}
}

func TestPlainPutErasesAnEmbeddingOnlyWithClearEmbedding(t *testing.T) {
	t.Parallel()
	c, embedding := startCluster(t, localcluster.Config{NodeCount: 1}, 1), []float32{1, 2, 3, 4}
	stub, path := c.newStub(), filepath.Join(t.TempDir(), "rows.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(`{"id": "m0", "price": 2}`+"\n"), 0o600))
	requireOutcome := func(clears bool, err error) {
		if clears {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "clear_embedding")
		}
	}
	putByCommand := func(commandLine, flag string) func(bool) {
		return func(clears bool) {
			if clears {
				c.requireSuccess(commandLine + " " + flag)
			} else {
				c.requireFailure(commandLine, "clear_embedding")
			}
		}
	}
	putByClient := func(payload string) func(bool) {
		return func(clears bool) {
			_, err := c.client.Put(t.Context(), &lagboundv1.PutRequest{Id: "m0", Payload: payload, ClearEmbedding: clears})
			requireOutcome(clears, err)
		}
	}
	for name, sendPut := range map[string]func(clears bool){
		"put command":    putByCommand("put m0 -f price=2", "--clear-embedding"),
		"import":         putByCommand("import --mode replace --checkpoint "+path+".checkpoint "+path, "--clear-embeddings"),
		"Go client":      putByClient(""),
		"unread payload": putByClient(lagboundv1.UnreadPayload),
		"gRPC": func(clears bool) {
			_, err := stub.Put(t.Context(), &lagboundv1.PutRequest{Id: "m0", ClearEmbedding: clears})
			requireOutcome(clears, err)
		},
		"HTTP": func(clears bool) {
			status, body := c.sendHTTP("PUT", "/v1/records/m0", fmt.Sprintf(`{"embedding": null, "clear_embedding": %t}`, clears))
			require.Equal(t, map[bool]int{false: http.StatusBadRequest, true: http.StatusOK}[clears], status, body)
		},
	} {
		c.write([]*lagboundv1.Operation{{Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: "m0", Embedding: embedding}})
		sendPut(false)
		require.Equal(t, embedding, c.readListings(1)[0].Embedding, name)
		sendPut(true)
		require.Empty(t, c.readListings(1)[0].Embedding, name)
	}
}
