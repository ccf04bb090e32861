package cli

import (
	"cmp"
	"context"
	"strings"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/fieldtype"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
)

type queryCommand struct {
	queryFlags
	pageFlags
	clientFlags
	OrderBy       string   `once:"one field" placeholder:"FIELD[@LAT,LON]" help:"Sort by this field, or by a geo_point's distance from LAT,LON."`
	Descending    *bool    `help:"Sort by --order-by from the highest value."`
	ThenBy        []string `sep:"none" placeholder:"FIELD[@LAT,LON][:desc]" help:"Sort the ties by this field. Repeatable once."`
	Limit         *uint32  `placeholder:"N" help:"Records per page (default 100, at most 1000)."`
	Cursor        string   `help:"Continue from the previous page of the same query."`
	WithEmbedding *bool    `help:"Return embeddings."`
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
	removeUnreadEmbeddings(request.WithEmbedding, response.GetRecords()...)
	return c.printResponse(streams, response, formatPage(response, request.Count))
}

func (c *queryCommand) buildRequest(streams *streams) (*lagboundv1.QueryRequest, error) {
	request, err := decodeBody(streams, c.Body, jsonapi.DecodeQueryRequest)
	if err != nil {
		return nil, err
	}
	if err := c.overrideOrder(request); err != nil {
		return nil, err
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

func (c *queryCommand) overrideOrder(request *lagboundv1.QueryRequest) (err error) {
	if c.OrderBy != "" {
		request.ThenBy = nil
		if request.OrderBy, err = parseOrderKey("--order-by", c.OrderBy); err != nil {
			return err
		}
	}
	switch {
	case request.OrderBy != nil:
		request.OrderBy.Descending = getOrDefault(c.Descending, request.OrderBy.Descending)
	case getOrDefault(c.Descending, false):
		return newInvalidArgument("--descending requires --order-by")
	case len(c.ThenBy) > 0:
		return newInvalidArgument("--then-by requires --order-by")
	}
	if len(c.ThenBy) > 0 {
		request.ThenBy = make([]*lagboundv1.OrderBy, len(c.ThenBy))
	}
	for i := 0; err == nil && i < len(c.ThenBy); i++ {
		request.ThenBy[i], err = parseOrderKey("--then-by", c.ThenBy[i])
	}
	return err
}

// parseOrderKey converts FIELD[@LAT,LON][:desc].
func parseOrderKey(flag, text string) (*lagboundv1.OrderBy, error) {
	text, isDescending := strings.CutSuffix(text, ":desc")
	field, pointText, hasPoint := strings.Cut(text, "@")
	key := &lagboundv1.OrderBy{Field: field, Descending: isDescending}
	if hasPoint {
		point, err := fieldtype.GeoPoint.ParseText(pointText)
		if err != nil {
			return nil, newInvalidArgument("the point in %s%v", flag, err)
		}
		key.Near = point.GetGeoPoint()
	}
	return key, nil
}
