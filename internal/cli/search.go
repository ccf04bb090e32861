package cli

import (
	"cmp"
	"context"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
)

type searchCommand struct {
	queryFlags
	clientFlags
	Embedding     *string `xor:"target" placeholder:"NUMBERS" help:"Comma-separated numbers or a JSON array, or @FILE, or - for standard input."`
	LikeID        string  `once:"one id" xor:"target" placeholder:"ID" help:"Search near this record's embedding, and leave the record out."`
	Using         string  `once:"one embedding" placeholder:"NAME" help:"The embedding to search (default: the one named default)."`
	K             *uint32 `short:"k" placeholder:"N" help:"Number of results (default 10, at most 1000)."`
	EF            *uint32 `name:"ef" placeholder:"N" help:"Effort of the search (default: 64). Larger values raise recall and cost."`
	Exact         *bool   `help:"Return the true nearest records instead of searching the graph."`
	GroupBy       string  `once:"one field" placeholder:"FIELD" help:"Limit the results that share a value of this field."`
	GroupLimit    *uint32 `placeholder:"N" help:"Results for each value of --group-by (default 1)."`
	Cursor        string  `help:"Continue from the previous page of the same search."`
	WithEmbedding *bool   `help:"Return embeddings."`
}

func (c *searchCommand) Run(ctx context.Context, streams *streams) error {
	request, err := c.buildRequest(streams)
	if err != nil {
		return err
	}
	response, err := callCluster(ctx, &c.clientFlags, (*client.Client).Search, request)
	if err != nil {
		return err
	}
	streams.warnIfPartial(response)
	return c.printResponse(streams, response, formatPage(response.GetRecords(), response.GetNextCursor()))
}

func (c *searchCommand) buildRequest(streams *streams) (*lagboundv1.SearchRequest, error) {
	request, err := decodeBody(streams, c.Body, jsonapi.DecodeSearchRequest)
	if err != nil {
		return nil, err
	}
	if c.Embedding != nil {
		if request.Embedding, err = readEmbedding(streams, *c.Embedding); err != nil {
			return nil, err
		}
	}
	overrideWith(&request.LikeId, c.LikeID)
	overrideWith(&request.Using, c.Using)
	if len(request.Embedding) == 0 && request.LikeId == "" {
		return nil, newInvalidArgument("the search has no target, expected --embedding or --like-id")
	}
	if c.GroupBy != "" {
		request.GroupBy = cmp.Or(request.GroupBy, &lagboundv1.GroupBy{})
		request.GroupBy.Field = c.GroupBy
	}
	if c.GroupLimit != nil {
		if request.GroupBy == nil {
			return nil, newInvalidArgument("--group-limit requires --group-by")
		}
		request.GroupBy.Limit = c.GroupLimit
	}
	overrideWith(&request.Cursor, c.Cursor)
	overrideWith(&request.K, c.K)
	overrideWith(&request.Ef, c.EF)
	request.Exact = getOrDefault(c.Exact, request.Exact)
	overrideWith(&request.Consistency, c.getConsistency())
	request.AllowPartial = getOrDefault(c.AllowPartial, request.AllowPartial)
	request.WithEmbedding = getOrDefault(c.WithEmbedding, request.WithEmbedding)
	return request, c.overrideFilter(streams, &request.Filter)
}
