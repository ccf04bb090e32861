package jsonapi

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// measuringWriter records the size of its largest write.
type measuringWriter struct {
	bytes.Buffer
	maxWriteBytes int
}

func (w *measuringWriter) Write(data []byte) (int, error) {
	w.maxWriteBytes = max(w.maxWriteBytes, len(data))
	return w.Buffer.Write(data)
}

func TestStatusOfManyShardsIsWrittenInSmallParts(t *testing.T) {
	status := &lagboundv1.StatusResponse{}
	for id := range uint64(1024) {
		status.Shards = append(status.Shards, &lagboundv1.ShardStatus{Id: id, Replicas: []*lagboundv1.ReplicaStatus{{Node: "n1"}}})
	}
	var writer measuringWriter
	require.NoError(t, WriteResponse(&writer, status))
	require.Equal(t, string(appendMessage(nil, status.ProtoReflect()))+"\n", writer.String())
	require.Less(t, writer.maxWriteBytes, 8<<10)
}
