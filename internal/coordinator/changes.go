package coordinator

import (
	"context"
	"slices"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/placement"
	"github.com/lagbound/lagbound/internal/control/routing"
	"github.com/lagbound/lagbound/internal/coordinator/inflight"
	"github.com/lagbound/lagbound/internal/coordinator/request"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

const (
	// changeScanTimeout outlasts a read barrier that waits for an election.
	changeScanTimeout = 2 * time.Second
	// changePageTimeout is how long a call waits for the memory of a page.
	changePageTimeout = 5 * time.Second
	// A long poll asks the shards again after a delay that doubles between these.
	minChangePollDelay = 10 * time.Millisecond
	maxChangePollDelay = 160 * time.Millisecond
	// maxLongPollCount keeps waiting consumers from taking the memory of other requests.
	maxLongPollCount = 128
	// changePageBytes is the size from which a page takes no further change.
	changePageBytes = 512 << 10
	// changeWaveSize is the number of shards that one page reads concurrently.
	changeWaveSize = 8
	// changePageMemory holds a page and one wave, in which each shard may pass its
	// share by one change, as peers' responses and as public changes.
	changePageMemory = 2 * (changePageBytes + changeWaveSize*(record.MaxPayloadBytes+record.MaxTextBytes))
)

// ReadChanges returns the changes after a cursor, or a cursor for the present.
func (c *Coordinator) ReadChanges(
	ctx context.Context, message *lagboundv1.ReadChangesRequest,
) (*lagboundv1.ReadChangesResponse, error) {
	return c.readChangesSince(ctx, message, time.Now())
}

// readChangesSince counts wait_ms from start.
func (c *Coordinator) readChangesSince(
	ctx context.Context, message *lagboundv1.ReadChangesRequest, start time.Time,
) (*lagboundv1.ReadChangesResponse, error) {
	table, err := c.getTable()
	if err != nil {
		return nil, err
	}
	if err := inflight.ChargeRequest(ctx, changePositionBytes*int64(len(table.Shards))); err != nil {
		return nil, err
	}
	parsed, err := request.ParseChanges(table.State.ClusterID, message, placement.MaxShardCount)
	if err != nil {
		return nil, err
	}
	// A copy of a partly restored cluster would look complete.
	if err := table.State.CheckReadable(); err != nil && parsed.Cursor.IsCopying() {
		return nil, err
	}
	reader := &changeReader{coordinator: c, request: message, limit: parsed.Limit, cursor: parsed.Cursor}
	reader.convertRecord = request.GetRecordConverter(ctx)
	if err := reader.pollShards(ctx, start.Add(parsed.Wait)); err != nil {
		return nil, err
	}
	missing := missingShardLister{coordinator: c}
	missingShards, err := missing.listIDs(ctx, reader.missingRanges, true)
	if err != nil {
		return nil, err
	}
	return &lagboundv1.ReadChangesResponse{
		Changes: reader.changes, Cursor: reader.cursor.Encode(table.State.ClusterID),
		MissingRanges: missing.ranges, MissingShards: missingShards, MissingShardsUnconfirmed: missing.isUnconfirmed,
	}, nil
}

// changeReader assembles one page of the change feed.
type changeReader struct {
	coordinator   *Coordinator
	request       *lagboundv1.ReadChangesRequest
	limit         int
	cursor        request.ChangeCursor
	convertRecord request.RecordConverter

	changes    []*lagboundv1.Change
	byteCount  int
	commitTime commitTimeFormatter
	// memory is reserved only while a pass reads changes.
	memory reservation
	// asksEveryShard includes the shards that are in an outage, and hasSkipped says that the last pass omitted one.
	asksEveryShard, hasSkipped bool
	// hasMore says that the last pass stopped before the end of a shard's log.
	hasMore bool
	// missingRanges did not answer in the last pass, and failure is why one did not.
	missingRanges []record.Range
	failure       error
}

// pollShards makes passes until one yields changes, or deadline passes. A page
// without changes is returned only if every shard answered.
func (r *changeReader) pollShards(ctx context.Context, deadline time.Time) error {
	c, isWaiting := r.coordinator, false
	r.memory.budget, r.asksEveryShard = c.budget, r.request.Cursor == ""
	for delay := minChangePollDelay; ; delay = min(2*delay, maxChangePollDelay) {
		table := c.router.GetTable()
		if err := r.readShards(ctx, table); err != nil || len(r.changes) > 0 {
			return err
		}
		if r.hasMore {
			continue // The changes so far belong to other partitions.
		}
		if r.failure != nil && len(c.router.GetTable().Shards) > len(table.Shards) {
			continue // A refusal revealed a split.
		}
		// Another node may reach the shards, so a call that reaches none does not wait.
		isLast := r.request.Cursor == "" || !time.Now().Before(deadline) || len(r.missingRanges) == len(r.cursor.Positions)
		if r.asksEveryShard = isLast && r.hasSkipped; r.asksEveryShard {
			continue // The outage may just have ended.
		}
		if isLast {
			return r.failure
		}
		if !isWaiting {
			isWaiting = true
			defer c.longPollCount.Add(-1)
			if c.longPollCount.Add(1) > maxLongPollCount {
				return apierror.NewOverloaded(time.Second, "%d requests are waiting for changes on this node, which is the limit",
					maxLongPollCount)
			}
			defer inflight.BeginLongPoll(ctx)()
		}
		if !concurrent.Sleep(ctx, min(delay, time.Until(deadline))) {
			return apierror.From(ctx.Err(), apierror.Unavailable)
		}
	}
}

// splitPositions gives each shard of the partition its own position. Both halves of a
// split continue from the sequence and epoch of the whole.
func (r *changeReader) splitPositions(table *routing.Table) {
	positions := make([]request.ChangePosition, 0, len(table.Shards))
	for _, position := range r.cursor.Positions {
		for _, part := range table.SplitRanges(position.Range) {
			if position.Range = part; part.Overlaps(r.cursor.Partition.GetRange()) {
				positions = append(positions, position)
			}
		}
	}
	r.cursor.Positions = positions
}

func (r *changeReader) isFull() bool {
	return len(r.changes) >= r.limit || r.byteCount >= changePageBytes
}

// readShards reads each shard at most once, in waves, until the page is full.
// It asks the remaining shards only whether they are available.
func (r *changeReader) readShards(ctx context.Context, table *routing.Table) error {
	defer r.releasePage()
	r.splitPositions(table)
	r.missingRanges, r.failure, r.hasSkipped, r.hasMore = nil, nil, false, false
	positions, order := r.cursor.Positions, r.cursor.ListReadOrder()
	// pages and failures hold the results of the probes from the current wave on.
	var pages []*peerpb.ScanChangesResponse
	var failures []*apierror.Error
	for start, count := 0, 0; start < len(positions); start += count {
		count = min(changeWaveSize, len(positions)-start)
		getIndex := func(i int) int { return order[start+i] }
		if len(pages) < count {
			// A page may be full after any wave, so the probes run ahead only in proportion to the shards read.
			// A copy reads most shards before its page fills.
			extraCount := 3 * start
			if r.request.Cursor == "" || r.isFull() || r.cursor.IsCopying() {
				extraCount = len(positions)
			}
			minCount := count - len(pages)
			maxCount := min(minCount+extraCount, len(positions)-start-len(pages))
			newPages, newFailures, err := r.probeShards(ctx, table, order[start+len(pages):][:maxCount], minCount)
			if err != nil {
				return err
			}
			pages, failures = append(pages, newPages...), append(failures, newFailures...)
		}
		hasChanges := make([]bool, count)
		for i := range count {
			position := &positions[getIndex(i)]
			if failures[i] == nil && position.AwaitsCopy() {
				position.Sequence, position.Epoch = pages[i].LastSequence, pages[i].LastEpoch
			}
			hasChanges[i] = failures[i] == nil && r.request.Cursor != "" &&
				(pages[i].LastSequence != position.Sequence || pages[i].LastEpoch != position.Epoch || len(position.CopiedKey) > 0)
		}
		if slices.Contains(hasChanges, true) && !r.isFull() {
			if err := r.reservePage(ctx); err != nil {
				return err
			}
			concurrent.RunParallel(count, func(i int) {
				if hasChanges[i] {
					pages[i], failures[i] = r.scanShard(ctx, table, positions[getIndex(i)], count)
				}
			})
		}
		for i := range count {
			position := &positions[getIndex(i)]
			shardID := table.FindShard(position.Range.First).ID
			if r.request.Cursor == "" && failures[i] != nil && isExpired(failures[i]) {
				failures[i] = apierror.New(apierror.Unavailable, "its replicas lack a split, until `lagbound recover` has repeated it")
			}
			if !r.isFull() {
				r.cursor.Next = (getIndex(i) + 1) % len(positions)
			} else if failures[i] == nil || isExpired(failures[i]) {
				continue // A later page reads this shard.
			}
			switch {
			case failures[i] == nil:
				if err := r.addPage(position, pages[i]); err != nil {
					return err
				}
			case failures[i].Code == apierror.CursorExpired:
				return routing.NewShardError(shardID, failures[i])
			default:
				r.missingRanges = append(r.missingRanges, position.Range.Intersect(r.cursor.Partition.GetRange()))
				r.failure = routing.NewShardError(shardID, failures[i])
			}
		}
		if r.request.Cursor == "" && r.failure != nil {
			break // A first cursor needs every shard.
		}
		clear(pages[:count])
		pages, failures = pages[count:], failures[count:]
	}
	return nil
}

// reservePage waits for the memory of the page, unless the pass has it.
func (r *changeReader) reservePage(ctx context.Context) error {
	if r.memory.reservedBytes > 0 {
		return nil
	}
	if !concurrent.AcquireWithin(ctx, r.coordinator.changePageSlots, 1, changePageTimeout) {
		return apierror.NewOverloaded(overloadRetryDelay, "other consumers use all of this node's memory for the change feed")
	}
	err := r.memory.reserveHeadroom(changePageMemory)
	if err != nil {
		r.coordinator.changePageSlots.Release(1)
	}
	return err
}

func (r *changeReader) releasePage() {
	if r.memory.reservedBytes > 0 {
		r.memory.release()
		r.coordinator.changePageSlots.Release(1)
	}
}

// scanShard reads one of shareCount equal shares of what the page still takes.
func (r *changeReader) scanShard(
	ctx context.Context, table *routing.Table, position request.ChangePosition, shareCount int,
) (*peerpb.ScanChangesResponse, *apierror.Error) {
	message := &peerpb.ScanChangesRequest{
		Range: peerpb.NewRange(position.Range), WithEmbedding: r.request.WithEmbedding, WithPayload: r.request.WithPayload,
		Limit:    uint32((r.limit - len(r.changes) + shareCount - 1) / shareCount),
		MaxBytes: uint32((changePageBytes-r.byteCount)/shareCount + 1),
	}
	if embedding, isDeclared := table.State.Schema.FindEmbedding(record.DefaultEmbeddingName); isDeclared {
		message.DefaultEmbeddingPart = uint32(embedding.PartID)
	}
	if r.request.Cursor != "" {
		message.AfterSequence, message.AfterEpoch = &position.Sequence, position.Epoch
		message.Partition, message.CopiedKey = peerpb.NewRange(r.cursor.Partition.GetRange()), position.CopiedKey
	}
	return r.coordinator.scanAnyReplica(ctx, table.FindShard(position.Range.First), message)
}
