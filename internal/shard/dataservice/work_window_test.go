package dataservice

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/shard"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
)

func TestLeaderRefusesEmbeddingsBeyondTheReportedWorkWindow(t *testing.T) {
	const unlimited = 1 << 30
	f, put := startSplitFixture(t), machinetest.NewOperation(record.Put, "a")
	dimensions := f.service.data.Load().Builder.GetSchema().Dimensions
	put.Embedding = make(record.Embedding, 4*dimensions)
	put.Embedding[3] = 0x40 // The first component is 2.
	report := (&peerReport{}).newAdmissionReport(&peerpb.ReplicaReport{
		Serving: true, WeightWindow: unlimited, KeywordWindow: unlimited, RecordLimit: unlimited,
		WorkWindows: []uint64{admission.GraphWork: 2 * admission.ComputeGraphWork(dimensions)},
	}, membership.Member{})
	report.Age = 0
	f.replica.SetReports(shard.Reports{VoterCount: 1, Replicas: []admission.Report{report}})
	for range 2 {
		_, failure := f.replica.Propose(machinetest.NewWrite(t, "", put), false).Wait(t.Context())
		require.Nil(t, failure)
	}
	_, failure := f.replica.Propose(machinetest.NewWrite(t, "", put), false).Wait(t.Context())
	require.NotNil(t, failure)
	require.ErrorContains(t, failure, string(admission.IndexLag))
}
