package request

import (
	"bytes"
	"encoding/json"
	"unicode/utf8"

	"github.com/lagbound/lagbound/internal/base/fieldtype"
	"github.com/lagbound/lagbound/internal/base/record"
)

// ValidateID checks a record id. parameter names it in the error.
func ValidateID(parameter, id string) error {
	if id == "" {
		return newInvalidError("%s is empty, expected 1 to %d bytes", parameter, record.MaxIDBytes)
	}
	return fieldtype.ValidateString(parameter, id, record.MaxIDBytes)
}

// ValidateBatchSize checks the number of operations or ids in one request.
func ValidateBatchSize(parameter string, count int) error {
	if count > record.MaxBatchSize {
		return newInvalidError("%s has %d elements, above the limit of %d", parameter, count, record.MaxBatchSize)
	}
	return nil
}

// ParseIDs returns the keys of ids.
func ParseIDs(ids []string) ([]record.Key, error) {
	if err := ValidateBatchSize("ids", len(ids)); err != nil {
		return nil, err
	}
	keys := make([]record.Key, len(ids))
	for i, id := range ids {
		if err := ValidateID("", id); err != nil {
			return nil, addParameter(err, "ids[%d]", i)
		}
		keys[i] = record.NewKey(id)
	}
	return keys, nil
}

// ParseIdempotencyKey returns the digest that shards store, or nil for no key.
func ParseIdempotencyKey(key string) ([]byte, error) {
	if key == "" {
		return nil, nil
	}
	if len(key) > record.MaxIdempotencyKeyBytes {
		return nil, newTooLargeError("idempotency_key", len(key), record.MaxIdempotencyKeyBytes)
	}
	digest := record.NewKey(key)
	return digest[:], nil
}

// validatePayload checks JSON text of at most record.MaxPayloadBytes.
func validatePayload(payload []byte) error {
	if !utf8.Valid(payload) {
		return newInvalidError("payload is %.64q, expected valid UTF-8", payload)
	}
	if depth := record.MeasureJSONDepth(payload); depth > record.MaxJSONDepth {
		return newInvalidError("payload has nesting depth %d, above the limit of %d", depth, record.MaxJSONDepth)
	}
	if !json.Valid(payload) {
		return newInvalidError("payload is %.64q, expected one JSON value", payload)
	}
	return nil
}

func isNull(payload []byte) bool { return string(bytes.TrimSpace(payload)) == "null" }
