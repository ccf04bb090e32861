// Package purge manages jobs that delete or patch every record matching a filter. A job
// is an entry in the cluster's metadata. Each shard replicates its own progress,
// so any node can resume a job by repeating its steps.
package purge

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/control/cluster"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/control/routing"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const (
	// maxActiveJobs and maxFilterBytes apply to the purges alone, and to all jobs if an update is added.
	maxActiveJobs   = 16
	maxFinishedJobs = 100
	// maxFilterBytes bounds the filters of all active jobs, which are in the metadata.
	maxFilterBytes = 512 << 10
	// MaxFilterJSONBytes bounds the description that every job keeps in the metadata, also once it has finished.
	MaxFilterJSONBytes = 4 << 10
	// maxStepFilterBytes bounds the filters of all steps in progress. Each is copied into a call and into log entries.
	maxStepFilterBytes = 2 * maxFilterBytes
	// maxIDSpan is how many finished purges a shard remembers. Without version.RetainedJobs,
	// a job may not fall further behind the newest, or a shard that has not begun it would take it for finished.
	maxIDSpan = 64
	// requestTimeout bounds the work that a client waits for.
	requestTimeout = 10 * time.Second
)

// Cluster is the part of *cluster.Manager that a Manager uses.
type Cluster interface {
	GetState() *metadata.State
	Refresh(context.Context) (*metadata.State, error)
	Update(context.Context, func(*metadata.State) error) (*metadata.State, error)
	IsLeader() bool
	CollectReports(context.Context) map[transport.NodeID]*peerpb.NodeReport
}

// CountFunc returns the number of records that match a filter, at strong consistency. It has its own timeouts.
type CountFunc func(context.Context, record.Filter) (uint64, error)

// Manager creates, reports and cancels jobs on any node, and runs them while its
// node leads the metadata group. Its errors are *apierror.Error.
type Manager struct {
	cluster Cluster
	router  *routing.Router
	logger  *slog.Logger
	tasks   *concurrent.Group

	countByFilter CountFunc
	// countWithStoreFallback also counts while indexes are full, which is too slow for a client's request.
	countWithStoreFallback CountFunc
	// stepFilterBytes has the size maxStepFilterBytes.
	stepFilterBytes *semaphore.Weighted
	obstacles       obstacles
}

// NewManager returns a manager that must be closed.
func NewManager(
	metadata Cluster, router *routing.Router, countByFilter, countWithStoreFallback CountFunc, logger *slog.Logger,
) *Manager {
	manager := &Manager{
		cluster: metadata, router: router, countByFilter: countByFilter, logger: logger, tasks: concurrent.NewGroup(),
		countWithStoreFallback: countWithStoreFallback, stepFilterBytes: semaphore.NewWeighted(maxStepFilterBytes),
	}
	manager.tasks.Start(manager.superviseJobs)
	manager.tasks.Start(manager.superviseExpiry)
	return manager
}

// Close stops running jobs. The next metadata leader resumes them.
func (m *Manager) Close() { m.tasks.Stop() }

func isActive(job *metadata.Purge) bool {
	return job.State == metadata.PurgeRunning || job.State == metadata.PurgeCanceling
}

// FindActiveJob returns a job that may still change records, or nil.
func FindActiveJob(state *metadata.State) *metadata.Purge {
	for i := range state.Purges {
		if job := &state.Purges[i]; isActive(job) {
			return job
		}
	}
	return nil
}

// JobRequest describes the job that CreateJob creates.
type JobRequest struct {
	Filter record.Filter
	// FilterJSON is Filter as the caller wrote it, for the job's status.
	FilterJSON string
	// MaxCount is the largest permitted number of matches, or nil.
	MaxCount *uint64
	// Patch, unless empty, is the encoded record.Operation of an update.
	Patch []byte
}

// GetEffectiveFilter returns the filter with which the job would run in state.
func (r *JobRequest) GetEffectiveFilter(state *metadata.State) record.Filter {
	if len(r.Patch) > 0 {
		return r.Filter
	}
	return ExcludeNonExpiring(state, r.Filter)
}

