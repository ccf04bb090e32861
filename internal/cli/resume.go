package cli

import (
	"context"
	"fmt"
	"strings"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
)

type resumeCommand struct {
	Without []string `type:"names" required:"" env:"-" placeholder:"NAME" help:"The absent nodes. Nothing is lost unless a waiting node's disk was rolled back."`
	clientFlags
}

func (c *resumeCommand) Run(ctx context.Context, streams *streams) error {
	response, err := callCluster(ctx, &c.clientFlags, (*client.Client).Resume, &lagboundv1.ResumeRequest{Without: c.Without})
	if err != nil {
		return err
	}
	formatNames := func(names []string) string { return escapeText(strings.Join(names, ", ")) }
	text := fmt.Sprintf("No reachable node was waiting for %s.\n", formatNames(c.Without))
	if resumed := response.GetResumedNodes(); len(resumed) > 0 {
		text = fmt.Sprintf("Resumed %s without %s.\n", formatNames(resumed), formatNames(c.Without))
	}
	if unreachable := response.GetUnreachableNodes(); len(unreachable) > 0 {
		text += fmt.Sprintf("Could not reach %s. Repeat the command if `lagbound status` still shows a wait.\n",
			formatNames(unreachable))
	}
	return c.printResponse(streams, response, text)
}
