package cli

import (
	"context"
	"fmt"

	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
)

type countCommand struct {
	queryFlags
	clientFlags
}

func (c *countCommand) Run(ctx context.Context, streams *streams) error {
	request, err := decodeBody(streams, c.Body, jsonapi.DecodeCountRequest)
	if err != nil {
		return err
	}
	overrideWith(&request.TimeoutMs, c.TimeoutMs)
	overrideWith(&request.SampleSize, c.SampleSize)
	overrideWith(&request.Consistency, c.getConsistency())
	request.AllowPartial = getOrDefault(c.AllowPartial, request.AllowPartial)
	if err := c.overrideFilter(streams, &request.Filter); err != nil {
		return err
	}
	response, err := callCluster(ctx, &c.clientFlags, (*client.Client).Count, request)
	if err != nil {
		return err
	}
	streams.reportQualifications(response)
	return c.printResponse(streams, response, fmt.Sprintln(response.GetCount()))
}
