package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
)

type recoverCommand struct {
	LostNodes      []string `type:"names" arg:"" optional:"" help:"The names of all nodes whose disks were lost since the last recovery."`
	AcceptDataLoss bool     `help:"Recover, and give up the writes that only those nodes had. Without it, nothing changes."`
	clientFlags
}

func (c *recoverCommand) Run(ctx context.Context, streams *streams) error {
	request := &lagboundv1.RecoverRequest{LostNodes: c.LostNodes, AcceptDataLoss: c.AcceptDataLoss}
	response, err := callCluster(ctx, &c.clientFlags, recoverCluster, request)
	if err != nil {
		return err
	}
	lostNames := cmp.Or(escapeText(strings.Join(c.LostNodes, ", ")), "the lost nodes")
	return c.printResponse(streams, response, formatRecovery(response, lostNames))
}

// recoverCluster adds the groups of a dry run to the response. The client retries an interrupted
// request, whose response then lacks the groups that an earlier attempt has recovered.
func recoverCluster(
	connection *client.Client, ctx context.Context, //nolint:revive // callCluster sets the order.
	request *lagboundv1.RecoverRequest,
) (*lagboundv1.RecoverResponse, error) {
	planned, err := connection.Recover(ctx, &lagboundv1.RecoverRequest{LostNodes: request.LostNodes})
	// Only a dry run is refused after a finished recovery.
	if !request.AcceptDataLoss || err != nil && client.GetCode(err) != client.InvalidArgument {
		return planned, err
	}
	response, err := connection.Recover(ctx, request)
	if err != nil {
		return nil, err
	}
	for _, shard := range planned.GetShards() {
		if !slices.ContainsFunc(response.Shards, func(other *lagboundv1.RecoveredShard) bool { return other.Id == shard.Id }) {
			response.Shards = append(response.Shards, shard)
		}
	}
	slices.SortFunc(response.Shards, func(a, b *lagboundv1.RecoveredShard) int { return cmp.Compare(a.Id, b.Id) })
	response.MetadataSourceNode = cmp.Or(response.MetadataSourceNode, planned.GetMetadataSourceNode())
	return response, nil
}

func formatRecovery(response *lagboundv1.RecoverResponse, lostNames string) string {
	var text strings.Builder
	if len(response.GetShards()) > 0 {
		var rows table
		rows.addRow("SHARD", "CONTINUES FROM", "RECORDS", "LAST HAD A LEADER")
		for _, shard := range response.GetShards() {
			contact := "before the node started"
			if shard.LeaderlessMs != nil {
				contact = fmt.Sprint((time.Duration(shard.GetLeaderlessMs()) * time.Millisecond).Round(time.Second), " ago")
			}
			rows.addRow(shard.GetId(), shard.GetSourceNode(), shard.GetRecordCount(), contact)
		}
		fmt.Fprintln(&text, rows.String())
		fmt.Fprintf(&text, "May be lost: acknowledged writes and deletes in these shards that reached only %s.\n", lostNames)
		fmt.Fprintln(&text, "That is every one since the replica last had a leader, and any that it lagged behind by then.")
		fmt.Fprintln(&text, "Change feed cursors from before the recovery expire.")
	}
	if source := response.GetMetadataSourceNode(); source != "" {
		fmt.Fprintf(&text, "The metadata continues from %s. Changes to indexes, "+
			"expiry, purges and members that reached only %s may be lost.\n",
			escapeText(source), lostNames)
	}
	fmt.Fprintln(&text, "A recovery cancels the running purges.")
	if names := response.GetRecoveredFields(); len(names) > 0 {
		fmt.Fprintf(&text, "The names of some fields were lost. Their values are now in %s, without an index.\n",
			escapeText(strings.Join(names, ", ")))
	}
	if names := response.GetRecoveredEmbeddings(); len(names) > 0 {
		fmt.Fprintf(&text, "The names and metrics of some embeddings were lost. Their values are now in %s, with the metric l2.\n",
			strings.Join(names, ", "))
	}
	if response.GetRecovered() {
		fmt.Fprintf(&text, "Recovered. To restore redundancy, start %s on empty directories, or after `lagbound reset`, "+
			"with a survivor in --join.\n", lostNames)
	} else {
		fmt.Fprintf(&text,
			"Dry run: nothing changed. Power off the machines of %s, and repeat with --accept-data-loss.\n", lostNames)
	}
	return text.String()
}
