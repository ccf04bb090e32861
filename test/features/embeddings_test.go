package features_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
)

func (c *testCluster) requireInvalidHTTP(method, path, body, expectedMessage string) {
	c.t.Helper()
	status, response := c.sendHTTP(method, path, body)
	require.Equal(c.t, http.StatusBadRequest, status, "%s: %s", body, response)
	var failure struct{ Error struct{ Message string } }
	require.NoError(c.t, json.Unmarshal([]byte(response), &failure))
	require.Contains(c.t, failure.Error.Message, expectedMessage, body)
}

// requireEmbeddings compares the members embedding and embeddings of record a, through HTTP and both forms of gRPC.
func (c *testCluster) requireEmbeddings(expected string) {
	c.t.Helper()
	const id = "a"
	got, err := c.client.Get(c.t.Context(), &lagboundv1.GetRequest{Id: id})
	require.NoError(c.t, err)
	read, err := c.client.Read(c.t.Context(), &lagboundv1.ReadRequest{Ids: []string{id}, WithEmbedding: true})
	require.NoError(c.t, err)
	for _, text := range [][]byte{
		[]byte(c.requireHTTP("GET", "/v1/records/"+id, "")),
		jsonapi.AppendRecord(nil, got.Record), jsonapi.AppendRecord(nil, read.Records[0].Record),
	} {
		require.JSONEq(c.t, expected, selectEmbeddings(c.t, text), id)
	}
}

func selectEmbeddings(t *testing.T, recordText []byte) string {
	var members struct {
		Embedding  json.RawMessage `json:"embedding,omitempty"`
		Embeddings json.RawMessage `json:"embeddings,omitempty"`
	}
	require.NoError(t, json.Unmarshal(recordText, &members))
	text, err := json.Marshal(members)
	require.NoError(t, err)
	return string(text)
}

func (c *testCluster) requireFilterMatches(filter, expectedIDs string) {
	c.t.Helper()
	expected := strings.Fields(expectedIDs)
	for _, order := range []string{"", `, "order_by": {"field": "price"}`} {
		require.ElementsMatch(c.t, expected, strings.Fields(c.listMatches("/v1/query", `"filter": `+filter+order)), filter)
	}
	require.Contains(c.t, c.requireHTTP("POST", "/v1/count", `{"consistency": "strong", "filter": `+filter+`}`),
		fmt.Sprintf(`"count":%d`, len(expected)), filter)
}

func (c *testCluster) restartNodes() {
	c.Kill()
	require.NoError(c.t, c.StartNodes())
	require.NoError(c.t, c.WaitUntilReady(c.t.Context()))
}

// TestRecordsWithSomeEmbeddingsThroughRestart is acceptance case 26.
func TestRecordsWithSomeEmbeddingsThroughRestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3}, 2)
	c.requireHTTP("PUT", "/v1/records/d", `{"fields": {"price": 4}}`)
	c.requireHTTP("PUT", "/v1/embeddings/image", `{"dimensions": 8, "metric": "l2"}`)
	c.requireHTTP("PUT", "/v1/embeddings/text", `{"dimensions": 4}`)
	c.requireHTTP("PUT", "/v1/records/a", `{"embeddings": {"image": [1,0,0,0,0,0,0,0], "text": [0.1,1e-40,-0.0,3]}}`)
	c.requireHTTP("PUT", "/v1/records/b", `{"embeddings": {"image": [2,0,0,0,0,0,0,0]}}`)
	c.requireHTTP("PUT", "/v1/records/c", `{"embedding": [1,2,3,4], "embeddings": {"text": [1,0,0,0]}}`)
	requireSearches := func(imageOrder string) {
		for _, exact := range []string{`"exact": false, `, `"exact": true, `} {
			require.Equal(t, imageOrder, c.listMatches("/v1/search", exact+`"using": "image", "embedding": [0,0,0,0,0,0,0,0]`))
			require.Equal(t, "c a", c.listMatches("/v1/search", exact+`"using": "text", "embedding": [1,0,0,0]`))
			require.Equal(t, "c", c.listMatches("/v1/search", exact+`"using": "text", "like_id": "a"`))
			require.Equal(t, "c", c.listMatches("/v1/search", exact+`"using": "default", "embedding": [1,0,0,0]`))
		}
		c.requireInvalidHTTP("POST", "/v1/search", `{"using": "text", "like_id": "b"}`, `without an embedding "text"`)
		c.requireFilterMatches(`{"$embedding": {"name": "image", "exists": false}}`, "c d")
		c.requireFilterMatches(`{"$embedding": {"name": "default", "exists": true}}`, "c")
		c.requireFilterMatches(`{"$or": [{"$embedding": {"name": "text", "exists": true}}, {"price": 4}]}`, "a c d")
		require.Equal(t, "b", c.listMatches("/v1/search",
			`"using": "image", "like_id": "a", "filter": {"$embedding": {"name": "text", "exists": false}}`))
	}
	requireSearches("a b")
	c.requireHTTP("PATCH", "/v1/records/a", `{"embeddings": {"image": [3,0,0,0,0,0,0,0]}}`)
	c.restartNodes()
	requireSearches("b a")
	c.requireEmbeddings(`{"embeddings": {"image": [3,0,0,0,0,0,0,0], "text": [0.1,1e-40,-0.0,3]}}`)
	require.NotContains(t, c.requireHTTP("POST", "/v1/read", `{"ids": ["a", "c"]}`), "embedding")
	c.requireConsistent()
}

