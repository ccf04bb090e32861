package dataservice

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

func TestRecordLimitOfASilentNodeFollowsFreedMemory(t *testing.T) {
	newReport := func(mebibytes, keywordBytes, recordLimit uint64) peerpb.IndexedReport {
		report := &peerpb.NodeReport{MemoryLimitBytes: mebibytes << 20, UsedKeywordBytes: keywordBytes, RowBytes: 100}
		for id, keyRange := range record.FullRange.Divide(2) {
			info := &peerpb.ShardInfo{Id: uint64(id), Range: peerpb.NewRange(keyRange)}
			report.Replicas = append(report.Replicas, &peerpb.ReplicaReport{Shard: info, RecordLimit: recordLimit})
		}
		return peerpb.NewIndexedReport(report)
	}
	for name, test := range map[string]struct {
		own           peerpb.IndexedReport
		age           time.Duration
		expectedLimit uint64
	}{
		"a node that responds":        {newReport(128, 0, 50_000), 0, 10_000},
		"equal memory":                {newReport(128, 0, 50_000), admission.ReportLifetime, 50_000},
		"less memory":                 {newReport(512, 2_000_000, 700_000), admission.ReportLifetime, 40_000},
		"less memory without deletes": {newReport(512, 9_000_000, 600_000), admission.ReportLifetime, 10_000},
		"no loaded index":             {newReport(128, 0, 0), admission.ReportLifetime, 10_000},
	} {
		peer := &peerReport{report: newReport(128, 8_000_000, 10_000)}
		require.Equal(t, test.expectedLimit, peer.getRecordLimit(1, test.age, &test.own), name)
	}
}

func TestRestoreLimitAllowsUnevenShardsWithinTheNodeCapacity(t *testing.T) {
	require.InDelta(t, 1050, computeRestoreLimit(900, 2000), 0.01)
	require.InDelta(t, 950, computeRestoreLimit(900, 950), 0.01)
	require.Zero(t, computeRestoreLimit(900, -10))
}
