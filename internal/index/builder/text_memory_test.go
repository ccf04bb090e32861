package builder_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
	"github.com/lagbound/lagbound/test/testtier"
)

const notesField, textBudgetBytes = titleField + 1, 10 << 20

func newSchemaWithNotes(t *testing.T) *record.Schema {
	schema := newTextSchema(t)
	require.NoError(t, schema.AddField("notes", "text"))
	schema.InitializeTextIndex()
	return schema
}

// newGroupedPuts returns listings of which each 20 share a title of 60 words. Those with an even number have the word
// "coat" in their title, and the others in their notes.
func newGroupedPuts(start, end int) (puts []record.Operation) {
	for number := start; number < end; number++ {
		random, texts := rand.New(rand.NewPCG(uint64(number/20), 1)), [2][]byte{nil, []byte("winter sale ")}
		for range 60 {
			texts[0] = fmt.Append(texts[0], random.IntN(30_000), " ")
		}
		texts[number%2] = append(texts[number%2], "coat"...)
		put := machinetest.NewOperation(record.Put, fmt.Sprint(number))
		put.Parts = record.Parts{}.Append(record.TextPart, record.Fields{}.
			Append(titleField, record.NewKeyword(string(texts[0]))).Append(notesField, record.NewKeyword(string(texts[1]))))
		puts = append(puts, put)
	}
	return puts
}

// fillUntil adds grouped listings until isFull reports true, and returns the number of rows.
func (n *testNode) fillUntil(isFull func(index.Stats) bool) int {
	for n.waitUntilIndexed(); ; n.waitUntilIndexed() {
		stats := n.builder.GetIndexStats()
		if isFull(stats) {
			return stats.RowCount
		}
		n.applyInBatches(newGroupedPuts(stats.RowCount, stats.RowCount+100))
	}
}

func isAtCapacity(stats index.Stats) bool { return stats.RowCount >= stats.RecordCapacity }

func dropTextField(schema record.Schema, id record.FieldID) *record.Schema {
	schema.Dropped, schema.Version = schema.Dropped|record.NewFieldSet(id), schema.Version+1
	schema.OmitDroppedTextFields()
	return &schema
}

// requireExactCountOrRefusal counts as a node does, until the count is no longer refused.
func (n *testNode) requireExactCountOrRefusal(schema *record.Schema, expected int) {
	require.Eventually(n.t, func() bool {
		return n.builder.ReadIndex(0, func(x *index.Index) error { return x.CheckTextMatches(schema) }) == nil
	}, waitTimeout, time.Millisecond)
	matchCount, _, err := n.readText(schema.Text.Index)
	require.NoError(n.t, err)
	require.Equal(n.t, expected, matchCount)
}

func TestTextFieldIsDroppedInPlaceOnAFullNode(t *testing.T) {
	testtier.RequireIntegration(t)
	for name, isFull := range map[string]func(index.Stats) bool{
		"at its capacity": isAtCapacity,
		// Release 0.6.0 admitted records by their present size, at which they would not fit in key order.
		"beyond its capacity": func(stats index.Stats) bool { return stats.ExcessBytes > 0 },
	} {
		for _, dropped := range []record.FieldID{titleField, notesField} {
			t.Run(fmt.Sprint(name, dropped), func(t *testing.T) {
				fs, schema := vfs.NewMem(), newSchemaWithNotes(t)
				node := startTextNode(t, fs, schema, textBudgetBytes)
				defer func() { node.close() }()
				rowCount := node.fillUntil(isFull)
				require.NoError(t, node.builder.SaveCheckpoint(t.Context()))
				previousBytes := node.builder.GetIndexStats().UsedKeywordBytes

				reduced := dropTextField(*schema, dropped)
				require.Nil(t, reduced.Text.NextIndex)
				node.builder.SetSchema(reduced)
				node.requireConsistent()
				node.requireExactCountOrRefusal(reduced, rowCount/2)
				node.requireConsistent()
				if dropped == titleField {
					require.Eventually(t, func() bool { return node.builder.GetIndexStats().UsedKeywordBytes < previousBytes/4 },
						waitTimeout, time.Millisecond)
				}

				// The checkpoint still has the field.
				require.NoError(t, node.store.Flush())
				node.close()
				node = startTextNode(t, fs, reduced, textBudgetBytes)
				node.waitUntilIndexed()
				node.requireExactCountOrRefusal(reduced, rowCount/2)
				node.requireConsistent()
			})
		}
	}
}

func TestDropOfATextFieldRecoversAnExhaustedIndex(t *testing.T) {
	testtier.RequireIntegration(t)
	const recordCount = 32_000
	schema := newSchemaWithNotes(t)
	node := startTextNode(t, vfs.NewMem(), schema, textBudgetBytes)
	defer node.close()
	node.applyInBatches(newGroupedPuts(0, recordCount))
	require.Eventually(t, func() bool { return node.feeds[0].GetProgress().IndexFull }, waitTimeout, time.Millisecond)

	reduced := dropTextField(*schema, titleField)
	node.builder.SetSchema(reduced)
	node.waitUntilIndexed()
	node.requireExactCountOrRefusal(reduced, recordCount/2)
	node.requireConsistent()
}

func TestReplacementThatDoesNotFitBlocksNothing(t *testing.T) {
	ready := newSchemaWithNotes(t)
	node := startTextNode(t, vfs.NewMem(), ready, textBudgetBytes)
	defer node.close()
	rowCount := node.fillUntil(func(stats index.Stats) bool { return stats.UsedKeywordBytes > stats.KeywordBytesAvailable })
	building := changeWeight(*ready)
	node.builder.SetSchema(building)
	node.waitUntilBackfillBlocked()
	node.requireConsistent()

	withField := *building
	withField.Fields, withField.Version = slices.Clone(building.Fields), building.Version+1
	require.NoError(t, withField.AddField("rank", "int64"))
	withField.Building = record.NewFieldSet(notesField + 1)
	node.builder.SetSchema(&withField)
	require.Eventually(t, func() bool {
		status := node.builder.GetFieldStatus()
		return status.Complete.Contains(notesField+1) && status.BlockedReason != ""
	}, waitTimeout, time.Millisecond)
	node.requireConsistent()
	node.waitForMatches(ready.Text.Index, rowCount)

	node.applyInBatches(newDeletes(rowCount/4, rowCount))
	node.waitForMatches(building.Text.NextIndex, rowCount/4)
}

// The cluster waits for the replacement on another node.
func TestCompleteReplacementYieldsItsMemoryToWrites(t *testing.T) {
	testtier.RequireIntegration(t)
	ready := newSchemaWithNotes(t)
	control := startTextNode(t, vfs.NewMem(), ready, textBudgetBytes)
	defer control.close()
	expectedCount := control.fillUntil(isAtCapacity)

	building := changeWeight(*ready)
	node := startTextNode(t, vfs.NewMem(), building, textBudgetBytes)
	defer node.close()
	node.applyInBatches(newGroupedPuts(0, 100))
	node.waitForMatches(building.Text.NextIndex, 100)
	node.fillUntil(func(stats index.Stats) bool { return stats.RowCount >= expectedCount-200 })
	node.waitUntilBackfillBlocked()
	require.False(t, isAtCapacity(node.builder.GetIndexStats()))
	node.requireConsistent()
}
