package faults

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
	maxBatchSize = 1000
	// probeCount ids fall in every shard of a test cluster, with high probability.
	probeCount = 48
)

var lastToken atomic.Uint64

// generateToken returns a number that is unique in the process.
func generateToken() string { return fmt.Sprint(lastToken.Add(1)) }

func isRetryable(write *checker.Write) bool {
	if len(write.Attempts) == 0 {
		return true
	}
	code := write.Attempts[len(write.Attempts)-1].Code
	return code != "" && code != checker.NotFound && code != checker.VersionConflict && code != checker.Skipped
}

// batch is the writes of one idempotency key.
type batch struct {
	key    string
	writes []*checker.Write
}

// sendUnsettled sends the writes that have no final result, and returns the error of one that still has none.
func (b batch) sendUnsettled(ctx context.Context, node *testNode) error {
	// A retry identifies an operation by its position among those on its id, so it has them all.
	unsettledIDs := map[string]bool{}
	for _, write := range b.writes {
		unsettledIDs[write.ID] = unsettledIDs[write.ID] || isRetryable(write)
	}
	writes := slices.DeleteFunc(slices.Clone(b.writes), func(write *checker.Write) bool { return !unsettledIDs[write.ID] })
	if len(writes) > 0 {
		node.client.Write(ctx, b.key, writes)
	}
	if index := slices.IndexFunc(writes, isRetryable); index >= 0 {
		attempts := writes[index].Attempts
		return convertCall(attempts[len(attempts)-1].Call)
	}
	return nil
}

// getNextNode returns each node in turn, so that a retry goes around a failed one.
func (c *testCluster) getNextNode() *testNode {
	nodes := c.getNodes()
	c.nextNodeIndex++
	return nodes[c.nextNodeIndex%len(nodes)]
}

// settle retries a batch at each of nodes in turn, until every write has a final result.
func (c *testCluster) settle(nodes []*testNode, writes batch) {
	c.t.Helper()
	attemptCount := 0
	c.waitUntil("writes succeed", func(ctx context.Context) error {
		attemptCount++
		return writes.sendUnsettled(ctx, nodes[attemptCount%len(nodes)])
	})
}

// write sends writes through nodes until they are acknowledged.
func (c *testCluster) write(nodes []*testNode, writes ...*checker.Write) {
	c.t.Helper()
	for chunk := range slices.Chunk(writes, maxBatchSize) {
		c.settle(nodes, batch{generateToken(), chunk})
	}
	for _, write := range writes {
		if write.GetAcknowledgment() == nil {
			c.t.Fatalf("expected an acknowledgment: %+v", write)
		}
	}
}

// query repeats request at node until it succeeds.
func (c *testCluster) query(node *testNode, request checker.QueryRequest) (query checker.Query) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("%+v succeeds", request), func(ctx context.Context) error {
		if request.Kind == checker.FieldQuery && len(query.Pages) > 1 {
			// The previous attempt had too little time for its pages.
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(c.t.Context(), recoveryTimeout)
			defer cancel()
		}
		query = node.client.Query(ctx, request)
		return convertCall(query.GetLastPage().Call)
	})
	return query
}

func listIDs(query checker.Query) []string {
	var ids []string
	for _, page := range query.Pages {
		for _, record := range page.Records {
			ids = append(ids, record.ID)
		}
	}
	return ids
}

// generateProbes returns a put for every shard.
func generateProbes() []*checker.Write {
	writes := make([]*checker.Write, probeCount)
	for i := range writes {
		writes[i] = &checker.Write{
			Kind: checker.Put, ID: fmt.Sprintf("probe-%d", i), Content: checker.Content{Seller: "probe", Payload: generateToken()},
		}
	}
	return writes
}

var probeQuery = checker.QueryRequest{Kind: checker.FieldQuery, Filter: checker.Filter{Seller: "probe"}, Limit: 100, IsStrong: true}

// requireProgress requires that every shard accepts and indexes writes through
// healthy, while the other nodes are still failed.
func (c *testCluster) requireProgress(healthy []*testNode) {
	c.t.Helper()
	c.write(healthy, generateProbes()...)
	c.query(healthy[0], probeQuery)
	c.logEvent("writes and strong queries succeed")
}

func (c *testCluster) waitForPurge(purge *checker.Purge) {
	c.waitUntil("purge "+purge.ID+" is done", func(ctx context.Context) error {
		if call := c.getNodes()[0].client.PollPurge(ctx, purge); purge.DoneAt == 0 {
			return errors.Join(errors.New("the state is not done"), convertCall(call))
		}
		return nil
	})
}

// verify repeats Verify until it gets a response. An inconsistent one is final.
func (c *testCluster) verify() (response *lagboundv1.VerifyResponse, err error) {
	err = c.pollUntil(func() (err error) {
		ctx, cancel := context.WithTimeout(c.t.Context(), recoveryTimeout)
		defer cancel()
		response, err = c.getNodes()[0].client.Service.Verify(ctx, &lagboundv1.VerifyRequest{})
		return err
	})
	return response, err
}

// converge stops the writes, and records the final state through every node.
func (c *testCluster) converge() {
	c.stopWorkload()
	c.waitUntilRepaired()
	if c.workload != nil {
		c.workload.settle()
	}
	c.logEvent("check convergence")
	state := checker.Convergence{Start: c.recorder.ReadClock()}
	c.readAllKeys()
	for _, node := range c.getNodes() {
		c.query(node, checker.QueryRequest{Kind: checker.Count, IsStrong: true})
		c.query(node, checker.QueryRequest{Kind: checker.Search, IsStrong: true, IsExact: true, Limit: 100, Embedding: 1})
	}
	c.query(c.getNodes()[1], checker.QueryRequest{Kind: checker.FieldQuery, IsStrong: true, Limit: 700, OrderByPrice: true})
	scan := c.query(c.getNodes()[0], checker.QueryRequest{Kind: checker.FieldQuery, IsStrong: true, Limit: maxBatchSize})
	state.ScannedCount = uint64(len(listIDs(scan)))
	response, err := c.verify()
	state.IsConsistent, state.VerifiedCount, state.VerifyResponse = response.GetConsistent(), response.GetRecordCount(), fmt.Sprint(response, err)
	if err := c.pollUntil(func() error {
		status := c.getStatus(c.getNodes()[0])
		state.TombstoneCount, state.StatusCount = status.TombstoneCount, status.RecordCount
		if state.IsConsistent && (state.TombstoneCount != 0 || state.StatusCount != state.ScannedCount) {
			return fmt.Errorf("status has not converged: %v", status)
		}
		return nil
	}); err != nil {
		c.logEvent("%v", err)
	}
	c.recorder.RecordConvergence(state)
	c.logEvent("finish")
}

func (c *testCluster) listWrittenIDs() (ids []string) {
	for _, write := range c.recorder.GetHistory().Writes {
		ids = append(ids, write.ID)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func (c *testCluster) readAllKeys() {
	for chunk := range slices.Chunk(c.listWrittenIDs(), maxBatchSize) {
		c.waitUntil("key reads succeed", func(ctx context.Context) error {
			return convertCall(c.getNodes()[0].client.Read(ctx, chunk).Call)
		})
	}
}
