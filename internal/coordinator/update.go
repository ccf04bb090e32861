package coordinator

import (
	"context"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/control/purge"
	"github.com/lagbound/lagbound/internal/coordinator/request"
)

// CreateUpdate starts an update, or with dry_run counts what it would patch.
func (c *Coordinator) CreateUpdate(
	ctx context.Context, message *lagboundv1.CreateUpdateRequest,
) (*lagboundv1.CreateUpdateResponse, error) {
	table, err := c.getTable()
	if err != nil {
		return nil, err
	}
	job := purge.JobRequest{MaxCount: message.MaxCount}
	if job.Filter, err = request.ParsePurgeFilter(table.State.Schema, message.Filter); err != nil {
		return nil, err
	}
	if job.Patch, err = request.EncodeUpdatePatch(table.State.Schema, message.Fields); err != nil {
		return nil, err
	}
	response := &lagboundv1.CreateUpdateResponse{}
	if message.DryRun {
		response.Count, err = c.previewJob(ctx, job)
	} else {
		response.UpdateId, err = c.createJob(ctx, job, message.Filter, message)
	}
	if err != nil {
		return nil, err
	}
	return response, nil
}

// GetUpdate reports the progress of an update.
func (c *Coordinator) GetUpdate(
	ctx context.Context, message *lagboundv1.GetUpdateRequest,
) (*lagboundv1.GetUpdateResponse, error) {
	job, err := c.callJob(ctx, "update", message.UpdateId, c.purges.GetJob)
	if err != nil {
		return nil, err
	}
	return &lagboundv1.GetUpdateResponse{
		State: purgeStates[job.State], UpdatedCount: job.DeletedCount, FailedCount: job.FailedCount,
		Filter: job.FilterJSON, CreatedAt: purge.FormatCreationTime(&job),
	}, nil
}

// CancelUpdate returns once the update can patch no further record.
func (c *Coordinator) CancelUpdate(
	ctx context.Context, message *lagboundv1.CancelUpdateRequest,
) (*lagboundv1.CancelUpdateResponse, error) {
	job, err := c.callJob(ctx, "update", message.UpdateId, c.purges.CancelJob)
	if err != nil {
		return nil, err
	}
	return &lagboundv1.CancelUpdateResponse{
		State: purgeStates[job.State], UpdatedCount: job.DeletedCount, FailedCount: job.FailedCount,
		Filter: job.FilterJSON, CreatedAt: purge.FormatCreationTime(&job),
	}, nil
}