// TestWritesKeepTheEmbeddingsThatTheyOmit covers each way in which a shard stores the default embedding.
func TestWritesKeepTheEmbeddingsThatTheyOmit(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1}, 1)
	c.requireHTTP("PUT", "/v1/embeddings/x", `{"dimensions": 1}`)
	c.requireHTTP("PUT", "/v1/embeddings/y", `{"dimensions": 1, "element_type": "float16"}`)
	marker, err := json.Marshal(lagboundv1.NewUnreadEmbedding())
	require.NoError(t, err)
	const all = `{"embedding": [1,1,1,1], "embeddings": {"x": [1], "y": [1]}}`
	const onlyNamed = `{"embeddings": {"x": [1], "y": [1]}}`
	const newX = `{"embedding": [1,1,1,1], "embeddings": {"x": [2], "y": [1]}}`
	for _, elementType := range []string{"", "float32", "float16"} {
		if elementType != "" {
			c.requireHTTP("DELETE", "/v1/embeddings/default", "")
			c.requireHTTP("PUT", "/v1/embeddings/default", fmt.Sprintf(`{"dimensions": 4, "element_type": %q}`, elementType))
			c.requireEmbeddings(onlyNamed)
		}
		for _, write := range [][3]string{
			{"PUT", `{"embedding": [2,2,2,2]}`, `{"embedding": [2,2,2,2], "embeddings": {"x": [1], "y": [1]}}`},
			{"PUT", `{"embeddings": {"x": [2]}}`, newX},
			{"PUT", `{"embeddings": {"x": [2]}, "payload": ` + lagboundv1.UnreadPayload + `}`, newX},
			{"PUT", `{"embedding": null, "embeddings": {"x": [1]}}`, onlyNamed},
			{"PUT", `{"embedding": [1,1,1,1], "embeddings": {"x": null}}`, `{"embedding": [1,1,1,1], "embeddings": {"y": [1]}}`},
			{"PUT", `{"clear_embedding": true}`, onlyNamed},
			{"PUT", fmt.Sprintf(`{"embedding": %s}`, marker), all},
			{"PUT", fmt.Sprintf(`{"embeddings": {"y": %s}}`, marker), all},
			{"PUT", `{}`, ""},
			{"PUT", `{"embedding": null}`, ""},
			{"PUT", `{"embeddings": {"x": null}}`, ""},
			{"PUT", `{"payload": ` + lagboundv1.UnreadPayload + `}`, ""},
			{"PATCH", `{"embeddings": {"x": [2]}}`, newX},
			{"PATCH", `{"embeddings": {"x": null, "y": null}}`, `{"embedding": [1,1,1,1]}`},
			{"PATCH", `{"embedding": null}`, onlyNamed},
			{"PATCH", `{"fields": {"price": 1}, "replace_fields": true}`, all},
		} {
			method, body, expected := write[0], write[1], write[2]
			c.requireHTTP("PUT", "/v1/records/a", `{"fields": {"seller": "s"}, "payload": 1, `+all[1:])
			if expected == "" {
				c.requireInvalidHTTP(method, "/v1/records/a", body, "would erase the stored one")
				c.requireEmbeddings(all)
				continue
			}
			c.requireHTTP(method, "/v1/records/a", body)
			c.requireEmbeddings(expected)
			if stored := c.requireHTTP("GET", "/v1/records/a", ""); method == "PUT" {
				require.NotContains(t, stored, "seller", body)
				require.Equal(t, strings.Contains(body, "payload"), strings.Contains(stored, "payload"), body)
			}
		}
	}
	c.requireHTTP("DELETE", "/v1/records/a", "")
	c.requireHTTP("PUT", "/v1/records/a", `{}`)
	c.requireEmbeddings(`{}`)
	c.requireConsistent()
}

