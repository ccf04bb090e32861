package transfer

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli/transfer/rowformat"
)

func TestMergePayloadKeepsOtherMembersAsWritten(t *testing.T) {
	for _, test := range []struct{ stored, changes, expected string }{
		{"", `{"a":1,"b":null}`, `{"a":1}`},
		{`{"a":1}`, `{"a":null}`, ""},
		{` { "n": 1e400 ,` + "\n" + `"\u0061":1, "z":null, "a":2 }`, `{"a":3}`, `{"n": 1e400,"a":3,"z":null}`},
		{`{}`, `{"a":1,"b":{"c":null},"a":2}`, `{"a":2,"b":{"c":null}}`},
	} {
		actual, err := mergePayload(test.stored, test.changes)
		require.NoError(t, err)
		require.Equal(t, test.expected, actual)
	}
}

// scriptedCluster answers read i with payloads[i] at version i+1, and write i with failures[i].
type scriptedCluster struct {
	Cluster
	payloads []string
	failures []*lagboundv1.Error
	// sentPayloads and sentVersions have the payload and if_version of each write.
	sentPayloads []string
	sentVersions []uint64
}

func (c *scriptedCluster) Read(context.Context, *lagboundv1.ReadRequest) (*lagboundv1.ReadResponse, error) {
	index := len(c.sentPayloads)
	stored := &lagboundv1.Record{Version: uint64(index + 1), Payload: c.payloads[index]}
	return &lagboundv1.ReadResponse{Records: []*lagboundv1.ReadResult{{Record: stored}}}, nil
}

func (c *scriptedCluster) Write(_ context.Context, request *lagboundv1.WriteRequest) (*lagboundv1.WriteResponse, error) {
	result, operation := &lagboundv1.OperationResult{Error: c.failures[len(c.sentPayloads)]}, request.Operations[0]
	c.sentPayloads, c.sentVersions = append(c.sentPayloads, operation.Payload), append(c.sentVersions, operation.GetIfVersion())
	return &lagboundv1.WriteResponse{Results: []*lagboundv1.OperationResult{result}}, nil
}

func importTitle(t *testing.T, cluster Cluster) (rejections []Rejection) {
	options := rowformat.ReadOptions{Schema: newSchema(t), PayloadColumns: []string{"title"}}
	input, err := OpenInput(strings.NewReader("id,title\na,x\n"), rowformat.CSV, options)
	require.NoError(t, err)
	_, err = Import(t.Context(), ImportConfig{
		Cluster: cluster, Schema: options.Schema, Input: input, Concurrency: 1, OnProgress: func(int64, float64) {},
		OnRejection: func(rejection Rejection) { rejections = append(rejections, rejection) },
	})
	require.NoError(t, err)
	return rejections
}

func TestImportMergesPayloadAgainAfterConcurrentEdit(t *testing.T) {
	cluster := &scriptedCluster{
		payloads: []string{`{"n":1}`, `{"n":2}`}, failures: []*lagboundv1.Error{{Code: client.VersionConflict}, nil},
	}
	require.Empty(t, importTitle(t, cluster))
	require.Equal(t, []string{`{"n":1,"title":"x"}`, `{"n":2,"title":"x"}`}, cluster.sentPayloads)
	require.Equal(t, []uint64{1, 2}, cluster.sentVersions)
}

func TestImportAcceptsMergeThatAnEarlierAttemptApplied(t *testing.T) {
	reusedKey := &lagboundv1.Error{Code: client.InvalidArgument, Reason: lagboundv1.ErrorReason_ERROR_REASON_KEY_REUSED}
	require.Empty(t, importTitle(t, &scriptedCluster{
		payloads: []string{`{"title":"x"}`}, failures: []*lagboundv1.Error{reusedKey},
	}))
}

func TestImportKeepsPayloadThatIsNoObject(t *testing.T) {
	cluster := &scriptedCluster{payloads: []string{`[1]`}}
	require.Equal(t, []Rejection{{2, errNotObject.Error()}}, importTitle(t, cluster))
	require.Empty(t, cluster.sentPayloads)
}
