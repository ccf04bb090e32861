package faults

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/test/checker"
)

// The history shows that the record is neither purged nor changed.
func TestPreviousReleaseRefusesWhatItWouldDrop(t *testing.T) {
	prepareUpgrade(t)
	t.Parallel()
	c := startCluster(t, clusterConfig{binary: *previousBinary})
	c.Write(c.getNodes(), newPut("a", checker.Content{Seller: "s1"}))
	connection, other := c.newGoClient(), client.NotIn("s2").NotIn
	for _, filter := range []client.Filter{
		{"seller": {NotIn: other, Exists: new(false)}},
		{"seller": {NotIn: other, All: other}},
		{"seller": client.Equal("s1"), "$id": client.NotIn("a")},
		{"seller": client.Equal("s1"), "$or": client.AnyOf(client.Filter{"price": client.Equal(1)})},
	} {
		conditionCount := len(filter)
		_, err := connection.CreatePurge(t.Context(), &lagboundv1.CreatePurgeRequest{Filter: filter})
		require.Equal(t, client.InvalidArgument, client.GetCode(err), "%v: %v", filter, err)
		require.Len(t, filter, conditionCount, "the caller's filter")
	}
	_, err := connection.Patch(t.Context(), &lagboundv1.PatchRequest{
		Id: "a", Fields: client.Fields{"seller": client.KeywordList("s1")},
	})
	require.ErrorContains(t, err, lagboundv1.ReleaseKey)
	for _, patch := range []*lagboundv1.PatchRequest{{Id: "a", ReplaceFields: true}, {Id: "a", Upsert: true}} {
		_, err = connection.Patch(t.Context(), patch)
		assert.ErrorContains(t, err, record.UpgradeRequiredMessage)
	}
	channel, err := grpc.NewClient(c.processes.GetEndpoints()[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer channel.Close()
	_, err = lagboundv1.NewLagboundClient(channel).CreatePurge(t.Context(),
		&lagboundv1.CreatePurgeRequest{Filter: client.Filter{"seller": {NotIn: other, Exists: new(false)}}})
	require.Equal(t, codes.InvalidArgument, status.Code(err), "a purge from a generated stub")
	c.ReadAllKeys()
}

func TestInitBeforeAnUpgradeRefusesNewFields(t *testing.T) {
	currentBinary := prepareUpgrade(t)
	t.Parallel()
	c := startCluster(t, clusterConfig{binary: *previousBinary})
	connection := c.newGoClient()
	for _, request := range []*lagboundv1.InitRequest{{UnindexedFields: []string{"seller"}}, {ExpectedRecordCounts: []uint64{1}}} {
		request.Schema = &lagboundv1.Schema{Dimensions: uint32(checker.Dimensions)}
		_, err := connection.Init(t.Context(), request)
		require.ErrorContains(t, err, lagboundv1.InitReleaseKey)
		require.Empty(t, request.Schema.Fields, "the caller's schema")
	}
	// The restore command repeats its Init without those fields.
	directory := t.TempDir()
	for _, command := range []string{"backup", "restore"} {
		output, err := exec.CommandContext(t.Context(), currentBinary, command, directory,
			"--endpoints", c.processes.GetEndpoints()[0]).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
}
