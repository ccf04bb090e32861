package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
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

func (s *streams) newJSONInput(data []byte) jsonapi.Input {
	return jsonapi.Input{Reader: bytes.NewReader(data), Corrections: &s.corrections}
}

// decodeBody decodes a command's optional BODY argument.
func decodeBody[Request any](
	streams *streams, source string, decode func(jsonapi.Input) (*Request, error),
) (*Request, error) {
	if source == "" {
		return new(Request), nil
	}
	data, err := streams.readInput("body", source)
	if err != nil {
		return nil, err
	}
	return decode(streams.newJSONInput(data))
}

// decodeMember decodes value as the member key of a patch's body.
func decodeMember(streams *streams, key string, value []byte, expected string) (*lagboundv1.PatchRequest, error) {
	if !json.Valid(value) {
		return nil, newInvalidArgument("--%s is %.64q, expected %s", key, value, expected)
	}
	return jsonapi.DecodePatchRequest(streams.newJSONInput(fmt.Appendf(nil, "{%q:%s}", key, value)))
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
	patch, err := decodeMember(streams, "embedding", data, "comma-separated numbers, such as 0.12,-0.03")
	return patch.GetEmbedding(), err
}

// readPayload decodes --payload. null gives the empty string.
func readPayload(streams *streams, source string) (string, error) {
	data, err := streams.readInput("--payload", source)
	if err != nil {
		return "", err
	}
	patch, err := decodeMember(streams, "payload", data, `JSON, such as {"title": "Trail runners"}`)
	return patch.GetPayload(), err
}
