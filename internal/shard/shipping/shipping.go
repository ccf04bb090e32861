// Package shipping copies an index checkpoint from a node to another that has the same shards and no index,
// which spares the recipient a rebuild. See journal/index-shipping.md.
package shipping

import (
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/shard"
)

const (
	maxChunkBytes = 128 << 10
	// A sender sends a message at least every keepaliveInterval, and gives up after senderTimeout without a chunk.
	keepaliveInterval = 500 * time.Millisecond
	senderTimeout     = time.Minute
	// A recipient gives up after stallTimeout without a message, or without a snapshot while it lacks a replica.
	stallTimeout = 5 * time.Second
)

func listRanges(replicas []*shard.Replica) (ranges []record.Range) {
	for _, replica := range replicas {
		ranges = append(ranges, replica.GetState().Range)
	}
	return ranges
}

// coverSameKeys ignores how the keys are divided into ranges, because nodes apply a split at different times.
func coverSameKeys(a, b []record.Range) bool {
	return slices.Equal(record.Complement(a), record.Complement(b))
}
