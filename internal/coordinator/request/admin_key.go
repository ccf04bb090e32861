package request

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/lagbound/lagbound/internal/base/record"
)

type adminKeysKey struct{}

// WithAdminKeys returns the context of an administrative request whose idempotency header has the values keys.
func WithAdminKeys(ctx context.Context, keys []string) context.Context {
	return context.WithValue(ctx, adminKeysKey{}, keys)
}

// ComputeAdminID returns a hash of message and the idempotency key of ctx, or 0 without a key.
func ComputeAdminID(ctx context.Context, message proto.Message) (uint64, error) {
	keys, _ := ctx.Value(adminKeysKey{}).([]string)
	if len(keys) == 0 {
		return 0, nil
	}
	if len(keys) > 1 {
		return 0, newInvalidError("the request has %d idempotency keys, expected one", len(keys))
	}
	key, err := ParseIdempotencyKey(keys[0])
	if key == nil {
		return 0, err
	}
	content := fmt.Appendf(key, "%s/", proto.MessageName(message))
	if content, err = (proto.MarshalOptions{Deterministic: true}).MarshalAppend(content, message); err != nil {
		return 0, newInvalidError("the request is invalid: %v", err)
	}
	return record.NewKey(string(content)).Hash() | 1, nil
}
