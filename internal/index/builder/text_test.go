package builder_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/builder"
	"github.com/lagbound/lagbound/internal/index/rowtable"
	"github.com/lagbound/lagbound/internal/index/textindex/textcomponent"
	"github.com/lagbound/lagbound/internal/index/textindex/textquery"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
)

const titleField record.FieldID = 2

func newTextSchema(t *testing.T) *record.Schema {
	schema := *machinetest.Schema
	schema.Fields = slices.Clone(schema.Fields)
	require.NoError(t, schema.AddField("title", "text"))
	schema.InitializeTextIndex()
	return &schema
}

// changeWeight returns a copy of schema that builds another text index.
func changeWeight(schema record.Schema) *record.Schema {
	schema.Fields, schema.Version = slices.Clone(schema.Fields), schema.Version+1
	schema.Fields[titleField].Weight += 2
	schema.PlanTextIndex()
	return &schema
}

func startTextNode(t *testing.T, fs vfs.FS, schema *record.Schema, budgetBytes int64) *testNode {
	return startNodeWithIndex(t, fs, builder.Retention{},
		index.Config{Schema: schema, Budget: memory.NewBudget("index", budgetBytes), Workers: 2})
}

func newTitleParts(title string) record.Parts {
	return record.Parts{}.Append(record.TextPart, record.Fields{}.Append(titleField, record.NewKeyword(title)))
}

// newTitlePuts returns puts whose titles have the word "coat" and uniqueCount others.
func newTitlePuts(recordCount, uniqueCount int) (puts []record.Operation) {
	for number := range recordCount {
		words := []string{"coat"}
		for i := range uniqueCount {
			words = append(words, fmt.Sprint(number*uniqueCount+i))
		}
		put := machinetest.NewOperation(record.Put, fmt.Sprint(number))
		put.Parts = newTitleParts(strings.Join(words, " "))
		puts = append(puts, put)
	}
	return puts
}

// readText returns the number of matches of "coat" in a text index, and its change count.
func (n *testNode) readText(textIndex *record.TextIndex) (matchCount int, changeCount uint64, err error) {
	err = n.builder.ReadIndex(0, func(x *index.Index) error {
		return x.UseText(textIndex.ID, func(text *textcomponent.Component) (err error) {
			filter := text.NewFilter(textquery.Query{Clauses: []textquery.Clause{{{{Text: "coat", Weight: 1}}}}})
			changeCount, _ = text.GetChangeCount()
			matchCount, err = x.Count(n.t.Context(),
				index.Scope{Ranges: []record.Range{record.FullRange}, Restrictions: []rowtable.Restriction{filter}})
			return err
		})
	})
	return matchCount, changeCount, err
}

func (n *testNode) waitForMatches(textIndex *record.TextIndex, expected int) {
	require.Eventually(n.t, func() bool {
		matchCount, _, err := n.readText(textIndex)
		return err == nil && matchCount == expected
	}, waitTimeout, time.Millisecond)
}

func TestOnlyAChangedTextIsIndexedAgainAndVerifyFindsAWrongOne(t *testing.T) {
	schema, puts := newTextSchema(t), newTitlePuts(200, 3)
	node := startTextNode(t, vfs.NewMem(), schema, 64<<20)
	defer node.close()
	node.applyInBatches(puts)
	node.waitForMatches(schema.Text.Index, len(puts))
	_, changeCount, _ := node.readText(schema.Text.Index)

	var priceEdits []record.Operation
	for _, put := range puts {
		patch := machinetest.NewOperation(record.Patch, string(put.ID))
		patch.Fields = patch.Fields.Append(0, record.NewInt64(1))
		priceEdits = append(priceEdits, patch)
	}
	node.applyInBatches(slices.Concat(priceEdits, puts[:100]))
	node.requireConsistent()
	_, laterCount, err := node.readText(schema.Text.Index)
	require.NoError(t, err)
	require.Equal(t, changeCount, laterCount)

	wrong := index.Change{Key: puts[0].Key, Version: node.state.Version - 99, Parts: newTitleParts("scarf")}
	require.NoError(t, node.builder.ApplyToIndex([]index.Change{wrong}))
	require.Equal(t, builder.Findings{StaleCount: 1}, node.verify())
}

func TestTextIndexAnswersWhileItsReplacementDoesNotFit(t *testing.T) {
	// One text index takes over half of the budget.
	const recordCount, budgetBytes = 6000, 9 << 20
	fs, withoutText, ready := vfs.NewMem(), newSchema(0), newTextSchema(t)
	building := changeWeight(*ready)
	node := startTextNode(t, fs, withoutText, budgetBytes)
	defer func() { node.close() }()
	node.applyInBatches(newTitlePuts(recordCount, 20))
	node.waitUntilIndexed()

	// The node has missed the first build.
	node.builder.SetSchema(building)
	node.waitForMatches(ready.Text.Index, recordCount)
	node.waitUntilBackfillBlocked()
	node.waitForMatches(ready.Text.Index, recordCount)
	requiredBytes, availableBytes, err := node.builder.EstimateTextIndex(ready.Text.Analyzer)
	require.NoError(t, err)
	require.Greater(t, requiredBytes, availableBytes)

	// The node builds its whole index, as for a new replica.
	require.NoError(t, node.store.Flush())
	node.close()
	require.NoError(t, fs.RemoveAll(checkpointPath))
	node = startTextNode(t, fs, building, budgetBytes)
	node.waitUntilIndexed()
	node.waitForMatches(ready.Text.Index, recordCount)

	node.applyInBatches(newDeletes(100, recordCount))
	node.waitForMatches(building.Text.NextIndex, 100)
}

func TestEstimateOfAReplacementCountsItsWordTerms(t *testing.T) {
	node := startTextNode(t, vfs.NewMem(), newTextSchema(t), 64<<20)
	defer node.close()
	puts := newTitlePuts(3000, 0)
	for i := range puts {
		puts[i].Parts = newTitleParts("running shoes with painted laces")
	}
	node.applyInBatches(puts)
	node.waitUntilIndexed()
	requiredBytes := map[string]int64{}
	for _, name := range []string{"", "en@1", "none@2", "en@2"} {
		var err error
		requiredBytes[name], _, err = node.builder.EstimateTextIndex(name)
		require.NoError(t, err)
	}
	require.Greater(t, requiredBytes["en@2"], max(requiredBytes[""], requiredBytes["en@1"], requiredBytes["none@2"]))
}
