package dataservice

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/capacity"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/storage/store"
)

func TestMemoryLimitsOfAMemberFollowTheCurrentKeywords(t *testing.T) {
	const rowBytes, reportedLimit, unlimited = 100, 10_000, math.MaxUint64
	ranges := record.FullRange.Divide(2)
	smallBudgetBytes := memory.ComputeRecordBytes(128 << 20)
	silent := admission.Report{Age: admission.ReportLifetime, Serving: true}
	for name, test := range map[string]struct {
		report                                 admission.Report
		peerMebibytes, ownCapacity             int64
		freeBytes                              int64
		expectedReportedLimit, expectedMaximum uint64
		expectsKeywordRoom                     bool
	}{
		"serving voter": {admission.Report{Serving: true}, 128, 1, 0, reportedLimit, unlimited, true},
		"serving learner": {
			admission.Report{Serving: true, Learner: true}, 128, 1, 0, reportedLimit, reportedLimit, false,
		},
		"catching up":                 {admission.Report{}, 128, 1, 1000, reportedLimit, 5, false},
		"equal memory":                {silent, 512, 1, 0, 0, unlimited, true},
		"less memory after deletes":   {silent, 128, 1, 8_000_000, 0, 40_000, true},
		"less memory without deletes": {silent, 128, 1, 2_000_000, 0, reportedLimit, true},
		"less memory after keywords":  {silent, 128, 1, 1000, 0, 5, false},
		"no loaded index":             {silent, 128, 0, 0, reportedLimit, unlimited, true},
	} {
		own := &peerpb.NodeReport{MemoryLimitBytes: 512 << 20, RecordCapacity: uint64(test.ownCapacity), IndexedRecordCount: 800}
		for _, keyRange := range ranges {
			info := &peerpb.ShardInfo{Range: peerpb.NewRange(keyRange)}
			own.Replicas = append(own.Replicas, &peerpb.ReplicaReport{Shard: info, RecordCount: 300})
		}
		estimator := &peerEstimator{
			own: own, estimates: map[transport.NodeID]peerEstimate{},
			getAssignment: func(transport.NodeID) (int64, float64, int) { return test.peerMebibytes << 20, 1, 2 },
			estimateStats: func(peer index.PeerLoad) index.Stats {
				require.Equal(t, index.PeerLoad{BudgetBytes: smallBudgetBytes, RecordCount: 600, RowRatio: 0.75}, peer, name)
				return index.Stats{Limits: capacity.Limits{
					RecordCapacity: int(test.freeBytes / rowBytes), KeywordBytesAvailable: test.freeBytes, KeywordReserveBytes: 1 << 20,
				}}
			},
		}
		limits, report := capacity.UnlimitedShard, test.report
		report.Memory.RecordLimit = reportedLimit
		estimator.addMember(&limits, &report, &store.ShardState{Range: ranges[0]})
		require.Equal(t, test.expectedReportedLimit, report.Memory.RecordLimit, name)

		leader := admission.Report{
			Memory: capacity.ShardLimits{RecordLimit: unlimited, KeywordWindow: unlimited, KeywordBytes: unlimited},
		}
		leader.Memory.Lower(limits)
		require.Equal(t, test.expectedMaximum, leader.Memory.RecordLimit, name)
		require.Equal(t, test.expectsKeywordRoom, leader.Memory.KeywordWindow > 0, name)
		require.Equal(t, test.expectsKeywordRoom, leader.Memory.KeywordBytes > 0, name)
	}
}

func TestPeerEstimateLeavesMemoryToManyReplicas(t *testing.T) {
	const memoryLimit, replicaCount = 128 << 20, 1024
	replicas := []*peerpb.ReplicaReport{{Shard: &peerpb.ShardInfo{Range: peerpb.NewRange(record.FullRange)}}}
	for _, ownLimit := range []uint64{memoryLimit, 2 * memoryLimit} {
		var withheldBytes int64
		estimator := &peerEstimator{
			own:           &peerpb.NodeReport{MemoryLimitBytes: ownLimit, RecordCapacity: 1, Replicas: replicas},
			getAssignment: func(transport.NodeID) (int64, float64, int) { return memoryLimit, 1, replicaCount },
			estimateStats: func(peer index.PeerLoad) index.Stats {
				withheldBytes = peer.WithheldBytes
				return index.Stats{}
			},
		}
		estimator.estimatePeer(1)
		require.EqualValues(t, 12<<20, withheldBytes)
	}
}
