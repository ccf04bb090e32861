package client

import (
	"context"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// AddIndex declares a field if it is new, and starts building its index. Status
// reports the progress.
func (c *Client) AddIndex(ctx context.Context, request *lagboundv1.AddIndexRequest) (*lagboundv1.AddIndexResponse, error) {
	return call(ctx, c, callPolicy{kind: mutationCall}, lagboundv1.LagboundClient.AddIndex, request)
}

// DropIndex frees a field's index. The field's values stay stored and writable.
func (c *Client) DropIndex(ctx context.Context, request *lagboundv1.DropIndexRequest) (*lagboundv1.DropIndexResponse, error) {
	return call(ctx, c, callPolicy{kind: mutationCall}, lagboundv1.LagboundClient.DropIndex, request)
}

// SetText replaces the language and the synonyms. Synonyms apply at once, and a new language is built online.
func (c *Client) SetText(ctx context.Context, request *lagboundv1.SetTextRequest) (*lagboundv1.SetTextResponse, error) {
	return call(ctx, c, callPolicy{kind: mutationCall}, lagboundv1.LagboundClient.SetText, request)
}

// AddEmbedding declares a named embedding, and returns once it can be written and searched.
func (c *Client) AddEmbedding(
	ctx context.Context, request *lagboundv1.AddEmbeddingRequest,
) (*lagboundv1.AddEmbeddingResponse, error) {
	return call(ctx, c, callPolicy{kind: mutationCall}, lagboundv1.LagboundClient.AddEmbedding, request)
}

// DropEmbedding removes an embedding from the schema and from all records, and frees its memory and disk space.
func (c *Client) DropEmbedding(
	ctx context.Context, request *lagboundv1.DropEmbeddingRequest,
) (*lagboundv1.DropEmbeddingResponse, error) {
	return call(ctx, c, callPolicy{kind: mutationCall}, lagboundv1.LagboundClient.DropEmbedding, request)
}

// SetExpiry schedules purges of the records whose int64 field, in Unix seconds, has passed.
func (c *Client) SetExpiry(ctx context.Context, request *lagboundv1.SetExpiryRequest) (*lagboundv1.SetExpiryResponse, error) {
	return call(ctx, c, callPolicy{kind: mutationCall}, lagboundv1.LagboundClient.SetExpiry, request)
}

// ClearExpiry removes the expiry schedule.
func (c *Client) ClearExpiry(
	ctx context.Context, request *lagboundv1.ClearExpiryRequest,
) (*lagboundv1.ClearExpiryResponse, error) {
	return call(ctx, c, callPolicy{kind: mutationCall}, lagboundv1.LagboundClient.ClearExpiry, request)
}
