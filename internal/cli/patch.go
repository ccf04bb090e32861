package cli

import (
	"context"
	"fmt"

	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
)

type patchCommand struct {
	changeFlags
	ClearField []string `placeholder:"NAME" help:"A field to clear. Repeatable. To clear the embedding or the payload, set it to null."`
	Upsert     *bool    `help:"Create the record if it is absent."`
}

func (c *patchCommand) Run(ctx context.Context, streams *streams) error {
	if c.isEmpty() && len(c.ClearField) == 0 {
		return newInvalidArgument("the patch is empty, expected a body (- reads standard input), --field, --clear-field, --embedding or --payload")
	}
	request, err := decodeBody(streams, c.Body, jsonapi.DecodePatchRequest)
	if err != nil {
		return err
	}
	if err := c.overrideChange(ctx, streams, request); err != nil {
		return err
	}
	request.Upsert = getOrDefault(c.Upsert, request.Upsert)
	for _, name := range c.ClearField {
		if request.Fields[name].GetKind() != nil {
			return newInvalidArgument("field %q is both set and cleared", name)
		}
		request.Fields[name] = client.Null()
	}
	response, err := callCluster(ctx, &c.clientFlags, (*client.Client).Patch, request)
	if err != nil {
		return err
	}
	return c.printResponse(streams, response, fmt.Sprintf("Patched %s to version %d.\n", escapeText(c.ID), response.GetVersion()))
}
