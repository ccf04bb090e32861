package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
)

type patchCommand struct {
	changeFlags
	ClearField []string `placeholder:"NAME" help:"A field to clear. Repeatable. To clear the embedding or the payload, set it to null."`
	Increment  []string `sep:"none" placeholder:"NAME=AMOUNT" help:"Add to an int64 field, and print its new value. Repeatable."`
	Upsert     *bool    `help:"Create the record if it is absent."`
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
	increments, err := parseIncrements(c.Increment)
	if err != nil {
		return err
	}
	if request.Increment == nil {
		request.Increment = map[string]int64{}
	}
	maps.Copy(request.Increment, increments)
	if err := clearFields(request.Fields, c.ClearField); err != nil {
		return err
	}
	response, err := sendCorrected(ctx, &c.clientFlags, request, streams.corrections, func() (*lagboundv1.PatchResponse, error) {
		return callCluster(ctx, &c.clientFlags, (*client.Client).Patch, request)
	})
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

// parseIncrements reads the values of --increment, each of which may have several assignments between semicolons.
func parseIncrements(arguments []string) (map[string]int64, error) {
	increments := map[string]int64{}
	for _, argument := range arguments {
		for assignment := range strings.SplitSeq(argument, ";") {
			name, text, _ := strings.Cut(assignment, "=")
			amount, err := strconv.ParseInt(text, 10, 64)
			if err != nil {
				return nil, newInvalidArgument("--increment is %.64q, expected NAME=AMOUNT with an int64", assignment)
			}
			if _, isRepeated := increments[name]; isRepeated {
				return nil, newInvalidArgument("--increment %.64q is given twice, expected one amount for each field", name)
			}
			increments[name] = amount
		}
	}
	return increments, nil
}
