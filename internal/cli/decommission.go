package cli

import (
	"context"
	"fmt"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
)

type decommissionCommand struct {
	Name string `arg:"" help:"The node's name."`
	clientFlags
}

func (c *decommissionCommand) Run(ctx context.Context, streams *streams) error {
	response, err := callCluster(ctx, &c.clientFlags, (*client.Client).Decommission,
		&lagboundv1.DecommissionRequest{Name: c.Name})
	if err != nil {
		return err
	}
	return c.printResponse(streams, response, fmt.Sprintf("Node %s holds no replica.\n", escapeText(c.Name)))
}
