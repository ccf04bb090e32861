package benchmarks_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// BenchmarkChangeFeed reads a backlog of changes with four fields, with one client for each partition.
// Run it with -benchtime 1x.
func BenchmarkChangeFeed(b *testing.B) {
	const changeCount, idCount = 2_000_000, 200_000
	c, cursors := startCluster(b), map[uint32][]string{}
	partitionCounts := []uint32{1, 8}
	if c.getStatus(b).ClusterVersion == "" {
		partitionCounts = partitionCounts[:1]
	}
	for _, count := range partitionCounts {
		for index := range count {
			request := &lagboundv1.ReadChangesRequest{}
			if count > 1 {
				request.Partition = &lagboundv1.Partition{Index: index, Count: count}
			}
			page, err := c.client.ReadChanges(b.Context(), request)
			require.NoError(b, err)
			cursors[count] = append(cursors[count], page.Cursor)
		}
	}
	c.write(b, changeCount, 1000, 8, func(i int) *lagboundv1.Operation { return newListing(i % idCount) })
	for _, count := range partitionCounts {
		b.Run(fmt.Sprint("partitions=", count), func(b *testing.B) {
			c.measure(b, func() int {
				require.Equal(b, changeCount, readPartitions(b, c, cursors[count]))
				return changeCount
			})
		})
	}
	if len(partitionCounts) == 1 {
		return
	}
	b.Run("with-existing", func(b *testing.B) {
		page, err := c.client.ReadChanges(b.Context(), &lagboundv1.ReadChangesRequest{WithExisting: true})
		require.NoError(b, err)
		c.measure(b, func() int {
			require.Equal(b, idCount, readPartitions(b, c, []string{page.Cursor}))
			return idCount
		})
	})
}

// readPartitions returns the number of changes after cursors.
func readPartitions(b *testing.B, c *cluster, cursors []string) int {
	var count atomic.Int64
	var consumers errgroup.Group
	for _, cursor := range cursors {
		connection := c.connect(b)
		consumers.Go(func() error {
			for {
				page, err := connection.ReadChanges(b.Context(), &lagboundv1.ReadChangesRequest{Cursor: cursor})
				if len(page.GetChanges()) == 0 {
					return err
				}
				cursor = page.Cursor
				count.Add(int64(len(page.Changes)))
			}
		})
	}
	require.NoError(b, consumers.Wait())
	return int(count.Load())
}
