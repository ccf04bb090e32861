package coordinator

import (
	"cmp"
	"context"
	"slices"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/control/purge"
	"github.com/lagbound/lagbound/internal/control/routing"
	"github.com/lagbound/lagbound/internal/index/textindex/textschema"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

type nodeReports = map[transport.NodeID]*peerpb.NodeReport

// collectReports returns the reachable nodes' reports and a table that includes them.
func (c *Coordinator) collectReports(ctx context.Context) (nodeReports, *routing.Table) {
	reports := c.cluster.CollectReports(ctx)
	for _, report := range reports {
		c.router.ApplyReport(report)
	}
	return reports, c.router.GetTable()
}

// refreshState returns a state that includes every update committed before the call, and makes it the
// node's copy. It fails early on an isolated node, so that the client tries another.
func (c *Coordinator) refreshState(ctx context.Context) (*metadata.State, error) {
	ctx, stop, err := c.router.GuardIsolation(ctx)
	if err != nil {
		return nil, err
	}
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, retryTimeout)
	defer cancel()
	state, err := c.cluster.Refresh(ctx)
	if err != nil {
		return nil, apierror.From(err, apierror.Unavailable)
	}
	return state, nil
}

// Status reports the nodes, shards and schema. Unless it is linearizable, it needs no other node.
// Concurrent calls may share a response, which the caller must not modify.
func (c *Coordinator) Status(ctx context.Context, message *lagboundv1.StatusRequest) (*lagboundv1.StatusResponse, error) {
	if _, err := c.getTable(); err != nil {
		return nil, err
	}
	calls := &c.statusCalls
	if message.GetLinearizable() {
		calls = &c.linearizableStatusCalls
		if _, err := c.refreshState(ctx); err != nil {
			return nil, err
		}
	}
	return calls.waitForResult(ctx, c.reportLimiter, func(ctx context.Context) *lagboundv1.StatusResponse {
		return c.collectStatus(ctx, message)
	})
}

func (c *Coordinator) collectStatus(ctx context.Context, message *lagboundv1.StatusRequest) *lagboundv1.StatusResponse {
	reports, table := c.collectReports(ctx)
	response := &lagboundv1.StatusResponse{
		Schema: describeSchema(table.State.Schema), LagBoundMs: uint64(table.State.LagBound.Milliseconds()),
		Warnings:          c.cluster.GetWarnings(reports),
		RestoringBackupId: table.State.GetRestoringBackupID(), Linearizable: message.GetLinearizable(),
		ClusterVersion: table.State.GetClusterVersion().GetRelease(),
		PendingUpgrade: table.State.DescribePendingUpgrade(reports),
	}
	response.Schema.TextIndexLanguage = textschema.DescribeIndexLanguage(table.State.Schema)
	response.Schema.TextAnalyzerVersion = textschema.DescribeAnalyzerVersion(table.State.Schema, table.State.GetClusterVersion())
	response.Embeddings = metadata.DescribeBackupEmbeddings(table.State.Schema)
	response.HasSourceVersions = hasSourceVersions(reports)
	addJobStatus(response, table.State.Purges)
	c.addSchemaStatus(ctx, table.State, response)
	response.Warnings = append(response.Warnings, purge.ListWarnings(table.State, reports)...)
	replicaCounts, lacksMajority := map[string]uint32{}, map[uint64]bool{}
	for i := range table.Shards {
		shard := describeShard(table, &table.Shards[i], reports)
		response.Shards = append(response.Shards, shard)
		lacksMajority[shard.Id] = !hasMajorityOfReports(shard.Id, reports)
		for _, replica := range shard.Replicas {
			replicaCounts[replica.Node]++
		}
	}
	for _, member := range table.State.Nodes {
		node := describeNode(member, reports[member.ID])
		node.ReplicaCount = replicaCounts[member.Name]
		response.Nodes = append(response.Nodes, node)
		response.TombstoneCount += node.TombstoneCount
	}
	slices.SortFunc(response.Nodes, func(a, b *lagboundv1.NodeStatus) int { return cmp.Compare(a.Name, b.Name) })
	slices.SortFunc(response.Shards, func(a, b *lagboundv1.ShardStatus) int { return cmp.Compare(a.Id, b.Id) })
	addRecordTotal(response, lacksMajority)
	addIndexLag(response)
	addSearchRecall(response)
	return response
}

