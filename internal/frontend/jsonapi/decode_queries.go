package jsonapi

import (
	"slices"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
)

var (
	readKeys  = []string{"ids", "with_embedding"}
	orderKeys = []string{"field", "descending", "near"}
	queryKeys = slices.Concat(
		[]string{"filter", "order_by", "limit", "cursor", "consistency", "allow_partial", "with_embedding"}, pageKeys)
	countKeys  = slices.Concat([]string{"filter", "consistency", "allow_partial", "with_embedding"}, summaryKeys)
	searchKeys = slices.Concat([]string{
		"text", "embedding", "like_id", "using", "k", "filter", "ef",
		"exact", "cursor", "group_by", "consistency", "allow_partial", "with_embedding", "max_distance", "boosts",
	}, pageKeys)

	consistencies = map[string]lagboundv1.Consistency{
		"bounded": lagboundv1.Consistency_CONSISTENCY_BOUNDED, "strong": lagboundv1.Consistency_CONSISTENCY_STRONG,
	}
)

// queryOptions holds the keys that query, count and search share.
type queryOptions struct {
	filter        map[string]*lagboundv1.Condition
	consistency   lagboundv1.Consistency
	allowPartial  bool
	withEmbedding bool
	pageOptions
}

func (d *decoder) readQueryOption(key string, options *queryOptions) (err error) {
	switch key {
	case "filter":
		options.filter, err = d.readFilter()
	case "consistency":
		options.consistency, err = readEnum(d, consistencies, "bounded or strong")
	case "allow_partial":
		options.allowPartial, err = d.readBool()
	case "with_embedding":
		options.withEmbedding, err = d.readBool()
	default:
		err = d.readPageOption(key, &options.pageOptions)
	}
	return err
}

// DecodeReadRequest decodes the body of a batch read.
func DecodeReadRequest(input Input) (*lagboundv1.ReadRequest, error) {
	return decode(input, func(d *decoder, request *lagboundv1.ReadRequest) error {
		return d.readOptions(readKeys, func(key string) (err error) {
			if key == "with_embedding" {
				request.WithEmbedding, err = d.readBool()
				return err
			}
			return d.readArray(record.MaxBatchSize, func() error {
				id, err := d.readString()
				request.Ids = append(request.Ids, id)
				return err
			})
		})
	})
}

// DecodeQueryRequest decodes the body of a field query.
func DecodeQueryRequest(input Input) (*lagboundv1.QueryRequest, error) {
	return decode(input, func(d *decoder, request *lagboundv1.QueryRequest) error {
		var options queryOptions
		err := d.readOptions(queryKeys, func(key string) (err error) {
			switch key {
			case "order_by":
				err = d.readOrder(request)
			case "limit":
				request.Limit, err = readOptionalUnsigned[uint32](d)
			case "cursor":
				request.Cursor, err = d.readString()
			default:
				err = d.readQueryOption(key, &options)
			}
			return err
		})
		request.Filter, request.Consistency = options.filter, options.consistency
		request.AllowPartial, request.WithEmbedding = options.allowPartial, options.withEmbedding
		request.Count, request.Facets, request.SampleSize = options.count, options.facets, options.sampleSize
		request.WithFields, request.WithPayload = options.withFields, options.withPayload
		request.TimeoutMs, request.Profile = options.timeoutMs, options.profile
		return err
	})
}

// readOrder reads one key, or a list of keys.
func (d *decoder) readOrder(request *lagboundv1.QueryRequest) (err error) {
	if d.tokens.PeekKind() != '[' {
		request.OrderBy, err = d.readOrderKey()
		return err
	}
	return d.readArray(record.MaxOrderLength, func() error {
		key, err := d.readOrderKey()
		request.AddOrderKey(key)
		return err
	})
}

func (d *decoder) readOrderKey() (*lagboundv1.OrderBy, error) {
	order := &lagboundv1.OrderBy{}
	return order, d.readOptions(orderKeys, func(key string) (err error) {
		switch key {
		case "field":
			order.Field, err = d.readString()
		case "near":
			order.Near, err = d.readGeoPoint()
		default:
			order.Descending, err = d.readBool()
		}
		return err
	})
}

// DecodeCountRequest decodes the body of a count, on which with_embedding has no effect.
func DecodeCountRequest(input Input) (*lagboundv1.CountRequest, error) {
	return decode(input, func(d *decoder, request *lagboundv1.CountRequest) error {
		var options queryOptions
		err := d.readOptions(countKeys, func(key string) error { return d.readQueryOption(key, &options) })
		request.Filter, request.Consistency, request.AllowPartial = options.filter, options.consistency, options.allowPartial
		request.TimeoutMs, request.SampleSize = options.timeoutMs, options.sampleSize
		return err
	})
}

// DecodeSearchRequest decodes the body of a search.
func DecodeSearchRequest(input Input) (*lagboundv1.SearchRequest, error) {
	input.Corrections = nil // A query is not rounded to float16.
	return decode(input, func(d *decoder, request *lagboundv1.SearchRequest) error {
		var options queryOptions
		err := d.readOptions(searchKeys, func(key string) (err error) {
			switch key {
			case "text":
				request.Text, err = d.readTextQuery()
			case "embedding":
				request.Embedding, err = d.readEmbedding()
			case "using":
				request.Using, err = d.readString()
			case "like_id":
				request.LikeId, err = d.readString()
			case "k":
				request.K, err = readOptionalUnsigned[uint32](d)
			case "ef":
				request.Ef, err = readOptionalUnsigned[uint32](d)
			case "cursor":
				request.Cursor, err = d.readString()
			case "group_by":
				request.GroupBy, err = d.readGroupBy()
			case "max_distance":
				request.MaxDistance, err = d.readDistance()
			case "boosts":
				request.Boosts, err = d.readBoosts()
			case "exact":
				request.Exact, err = d.readBool()
			default:
				err = d.readQueryOption(key, &options)
			}
			return err
		})
		request.Filter, request.Consistency = options.filter, options.consistency
		request.AllowPartial, request.WithEmbedding = options.allowPartial, options.withEmbedding
		request.Count, request.Facets, request.SampleSize = options.count, options.facets, options.sampleSize
		request.WithFields, request.WithPayload = options.withFields, options.withPayload
		request.TimeoutMs, request.Profile = options.timeoutMs, options.profile
		return err
	})
}
