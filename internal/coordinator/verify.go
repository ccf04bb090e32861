package coordinator

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/routing"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const (
	// Verify gives up once it has made minVerifyAttempts and verifyRetryFactor times
	// the retry timeout has passed, which is time for a replica to finish moving.
	// A full disk gets only the retry timeout, as it does for a write.
	minVerifyAttempts = 3
	verifyRetryFactor = 5
	// maxProbeFailures consecutive failed probes abandon a node's verification.
	maxProbeFailures = 3
	// maxChecksumCalls bounds the concurrent StartChecksum calls, each of which takes goroutines on two nodes.
	maxChecksumCalls = 32
)

// Verify compares every index with its base data, and replicas with each other.
// If any replica cannot be checked, it fails with Unavailable.
func (c *Coordinator) Verify(ctx context.Context, _ *lagboundv1.VerifyRequest) (*lagboundv1.VerifyResponse, error) {
	if _, err := c.getTable(); err != nil {
		return nil, err
	}
	return c.verifyCalls.waitForResult(ctx, c.forwardVerification)
}

func (c *Coordinator) verifyWithRetries(ctx context.Context) (*lagboundv1.VerifyResponse, error) {
	start := time.Now()
	for attemptCount := 1; ; attemptCount++ {
		response, err := c.verifyOnce(ctx)
		if err == nil {
			return response, nil
		}
		cause, elapsed := apierror.From(err, apierror.Unavailable).Message, time.Since(start)
		isLastAttempt := attemptCount >= minVerifyAttempts && elapsed > verifyRetryFactor*c.retryTimeout ||
			isFullDiskMessage(cause) && elapsed >= c.retryTimeout
		if isLastAttempt || !concurrent.Sleep(ctx, c.retryTimeout/3) {
			return nil, apierror.New(apierror.Unavailable, "verify could not check every replica: %s", cause)
		}
	}
}

func isFullDiskMessage(message string) bool {
	return strings.Contains(message, apierror.NoSnapshotSpaceMessage) || strings.Contains(message, apierror.FullLeaderDiskMessage)
}

func (c *Coordinator) verifyOnce(ctx context.Context) (*lagboundv1.VerifyResponse, error) {
	checksumID := c.verifications.newChecksumID()
	shardIDs, err := c.startChecksums(ctx, checksumID)
	if err != nil {
		return nil, err
	}
	nodes := slices.Collect(maps.Keys(shardIDs))
	responses := make([]*peerpb.VerifyResponse, len(nodes))
	group, ctx := errgroup.WithContext(ctx)
	for i, node := range nodes {
		group.Go(func() (err error) {
			request := &peerpb.VerifyRequest{ChecksumId: checksumID, ShardIds: shardIDs[node], InLogOrder: true}
			responses[i], err = c.verifyNode(ctx, node, request)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return summarizeVerification(responses), nil
}

// startChecksums returns the shards that each node held at their checksums' log
// indexes. It does not repeat a call whose outcome is unknown: two checksums under
// one ID could make equal replicas look different.
func (c *Coordinator) startChecksums(
	ctx context.Context, checksumID uint64,
) (shardIDs map[transport.NodeID][]uint64, err error) {
	var mutex sync.Mutex
	var hasFailed atomic.Bool
	// Shards wait for their turn, so each success extends the time for retries.
	deadline := time.Now().Add(c.retryTimeout)
	shardIDs = map[transport.NodeID][]uint64{}
	step := func(ctx context.Context, client peerpb.DataClient, keyRange record.Range) (bool, *peerpb.Refusal, error) {
		if hasFailed.Load() {
			return true, nil, nil // The attempt ends with another shard's error, and would not claim this snapshot.
		}
		response, err := client.StartChecksum(ctx, &peerpb.StartChecksumRequest{
			Range: peerpb.NewRange(keyRange), ChecksumId: checksumID,
		})
		if err != nil || response.Refusal != nil {
			return false, response.GetRefusal(), err
		}
		if len(response.Shard.GetMembers()) == 0 || response.Shard.Range.ToRange() != keyRange {
			return false, nil, apierror.New(apierror.OutcomeUnknown, "the checksum does not cover range %s", keyRange)
		}
		mutex.Lock()
		defer mutex.Unlock()
		deadline = time.Now().Add(c.retryTimeout)
		for _, node := range listMemberNodes(response.Shard) {
			shardIDs[node] = append(shardIDs[node], response.Shard.Id)
		}
		return true, nil, nil
	}
	limit := routing.StepLimit{Semaphore: semaphore.NewWeighted(maxChecksumCalls), Weight: 1}
	err = c.router.StepShardsWithin(ctx, limit, record.FullRange, step, func(cause *apierror.Error) bool {
		mutex.Lock()
		defer mutex.Unlock()
		if cause.Code == apierror.OutcomeUnknown || !time.Now().Before(deadline) {
			hasFailed.Store(true)
			return false
		}
		return true
	})
	return shardIDs, err
}

// verifyNode waits for as long as node responds to probes, since the duration
// grows with its data.
func (c *Coordinator) verifyNode(
	ctx context.Context, node transport.NodeID, message *peerpb.VerifyRequest,
) (*peerpb.VerifyResponse, error) {
	name := c.router.GetTable().GetNodeName(node)
	var response *peerpb.VerifyResponse
	send := func(ctx context.Context, client peerpb.DataClient) (err error) {
		response, err = client.Verify(ctx, message)
		return err
	}
	err := c.router.CallWhileResponsive(ctx, node, maxProbeFailures, send)
	if err != nil {
		return nil, apierror.New(apierror.Unavailable, "node %s: %s", name, apierror.From(err, apierror.Unavailable).Message)
	}
	for _, id := range message.ShardIds {
		if !slices.ContainsFunc(response.Checksums, func(checksum *peerpb.ShardChecksum) bool { return checksum.ShardId == id }) {
			return nil, apierror.New(apierror.Unavailable, "node %s returned no checksum of shard %d", name, id)
		}
	}
	return response, nil
}

// summarizeVerification counts as diverged each replica that differs from the
// most common content of its shard.
func summarizeVerification(responses []*peerpb.VerifyResponse) *lagboundv1.VerifyResponse {
	type content struct {
		checksum    string
		recordCount uint64
	}
	summary := &lagboundv1.VerifyResponse{}
	replicaCounts := map[uint64]map[content]uint64{}
	for _, response := range responses {
		summary.MissingCount += response.MissingCount
		summary.StaleCount += response.StaleCount
		summary.DuplicateCount += response.DuplicateCount
		summary.UnreachableCount += response.UnreachableCount
		for _, checksum := range response.Checksums {
			if replicaCounts[checksum.ShardId] == nil {
				replicaCounts[checksum.ShardId] = map[content]uint64{}
			}
			replicaCounts[checksum.ShardId][content{string(checksum.Checksum), checksum.RecordCount}]++
			summary.DivergedReplicaCount++
		}
	}
	for _, counts := range replicaCounts {
		common := slices.MaxFunc(slices.Collect(maps.Keys(counts)), func(a, b content) int {
			return cmp.Or(cmp.Compare(counts[a], counts[b]), cmp.Compare(a.recordCount, b.recordCount))
		})
		summary.RecordCount += common.recordCount
		summary.DivergedReplicaCount -= counts[common]
	}
	summary.Consistent = summary.MissingCount+summary.StaleCount+summary.DuplicateCount+summary.UnreachableCount+
		summary.DivergedReplicaCount == 0
	return summary
}
