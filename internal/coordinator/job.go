package coordinator

import (
	"cmp"
	"context"
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/control/purge"
	"github.com/lagbound/lagbound/internal/coordinator/inflight"
	"github.com/lagbound/lagbound/internal/coordinator/request"
)

// maxListedFinishedJobs applies to the purges, and to the updates, in a status.
const maxListedFinishedJobs = 5

// A job that is being canceled may still change records, so it counts as running.
var purgeStates = map[metadata.PurgeState]lagboundv1.PurgeState{
	metadata.PurgeRunning:   lagboundv1.PurgeState_PURGE_STATE_RUNNING,
	metadata.PurgeCanceling: lagboundv1.PurgeState_PURGE_STATE_RUNNING,
	metadata.PurgeDone:      lagboundv1.PurgeState_PURGE_STATE_DONE,
	metadata.PurgeCanceled:  lagboundv1.PurgeState_PURGE_STATE_CANCELED,
}

// previewJob counts the records that job would change.
func (c *Coordinator) previewJob(ctx context.Context, job purge.JobRequest) (uint64, error) {
	state, err := c.refreshState(ctx)
	if err != nil {
		return 0, err
	}
	return c.countByFilter(ctx, job.GetEffectiveFilter(state))
}

// createJob starts the purge or update that message requests, and returns its ID. conditions is the source of job.Filter.
func (c *Coordinator) createJob(
	ctx context.Context, job purge.JobRequest, conditions map[string]*lagboundv1.Condition, message proto.Message,
) (string, error) {
	callID, err := request.ComputeAdminID(ctx, message)
	if err != nil {
		return "", err
	}
	ctx = inflight.WithCallID(ctx, callID)
	// The client may have given up during the pause, and have written matching records since.
	if !inflight.FindRecentPause(ctx).IsZero() {
		inflight.RecordRefusal(ctx)
		return "", apierror.New(apierror.Unavailable,
			"this node was paused, so the request may be outdated; send it again if it still applies")
	}
	subject := metadata.PurgeSubjectPrefix + string(job.Filter.Encode()) + string(job.Patch)
	if ctx, err = c.newAdminContext(ctx, subject, message); err != nil {
		return "", err
	}
	if job.FilterJSON, err = formatFilter(conditions); err != nil {
		return "", err
	}
	id, err := c.purges.CreateJob(ctx, job)
	return strconv.FormatUint(id, 10), err
}

// callJob calls method for the job of the given kind whose ID is text.
func (c *Coordinator) callJob(
	ctx context.Context, kind, text string, method func(context.Context, purge.JobID) (metadata.Purge, error),
) (metadata.Purge, error) {
	if _, err := c.getTable(); err != nil {
		return metadata.Purge{}, err
	}
	number, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return metadata.Purge{}, apierror.New(apierror.NotFound, "%s_id %.64q names no %s", kind, text, kind)
	}
	return method(ctx, purge.JobID{Kind: kind, Number: number})
}

// addJobStatus lists the running and the newest finished jobs.
func addJobStatus(response *lagboundv1.StatusResponse, jobs []metadata.Purge) {
	finishedCounts := map[string]int{}
	compareNewestFirst := func(a, b metadata.Purge) int { return cmp.Compare(b.ID, a.ID) }
	for _, job := range slices.SortedFunc(slices.Values(jobs), compareNewestFirst) {
		id, state, createdAt := strconv.FormatUint(job.ID, 10), purgeStates[job.State], purge.FormatCreationTime(&job)
		if state != lagboundv1.PurgeState_PURGE_STATE_RUNNING {
			if finishedCounts[job.GetKind()]++; finishedCounts[job.GetKind()] > maxListedFinishedJobs {
				continue
			}
		}
		if job.IsUpdate {
			response.Updates = append(response.Updates, &lagboundv1.UpdateStatus{
				UpdateId: id, State: state, UpdatedCount: job.DeletedCount, FailedCount: job.FailedCount,
				Filter: job.FilterJSON, CreatedAt: createdAt,
			})
		} else {
			response.Purges = append(response.Purges, &lagboundv1.PurgeStatus{
				PurgeId: id, State: state, DeletedCount: job.DeletedCount, Filter: job.FilterJSON, CreatedAt: createdAt,
			})
		}
	}
}
