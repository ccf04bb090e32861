package cli

import (
	"context"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/cli/transfer"
	"github.com/lagbound/lagbound/internal/coordinator/request"
)

// currentSchemaTimeout bounds the wait for the metadata group, without which writes still succeed.
const currentSchemaTimeout = 2 * time.Second

// sendCorrected calls send with the corrections of the float16 embeddings in change, which gRPC cannot carry.
func sendCorrected[Response any](
	ctx context.Context, flags *clientFlags, change *lagboundv1.PatchRequest, corrections vector.Corrections,
	send func() (*Response, error),
) (*Response, error) {
	if len(corrections) == 0 {
		return send()
	}
	statusContext, cancel := context.WithTimeout(ctx, currentSchemaTimeout)
	defer cancel()
	status, err := callCluster(statusContext, flags, (*client.Client).Status, &lagboundv1.StatusRequest{Linearizable: true})
	if err != nil {
		if status, err = callCluster(ctx, flags, (*client.Client).Status, &lagboundv1.StatusRequest{}); err != nil {
			return nil, err
		}
	}
	if status.GetSchema() == nil {
		return send() // It reports that the cluster is not initialized.
	}
	schema, err := transfer.ParseSchema(status.GetSchema())
	if err != nil {
		return nil, err
	}
	original := &lagboundv1.Operation{Embedding: change.Embedding, Embeddings: change.Embeddings}
	corrected := request.CorrectEmbeddings(schema, original, corrections)
	change.Embedding, change.Embeddings = corrected.Embedding, corrected.Embeddings
	response, err := send()
	if corrected == original || client.GetReason(err) != lagboundv1.ErrorReason_ERROR_REASON_KEY_REUSED {
		return response, err
	}
	// The key may have applied this write uncorrected, as release 0.6.0 sends it.
	change.Embedding, change.Embeddings = original.Embedding, original.Embeddings
	return send()
}
