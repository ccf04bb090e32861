package features_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

// The float32 of each number is midway between two float16 values. Import parses an array of this length another way.
func TestEveryInterfaceRoundsANumberOnce(t *testing.T) {
	t.Parallel()
	const repeatCount = 4
	numbers := slices.Repeat([]float64{2049.0000001, -2050.9999999, 2049, 65519.9999999, 0x1.00000001p-25}, repeatCount)
	expectedFloat16 := slices.Repeat([]float32{2050, -2050, 2048, 65504, 0x1p-24}, repeatCount)
	expectedFloat32 := slices.Repeat([]float32{2049, -2051, 2049, 65520, 0x1p-25}, repeatCount)
	spaced := fmt.Sprint(numbers)
	array := strings.ReplaceAll(spaced, " ", ",")
	content := fmt.Sprintf(`"embedding":%s,"embeddings":{"half":%[1]s,"single":%[1]s}`, array)

	c, directory := startCluster(t, localcluster.Config{NodeCount: 1}, 1), t.TempDir()
	c.requireSuccess("embedding drop default")
	for name, elementType := range map[string]string{"default": "float16", "half": "float16", "single": "float32"} {
		c.requireSuccess(fmt.Sprintf("embedding add %s --dimensions %d --element-type %s", name, len(numbers), elementType))
	}
	c.requireHTTP("PUT", "/v1/records/put", "{"+content+"}")
	c.requireHTTP("PATCH", "/v1/records/patch", `{"upsert":true,`+content+"}")
	c.requireHTTP("POST", "/v1/write", `{"operations":[{"op":"put","id":"write",`+content+"}]}")
	c.requireSuccess("put body {" + content + "}")
	c.requireSuccess(fmt.Sprintf(
		"patch flags --upsert --embedding %s --named-embedding half=%[1]s --named-embedding single=%[1]s", array))

	for name, text := range map[string]string{
		"a.jsonl": `{"id":"jsonl",` + content + "}\n",
		"a.csv":   fmt.Sprintf("id,embedding,embeddings.half,embeddings.single\ncsv,%q,%s,%[2]s\n", array, spaced),
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(text), 0o600))
	}
	type row struct {
		ID      string    `parquet:"id"`
		Default []float64 `parquet:"embedding,list"`
		Half    []float64 `parquet:"embeddings.half,list"`
		Single  []float64 `parquet:"embeddings.single,list"`
	}
	require.NoError(t, parquet.WriteFile(filepath.Join(directory, "a.parquet"), []row{{"parquet", numbers, numbers, numbers}}))
	for _, name := range []string{"a.jsonl", "a.csv", "a.parquet"} {
		c.requireSuccess(fmt.Sprintf("import %s --checkpoint %[1]s.checkpoint", filepath.Join(directory, name)))
	}

	for _, id := range []string{"put", "patch", "write", "body", "flags", "jsonl", "csv", "parquet"} {
		response, err := c.client.Get(t.Context(), &lagboundv1.GetRequest{Id: id})
		require.NoError(t, err)
		require.Equal(t, expectedFloat16, response.Record.Embedding, id)
		require.Equal(t, expectedFloat16, response.Record.Embeddings["half"].GetValues(), id)
		require.Equal(t, expectedFloat32, response.Record.Embeddings["single"].GetValues(), id)
	}
}

// Release 0.6.0 sends the float32 2049 for 2049.0000001.
func TestCommandsRecognizeTheUncorrectedFormOfAWrite(t *testing.T) {
	t.Parallel()
	c, path := startCluster(t, localcluster.Config{NodeCount: 1}, 1), filepath.Join(t.TempDir(), "a.jsonl")
	c.requireSuccess("embedding add half --dimensions 1 --element-type float16")
	const command = "put a --source-version 1 --idempotency-key k --named-embedding half="
	require.Equal(t, c.requireSuccess(command+"2049"), c.requireSuccess(command+"2049.0000001"))
	c.requireFailure(command+"2053.0000001", "key")

	require.NoError(t, os.WriteFile(path, []byte(`{"id":"a","source_version":1,"embeddings.half":[2049.0000001]}`), 0o600))
	c.requireSuccess(fmt.Sprintf("import %s --checkpoint %[1]s.checkpoint", path))
	c.requireEmbeddings(`{"embeddings": {"half": [2048]}}`)
}
