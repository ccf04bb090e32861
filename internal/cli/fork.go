package cli

import (
	"context"
	"fmt"
	"strings"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
)

type forkCommand struct {
	Without []string `type:"names" placeholder:"NAME" help:"The names of the nodes that were not copied."`
	clientFlags
}

func (c *forkCommand) Run(ctx context.Context, streams *streams) error {
	response, err := callCluster(ctx, &c.clientFlags, (*client.Client).Fork, &lagboundv1.ForkRequest{Without: c.Without})
	if err != nil {
		return err
	}
	text := "Forked. The original cluster and its clients ignore this one.\n"
	if len(c.Without) > 0 {
		text += fmt.Sprintf("To restore redundancy, start %s on empty directories, with a node of the fork in --join.\n",
			escapeText(strings.Join(c.Without, ", ")))
	}
	return c.printResponse(streams, response, text)
}
