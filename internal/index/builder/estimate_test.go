package builder_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/builder"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
	"github.com/lagbound/lagbound/test/testtier"
)

// fillIndex writes records with embeddings, and with keywords out of keywordCount, up to the record capacity.
func (n *testNode) fillIndex(keywordCount int) {
	random := rand.New(rand.NewPCG(1, 2))
	n.waitUntilIndexed()
	for stats := n.builder.GetIndexStats(); stats.RowCount < stats.RecordCapacity*97/100; stats = n.builder.GetIndexStats() {
		var puts []record.Operation
		for number := stats.RowCount; number < stats.RowCount+100; number++ {
			put, values := machinetest.NewOperation(record.Put, fmt.Sprint(number)), make([]float32, machinetest.Schema.Dimensions)
			for i := range values {
				values[i] = random.Float32()
			}
			put.Fields = put.Fields.Append(1, record.NewKeyword(fmt.Sprintf("%-250d", random.IntN(keywordCount))))
			put.Embedding = put.Embedding.AppendValues(values)
			puts = append(puts, put)
		}
		n.applyOperations(puts...)
		n.waitUntilIndexed()
	}
}

func TestDroppedIndexOfAFullNodeCanBeAddedAgain(t *testing.T) {
	testtier.RequireIntegration(t)
	node := startNodeWithBudget(t, vfs.NewMem(), builder.Retention{}, 12<<20)
	defer node.close()
	node.fillIndex(10_000)
	capacity := node.builder.GetIndexStats().RecordCapacity
	node.setDroppedFields(record.NewFieldSet(1))
	require.Eventually(t, func() bool {
		stats := node.builder.GetIndexStats()
		return stats.RecordCapacity > capacity*3/2 && !stats.LacksCells
	}, waitTimeout, time.Millisecond, "the memory of the keywords goes to records and cells")

	requiredBytes, availableBytes, err := node.builder.EstimateField(record.Field{ID: 1, Type: record.Keyword})
	require.NoError(t, err)
	require.LessOrEqual(t, requiredBytes, availableBytes)
	require.Greater(t, requiredBytes, availableBytes*9/10)
	node.setDroppedFields(0)
	node.waitUntilFieldsComplete()
}
