package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
)

type statusCommand struct {
	clientFlags
}

func (c *statusCommand) Run(ctx context.Context, streams *streams) error {
	status, err := callCluster(ctx, &c.clientFlags, (*client.Client).Status, &lagboundv1.StatusRequest{})
	if err != nil {
		return err
	}
	return c.printResponse(streams, status, formatStatus(status))
}

func formatStatus(status *lagboundv1.StatusResponse) string {
	var summary table
	isCounted := func(shard *lagboundv1.ShardStatus) bool { return hasRecordCount(status, shard) }
	summary.addRow("Records", qualifyTotal(fmt.Sprint(status.GetRecordCount()), status.GetShards(), isCounted))
	indexLag := qualifyTotal(fmt.Sprintf("%d ms", status.GetMaxIndexLagMs()), status.GetShards(), hasIndexLag)
	summary.addRow("Index lag", fmt.Sprintf("%s (bound %d ms)", indexLag, status.GetLagBoundMs()))
	summary.addRow("Tombstones", formatTombstoneCount(status))
	if status.SearchRecall != nil {
		summary.addRow("Search recall", fmt.Sprintf("%.3f", status.GetSearchRecall()))
	}
	summary.addRow("Schema", formatSchema(status.GetSchema()))
	addVersionRow(&summary, status)
	for _, purge := range status.GetPurges() {
		if purge.GetState() == lagboundv1.PurgeState_PURGE_STATE_RUNNING {
			summary.addRow("Purge "+purge.GetPurgeId(), fmt.Sprintf("running, %d deleted", purge.GetDeletedCount()))
		}
	}
	for _, update := range status.GetUpdates() {
		if update.GetState() == lagboundv1.PurgeState_PURGE_STATE_RUNNING {
			summary.addRow("Update "+update.GetUpdateId(), fmt.Sprintf("running, %d updated", update.GetUpdatedCount()))
		}
	}
	addSchemaRows(&summary, status)
	addRepairRow(&summary, status.GetShards())
	addRefusalRow(&summary, status.GetNodes())
	for _, warning := range status.GetWarnings() {
		summary.addRow("Warning", warning)
	}
	return summary.String() + "\n" + formatNodes(listNodesByUrgency(status)) + "\n" + formatShards(status)
}

func formatSchema(schema *lagboundv1.Schema) string {
	var fields []string
	for _, name := range slices.Sorted(maps.Keys(schema.GetFields())) {
		fields = append(fields, fmt.Sprintf("%s (%s)", name, schema.GetFields()[name]))
	}
	embedding := formatEmbeddingParameters(schema.GetDimensions(), schema.GetMetric(), schema.GetElementType())
	if schema.GetNoDefaultEmbedding() {
		embedding = "no default embedding"
	}
	text := embedding + "; " + cmp.Or(strings.Join(fields, ", "), "no fields")
	if settings := schema.GetText(); settings != nil {
		text += fmt.Sprintf("; language %s, synonym groups: %d",
			cmp.Or(settings.GetLanguage(), "none"), len(settings.GetSynonyms()))
	}
	return text
}

func formatNodes(nodes []*lagboundv1.NodeStatus) string {
	var rows table
	rows.addRow("NODE", "STATE", "ZONE", "GRPC", "REPLICAS", "RECORDS", "MEMORY", "DISK")
	for _, member := range nodes {
		records, memory, disk := absentCell, absentCell, absentCell
		if member.GetState() != lagboundv1.NodeState_NODE_STATE_DOWN {
			records = fmt.Sprintf("%d of %d", member.GetRecordCount(), member.GetRecordCapacity())
			memory = humanize.IBytes(member.GetMemoryBytes()) + " of " + humanize.IBytes(member.GetMemoryLimitBytes())
			disk = humanize.IBytes(member.GetDiskBytes()) + " of " + humanize.IBytes(member.GetDiskCapacityBytes())
		}
		rows.addRow(member.GetName(), formatState(member.GetState()), cmp.Or(member.GetZone(), absentCell),
			member.GetGrpcAddress(), member.GetReplicaCount(), records, memory, disk)
	}
	return rows.String()
}

func formatShards(status *lagboundv1.StatusResponse) string {
	var rows table
	rows.addRow("SHARD", "LEADER", "RECORDS", "REPLICAS (INDEX LAG)")
	for _, shard := range status.GetShards() {
		var replicas []string
		for _, replica := range shard.GetReplicas() {
			detail := formatState(replica.GetState())
			if replica.GetState() == lagboundv1.ReplicaState_REPLICA_STATE_SERVING {
				detail = fmt.Sprintf("%d ms", replica.GetIndexLagMs())
			} else if replica.GetIndexLagMs() > status.GetLagBoundMs() {
				detail += fmt.Sprintf(", %d ms", replica.GetIndexLagMs())
			}
			replicas = append(replicas, fmt.Sprintf("%s (%s)", replica.GetNode(), detail))
		}
		records := unknownCell
		if hasRecordCount(status, shard) {
			records = fmt.Sprint(shard.GetRecordCount())
		}
		rows.addRow(shard.GetId(), cmp.Or(shard.GetLeader(), absentCell), records, strings.Join(replicas, ", "))
	}
	return rows.String()
}

// addSchemaRows adds the named embeddings, the indexes that are not ready, and the expiry schedule.
func addSchemaRows(summary *table, status *lagboundv1.StatusResponse) {
	addEmbeddingRows(summary, status)
	for _, index := range status.GetIndexes() {
		if index.GetState() != lagboundv1.IndexState_INDEX_STATE_READY || index.GetRebuilding() {
			summary.addRow("Index", formatIndex(index))
		}
	}
	if status.GetExpiry() != nil {
		summary.addRow("Expiry", formatExpiry(status.GetExpiry()))
	}
}

func addRefusalRow(summary *table, nodes []*lagboundv1.NodeStatus) {
	counts := map[string]uint64{}
	for _, node := range nodes {
		for reason, count := range node.GetRefusalCounts() {
			counts[reason] += count
		}
	}
	var entries []string
	for _, reason := range slices.Sorted(maps.Keys(counts)) {
		entries = append(entries, fmt.Sprintf("%s %d", reason, counts[reason]))
	}
	if len(entries) > 0 {
		summary.addRow("Refused writes", strings.Join(entries, ", ")+" (since each live node started)")
	}
}
