package benchmarks_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

var (
	copyRecordCount = flag.Int("copy-records", 2_000_000, "number of records in BenchmarkCopyDuringWrites")
	copyWriteRate   = flag.Int("copy-write-rate", 6000, "changes per second during BenchmarkCopyDuringWrites")
)

// mirror holds the version of each listing, or 0 if it is absent. Each listing has one partition, and so one writer.
type mirror []uint64

// applyChange checks that a record is copied once, and that exactly its later changes follow.
func (m mirror) applyChange(change *lagboundv1.Change) error {
	index, err := strconv.Atoi(strings.TrimPrefix(change.Record.Id, "listing-"))
	if err != nil {
		return err
	}
	if previous := m[index]; change.Record.Version <= previous || (previous == 0) != (change.Existing || change.Created) {
		return fmt.Errorf("the change %v follows version %d", change, previous)
	}
	if m[index] = change.Record.Version; change.Deleted {
		m[index] = 0
	}
	return nil
}

// followPartition applies pages until one is empty, and returns the next cursor.
func (m mirror) followPartition(
	ctx context.Context, c *client.Client, cursor string, copiedCount *atomic.Int64,
) (string, error) {
	for {
		page, err := c.ReadChanges(ctx, &lagboundv1.ReadChangesRequest{Cursor: cursor})
		if len(page.GetChanges()) == 0 {
			return page.GetCursor(), err
		}
		for _, change := range page.Changes {
			if err := m.applyChange(change); err != nil {
				return "", err
			}
			if change.Existing {
				copiedCount.Add(1)
			}
		}
		cursor = page.Cursor
	}
}

// writeUntil edits, deletes and creates random listings at copyWriteRate, and notes their versions in expected.
func (c *cluster) writeUntil(ctx context.Context, isDone *atomic.Bool, expected mirror) error {
	const batchSize = 500
	ticker := time.NewTicker(batchSize * time.Second / time.Duration(*copyWriteRate))
	defer ticker.Stop()
	for ; !isDone.Load(); <-ticker.C {
		request, indexes := &lagboundv1.WriteRequest{}, make([]int, batchSize)
		for i := range indexes {
			indexes[i] = rand.IntN(len(expected))
			newOperation := []func(int) *lagboundv1.Operation{newListing, newPriceEdit, newDelete}[i%3]
			request.Operations = append(request.Operations, newOperation(indexes[i]))
		}
		response, err := c.client.Write(ctx, request)
		if err == nil {
			err = client.GetFirstError(response)
		}
		if err != nil {
			return err
		}
		for i, result := range response.Results {
			if expected[indexes[i]] = result.Version; request.Operations[i].Op == lagboundv1.OperationKind_OPERATION_KIND_DELETE {
				expected[indexes[i]] = 0
			}
		}
	}
	return nil
}

// BenchmarkCopyDuringWrites copies every record through two partitions of the feed, which takes longer than the
// retention. A node is killed and restarted halfway. Run it with -benchtime 1x.
func BenchmarkCopyDuringWrites(b *testing.B) {
	const partitionCount, notWritten = 2, ^uint64(0)
	c := startConfiguredCluster(b, localcluster.Config{
		MemoryLimit: int64(512<<20 + 800**copyRecordCount), Arguments: []string{"--change-retention=5s"},
	})
	c.write(b, *copyRecordCount, 1000, 16, newListing)
	copied, expected := make(mirror, *copyRecordCount), make(mirror, *copyRecordCount)
	for i := range expected {
		expected[i] = notWritten
	}
	var cursors [partitionCount]string
	for i := range cursors {
		partition := &lagboundv1.Partition{Index: uint32(i), Count: partitionCount}
		page, err := c.client.ReadChanges(b.Context(), &lagboundv1.ReadChangesRequest{WithExisting: true, Partition: partition})
		require.NoError(b, err)
		cursors[i] = page.Cursor
	}
	var copiedCount atomic.Int64
	followAll := func() error {
		var consumers errgroup.Group
		for i := range cursors {
			connection := c.connect(b)
			consumers.Go(func() (err error) {
				cursors[i], err = copied.followPartition(b.Context(), connection, cursors[i], &copiedCount)
				return err
			})
		}
		return consumers.Wait()
	}

	var isCopied atomic.Bool
	var background errgroup.Group
	background.Go(func() error { return c.writeUntil(b.Context(), &isCopied, expected) })
	background.Go(func() error {
		for copiedCount.Load() < int64(*copyRecordCount/2) && !isCopied.Load() {
			time.Sleep(10 * time.Millisecond)
		}
		victim := c.GetNodes()[2]
		victim.Kill()
		return victim.Start()
	})
	start := time.Now()
	err := followAll()
	duration := time.Since(start)
	isCopied.Store(true)
	require.NoError(b, background.Wait())
	require.NoError(b, err)
	require.NoError(b, followAll())
	for i, version := range expected {
		if copied[i] != version && (version != notWritten || copied[i] == 0) {
			b.Fatalf("the copy of listing %d has version %d; expected %d", i, copied[i], version)
		}
	}
	b.ReportMetric(duration.Seconds(), "copy-s")
	b.ReportMetric(float64(copiedCount.Load())/duration.Seconds(), "records/s")
	b.ReportMetric(0, "ns/op")
	c.reportPeakMemory(b)
}
