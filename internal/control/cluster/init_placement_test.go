package cluster

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// The counts are those of a full cluster of seven nodes, of which none held more than 23,892 records.
func TestInitPlacesUnevenShardsByTheirExpectedRecords(t *testing.T) {
	counts := []uint64{3969, 4785, 3980, 4819, 3969, 3984, 3969, 4015, 4785, 4779, 4785, 4758}
	random := rand.New(rand.NewPCG(1, 0))
	for range 50 {
		random.Shuffle(len(counts), func(i, j int) { counts[i], counts[j] = counts[j], counts[i] })
		options, err := parseInitRequest(&lagboundv1.InitRequest{Shards: 12, ExpectedRecordCounts: counts})
		require.NoError(t, err)
		var nodes []metadata.Node
		for id := transport.NodeID(1); id <= 7; id++ {
			nodes = append(nodes, metadata.Node{ID: id, Name: fmt.Sprint("n", id), MemoryLimit: 128 << 20})
		}
		recordCounts := map[transport.NodeID]uint64{}
		for i, shard := range newInitialState(1, nodes, options).Shards {
			for _, id := range shard.Target {
				recordCounts[id] += counts[i]
				require.LessOrEqual(t, recordCounts[id], uint64(24_000), "counts %v", counts)
			}
		}
	}
}

func TestExpectedRecordsAreDividedAmongOverlappingShards(t *testing.T) {
	for i, expected := range []uint64{20, 110, 200} {
		require.Equal(t, expected, estimateRecordCount([]uint64{30, 300}, record.FullRange.Divide(3)[i]))
	}
}
