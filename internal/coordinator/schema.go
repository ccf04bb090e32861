package coordinator

import (
	"context"
	"slices"
	"strconv"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/control/purge"
	"github.com/lagbound/lagbound/internal/index/textindex/textschema"
)

// AddIndex declares a field if it is new, and starts building its index.
func (c *Coordinator) AddIndex(
	ctx context.Context, message *lagboundv1.AddIndexRequest,
) (*lagboundv1.AddIndexResponse, error) {
	ctx, err := c.newAdminContext(ctx, "index/"+message.Field, message)
	if err != nil {
		return nil, err
	}
	switch options := (textschema.FieldOptions{Weight: message.Weight, MeanLength: message.MeanLength}); {
	case message.Type == string(record.Text):
		err = c.schemaChanges.AddTextIndex(ctx, message.Field, options)
	case options != textschema.FieldOptions{}:
		err = apierror.New(apierror.InvalidArgument,
			"type is %.16q, but only a text field takes weight and mean_length", message.Type)
	default:
		err = c.schemaChanges.AddIndex(ctx, message.Field, message.Type)
	}
	if err != nil {
		return nil, err
	}
	return &lagboundv1.AddIndexResponse{}, nil
}

// SetText replaces the language and the synonyms.
func (c *Coordinator) SetText(ctx context.Context, message *lagboundv1.SetTextRequest) (*lagboundv1.SetTextResponse, error) {
	ctx, err := c.newAdminContext(ctx, "text", message)
	if err != nil {
		return nil, err
	}
	synonyms := textschema.ListSynonyms(message.GetText())
	if err := c.schemaChanges.SetTextSettings(ctx, message.GetText().GetLanguage(), synonyms); err != nil {
		return nil, err
	}
	return &lagboundv1.SetTextResponse{}, nil
}

// DropIndex frees a field's index.
func (c *Coordinator) DropIndex(
	ctx context.Context, message *lagboundv1.DropIndexRequest,
) (*lagboundv1.DropIndexResponse, error) {
	ctx, err := c.newAdminContext(ctx, "index/"+message.Field, message)
	if err != nil {
		return nil, err
	}
	if err := c.schemaChanges.DropIndex(ctx, message.Field); err != nil {
		return nil, err
	}
	return &lagboundv1.DropIndexResponse{}, nil
}

// AddEmbedding declares a named embedding, and returns once it can be written and searched.
func (c *Coordinator) AddEmbedding(
	ctx context.Context, message *lagboundv1.AddEmbeddingRequest,
) (*lagboundv1.AddEmbeddingResponse, error) {
	ctx, err := c.newAdminContext(ctx, "embedding/"+message.Name, message)
	if err != nil {
		return nil, err
	}
	embedding, err := metadata.ParseEmbedding(message.Name, message.Dimensions, message.Metric, message.ElementType)
	if err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "%.300s", err)
	}
	if err := c.schemaChanges.AddEmbedding(ctx, embedding); err != nil {
		return nil, err
	}
	return &lagboundv1.AddEmbeddingResponse{}, nil
}

// DropEmbedding removes an embedding from the schema, and starts its removal from the records.
func (c *Coordinator) DropEmbedding(
	ctx context.Context, message *lagboundv1.DropEmbeddingRequest,
) (*lagboundv1.DropEmbeddingResponse, error) {
	ctx, err := c.newAdminContext(ctx, "embedding/"+message.Name, message)
	if err != nil {
		return nil, err
	}
	if err := c.schemaChanges.DropEmbedding(ctx, message.Name); err != nil {
		return nil, err
	}
	return &lagboundv1.DropEmbeddingResponse{}, nil
}

// SetExpiry replaces the expiry schedule.
func (c *Coordinator) SetExpiry(
	ctx context.Context, message *lagboundv1.SetExpiryRequest,
) (*lagboundv1.SetExpiryResponse, error) {
	ctx, err := c.newAdminContext(ctx, "expiry", message)
	if err != nil {
		return nil, err
	}
	expiry, err := purge.NewExpiry(message.Field, message.IntervalSeconds, message.DailyAt)
	if err != nil {
		return nil, err
	}
	expiry.AllowExpiredMajority, expiry.Suspended = message.AllowExpiredMajority, message.Suspended
	expiry, err = c.purges.SetExpiry(ctx, expiry)
	if err != nil {
		return nil, err
	}
	return &lagboundv1.SetExpiryResponse{Expiry: describeExpiry(expiry)}, nil
}

// ClearExpiry removes the expiry schedule.
func (c *Coordinator) ClearExpiry(
	ctx context.Context, message *lagboundv1.ClearExpiryRequest,
) (*lagboundv1.ClearExpiryResponse, error) {
	ctx, err := c.newAdminContext(ctx, "expiry", message)
	if err != nil {
		return nil, err
	}
	if _, err := c.purges.SetExpiry(ctx, metadata.Expiry{}); err != nil {
		return nil, err
	}
	return &lagboundv1.ClearExpiryResponse{}, nil
}

func describeExpiry(expiry metadata.Expiry) *lagboundv1.Expiry {
	if expiry.Field == "" {
		return nil
	}
	message := &lagboundv1.Expiry{
		Field: expiry.Field, DailyAt: expiry.DailyAt, NextRunAt: uint64(expiry.NextRunAt), Suspended: expiry.Suspended,
	}
	if expiry.DailyAt == "" {
		message.IntervalSeconds = uint64(expiry.IntervalSeconds)
	}
	if expiry.LastPurgeID != 0 {
		message.LastPurgeId = strconv.FormatUint(expiry.LastPurgeID, 10)
	}
	return message
}

// addSchemaStatus sets the indexes and the expiry schedule of response.
func (c *Coordinator) addSchemaStatus(ctx context.Context, state *metadata.State, response *lagboundv1.StatusResponse) {
	indexes, warnings := c.schemaChanges.DescribeIndexes(ctx, state)
	// The nodes' reports may have given the same warnings.
	warnings = slices.DeleteFunc(warnings, func(warning string) bool { return slices.Contains(response.Warnings, warning) })
	response.Indexes, response.Expiry, response.Warnings =
		indexes, describeExpiry(state.Expiry), append(response.Warnings, warnings...)
}
