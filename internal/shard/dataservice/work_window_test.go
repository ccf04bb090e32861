package dataservice

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/capacity"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/shard"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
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
		DiskWindow: new(uint64(1 << 30)),
		// A quarter of it is open at first.
		WorkWindows: []uint64{admission.GraphWork: 8 * admission.ComputeGraphWork(dimensions)},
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

func TestShardsOfALeaderShareTheExcessOverTheirWindows(t *testing.T) {
	const unlimited = 1 << 30
	f := startSplitFixture(t)
	f.executeCommand(f.newSplit(localNode))
	replicas := f.service.data.Load().Replicas
	require.Eventually(t, func() bool {
		return replicas.Get(childID) != nil && replicas.Get(childID).GetRaftStatus().IsLeader
	}, waitTimeout, time.Millisecond)
	for _, replica := range replicas.List() {
		replica.SetReports(shard.Reports{VoterCount: 1, Replicas: []admission.Report{{
			Serving: true, Window: unlimited, Memory: capacity.ShardLimits{KeywordWindow: unlimited, RecordLimit: unlimited},
			DiskWindow: unlimited, WorkWindow: admission.Work{admission.GraphWork: 1},
		}}})
	}
	var failures []*apierror.Error
	for _, replica := range replicas.List() {
		id := "a"
		for !replica.Owns(record.NewKey(id).Hash()) {
			id += "a"
		}
		put := machinetest.NewOperation(record.Put, id)
		put.Embedding = encodeEmbedding(1, 2)
		_, failure := replica.Propose(machinetest.NewWrite(t, "", put), false).Wait(t.Context())
		failures = append(failures, failure)
	}
	require.Nil(t, failures[0])
	require.NotNil(t, failures[1])
	require.ErrorContains(t, failures[1], string(admission.IndexLag))
}

// setGraphWindow gives the fixture's shard room for embeddingCount embeddings, and returns a put of one.
func setGraphWindow(f *splitFixture, embeddingCount uint64) record.Operation {
	const unlimited = 1 << 30
	f.replica.SetReports(shard.Reports{VoterCount: 1, Replicas: []admission.Report{{
		Serving: true, Window: unlimited, DiskWindow: unlimited, DrainRate: unlimited, Memory: capacity.UnlimitedShard,
		WorkWindow: admission.Work{admission.GraphWork: 4 * embeddingCount * admission.ComputeGraphWork(2)},
	}}})
	put := machinetest.NewOperation(record.Put, "a")
	put.Embedding = encodeEmbedding(1, 2)
	return put
}

// TestWriteIsDividedToFitTheGraphWindow covers B41.
func TestWriteIsDividedToFitTheGraphWindow(t *testing.T) {
	f := startSplitFixture(t)
	write := machinetest.NewWrite(t, "", slices.Repeat([]record.Operation{setGraphWindow(f, 40)}, 300)...)
	require.Equal(t, 10, statemachine.CountOperations(f.replica.TakeFittingOperations(write)))
}

// TestWaitingWriteIsReleasedWithoutAPeriodicReport covers R85.
func TestWaitingWriteIsReleasedWithoutAPeriodicReport(t *testing.T) {
	f := startSplitFixture(t)
	require.Eventually(t, func() bool { return f.replica.GetIndexStatus().Serving }, waitTimeout, time.Millisecond)
	f.service.config.GetDiskWindow = func() int64 { return 1 << 30 }
	f.service.tasks.Start(f.service.exchange.runDemandLoop)
	defer f.service.Close()
	put := setGraphWindow(f, 1)
	for range 2 {
		_, failure := f.replica.Propose(machinetest.NewWrite(t, "", put), false).Wait(t.Context())
		require.Nil(t, failure)
	}
}
