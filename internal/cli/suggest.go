package cli

import (
	"context"
	"strings"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
)

type suggestCommand struct {
	clientFlags
	Prefix string  `arg:"" help:"What has been typed so far."`
	Limit  *uint32 `placeholder:"N" help:"Number of suggestions (default 10, at most 1000)."`
}

func (c *suggestCommand) Run(ctx context.Context, streams *streams) error {
	request := &lagboundv1.SuggestRequest{Prefix: c.Prefix, Limit: c.Limit}
	response, err := callCluster(ctx, &c.clientFlags, (*client.Client).Suggest, request)
	if err != nil {
		return err
	}
	var text strings.Builder
	for _, suggestion := range response.GetSuggestions() {
		text.WriteString(escapeText(suggestion) + "\n")
	}
	return c.printResponse(streams, response, text.String())
}
