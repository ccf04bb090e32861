package cli

import (
	"cmp"
	"context"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
)

type queryCommand struct {
	queryFlags
	pageFlags
	clientFlags
	OrderBy       string  `once:"one field" placeholder:"FIELD" help:"Sort by this field."`
	Descending    *bool   `help:"Sort from the highest value."`
	Limit         *uint32 `placeholder:"N" help:"Records per page (default 100, at most 1000)."`
	Cursor        string  `help:"Continue from the previous page of the same query."`
	WithEmbedding *bool   `help:"Return embeddings."`
}

func (c *queryCommand) Run(ctx context.Context, streams *streams) error {
	request, err := c.buildRequest(streams)
	if err != nil {
		return err
	}
	response, err := callCluster(ctx, &c.clientFlags, (*client.Client).Query, request)
	if err != nil {
		return err
	}
	streams.reportQualifications(response)
	return c.printResponse(streams, response, formatPage(response, request.Count))
}

func (c *queryCommand) buildRequest(streams *streams) (*lagboundv1.QueryRequest, error) {
	request, err := decodeBody(streams, c.Body, jsonapi.DecodeQueryRequest)
	if err != nil {
		return nil, err
	}
	if c.OrderBy != "" {
		request.OrderBy = &lagboundv1.OrderBy{Field: c.OrderBy}
	}
	if request.OrderBy != nil {
		request.OrderBy.Descending = getOrDefault(c.Descending, request.OrderBy.Descending)
	} else if getOrDefault(c.Descending, false) {
		return nil, newInvalidArgument("--descending requires --order-by")
	}
	overrideWith(&request.Limit, c.Limit)
	overrideWith(&request.Cursor, c.Cursor)
	overrideWith(&request.TimeoutMs, c.TimeoutMs)
	overrideWith(&request.SampleSize, c.SampleSize)
	overrideWith(&request.Consistency, c.getConsistency())
	request.AllowPartial = getOrDefault(c.AllowPartial, request.AllowPartial)
	request.WithEmbedding = getOrDefault(c.WithEmbedding, request.WithEmbedding)
	return request, cmp.Or(c.overrideFilter(streams, &request.Filter),
		c.overridePage(&request.Count, &request.Profile, &request.Facets, &request.WithFields, &request.WithPayload))
}
