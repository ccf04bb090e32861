package coordinator

import (
	"context"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/control/purge"
	"github.com/lagbound/lagbound/internal/coordinator/request"
)

// CreatePurge starts a purge, or with dry_run counts what it would delete.
func (c *Coordinator) CreatePurge(
	ctx context.Context, message *lagboundv1.CreatePurgeRequest,
) (*lagboundv1.CreatePurgeResponse, error) {
	table, err := c.getTable()
	if err != nil {
		return nil, err
	}
	conditions := message.Filter
	if len(conditions) == 0 {
		conditions = message.LegacyFilter
	} else if len(message.LegacyFilter) > 0 {
		return nil, apierror.New(apierror.InvalidArgument, "filter and legacy_filter are both set, expected one")
	}
	filter, err := request.ParsePurgeFilter(table.State.Schema, conditions)
	if err != nil {
		return nil, err
	}
	job := purge.JobRequest{Filter: filter, MaxCount: message.MaxCount}
	response := &lagboundv1.CreatePurgeResponse{}
	if message.DryRun {
		response.Count, err = c.previewJob(ctx, job)
	} else {
		response.PurgeId, err = c.createJob(ctx, job, conditions, message)
	}
	if err != nil {
		return nil, err
	}
	return response, nil
}

// GetPurge reports the progress of a purge.
func (c *Coordinator) GetPurge(
	ctx context.Context, message *lagboundv1.GetPurgeRequest,
) (*lagboundv1.GetPurgeResponse, error) {
	job, err := c.callJob(ctx, "purge", message.PurgeId, c.purges.GetJob)
	if err != nil {
		return nil, err
	}
	return &lagboundv1.GetPurgeResponse{
		State: purgeStates[job.State], DeletedCount: job.DeletedCount,
		Filter: job.FilterJSON, CreatedAt: purge.FormatCreationTime(&job),
	}, nil
}

// CancelPurge returns once the purge can delete no further record.
func (c *Coordinator) CancelPurge(
	ctx context.Context, message *lagboundv1.CancelPurgeRequest,
) (*lagboundv1.CancelPurgeResponse, error) {
	job, err := c.callJob(ctx, "purge", message.PurgeId, c.purges.CancelJob)
	if err != nil {
		return nil, err
	}
	return &lagboundv1.CancelPurgeResponse{
		State: purgeStates[job.State], DeletedCount: job.DeletedCount,
		Filter: job.FilterJSON, CreatedAt: purge.FormatCreationTime(&job),
	}, nil
}
