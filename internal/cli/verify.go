package cli

import (
	"context"
	"errors"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
)

type verifyCommand struct {
	clientFlags
}

func (c *verifyCommand) Run(ctx context.Context, streams *streams) error {
	response, err := callCluster(ctx, &c.clientFlags, (*client.Client).Verify, &lagboundv1.VerifyRequest{})
	if err != nil {
		return err
	}
	var rows table
	rows.addRow("Consistent", response.GetConsistent())
	rows.addRow("Records", response.GetRecordCount())
	rows.addRow("Missing index entries", response.GetMissingCount())
	rows.addRow("Stale index entries", response.GetStaleCount())
	rows.addRow("Duplicate index entries", response.GetDuplicateCount())
	rows.addRow("Unreachable graph entries", response.GetUnreachableCount())
	rows.addRow("Diverged replicas", response.GetDivergedReplicaCount())
	if err := c.printResponse(streams, response, rows.String()); err != nil {
		return err
	}
	if !response.GetConsistent() {
		return errors.New("the cluster is not consistent")
	}
	return nil
}
