package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
)

type searchCommand struct {
	queryFlags
	pageFlags
	clientFlags
	Text          *string  `once:"one text" placeholder:"WORDS" help:"Rank by these words. With --embedding or --like-id, fuse both rankings."`
	Match         *string  `enum:"all,any,auto" placeholder:"TERMS" help:"The terms of --text that a record needs: all, any, or auto (default), which is any if none has all."`
	Typos         *bool    `negatable:"" help:"Correct misspelled terms of --text (default)."`
	Prefix        *bool    `help:"Also match the last term of --text as a prefix."`
	Embedding     *string  `once:"one embedding" xor:"target" placeholder:"NUMBERS" help:"Comma-separated numbers or a JSON array, or @FILE, or - for standard input."`
	LikeID        string   `once:"one id" xor:"target" placeholder:"ID" help:"Search near this record's embedding, and leave the record out."`
	Using         string   `once:"one embedding" placeholder:"NAME" help:"The embedding to search (default: the one named default)."`
	K             *uint32  `short:"k" placeholder:"N" help:"Number of results (default 10, at most 1000)."`
	EF            *uint32  `name:"ef" placeholder:"N" help:"Effort of the search (default: 64). Larger values raise recall and cost."`
	Exact         *bool    `help:"Return the true nearest records instead of searching the graph."`
	MaxDistance   *float32 `placeholder:"D" help:"Omit the records beyond this distance from the vector ranking."`
	Boosts        *string  `once:"one JSON array with every boost" placeholder:"JSON" help:"Multiply the scores, such as '[{\"filter\": {\"promoted\": true}, \"weight\": 0.5}]', or @FILE, or - for standard input."`
	GroupBy       string   `once:"one field" placeholder:"FIELD" help:"Limit the results that share a value of this field."`
	GroupLimit    *uint32  `placeholder:"N" help:"Results for each value of --group-by (default 1)."`
	Cursor        string   `help:"Continue from the previous page of the same search."`
	WithEmbedding *bool    `help:"Return embeddings."`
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
	streams.reportQualifications(response)
	removeUnreadEmbeddings(request.WithEmbedding, response.GetRecords()...)
	return c.printResponse(streams, response, formatPage(response, request.Count))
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
	overrideWith(&request.MaxDistance, c.MaxDistance)
	if err := c.overrideText(request); err != nil {
		return nil, err
	}
	if len(request.Embedding) == 0 && request.LikeId == "" && request.Text == nil {
		return nil, newInvalidArgument("the search has no target, expected --embedding or --like-id, or --text")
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
	overrideWith(&request.TimeoutMs, c.TimeoutMs)
	overrideWith(&request.SampleSize, c.SampleSize)
	overrideWith(&request.Consistency, c.getConsistency())
	request.AllowPartial = getOrDefault(c.AllowPartial, request.AllowPartial)
	request.WithEmbedding = getOrDefault(c.WithEmbedding, request.WithEmbedding)
	return request, cmp.Or(c.overrideFilter(streams, &request.Filter), c.overrideBoosts(streams, request),
		c.overridePage(&request.Count, &request.Profile, &request.Facets, &request.WithFields, &request.WithPayload))
}

func (c *searchCommand) overrideBoosts(streams *streams, request *lagboundv1.SearchRequest) error {
	if c.Boosts == nil {
		return nil
	}
	data, err := streams.readInput("--boosts", *c.Boosts)
	if err != nil {
		return err
	}
	if request.Boosts, err = jsonapi.DecodeBoosts(data); err != nil {
		return fmt.Errorf("--boosts: %w", err)
	}
	return nil
}

func (c *searchCommand) overrideText(request *lagboundv1.SearchRequest) error {
	if c.Text != nil {
		request.Text = cmp.Or(request.Text, &lagboundv1.TextQuery{})
		request.Text.Query = *c.Text
	}
	if c.Match == nil && c.Typos == nil && c.Prefix == nil {
		return nil
	}
	if request.Text == nil {
		return newInvalidArgument("--match, --typos and --prefix require --text")
	}
	if c.Match != nil {
		request.Text.Match = lagboundv1.TextMatch(lagboundv1.TextMatch_value["TEXT_MATCH_"+strings.ToUpper(*c.Match)])
	}
	overrideWith(&request.Text.Typos, c.Typos)
	request.Text.Prefix = getOrDefault(c.Prefix, request.Text.Prefix)
	return nil
}