func TestEmbeddingDeclarationsAndTheirErrors(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1}, 2)
	for i := range 7 {
		c.requireHTTP("PUT", fmt.Sprint("/v1/embeddings/e", i), `{"dimensions": 2}`)
	}
	c.requireHTTP("PUT", "/v1/embeddings/e0", `{"dimensions": 2, "metric": "cosine", "element_type": "float32"}`)
	c.requireHTTP("PUT", "/v1/embeddings/default", `{"dimensions": 4}`)
	c.requireHTTP("PUT", "/v1/records/a", `{"embeddings": {"e0": [1,2], "e1": [3,4]}}`)
	versionText := c.requireHTTP("POST", "/v1/read", `{"ids": ["a"]}`)
	c.requireInvalidHTTP("PUT", "/v1/embeddings/ninth", `{"dimensions": 2}`, "the limit of 8 embeddings")
	c.requireHTTP("DELETE", "/v1/embeddings/e1", "")
	c.requireHTTP("DELETE", "/v1/embeddings/e1", "")
	for _, request := range [][4]string{
		{"PUT", "/v1/embeddings/e0", `{"dimensions": 3}`, "exists already with 2 float32 dimensions"},
		{"PUT", "/v1/embeddings/e0", `{"dimensions": 2, "element_type": "float16"}`, "exists already"},
		{"PUT", "/v1/embeddings/e0", `{"dimensions": 2, "metric": "l2"}`, "exists already"},
		{"PUT", "/v1/embeddings/f", `{}`, "dimensions is 0"},
		{"PUT", "/v1/embeddings/f", `{"dimensions": 2, "element_type": "int8"}`, "expected float32 or float16"},
		{"PUT", "/v1/embeddings/$f", `{"dimensions": 2}`, "is invalid"},
		{"DELETE", "/v1/embeddings/f", "", "names no embedding"},
		{"PATCH", "/v1/records/a", `{"embeddings": {"e1": [1,2]}}`, `the dropped embedding "e1"`},
		{"PATCH", "/v1/records/a", `{"embeddings": {"f": null}}`, `the undeclared embedding "f"`},
		{"PATCH", "/v1/records/a", `{"embeddings": {"default": [1,2,3,4]}}`, "under the key embedding"},
		{"PATCH", "/v1/records/a", `{"embeddings": {"e0": [1]}}`, "embeddings.e0 has 1 dimensions, expected 2"},
		{"PATCH", "/v1/records/a", `{"embeddings": {"e0": []}}`, "empty array"},
		{"PATCH", "/v1/records/a", `{"embeddings": null}`, "embeddings is null"},
		{"POST", "/v1/search", `{"using": "e1", "embedding": [1,2]}`, `the dropped embedding "e1"`},
		{"POST", "/v1/count", `{"filter": {"$embedding": {"name": "e1", "exists": true}}}`, `the dropped embedding "e1"`},
		{"POST", "/v1/count", `{"filter": {"$embedding": {"name": "e0"}}}`, "lacks name or exists"},
	} {
		c.requireInvalidHTTP(request[0], request[1], request[2], request[3])
	}
	// More embeddings succeed each other than a record has room for.
	for i := range 20 {
		c.requireHTTP("PUT", "/v1/embeddings/e1", `{"dimensions": 1}`)
		c.requireEmbeddings(`{"embeddings": {"e0": [1,2]}}`)
		c.requireHTTP("PATCH", "/v1/records/b", fmt.Sprintf(`{"upsert": true, "embeddings": {"e1": [%d]}}`, i+1))
		c.requireFilterMatches(`{"$embedding": {"name": "e1", "exists": true}}`, "b")
		c.requireHTTP("DELETE", "/v1/embeddings/e1", "")
	}
	require.Equal(t, versionText, c.requireHTTP("POST", "/v1/read", `{"ids": ["a"]}`))
	c.requireConsistent()
}

