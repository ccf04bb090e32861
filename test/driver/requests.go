package driver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/test/checker"
)

const (
	// MaxBatchSize is the most operations or ids in one request.
	MaxBatchSize = 1000
	// ProbeCount ids fall in every shard of a test cluster, with high probability.
	ProbeCount = 48
)

var lastToken atomic.Uint64

// GenerateToken returns a number that is unique in the process.
func GenerateToken() string { return fmt.Sprint(lastToken.Add(1)) }

// IsRetryable reports whether write has no final result.
func IsRetryable(write *checker.Write) bool {
	if len(write.Attempts) == 0 {
		return true
	}
	code := write.Attempts[len(write.Attempts)-1].Code
	return code != "" && code != checker.NotFound && code != checker.VersionConflict && code != checker.Skipped
}

// Batch is the writes of one idempotency key.
type Batch struct {
	Key    string
	Writes []*checker.Write
}

// SendUnsettled sends the writes that have no final result, and returns the error of one that still has none.
func (b Batch) SendUnsettled(ctx context.Context, node Node) error {
	// A retry identifies an operation by its position among those on its id, so it has them all.
	unsettledIDs := map[string]bool{}
	for _, write := range b.Writes {
		unsettledIDs[write.ID] = unsettledIDs[write.ID] || IsRetryable(write)
	}
	writes := slices.DeleteFunc(slices.Clone(b.Writes), func(write *checker.Write) bool { return !unsettledIDs[write.ID] })
	if len(writes) > 0 {
		node.GetClient().Write(ctx, b.Key, writes)
	}
	if index := slices.IndexFunc(writes, IsRetryable); index >= 0 {
		attempts := writes[index].Attempts
		return ConvertCall(attempts[len(attempts)-1].Call)
	}
	return nil
}

// Settle retries a batch at each of nodes in turn, until every write has a final result.
func (d *Driver[N]) Settle(nodes []N, writes Batch) {
	attemptCount := 0
	d.WaitUntil("writes succeed", func(ctx context.Context) error {
		attemptCount++
		return writes.SendUnsettled(ctx, nodes[attemptCount%len(nodes)])
	})
}

// Write sends writes through nodes until they are acknowledged.
func (d *Driver[N]) Write(nodes []N, writes ...*checker.Write) {
	for chunk := range slices.Chunk(writes, MaxBatchSize) {
		d.Settle(nodes, Batch{GenerateToken(), chunk})
	}
	for _, write := range writes {
		if write.GetAcknowledgment() == nil {
			d.Fatalf("expected an acknowledgment: %+v", write)
		}
	}
}

// Query repeats request at node until it succeeds.
func (d *Driver[N]) Query(node N, request checker.QueryRequest) (query checker.Query) {
	d.WaitUntil(fmt.Sprintf("%+v succeeds", request), func(ctx context.Context) error {
		if request.Kind == checker.FieldQuery && len(query.Pages) > 1 {
			// The previous attempt had too little time for its pages.
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(context.Background(), d.RecoveryTimeout)
			defer cancel()
		}
		query = node.GetClient().Query(ctx, request)
		return ConvertCall(query.GetLastPage().Call)
	})
	return query
}

// ListIDs returns the ids on all pages of query.
func ListIDs(query checker.Query) []string {
	var ids []string
	for _, page := range query.Pages {
		for _, record := range page.Records {
			ids = append(ids, record.ID)
		}
	}
	return ids
}

// GenerateProbes returns a put for every shard.
func GenerateProbes() []*checker.Write {
	writes := make([]*checker.Write, ProbeCount)
	for i := range writes {
		writes[i] = &checker.Write{
			Kind: checker.Put, ID: fmt.Sprintf("probe-%d", i),
			Content: checker.Content{Seller: "probe", Payload: GenerateToken()},
		}
	}
	return writes
}

// ProbeQuery matches the records of GenerateProbes.
var ProbeQuery = checker.QueryRequest{
	Kind: checker.FieldQuery, Filter: checker.Filter{Seller: "probe"}, Limit: 100, IsStrong: true,
}

// RequireProgress requires that every shard accepts and indexes writes through
// healthy, while the other nodes are still failed.
func (d *Driver[N]) RequireProgress(healthy []N) {
	d.Write(healthy, GenerateProbes()...)
	d.Query(healthy[0], ProbeQuery)
	d.LogEvent("writes and strong queries succeed")
}