// CreateJob stores a job durably, and returns its ID. All attempts with one metadata.WithRequestID get the same job.
func (m *Manager) CreateJob(ctx context.Context, request JobRequest) (uint64, error) {
	encodedFilter := request.Filter.Encode()
	if limit := maxFilterBytes - len(request.Patch); len(encodedFilter) > limit {
		return 0, apierror.NewTooLarge("filter has %d bytes, above the limit of %d for a purge or update",
			len(encodedFilter), limit)
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if request.MaxCount != nil {
		if err := m.checkMaxCount(ctx, request); err != nil {
			return 0, apierror.From(err, apierror.Unavailable)
		}
	}
	var created metadata.Purge
	state, err := m.cluster.Update(ctx, func(state *metadata.State) (err error) {
		err = checkCutoffUnit(state, request.Filter, time.Now())
		if err != nil && request.MaxCount == nil && len(request.Patch) == 0 {
			return err
		}
		if created, err = addJob(state, request.GetEffectiveFilter(state), request.FilterJSON, request.Patch); err == nil {
			state.FindPurge(created.ID).RequestID = metadata.GetRequestID(ctx)
		}
		return err
	})
	if err != nil {
		return 0, apierror.From(err, apierror.OutcomeUnknown)
	}
	// An attempt may have added its job to a state that another attempt then replaced.
	for _, job := range slices.Backward(state.Purges) {
		// A node of release 0.6.0 may have dropped the job's RequestID before this node learned of its own update.
		isProposed := job.RequestID == 0 && job.ID == created.ID && job.FilterJSON == created.FilterJSON &&
			job.IsUpdate == created.IsUpdate
		if isProposed || job.RequestID == metadata.GetRequestID(ctx) {
			if job.ID == created.ID {
				m.logCreation(&job)
			}
			return job.ID, nil
		}
	}
	if created.ID != 0 {
		return 0, apierror.New(apierror.OutcomeUnknown, "the job has started, but the cluster no longer knows its ID")
	}
	return 0, apierror.New(apierror.NotFound,
		"the idempotency key has already started this job, and the cluster no longer knows its ID; no job was started now")
}

func (m *Manager) logCreation(job *metadata.Purge) {
	m.logger.Info(job.GetKind()+" created", job.GetKind()+"_id", job.ID, "filter", job.FilterJSON)
}

// addJob appends a running job to state, and returns it.
func addJob(state *metadata.State, filter record.Filter, filterJSON string, patch []byte) (metadata.Purge, error) {
	job := newJob(state, filter, filterJSON)
	job.Patch, job.IsUpdate = patch, len(patch) > 0
	if err := cmp.Or(state.CheckWritable(), checkCapacity(state, job)); err != nil {
		return metadata.Purge{}, err
	}
	unindexed := filter.GetFieldSet() & (state.Schema.Building | state.Schema.Dropped)
	for _, field := range state.Schema.Fields {
		if unindexed.Contains(field.ID) {
			return metadata.Purge{}, apierror.New(apierror.InvalidArgument,
				"filter names the field %q, whose index was dropped or is still being built", field.Name)
		}
	}
	if slices.ContainsFunc(filter.ListEmbeddingParts(), state.Schema.GetDroppedEmbeddings().Contains) {
		return metadata.Purge{}, apierror.New(apierror.InvalidArgument, "filter names an embedding that was just dropped")
	}
	appendJob(state, job)
	return job, nil
}

// AddUnfilteredJob appends a job that deletes every record to a state without an active job.
func AddUnfilteredJob(state *metadata.State) { appendJob(state, newJob(state, nil, "{}")) }

func newJob(state *metadata.State, filter record.Filter, filterJSON string) metadata.Purge {
	if len(filterJSON) > MaxFilterJSONBytes {
		filterJSON = ""
	}
	return metadata.Purge{
		ID: max(1, state.NextPurgeID), Filter: filter.Encode(), State: metadata.PurgeRunning,
		FilterJSON: filterJSON, CreatedAt: time.Now().Unix(),
	}
}

// FormatCreationTime returns an RFC 3339 time, or "" for a job that has none.
func FormatCreationTime(job *metadata.Purge) string {
	if job.CreatedAt == 0 {
		return ""
	}
	return formatTime(job.CreatedAt)
}

func appendJob(state *metadata.State, job metadata.Purge) {
	state.Purges, state.NextPurgeID = append(state.Purges, job), job.ID+1
}

// checkCapacity never counts an update against a purge, because it may wait for the space that the purge frees.
func checkCapacity(state *metadata.State, added metadata.Purge) error {
	activeCount, filterBytes := 0, len(added.Filter)+len(added.Patch)
	for _, job := range state.Purges {
		if !isActive(&job) {
			continue
		}
		if added.ID-job.ID >= maxIDSpan && !state.IsActive(version.RetainedJobs) {
			return apierror.NewOverloaded(time.Second,
				"%s %d is still running after %d later ones, which is the limit: wait for it or cancel it",
				job.GetKind(), job.ID, maxIDSpan-1)
		}
		if added.IsUpdate || !job.IsUpdate {
			activeCount++
			filterBytes += len(job.Filter) + len(job.Patch)
		}
	}
	if activeCount >= maxActiveJobs {
		return apierror.NewOverloaded(time.Second, "%d purges and updates are running, and the limit is %d",
			activeCount, maxActiveJobs)
	}
	if filterBytes > maxFilterBytes {
		return apierror.NewOverloaded(time.Second, "the filters of running purges would have %d bytes, above the limit of %d",
			filterBytes, maxFilterBytes)
	}
	return nil
}

// JobID identifies a job. Purges and updates share one sequence of numbers.
type JobID struct {
	// Kind is a result of metadata.Purge.GetKind.
	Kind   string
	Number uint64
}

func findJob(state *metadata.State, id JobID) (metadata.Purge, error) {
	if job := state.FindPurge(id.Number); job != nil && job.GetKind() == id.Kind {
		return *job, nil
	}
	return metadata.Purge{}, apierror.New(apierror.NotFound,
		"%[1]s_id \"%[2]d\" names no %[1]s: only the last %[3]d finished jobs are kept", id.Kind, id.Number, maxFinishedJobs)
}

// GetJob returns the current state of a job.
func (m *Manager) GetJob(ctx context.Context, id JobID) (metadata.Purge, error) {
	if job, err := findJob(m.cluster.GetState(), id); err == nil && !isActive(&job) {
		return job, nil
	}
	state, err := m.refreshState(ctx, requestTimeout)
	if err != nil {
		return metadata.Purge{}, err
	}
	return findJob(state, id)
}

func (m *Manager) refreshState(ctx context.Context, timeout time.Duration) (*metadata.State, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	state, err := m.cluster.Refresh(ctx)
	if err != nil {
		return nil, apierror.From(err, apierror.Unavailable)
	}
	return state, nil
}

// CancelJob returns the job once it has ended in every shard, so that it can
// change no further record. A finished job is returned unchanged.
func (m *Manager) CancelJob(ctx context.Context, id JobID) (metadata.Purge, error) {
	// Clients hedge a read, but send this request to another node only after a refusal.
	readContext, cancelRead := context.WithTimeout(ctx, cluster.RefreshTimeout)
	defer cancelRead()
	job, err := m.GetJob(readContext, id)
	if err != nil || !isActive(&job) {
		return job, err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	// The intent is stored first, so that a job which shards ended early is never
	// recorded as done, and so that the metadata leader finishes it if this node fails.
	state, err := m.updateActiveJob(ctx, id.Number, func(job *metadata.Purge) { job.State = metadata.PurgeCanceling })
	if err != nil {
		return job, apierror.From(err, apierror.OutcomeUnknown)
	}
	if job, err = findJob(state, id); err != nil || !isActive(&job) {
		return job, err
	}
	if state, err = m.runJob(ctx, state, job); err != nil {
		return job, apierror.New(apierror.OutcomeUnknown, "%s %d is being canceled, but may still change records: %s",
			id.Kind, id.Number, apierror.From(err, apierror.Unavailable).Message)
	}
	return findJob(state, id)
}

// updateActiveJob applies change unless the job has finished.
func (m *Manager) updateActiveJob(ctx context.Context, id uint64, change func(*metadata.Purge)) (*metadata.State, error) {
	return m.cluster.Update(ctx, func(state *metadata.State) error {
		if job := state.FindPurge(id); job != nil && isActive(job) {
			if change(job); !isActive(job) {
				retireJob(state, *job)
			}
		}
		return nil
	})
}

// retireJob moves finished to the end of the list, and keeps the maxFinishedJobs jobs that finished last.
func retireJob(state *metadata.State, finished metadata.Purge) {
	state.Purges = slices.DeleteFunc(state.Purges, func(job metadata.Purge) bool { return job.ID == finished.ID })
	state.Purges = append(state.Purges, finished)
	excessCount := -maxFinishedJobs
	for i := range state.Purges {
		if !isActive(&state.Purges[i]) {
			excessCount++
		}
	}
	state.Purges = slices.DeleteFunc(state.Purges, func(job metadata.Purge) bool {
		if isActive(&job) {
			return false
		}
		excessCount--
		return excessCount >= 0
	})
}
