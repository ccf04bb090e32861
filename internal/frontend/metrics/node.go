package metrics

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lagbound/lagbound/internal/index/vectorindex"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

// NodeState is what a node knows without asking another.
type NodeState struct {
	Report  *peerpb.NodeReport
	IsReady bool
	// LagBound, ReplicaCount and ShardCount are zero until the node is in a cluster.
	LagBound     time.Duration
	ReplicaCount int
	ShardCount   int
	// IsUpgradePending means that the cluster still has the version of the previous release.
	IsUpgradePending bool
	// RunningPurges maps each purge's ID to its deleted count.
	RunningPurges map[uint64]uint64
	// IndexedVectors maps the name of each embedding to the number of distinct values in its index.
	IndexedVectors map[string]int
	// ShortCodeShares maps it to the share of those that have 4-bit codes.
	ShortCodeShares map[string]float64
	// RecallStats maps the name of each embedding to the result of its audits.
	RecallStats map[string]vectorindex.RecallStats
	// LastDivergenceTime is in Unix seconds, or 0.
	LastDivergenceTime int64
	// RepeatedQueryCount of the forwarded queries also ran on this node.
	ForwardedQueryCount, RepeatedQueryCount uint64
	// BatchedCallCount counts the calls in the batch messages that the node has received.
	BatchMessageCount, BatchedCallCount uint64
}

// ObserveNode exports the result of getState at each scrape.
func (m *Metrics) ObserveNode(getState func() (NodeState, error)) {
	m.registry.MustRegister(nodeCollector{getState})
}

// nodeCollector describes nothing in advance, since its series come and go.
type nodeCollector struct{ getState func() (NodeState, error) }

func (nodeCollector) Describe(chan<- *prometheus.Desc) {}

func (c nodeCollector) Collect(output chan<- prometheus.Metric) {
	state, err := c.getState()
	if err != nil {
		output <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
		return
	}
	e := emitter{output: output}
	e.emitNode(state)
	e.emitBatching(state)
	for _, replica := range state.Report.GetReplicas() {
		e.withLabel("shard", strconv.FormatUint(replica.GetShard().GetId(), 10)).emitReplica(replica, state.Report.GetNode())
	}
	for reason, count := range state.Report.GetRefusalCounts() {
		e.withLabel("reason", reason).emit(prometheus.CounterValue, "write_refusals_total",
			"Writes that this node, as a shard leader, refused with OVERLOADED or CAPACITY_EXCEEDED.", float64(count))
	}
	for name, count := range state.IndexedVectors {
		e.withLabel("embedding", name).emitGauge("indexed_vectors", "Distinct values in the index of an embedding.", float64(count))
	}
	for name, share := range state.ShortCodeShares {
		e.withLabel("embedding", name).emitGauge("short_code_ratio",
			"Share of the values of an embedding that have 4-bit codes.", share)
	}
	for name, stats := range state.RecallStats {
		e.emitRecall(name, stats)
	}
	for id, deletedCount := range state.RunningPurges {
		e.withLabel("purge_id", strconv.FormatUint(id, 10)).emitGauge("purge_deleted_records",
			"Records that a running purge has deleted in the whole cluster.", float64(deletedCount))
	}
}

type emitter struct {
	output chan<- prometheus.Metric
	labels prometheus.Labels
}

func (e emitter) withLabel(name, value string) emitter {
	return emitter{e.output, prometheus.Labels{name: value}}
}

func (e emitter) emit(valueType prometheus.ValueType, name, help string, value float64) {
	e.output <- prometheus.MustNewConstMetric(prometheus.NewDesc(namePrefix+name, help, nil, e.labels), valueType, value)
}

func (e emitter) emitGauge(name, help string, value float64) {
	e.emit(prometheus.GaugeValue, name, help, value)
}

func (e emitter) emitFlag(name, help string, isSet bool) {
	value := 0.0
	if isSet {
		value = 1
	}
	e.emitGauge(name, help, value)
}

func (e emitter) emitBatching(state NodeState) {
	emitCounter := func(name, help string, count uint64) { e.emit(prometheus.CounterValue, name, help, float64(count)) }
	emitCounter("forwarded_queries_total", "Index queries passed to the coordinator whose turn it was.",
		state.ForwardedQueryCount)
	emitCounter("forwarded_queries_repeated_total", "Forwarded queries that this node then ran itself.",
		state.RepeatedQueryCount)
	emitCounter("batch_messages_total", "Batch messages received from coordinators.", state.BatchMessageCount)
	emitCounter("batched_calls_total", "Calls in those messages.", state.BatchedCallCount)
}

