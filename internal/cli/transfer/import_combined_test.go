package transfer

import (
	"context"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli/transfer/rowformat"
)

// payloadCluster answers a read of each id with payloads[id].
type payloadCluster struct {
	*fakeCluster
	payloads map[string]string
}

func (c payloadCluster) Read(_ context.Context, request *lagboundv1.ReadRequest) (*lagboundv1.ReadResponse, error) {
	response := &lagboundv1.ReadResponse{}
	for _, id := range request.Ids {
		stored := &lagboundv1.Record{Id: id, Version: 1, Payload: c.payloads[id]}
		response.Records = append(response.Records, &lagboundv1.ReadResult{Record: stored})
	}
	return response, nil
}

func TestResumeRepeatsNoRowOfRejectedUpdate(t *testing.T) {
	cluster := payloadCluster{&fakeCluster{prices: map[string]int64{}}, map[string]string{"a": "1", "b": "1"}}
	options := rowformat.ReadOptions{Schema: newSchema(t), PayloadColumns: []string{"title"}}
	checkpointPath := filepath.Join(t.TempDir(), "checkpoint")
	runImport := func() error {
		input, err := OpenInput(strings.NewReader("id,price,title\na,5,\na,,x\nb,,x\nb,1,\nc,2,\n"), rowformat.CSV, options)
		require.NoError(t, err)
		_, err = Import(t.Context(), ImportConfig{
			Cluster: cluster, Schema: options.Schema, Input: input, CheckpointPath: checkpointPath, Resume: true,
			Concurrency: 1, OnProgress: func(int64, float64) {}, OnRejection: func(Rejection) {},
		})
		return err
	}
	cluster.selectCode = refusePrice(1, client.PermissionDenied)
	t.Log("first import:", runImport()) // It is interrupted only if it writes the rows of b separately.

	cluster.selectCode = nil
	cluster.prices["a"], cluster.payloads["a"] = 9, "{}"
	require.NoError(t, runImport())
	require.EqualValues(t, 9, cluster.prices["a"])
}
