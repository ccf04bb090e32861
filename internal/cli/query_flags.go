package cli

import (
	"fmt"
	"os"
	"strings"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
)

// filterFlag is the --filter flag.
type filterFlag struct {
	Filter *string `once:"one JSON object with every condition" placeholder:"JSON" help:"Conditions on fields, such as '{\"category\": \"shoes\", \"price\": {\"lt\": 5000}}', or @FILE, or - for standard input."`
}

// overrideFilter replaces *filter if --filter is given.
func (f *filterFlag) overrideFilter(streams *streams, filter *map[string]*lagboundv1.Condition) error {
	if f.Filter == nil {
		return nil
	}
	if len(*filter) > 0 && *f.Filter != "" && *f.Filter == os.Getenv("LAGBOUND_FILTER") {
		return newInvalidArgument("LAGBOUND_FILTER would replace the filter in the body, expected only one of them")
	}
	data, err := streams.readInput("--filter", *f.Filter)
	if err != nil {
		return err
	}
	if *filter, err = jsonapi.DecodeFilter(data); err != nil {
		return fmt.Errorf("--filter: %w", err)
	}
	return nil
}

// queryFlags are the flags that query, count, facets and search share.
type queryFlags struct {
	Body string `arg:"" optional:"" help:"The request in the JSON form of the HTTP API, or @FILE, or - for standard input. Flags take precedence."`
	filterFlag
	Consistency  *string `enum:"bounded,strong" placeholder:"LEVEL" help:"bounded (default) allows the lag bound. strong covers every acknowledged change."`
	AllowPartial *bool   `help:"Answer without the shards that are unavailable."`
	TimeoutMs    *uint32 `placeholder:"N" help:"Make every node stop work on the request after this many milliseconds."`
	SampleSize   *uint32 `placeholder:"N" help:"Estimate counts and facets of more matches from a sample of at least N (1000 or more)."`
}

func (f *queryFlags) getConsistency() lagboundv1.Consistency {
	if f.Consistency == nil {
		return lagboundv1.Consistency_CONSISTENCY_UNSPECIFIED
	}
	return lagboundv1.Consistency(lagboundv1.Consistency_value["CONSISTENCY_"+strings.ToUpper(*f.Consistency)])
}
