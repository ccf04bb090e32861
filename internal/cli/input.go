package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/jsonapi"
	"github.com/lagbound/lagbound/internal/record"
)

// readInput returns the text that source denotes: the standard input for -, a
// file for @PATH, and otherwise source itself. name is the parameter, for errors.
func (s *streams) readInput(name, source string) ([]byte, error) {
	var reader io.Reader
	switch {
	case source == "-":
		reader = s.stdin
	case strings.HasPrefix(source, "@"):
		file, err := os.Open(source[1:])
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		defer file.Close()
		reader = file
	default:
		reader = strings.NewReader(source)
	}
	data, err := io.ReadAll(io.LimitReader(reader, record.MaxRequestBytes+1))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	if len(data) > record.MaxRequestBytes {
		return nil, newInvalidArgument("%s exceeds the limit of %d bytes", name, record.MaxRequestBytes)
	}
	data = bytes.TrimSpace(bytes.TrimPrefix(data, []byte("\uFEFF")))
	if len(data) == 0 {
		return nil, newInvalidArgument("%s is empty, expected JSON", name)
	}
	return data, nil
}

// decodeBody decodes a command's optional BODY argument.
func decodeBody[Request any](streams *streams, source string, decode func(jsonapi.Input) (*Request, error)) (*Request, error) {
	if source == "" {
		return new(Request), nil
	}
	data, err := streams.readInput("body", source)
	if err != nil {
		return nil, err
	}
	return decode(jsonapi.NewInput(data))
}

// decodeMember decodes value as the member key of a patch's body.
func decodeMember(key string, value []byte, expected string) (*lagboundv1.PatchRequest, error) {
	if !json.Valid(value) {
		return nil, newInvalidArgument("--%s is %.64q, expected %s", key, value, expected)
	}
	return jsonapi.DecodePatchRequest(jsonapi.NewInput(fmt.Appendf(nil, "{%q:%s}", key, value)))
}

// readEmbedding decodes --embedding, whose brackets are optional. null gives nil.
func readEmbedding(streams *streams, source string) ([]float32, error) {
	data, err := streams.readInput("--embedding", source)
	if err != nil {
		return nil, err
	}
	if data[0] != '[' && string(data) != "null" {
		data = fmt.Appendf(nil, "[%s]", data)
	}
	patch, err := decodeMember("embedding", data, "comma-separated numbers, such as 0.12,-0.03")
	return patch.GetEmbedding(), err
}

// readPayload decodes --payload. null gives the empty string.
func readPayload(streams *streams, source string) (string, error) {
	data, err := streams.readInput("--payload", source)
	if err != nil {
		return "", err
	}
	patch, err := decodeMember("payload", data, `JSON, such as {"title": "Trail runners"}`)
	return patch.GetPayload(), err
}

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

// indexFlags are the flags that query, count and search share.
type indexFlags struct {
	Body string `arg:"" optional:"" help:"The request in the JSON form of the HTTP API, or @FILE, or - for standard input. Flags take precedence."`
	filterFlag
	Consistency  *string `enum:"bounded,strong" placeholder:"LEVEL" help:"bounded (default) allows the lag bound. strong covers every acknowledged change."`
	AllowPartial bool    `help:"Answer without the shards that are unavailable."`
}

func (f *indexFlags) getConsistency() lagboundv1.Consistency {
	if f.Consistency == nil {
		return lagboundv1.Consistency_CONSISTENCY_UNSPECIFIED
	}
	return lagboundv1.Consistency(lagboundv1.Consistency_value["CONSISTENCY_"+strings.ToUpper(*f.Consistency)])
}
