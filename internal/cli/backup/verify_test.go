package backup

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protodelim"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
)

func TestVerifyComparesTheTypesOfValuesWithTheManifest(t *testing.T) {
	config := Config{Storage: directoryStorage{vfs.NewMem(), "/backup"}, Concurrency: 1}
	var buffer bytes.Buffer
	_, err := protodelim.MarshalTo(&buffer, &lagboundv1.Record{
		Id: "a", Fields: client.Fields{"sizes": client.KeywordList("41")},
	})
	require.NoError(t, err)
	part, err := writePart(t.Context(), config.Storage, "1.part", buffer.Bytes(), 1)
	require.NoError(t, err)

	manifest := &Manifest{Parts: []Part{part}, Fields: map[string]string{"sizes": "int64", "price": "int64"}}
	require.NoError(t, Verify(t.Context(), config, manifest))
	require.Equal(t, map[string]string{"sizes": "keyword_list", "price": "int64"}, manifest.GetSchema().Fields)
	manifest.Fields["sizes"] = "keyword"
	require.ErrorContains(t, Verify(t.Context(), config, manifest), `but manifest.json declares "keyword"`)
}