func describeSchema(schema *record.Schema) *lagboundv1.Schema {
	message := &lagboundv1.Schema{Fields: map[string]string{}, Text: textschema.DescribeSettings(schema)}
	message.FieldOptions = textschema.DescribeFieldOptions(schema)
	metadata.DescribeEmbeddings(message, schema)
	for _, field := range schema.Fields {
		message.Fields[field.Name] = field.GetTypeName()
	}
	return message
}

// describeNode takes a nil report for an unreachable node.
func describeNode(member metadata.Node, report *peerpb.NodeReport) *lagboundv1.NodeStatus {
	node := &lagboundv1.NodeStatus{
		Name: member.Name, Zone: member.Zone, GrpcAddress: member.GRPCAddress, HttpAddress: member.HTTPAddress,
		State:            lagboundv1.NodeState_NODE_STATE_LIVE,
		MemoryLimitBytes: cmp.Or(report.GetMemoryLimitBytes(), uint64(member.MemoryLimit)),
		MemoryBytes:      report.GetMemoryBytes(), PeakMemoryBytes: report.GetPeakMemoryBytes(), CpuSeconds: report.GetCpuSeconds(),
		RecordCapacity: report.EstimateCapacity(report), TombstoneCount: report.GetTombstoneCount(),
		DiskBytes: report.GetDiskBytes(), RefusalCounts: report.GetRefusalCounts(), WrittenBytes: report.GetWrittenBytes(),
		DiskCapacityBytes: report.GetDiskCapacityBytes(),
	}
	if report != nil {
		node.SearchRecall = report.SearchRecall
	}
	if report == nil {
		node.State = lagboundv1.NodeState_NODE_STATE_DOWN
	} else if member.Decommissioning {
		node.State = lagboundv1.NodeState_NODE_STATE_DECOMMISSIONING
	}
	for _, replica := range report.GetReplicas() {
		node.RecordCount += replica.RecordCount
	}
	return node
}

// describeShard takes the members and the record count from the replica that has
// applied the most. It names a leader only if that node confirms it.
func describeShard(table *routing.Table, shard *routing.Shard, reports nodeReports) *lagboundv1.ShardStatus {
	newest := findNewestReplica(shard.ID, reports)
	status := &lagboundv1.ShardStatus{Id: shard.ID, RecordCount: newest.GetRecordCount()}
	if reports[shard.Leader].FindReplica(shard.ID).GetShard().GetLeader() == uint64(shard.Leader) && shard.Leader != 0 {
		status.Leader = table.GetNodeName(shard.Leader)
	}
	members := shard.Voters
	if newest != nil {
		members = listMemberNodes(newest.Shard)
	}
	for _, node := range members {
		replica := reports[node].FindReplica(shard.ID)
		state := lagboundv1.ReplicaState_REPLICA_STATE_RECOVERING
		if reports[node] == nil {
			state = lagboundv1.ReplicaState_REPLICA_STATE_DOWN
		} else if replica.GetServing() && isVoter(replica.GetShard(), node) {
			state = lagboundv1.ReplicaState_REPLICA_STATE_SERVING
		}
		status.Replicas = append(status.Replicas, &lagboundv1.ReplicaStatus{
			Node: table.GetNodeName(node), State: state, IndexLagMs: replica.GetIndexLagMs(),
			RemovingEmbeddings: replica.GetRemovingEmbeddings(),
		})
	}
	slices.SortFunc(status.Replicas, func(a, b *lagboundv1.ReplicaStatus) int { return cmp.Compare(a.Node, b.Node) })
	return status
}

func listMemberNodes(shard *peerpb.ShardInfo) []transport.NodeID {
	nodes := make([]transport.NodeID, len(shard.GetMembers()))
	for i, member := range shard.GetMembers() {
		nodes[i] = transport.NodeID(member.Node)
	}
	return nodes
}

// isVoter reports whether node counts toward the shard's majority. Until then,
// losing another replica is not safe, so the replica is reported as recovering.
func isVoter(shard *peerpb.ShardInfo, node transport.NodeID) bool {
	return slices.ContainsFunc(shard.GetMembers(), func(member *peerpb.Member) bool {
		return member.GetNode() == uint64(node) && !member.GetLearner()
	})
}
