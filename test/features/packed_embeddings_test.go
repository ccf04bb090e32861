package features_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

func TestPackedEmbeddingsEqualTheirArrays(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1}, 1)
	c.requireHTTP("PUT", "/v1/embeddings/image", `{"dimensions": 2, "element_type": "float16"}`)
	const (
		float16Default = `{"float16": "ADwAwAA4/3s="}` // [1, -2, 0.5, 65504]
		float32Image   = `{"float32": "zczMPQAAgD8="}` // [0.1, 1]
		float16Image   = "\x00\x3c\x00\xc0"            // [1, -2]
	)
	c.requireHTTP("PUT", "/v1/records/a",
		fmt.Sprintf(`{"embedding": %s, "embeddings": {"image": %s}}`, float16Default, float32Image))
	c.requireEmbeddings(`{"embedding": [1,-2,0.5,65504], "embeddings": {"image": [0.099975586,1]}}`)
	require.Equal(t, "a", c.listMatches("/v1/search", `"embedding": `+float16Default))

	for embedding, message := range map[string]string{
		`{}`:                          "embedding is an empty object",
		`{"float64": "AA=="}`:         "embedding.float64 is an unknown key, expected one of: float32, float16",
		`{"float16": [1]}`:            "embedding.float16 is an array, expected a string",
		`{"float16": ""}`:             "embedding.float16 has 0 bytes",
		`{"float16": "ADw"}`:          "embedding.float16 is not base64 with padding",
		`{"float32": "ADw="}`:         "embedding.float32 has 2 bytes, expected 4 for each of 1 to 4096 dimensions",
		`{"float32": "ADwAwAA4/3s="}`: "embedding has 2 dimensions, expected 4",
		`{"float16": "ADwAfgA4/3s="}`: "embedding[1] is NaN",
		`{"float16": "ADwAwAA4/3s=", "float32": "ADwAwAA4/3s="}`: "embedding.float32 is a second element type",
	} {
		c.requireInvalidHTTP("PUT", "/v1/records/a", `{"embedding": `+embedding+`}`, message)
	}

	newPatch := func(id, name, encoded string) *lagboundv1.Operation {
		return &lagboundv1.Operation{
			Op: lagboundv1.OperationKind_OPERATION_KIND_PATCH, Id: id, Upsert: true,
			Float16Embeddings: map[string][]byte{name: []byte(encoded)},
		}
	}
	twoForms := newPatch("b", "default", float16Image+float16Image)
	twoForms.Embedding = []float32{1, 2, 3, 4}
	response, err := c.client.Write(t.Context(), &lagboundv1.WriteRequest{Operations: []*lagboundv1.Operation{
		twoForms, newPatch("c", "image", "\x00"), newPatch("d", "image", ""), newPatch("e", "text", float16Image),
		newPatch("a", "image", float16Image), newPatch("a", "default", float16Image+float16Image),
	}})
	require.NoError(t, err)
	for i, message := range []string{
		"expected one form", "image has 1 bytes", "image has 0 bytes", `undeclared embedding "text"`,
	} {
		require.Contains(t, response.Results[i].GetError().GetMessage(), message)
	}
	c.requireEmbeddings(`{"embedding": [1,-2,1,-2], "embeddings": {"image": [1,-2]}}`)

	// The client has now had a response, so it packs what float16 holds exactly.
	c.write([]*lagboundv1.Operation{{
		Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: "a", Embedding: []float32{1, 2, 3, 0.1},
		Embeddings: map[string]*lagboundv1.Embedding{"image": {Values: []float32{3, 4}}},
	}})
	c.requireEmbeddings(`{"embedding": [1,2,3,0.1], "embeddings": {"image": [3,4]}}`)
}
