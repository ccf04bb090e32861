package coordinator

import (
	"context"
	"strconv"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/control/purge"
	"github.com/lagbound/lagbound/internal/coordinator/inflight"
	"github.com/lagbound/lagbound/internal/coordinator/request"
)

// A purge that is being canceled may still delete, so it counts as running.
var purgeStates = map[metadata.PurgeState]lagboundv1.PurgeState{
	metadata.PurgeRunning:   lagboundv1.PurgeState_PURGE_STATE_RUNNING,
	metadata.PurgeCanceling: lagboundv1.PurgeState_PURGE_STATE_RUNNING,
	metadata.PurgeDone:      lagboundv1.PurgeState_PURGE_STATE_DONE,
	metadata.PurgeCanceled:  lagboundv1.PurgeState_PURGE_STATE_CANCELED,
}

// CreatePurge starts a purge, or with dry_run counts what it would delete.
func (c *Coordinator) CreatePurge(ctx context.Context, message *lagboundv1.CreatePurgeRequest) (*lagboundv1.CreatePurgeResponse, error) {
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
	if message.DryRun {
		state, err := c.refreshState(ctx)
		if err != nil {
			return nil, err
		}
		count, err := c.countByFilter(ctx, purge.ExcludeNonExpiring(state, filter))
		if err != nil {
			return nil, err
		}
		return &lagboundv1.CreatePurgeResponse{Count: count}, nil
	}
	callID, _ := request.ComputeAdminID(ctx, message) // It is 0 for an invalid key, which is ignored.
	ctx = inflight.WithCallID(ctx, callID)
	// The client may have given up during the pause, and have written matching records since.
	if !inflight.FindRecentPause(ctx).IsZero() {
		inflight.RecordRefusal(ctx)
		return nil, apierror.New(apierror.Unavailable,
			"this node was paused, so the purge request may be outdated; send it again if it still applies")
	}
	// The idempotency key deduplicates nothing, because the metadata does not keep the purge ID for a repeated attempt.
	subject := metadata.PurgeSubjectPrefix + string(filter.Encode())
	ctx, err = c.newAdminContext(request.WithAdminKeys(ctx, nil), subject, message)
	if err != nil {
		return nil, err
	}
	filterJSON, err := formatFilter(conditions)
	if err != nil {
		return nil, err
	}
	id, err := c.purges.CreateJob(ctx, purge.JobRequest{Filter: filter, FilterJSON: filterJSON, MaxCount: message.MaxCount})
	if err != nil {
		return nil, err
	}
	return &lagboundv1.CreatePurgeResponse{PurgeId: strconv.FormatUint(id, 10)}, nil
}

func (c *Coordinator) parsePurgeID(text string) (uint64, error) {
	if _, err := c.getTable(); err != nil {
		return 0, err
	}
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, apierror.New(apierror.NotFound, "purge_id %.64q names no purge", text)
	}
	return id, nil
}

// GetPurge reports the progress of a purge.
func (c *Coordinator) GetPurge(ctx context.Context, message *lagboundv1.GetPurgeRequest) (*lagboundv1.GetPurgeResponse, error) {
	id, err := c.parsePurgeID(message.PurgeId)
	if err != nil {
		return nil, err
	}
	job, err := c.purges.GetJob(ctx, id)
	if err != nil {
		return nil, err
	}
	return &lagboundv1.GetPurgeResponse{
		State: purgeStates[job.State], DeletedCount: job.DeletedCount,
		Filter: job.FilterJSON, CreatedAt: purge.FormatCreationTime(&job),
	}, nil
}

// CancelPurge returns once the purge can delete no further record.
func (c *Coordinator) CancelPurge(ctx context.Context, message *lagboundv1.CancelPurgeRequest) (*lagboundv1.CancelPurgeResponse, error) {
	id, err := c.parsePurgeID(message.PurgeId)
	if err != nil {
		return nil, err
	}
	job, err := c.purges.CancelJob(ctx, id)
	if err != nil {
		return nil, err
	}
	return &lagboundv1.CancelPurgeResponse{
		State: purgeStates[job.State], DeletedCount: job.DeletedCount,
		Filter: job.FilterJSON, CreatedAt: purge.FormatCreationTime(&job),
	}, nil
}