func TestFloat16IsRoundedAtTheWrite(t *testing.T) {
	t.Parallel()
	c := startNodes(t, localcluster.Config{NodeCount: 1})
	c.requireSuccess("init --replicas 1 --dimensions 4 --element-type float16")
	require.Equal(t, "float16", c.getStatus().Schema.ElementType)
	c.requireHTTP("PUT", "/v1/embeddings/x", `{"dimensions": 1, "metric": "l2", "element_type": "float16"}`)
	c.requireHTTP("PUT", "/v1/records/a", `{"embedding": [2049, 2051, 65519, 0.1], "embeddings": {"x": [1e-9]}}`)
	c.requireEmbeddings(`{"embedding": [2048, 2052, 65504, 0.099975586], "embeddings": {"x": [0]}}`)
	c.requireInvalidHTTP("PUT", "/v1/records/a", `{"embedding": [1, -65520, 1, 1]}`,
		"embedding[1] is -65520, which rounds to infinity")
	c.requireInvalidHTTP("PUT", "/v1/records/a", `{"embedding": [2.9802322e-8, 0, 0, 0]}`, "rounds to a zero vector")
	c.requireHTTP("PUT", "/v1/records/b", `{"embedding": [2.9802326e-8, 0, 0, 0]}`)
	require.Equal(t, "b a", c.listMatches("/v1/search", `"embedding": [1e-9, 0, 0, 0]`))
	require.Contains(t, c.requireHTTP("POST", "/v1/search", `{"using": "x", "embedding": [100001]}`), `"distance":100001`)
	c.requireConsistent()
}

func TestChangeFeedCoversNamedEmbeddings(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1}, 1)
	c.requireHTTP("PUT", "/v1/embeddings/x", `{"dimensions": 1, "element_type": "float16"}`)
	var page struct {
		Cursor  string
		Changes []struct {
			Record            json.RawMessage
			EmbeddingChanged  bool     `json:"embedding_changed"`
			ChangedEmbeddings []string `json:"changed_embeddings"`
		}
	}
	require.NoError(t, json.Unmarshal([]byte(c.requireHTTP("POST", "/v1/changes", `{}`)), &page))
	for _, write := range [][3]string{
		{`"embedding": [1,1,1,1], "embeddings": {"x": [1]}`, "default x", `{"embedding": [1,1,1,1], "embeddings": {"x": [1]}}`},
		{`"fields": {"price": 1}`, "", `{}`},
		// A consumer of release 0.5.0 would take an absent default embedding for a removed one.
		{`"embeddings": {"x": [2]}`, "x", `{"embedding": [1,1,1,1], "embeddings": {"x": [2]}}`},
		{`"embedding": null`, "default", `{}`},
		{`"embeddings": {"x": null}`, "x", `{"embeddings": {"x": null}}`},
	} {
		c.requireHTTP("PATCH", "/v1/records/a", `{"upsert": true, `+write[0]+`}`)
		for _, withEmbedding := range []bool{false, true} {
			body, cursor := fmt.Sprintf(`{"cursor": %q, "with_embedding": %t}`, page.Cursor, withEmbedding), page.Cursor
			page.Changes = nil
			require.NoError(t, json.Unmarshal([]byte(c.requireHTTP("POST", "/v1/changes", body)), &page))
			require.Len(t, page.Changes, 1)
			change, expected := page.Changes[0], write[2]
			if !withEmbedding {
				page.Cursor, expected = cursor, `{}`
			}
			require.Equal(t, write[1] != "", change.EmbeddingChanged)
			require.Equal(t, write[1], strings.Join(change.ChangedEmbeddings, " "))
			require.JSONEq(t, expected, selectEmbeddings(t, change.Record))
		}
	}
}
