package features_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

// feedReader keeps all that a cursor and its successors return.
type feedReader struct {
	request *lagboundv1.ReadChangesRequest
	changes []*lagboundv1.Change
}

func startFeedReader(c *testCluster, request *lagboundv1.ReadChangesRequest) *feedReader {
	reader := &feedReader{request: request}
	require.False(c.t, reader.readPage(c))
	return reader
}

// readPage reports whether the page had changes.
func (r *feedReader) readPage(c *testCluster) bool {
	page, err := c.client.ReadChanges(c.t.Context(), r.request)
	require.NoError(c.t, err)
	r.request.Cursor, r.changes = page.Cursor, append(r.changes, page.Changes...)
	return len(page.Changes) > 0
}

func (r *feedReader) readToEnd(c *testCluster) {
	for r.readPage(c) {
	}
}

// writeRandomChanges creates, edits and deletes some of m0 to the id before idCount.
func (c *testCluster) writeRandomChanges(random *rand.Rand, idCount int) {
	operations := make([]*lagboundv1.Operation, 100)
	for i := range operations {
		operations[i] = &lagboundv1.Operation{Id: fmt.Sprint("m", random.IntN(idCount))}
		if operations[i].Op = lagboundv1.OperationKind_OPERATION_KIND_DELETE; random.IntN(4) > 0 {
			operations[i].Op, operations[i].Upsert = lagboundv1.OperationKind_OPERATION_KIND_PATCH, true
			operations[i].Fields = client.Fields{"price": client.Int64(random.Int64())}
		}
	}
	c.write(operations)
}

// runFailoverAndSplit repeats step while a leader is killed, and then a fourth node makes the only shard split.
func (c *testCluster) runFailoverAndSplit(step func()) {
	step()
	c.killLeader()
	step()
	_, err := c.AddNode()
	require.NoError(c.t, err)
	require.NoError(c.t, c.StartNodes())
	c.waitUntil("the new node has replicas of a split shard", func() bool {
		step()
		status := c.getStatus()
		return len(status.Shards) > 1 && len(status.Nodes) == 4 && status.Nodes[3].RecordCount > 0
	})
	step()
}

func groupChangesByID(changes []*lagboundv1.Change) map[string][]string {
	groups := map[string][]string{}
	for _, change := range changes {
		groups[change.Record.Id] = append(groups[change.Record.Id],
			fmt.Sprint(change.Record.Version, change.Deleted, change.Created, change.CommittedAt))
	}
	return groups
}

func TestPartitionsHaveEachChangeOnceAcrossFailoverAndSplits(t *testing.T) {
	t.Parallel()
	const partitionCount, idCount = 7, 700
	c, random := startCluster(t, localcluster.Config{NodeCount: 3}, 1), rand.New(rand.NewPCG(1, 2))
	start, whole := time.Now().Truncate(time.Microsecond), startFeedReader(c, &lagboundv1.ReadChangesRequest{})
	var partitions []*feedReader
	for index := range uint32(partitionCount) {
		partitions = append(partitions, startFeedReader(c, &lagboundv1.ReadChangesRequest{
			Partition: &lagboundv1.Partition{Index: index, Count: partitionCount}, Limit: new(uint32(30)),
		}))
	}
	c.putListings(idCount)
	c.runFailoverAndSplit(func() {
		c.writeRandomChanges(random, idCount)
		// The other partitions first read after the split.
		for _, reader := range partitions[:partitionCount/2+1] {
			reader.readToEnd(c)
		}
	})
	whole.readToEnd(c)
	merged := map[string][]string{}
	for _, reader := range partitions {
		reader.readToEnd(c)
		groups, previousCount := groupChangesByID(reader.changes), len(merged)
		maps.Copy(merged, groups)
		require.Len(t, merged, previousCount+len(groups), "an id is in two partitions")
		require.InDelta(t, idCount/partitionCount, len(groups), 30)
	}
	require.Equal(t, groupChangesByID(whole.changes), merged)

	exists := map[string]bool{}
	for _, change := range whole.changes {
		require.Equal(t, !exists[change.Record.Id], change.Created)
		exists[change.Record.Id] = !change.Deleted
		committedAt, err := time.Parse(time.RFC3339, change.CommittedAt)
		require.NoError(t, err)
		require.WithinRange(t, committedAt, start, time.Now())
	}
}

