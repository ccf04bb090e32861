package jsonapi

import (
	"maps"
	"slices"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
)

var (
	// summaryKeys are those of every request that counts, and pageKeys also those of a query and a search.
	summaryKeys = []string{"timeout_ms", "sample_size"}
	pageKeys    = slices.Concat(summaryKeys, []string{"count", "facets", "with_fields", "with_payload", "profile"})
)

// pageOptions holds pageKeys.
type pageOptions struct {
	timeoutMs, sampleSize *uint32
	count, profile        bool
	facets                map[string]*lagboundv1.Facet
	withFields            *lagboundv1.KeywordList
	withPayload           *bool
}

func (d *decoder) readPageOption(key string, options *pageOptions) (err error) {
	switch key {
	case "timeout_ms":
		options.timeoutMs, err = readOptionalUnsigned[uint32](d)
	case "sample_size":
		options.sampleSize, err = readOptionalUnsigned[uint32](d)
	case "count":
		options.count, err = d.readBool()
	case "profile":
		options.profile, err = d.readBool()
	case "facets":
		options.facets, err = readFieldMap(d, (*decoder).readFacet)
	case "with_fields":
		options.withFields = &lagboundv1.KeywordList{}
		options.withFields.Keywords, err = d.readNames(record.MaxFieldCount)
	case "with_payload":
		options.withPayload = new(bool)
		*options.withPayload, err = d.readBool()
	}
	return err
}

// FacetedResponse is a response that may have facets.
type FacetedResponse interface {
	GetFacets() map[string]*lagboundv1.FacetBuckets
	GetIncompleteFacets() []string
}

// encodePage omits the closing brace. count is nil unless the request had that key.
func (e *encoder) encodePage(response recordPage, count *uint64) {
	encodeList(e, `{"records":`, response.GetRecords(), e.appendLoadedRecord)
	if response.GetNextCursor() != "" {
		e.buffer = appendString(append(e.buffer, `,"next_cursor":`...), response.GetNextCursor())
	}
	e.encodeTextMatch(response)
	if count != nil {
		e.buffer = appendUint64(append(e.buffer, `,"count":`...), *count)
	}
	if len(response.GetFacets()) > 0 {
		e.encodeFacets(response)
	}
	e.encodeEstimated(response.GetEstimated())
	if profile := response.GetProfile(); profile != nil {
		e.buffer = appendMessage(append(e.buffer, `,"profile":`...), profile.ProtoReflect())
	}
	e.encodeMissingShards(response)
}

func (e *encoder) encodeFacets(response FacetedResponse) {
	e.appendText(`,"facets":{`)
	for i, name := range slices.Sorted(maps.Keys(response.GetFacets())) {
		e.buffer = appendString(appendSeparator(e.buffer, i), name)
		encodeList(e, ":", response.GetFacets()[name].GetBuckets(), appendFacetBucket)
	}
	encodeList(e, `},"incomplete_facets":`, response.GetIncompleteFacets(), appendString)
}

func (e *encoder) encodeEstimated(isEstimated bool) {
	if isEstimated {
		e.appendText(`,"estimated":true`)
	}
}
