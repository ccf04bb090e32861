package dataservice

import (
	"slices"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/capacity"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// peerEstimator computes the memory limits of members that are silent or catching up, whose indexes must hold all
// that is admitted meanwhile. Their reports are outdated, and a restart of this node loses them, so it uses
// only this node's index and the cluster's metadata. It serves one update of the policies, or one report.
type peerEstimator struct {
	getAssignment func(transport.NodeID) (memoryLimit int64, keyFraction float64, replicaCount int)
	estimateStats func(index.PeerLoad) index.Stats
	isRestoring   bool
	own           *peerpb.NodeReport
	estimates     map[transport.NodeID]peerEstimate
}

// peerEstimate is zero if the metadata gives the node no replica, or if this node's index is not loaded.
type peerEstimate struct {
	stats       index.Stats
	keyFraction float64
	// hasAsMuchRoom means that this node's own limits protect the peer, so that stats is not computed.
	hasAsMuchRoom bool
}

func newPeerEstimator(data *Data, own *peerpb.NodeReport) *peerEstimator {
	return &peerEstimator{
		getAssignment: data.GetAssignment, estimateStats: data.Builder.EstimatePeerStats,
		isRestoring: data.Replicas.IsRestoring(), own: own, estimates: map[transport.NodeID]peerEstimate{},
	}
}

// addMember lowers limits to those of the member that report is about, unless it is a serving voter, whose report
// the policy uses. A silent member's RecordLimit is replaced, because deletes may have freed memory since.
func (e *peerEstimator) addMember(limits *capacity.ShardLimits, report *admission.Report, state *store.ShardState) {
	isSilent, node := report.Age >= admission.ReportLifetime, transport.NodeID(report.Node)
	if report.Serving && !isSilent {
		if report.Learner {
			limits.Lower(report.Memory)
		}
		return
	}
	estimate := e.getEstimate(node)
	if isSilent && (estimate.hasAsMuchRoom || estimate.stats.RecordCapacity > 0) {
		report.Memory.RecordLimit = 0
	}
	limits.Lower(e.computeLimits(estimate, state.Range, state.RecordCount))
}

// restrictOwnReport lowers the limits in this node's report to those of the members on backfillingNodes, whose own
// reports count the memory of a missing field as free. They are in the report because such a member may be the leader.
func (e *peerEstimator) restrictOwnReport(backfillingNodes []transport.NodeID) {
	for _, replica := range e.own.GetReplicas() {
		limits := getShardLimits(replica)
		for _, member := range replica.GetShard().GetMembers() {
			if node := transport.NodeID(member.GetNode()); slices.Contains(backfillingNodes, node) {
				limits.Lower(e.computeLimits(e.getEstimate(node), replica.GetShard().GetRange().ToRange(), replica.RecordCount))
			}
		}
		replica.RecordLimit, replica.KeywordWindow, replica.KeywordBytes =
			limits.RecordLimit, limits.KeywordWindow, limits.KeywordBytes
	}
}

// computeLimits returns the peer's limits for a shard that has keyRange and recordCount.
func (e *peerEstimator) computeLimits(estimate peerEstimate, keyRange record.Range, recordCount uint64) capacity.ShardLimits {
	if estimate.stats.RecordCapacity == 0 {
		return capacity.UnlimitedShard
	}
	maxRestoredCount := int(recordCount) + estimate.stats.RecordCapacity - estimate.stats.RowCount
	return estimate.stats.ComputeShardLimits(keyRange.Fraction()/estimate.keyFraction, e.isRestoring, maxRestoredCount)
}

func (e *peerEstimator) getEstimate(node transport.NodeID) peerEstimate {
	estimate, isCached := e.estimates[node]
	if !isCached {
		estimate = e.estimatePeer(node)
		e.estimates[node] = estimate
	}
	return estimate
}

func (e *peerEstimator) estimatePeer(node transport.NodeID) peerEstimate {
	ownFraction, ownCount := 0.0, uint64(0)
	for _, replica := range e.own.GetReplicas() {
		ownFraction += replica.GetShard().GetRange().ToRange().Fraction()
		ownCount += replica.GetRecordCount()
	}
	memoryLimit, keyFraction, replicaCount := e.getAssignment(node)
	if memoryLimit == 0 || keyFraction == 0 || ownFraction == 0 || e.own.GetRecordCapacity() == 0 {
		return peerEstimate{}
	}
	withheldBytes := memory.ComputeReplicaBytes(memoryLimit, replicaCount)
	ownLimit := int64(e.own.GetMemoryLimitBytes())
	const roundingTolerance = 1e-9
	if memoryLimit >= ownLimit && keyFraction <= ownFraction+roundingTolerance &&
		withheldBytes <= memory.ComputeReplicaBytes(ownLimit, len(e.own.GetReplicas())) {
		return peerEstimate{hasAsMuchRoom: true}
	}
	// Keys are hashed, so records follow the ranges. The index may still hold those of a removed replica.
	recordCount := float64(ownCount) * keyFraction / ownFraction
	return peerEstimate{keyFraction: keyFraction, stats: e.estimateStats(index.PeerLoad{
		BudgetBytes: memory.ComputeRecordBytes(memoryLimit), RecordCount: int(recordCount), IsRestoring: e.isRestoring,
		RowRatio: recordCount / float64(max(ownCount, e.own.GetIndexedRecordCount(), 1)), WithheldBytes: withheldBytes,
	})}
}

func getShardLimits(replica *peerpb.ReplicaReport) capacity.ShardLimits {
	return capacity.ShardLimits{
		RecordLimit: replica.GetRecordLimit(), KeywordWindow: replica.GetKeywordWindow(), KeywordBytes: replica.GetKeywordBytes(),
	}
}
