package cli

import (
	"context"
	"fmt"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
)

type putCommand struct {
	changeFlags
	ClearEmbedding bool `help:"Remove the default embedding. Otherwise a put without any embedding is refused if the record has that one."`
}

func (c *putCommand) Run(ctx context.Context, streams *streams) error {
	if c.isEmpty() {
		return newInvalidArgument(
			"the record is empty, expected a body (- reads standard input, {} is an empty record), --field, --embedding or --payload")
	}
	body, err := decodeBody(streams, c.Body, jsonapi.DecodePutRequest)
	if err != nil {
		return err
	}
	change := &lagboundv1.PatchRequest{
		Fields: body.Fields, Embedding: body.Embedding, Embeddings: body.Embeddings, Payload: body.Payload,
		IfVersion: body.IfVersion, SourceVersion: body.SourceVersion,
	}
	if err := c.overrideChange(ctx, streams, change); err != nil {
		return err
	}
	// As in JSON, null removes the default embedding only beside a named one.
	isNulled := change.ClearEmbedding && (&lagboundv1.Operation{Embeddings: change.Embeddings}).CarriesNamedEmbedding()
	response, err := sendCorrected(ctx, &c.clientFlags, change, streams.corrections, func() (*lagboundv1.PutResponse, error) {
		return callCluster(ctx, &c.clientFlags, (*client.Client).Put, &lagboundv1.PutRequest{
			Id: change.Id, Fields: change.Fields, Embedding: change.Embedding, Embeddings: change.Embeddings,
			Payload: change.Payload, IfVersion: change.IfVersion, IdempotencyKey: change.IdempotencyKey,
			SourceVersion: change.SourceVersion, ClearEmbedding: c.ClearEmbedding || body.ClearEmbedding || isNulled,
		})
	})
	if err != nil {
		return err
	}
	return c.printResult(streams, response, fmt.Sprintf("Stored %s at version %d.\n", escapeText(c.ID), response.GetVersion()))
}