func (e emitter) emitNode(state NodeState) {
	report := state.Report
	var recordCount uint64
	for _, replica := range report.GetReplicas() {
		recordCount += replica.GetRecordCount()
	}
	e.emitFlag("ready", "1 while /readyz succeeds.", state.IsReady)
	e.emitGauge("memory_bytes", "Resident memory.", float64(report.GetMemoryBytes()))
	e.emitGauge("memory_peak_bytes", "The highest resident memory since the process started.",
		float64(report.GetPeakMemoryBytes()))
	e.emitGauge("memory_limit_bytes", "The value of --memory-limit.", float64(report.GetMemoryLimitBytes()))
	e.emitGauge("disk_bytes", "Size of the base store, the Raft log and the index checkpoint.", float64(report.GetDiskBytes()))
	e.emitGauge("disk_capacity_bytes", "The value of disk_bytes at which the disk has space only for deletes.",
		float64(report.GetDiskCapacityBytes()))
	e.emitFlag("disk_full", "1 while too little disk is left for anything but deletes.", report.GetDiskFull())
	e.emitFlag("slow", "1 while the node is much slower than its peers.", report.GetSlowCause() != "")
	e.emitFlag("keywords_full", "1 while too little index memory is left for new keyword values.", report.GetKeywordsFull())
	e.emitGauge("records", "Records in the node's replicas.", float64(recordCount))
	e.emitGauge("record_capacity", "Records that the node's index has memory for.", float64(report.EstimateCapacity(report)))
	e.emitGauge("tombstones", "Deleted graph slots that are not yet reclaimed.", float64(report.GetTombstoneCount()))
	e.emitFlag("awaiting_confirmation",
		"1 while a replica waits for an absent node, or an operator, to confirm the data directory.",
		len(report.GetAwaitedVoters()) > 0 || report.GetRequiresRecovery())
	e.emitGauge("fenced_replicas", "Replicas that stopped because a leader contradicted their committed log.",
		float64(len(report.GetFencedGroups())))
	e.emitGauge("last_divergence_timestamp_seconds",
		"When a replica on this node last differed from its majority, or 0.", float64(state.LastDivergenceTime))
	if state.LagBound > 0 {
		e.emitGauge("index_lag_bound_seconds", "The cluster's lag bound.", state.LagBound.Seconds())
		e.emitGauge("replication_factor", "Replicas that each shard should have.", float64(state.ReplicaCount))
		e.emitGauge("shards", "Shards in the cluster.", float64(state.ShardCount))
		e.emitFlag("upgrade_pending", "1 until the upgrade to this node's release is finalized.", state.IsUpgradePending)
		e.emitGauge("running_purges", "Purges that are running in the cluster.", float64(len(state.RunningPurges)))
	}
}

func (e emitter) emitRecall(embedding string, stats vectorindex.RecallStats) {
	if stats.HasRecall {
		e.withLabel("embedding", embedding).emitGauge("search_recall",
			"Recall of a sample of the recent vector searches without ef.", stats.Recall)
	}
	for method, effort := range map[string]float64{"graph": stats.Efforts.Graph, "cells": stats.Efforts.Cells} {
		emitter{e.output, prometheus.Labels{"embedding": embedding, "method": method}}.emitGauge("search_effort",
			"The effort of vector searches without ef. 1 equals an ef of 64.", effort)
	}
}

func (e emitter) emitReplica(replica *peerpb.ReplicaReport, node uint64) {
	shard, voterCount := replica.GetShard(), 0
	for _, member := range shard.GetMembers() {
		if !member.GetLearner() {
			voterCount++
		}
	}
	e.emitGauge("replica_records", "Records in the replica.", float64(replica.GetRecordCount()))
	e.emitGauge("replica_index_lag_seconds", "Age of the oldest change that is not yet indexed.",
		float64(replica.GetIndexLagMs())/1000)
	e.emitFlag("replica_serving", "1 while the replica answers index queries, and 0 while it recovers.", replica.GetServing())
	e.emitFlag("replica_diverged", "1 while the replica differs from the majority of its shard.", replica.GetDiverged())
	e.emitFlag("replica_disputed", "1 while the replica differs from another, and no majority agrees.", replica.GetDisputed())
	e.emitFlag("replica_removing_embeddings", "1 while the replica may hold values of a dropped embedding.",
		replica.GetRemovingEmbeddings())
	e.emitFlag("replica_is_leader", "1 while the replica leads its shard.", shard.GetLeader() == node)
	e.emitFlag("replica_has_leader", "1 while the replica knows its shard's leader.", shard.GetLeader() != 0)
	e.emitGauge("replica_term", "The replica's Raft term, which rises with each election.", float64(shard.GetTerm()))
	e.emitGauge("replica_voters", "Voting members of the replica's shard.", float64(voterCount))
}
