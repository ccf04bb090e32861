package cli

import (
	"context"
	"fmt"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
)

type deleteCommand struct {
	writeFlags
}

func (c *deleteCommand) Run(ctx context.Context, streams *streams) error {
	request := &lagboundv1.DeleteRequest{Id: c.ID, IfVersion: c.IfVersion, IdempotencyKey: c.IdempotencyKey}
	request.SourceVersion = c.SourceVersion
	response, err := callCluster(ctx, &c.clientFlags, (*client.Client).Delete, request)
	if err != nil {
		return err
	}
	text := fmt.Sprintf("Deleted %s at version %d.\n", escapeText(c.ID), response.GetVersion())
	if !response.GetFound() {
		text = fmt.Sprintf("Record %s was already absent.\n", escapeText(c.ID))
	}
	return c.printResult(streams, response, text)
}