func TestPartitionWithFewChangesSkipsTheOthers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1}, 1)
	// The keys of m1 and m2 are in different halves.
	var readers []*feedReader
	for index := range uint32(2) {
		partition := &lagboundv1.Partition{Index: index, Count: 2}
		readers = append(readers, startFeedReader(c, &lagboundv1.ReadChangesRequest{Partition: partition}))
	}
	put := &lagboundv1.Operation{Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: "m1"}
	for range 14 {
		c.write(slices.Repeat([]*lagboundv1.Operation{put}, 10_000))
	}
	c.requireSuccess("put m2 {}")
	require.True(t, readers[0].readPage(c) && readers[1].readPage(c))
	require.ElementsMatch(t, []int{1, 1000}, []int{len(readers[0].changes), len(readers[1].changes)})
}

func TestCopyWithExistingRecordsMatchesTheCluster(t *testing.T) {
	t.Parallel()
	const idCount = 4000
	c, random := startCluster(t, localcluster.Config{NodeCount: 3}, 1), rand.New(rand.NewPCG(3, 4))
	c.putListings(idCount)
	var readers []*feedReader
	for index := range uint32(3) {
		readers = append(readers, startFeedReader(c, &lagboundv1.ReadChangesRequest{
			Partition: &lagboundv1.Partition{Index: index, Count: 3}, Limit: new(uint32(30)),
			WithExisting: true, WithEmbedding: true, WithPayload: true,
		}))
	}
	c.runFailoverAndSplit(func() {
		c.writeRandomChanges(random, idCount)
		for _, reader := range readers {
			// The copy stays incomplete until the shard has split.
			if len(reader.changes) < idCount/6 {
				reader.readPage(c)
			}
		}
	})
	copied := map[string]*lagboundv1.Record{}
	for _, reader := range readers {
		reader.readToEnd(c)
		for _, change := range reader.changes {
			current, previous := change.Record, copied[change.Record.Id]
			require.Equal(t, previous == nil, change.Existing || change.Created, "%v follows %v", change, previous)
			require.Greater(t, current.Version, previous.GetVersion())
			if !change.EmbeddingChanged {
				current.Embedding = previous.GetEmbedding()
			}
			if copied[current.Id] = current; change.Deleted {
				delete(copied, current.Id)
			}
		}
	}
	actual := make([]*lagboundv1.Record, idCount)
	for i := range actual {
		actual[i] = copied[fmt.Sprint("m", i)]
	}
	requireEqualRecords(t, c.readListings(idCount), actual)

	lineCount := 0
	for index := range 2 {
		output := c.requireSuccess(fmt.Sprintf("changes --no-follow --with-existing --partition %d/2", index))
		lineCount += strings.Count(output, "\n")
	}
	require.Equal(t, len(copied), lineCount)
}

func TestCopyOutlastsTheRetention(t *testing.T) {
	t.Parallel()
	const idCount = 1000
	c := startCluster(t, localcluster.Config{NodeCount: 1, Arguments: []string{"--change-retention", "3s"}}, 1)
	c.putListings(idCount)
	idle, random := startFeedReader(c, &lagboundv1.ReadChangesRequest{}), rand.New(rand.NewPCG(5, 6))
	copying := startFeedReader(c, &lagboundv1.ReadChangesRequest{WithExisting: true, Limit: new(uint32(1))})
	c.waitUntil("a cursor from the start of the copy has expired", func() bool {
		c.writeRandomChanges(random, idCount)
		for hasCopied := false; !hasCopied; {
			hasCopied = !copying.readPage(c) || copying.changes[len(copying.changes)-1].Existing
		}
		_, err := c.client.ReadChanges(t.Context(), idle.request)
		return client.GetCode(err) == client.CursorExpired
	})
	copying.request.Limit = nil
	copying.readToEnd(c)
	exists := map[string]bool{}
	for _, change := range copying.changes {
		exists[change.Record.Id] = !change.Deleted
	}
	for i, stored := range c.readListings(idCount) {
		require.Equal(t, stored != nil, exists[fmt.Sprint("m", i)], i)
	}
}