// WaitForPurge waits until purge is done.
func (d *Driver[N]) WaitForPurge(purge *checker.Purge) {
	d.WaitUntil("purge "+purge.ID+" is done", func(ctx context.Context) error {
		if call := d.ListNodes()[0].GetClient().PollPurge(ctx, purge); purge.DoneAt == 0 {
			return errors.Join(errors.New("the state is not done"), ConvertCall(call))
		}
		return nil
	})
}

// Verify repeats Verify until it gets a response. An inconsistent one is final.
func (d *Driver[N]) Verify() (response *lagboundv1.VerifyResponse, err error) {
	err = d.PollUntil(func() (err error) {
		ctx, cancel := context.WithTimeout(context.Background(), d.RecoveryTimeout)
		defer cancel()
		response, err = d.ListNodes()[0].GetClient().Service.Verify(ctx, &lagboundv1.VerifyRequest{})
		return err
	})
	return response, err
}

// Converge stops the writes, and records the final state through every node.
func (d *Driver[N]) Converge() {
	d.StopWorkload()
	d.WaitUntilRepaired()
	if d.Workload != nil {
		d.Workload.Settle()
	}
	d.LogEvent("check convergence")
	state := checker.Convergence{Start: d.Recorder.ReadClock()}
	d.ReadAllKeys()
	for _, node := range d.ListNodes() {
		d.Query(node, checker.QueryRequest{Kind: checker.Count, IsStrong: true})
		d.Query(node, checker.QueryRequest{Kind: checker.Search, IsStrong: true, IsExact: true, Limit: 100, Embedding: 1})
		d.sendFinalBrowseQueries(node)
		if d.UsesLists.Load() {
			d.countBrowseMatches(node)
		}
		if d.UsesText.Load() {
			d.sendFinalTextQueries(node)
		}
	}
	d.Query(d.ListNodes()[1], checker.QueryRequest{Kind: checker.FieldQuery, IsStrong: true, Limit: 700, OrderByPrice: true})
	scan := d.Query(d.ListNodes()[0], checker.QueryRequest{Kind: checker.FieldQuery, IsStrong: true, Limit: MaxBatchSize})
	state.ScannedCount = uint64(len(ListIDs(scan)))
	response, err := d.Verify()
	state.IsConsistent, state.VerifiedCount, state.VerifyResponse =
		response.GetConsistent(), response.GetRecordCount(), fmt.Sprint(response, err)
	if err := d.PollUntil(func() error {
		status := d.GetStatus(d.ListNodes()[0])
		state.TombstoneCount, state.StatusCount = status.TombstoneCount, status.RecordCount
		if state.IsConsistent && (state.TombstoneCount != 0 || state.StatusCount != state.ScannedCount) {
			return fmt.Errorf("status has not converged: %v", status)
		}
		return nil
	}); err != nil {
		d.LogEvent("%v", err)
	}
	d.Recorder.RecordConvergence(state)
	d.LogEvent("finish")
}

// ListWrittenIDs returns the ids of all writes so far, sorted.
func (d *Driver[N]) ListWrittenIDs() (ids []string) {
	for _, write := range d.Recorder.GetHistory().Writes {
		ids = append(ids, write.ID)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// ReadAllKeys reads every id of ListWrittenIDs.
func (d *Driver[N]) ReadAllKeys() {
	for chunk := range slices.Chunk(d.ListWrittenIDs(), MaxBatchSize) {
		d.WaitUntil("key reads succeed", func(ctx context.Context) error {
			return ConvertCall(d.ListNodes()[0].GetClient().Read(ctx, chunk).Call)
		})
	}
}

// DrainFeed reads up to an empty page, or up to the cursor's expiry, which the checker judges.
func (d *Driver[N]) DrainFeed(feed *checker.Feed) {
	nodes := d.ListNodes()
	d.WaitUntil("the change feed has an empty page", func(ctx context.Context) error {
		for ctx.Err() == nil {
			page := nodes[len(feed.Pages)%len(nodes)].GetClient().ReadChanges(ctx, feed, MaxBatchSize)
			if page.Code == checker.CursorExpired {
				d.LogEvent("a cursor has expired: %s", page.Message)
				return nil
			} else if len(page.Changes) == 0 {
				return ConvertCall(page.Call)
			}
		}
		return errors.New("the page has changes")
	})
}
