package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
)

type patchCommand struct {
	changeFlags
	ClearField []string         `placeholder:"NAME" help:"A field to clear. Repeatable. To clear the embedding or the payload, set it to null."`
	Increment  map[string]int64 `placeholder:"NAME=AMOUNT" help:"Add to an int64 field, and print its new value. Repeatable."`
	Upsert     *bool            `help:"Create the record if it is absent."`
}

func (c *patchCommand) Run(ctx context.Context, streams *streams) error {
	if c.isEmpty() && len(c.ClearField)+len(c.Increment) == 0 {
		return newInvalidArgument(
			"the patch is empty, expected a body (- reads standard input), --field, --clear-field, --increment, " +
				"--embedding or --payload")
	}
	request, err := decodeBody(streams, c.Body, jsonapi.DecodePatchRequest)
	if err != nil {
		return err
	}
	if err := c.overrideChange(ctx, streams, request); err != nil {
		return err
	}
	request.Upsert = getOrDefault(c.Upsert, request.Upsert)
	if request.Increment == nil {
		request.Increment = map[string]int64{}
	}
	maps.Copy(request.Increment, c.Increment)
	if err := clearFields(request.Fields, c.ClearField); err != nil {
		return err
	}
	response, err := callCluster(ctx, &c.clientFlags, (*client.Client).Patch, request)
	if err != nil {
		return err
	}
	var text strings.Builder
	fmt.Fprintf(&text, "Patched %s to version %d.\n", escapeText(c.ID), response.GetVersion())
	for _, name := range slices.Sorted(maps.Keys(response.GetFields())) {
		fmt.Fprintf(&text, "%s is %d.\n", escapeText(name), response.Fields[name].GetInt64())
	}
	return c.printResult(streams, response, text.String())
}
