package index

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/capacity"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
	"github.com/lagbound/lagbound/internal/index/rowtable"
	"github.com/lagbound/lagbound/test/testtier"
)

func newKeywords(keywords ...string) (values []record.Value) {
	for _, keyword := range slices.Sorted(slices.Values(keywords)) {
		values = append(values, record.NewKeyword(keyword))
	}
	return values
}

func newInCondition(field record.FieldID, keywords ...string) record.Condition {
	return record.Condition{Field: field, HasIn: true, In: newKeywords(keywords...)}
}

func newDisjunction(alternatives ...record.Filter) record.Condition {
	return record.Condition{Field: record.OrField, Alternatives: alternatives}
}

// collectProposedKeys returns the keys of the rows whose tags the cells accept for filter.
func collectProposedKeys(t *testing.T, x *Index, filter record.Filter) map[record.Key]bool {
	matcher, err := x.table.NewMatcher(fullScope.Ranges, filter)
	require.NoError(t, err)
	cursor := inspect(x).Partition.NewCursor(make([]float32, x.config.Schema.Dimensions), matcher.ListTagConditions())
	defer cursor.Release()
	keys, rows := map[record.Key]bool{}, make([]uint32, 0, x.table.GetRowCount())
	for _, row := range matcher.AppendNamedRows(nil) {
		keys[x.table.GetKey(row)] = true
	}
	for cursor.Advance(math.MaxFloat32) {
		for _, row := range cursor.PopCandidates(rows, math.MaxFloat32) {
			keys[x.table.GetKey(row)] = true
		}
	}
	return keys
}

func TestCellsProposeEveryMatchAfterCompactionAndLoad(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	config := newListConfig(t, 8, 64<<20)
	x, m := newIndex(t, config), newModel(11, config.Schema, 9000)
	for _, deletePercent := range []int{0, 50} {
		require.NoError(t, x.Apply(m.generateChanges(12_000, deletePercent)))
		fillCells(t, x)
	}
	compactAndReclaim(t, x)
	for _, tested := range []*Index{x, loadCheckpoint(t, config, writeCheckpoint(t, x, func() {}))} {
		for range 150 {
			filter := m.generateFilter(0)
			proposed := collectProposedKeys(t, tested, filter)
			isMissing := func(row Change) bool { return len(row.Embedding) > 0 && !proposed[row.Key] }
			require.False(t, slices.ContainsFunc(m.getMatches(newScope(filter...)), isMissing), "filter %+v", filter)
		}
	}
}

// newTaggedIndex has a seller per row, so that many sellers share a tag. Every 16th row has an embedding.
func newTaggedIndex(t *testing.T, rowCount int) *Index {
	x := newIndex(t, newListConfig(t, 2, 128<<20))
	changes := make([]Change, rowCount)
	for i := range changes {
		changes[i] = Change{Key: getKey(i), Version: 1, EmbeddingChanged: true, Fields: record.Fields{}.
			Append(categoryField, record.NewKeyword(strconv.Itoa(i*10/rowCount))).
			Append(priceField, record.NewInt64(int64(i))).
			Append(sellerField, record.NewKeyword(strconv.Itoa(i))).
			Append(sizesField, record.NewKeywordList(fmt.Sprint("a", i%7), fmt.Sprint("b", i%11))).
			Append(tagsField, record.NewKeywordList(fmt.Sprint("a", i%997), fmt.Sprint("b", i%991), fmt.Sprint("c", i%983)))}
		if i%16 == 0 {
			changes[i].Embedding = record.Embedding{}.AppendValues([]float32{float32(i % 1009), float32(i % 1013)})
		}
	}
	require.NoError(t, x.Apply(changes))
	fillCells(t, x)
	return x
}

func TestSelectiveFiltersReadFewRows(t *testing.T) {
	testtier.RequireIntegration(t)
	testtier.SkipUnderRaceDetector(t)
	t.Parallel()
	const rowCount = 200_000
	x, key, otherKey := newTaggedIndex(t, rowCount), getKey(160), getKey(rowCount-1)
	keys, byPrice := newKeywords(string(key[:]), string(otherKey[:])), record.Order{HasField: true, Field: priceField}
	for name, test := range map[string]struct {
		filter  record.Filter
		isMatch func(i int) bool
	}{
		"any": {
			record.Filter{newInCondition(tagsField, "a500", "b500")},
			func(i int) bool { return i%997 == 500 || i%991 == 500 },
		},
		"all": {record.Filter{{Field: tagsField, All: newKeywords("a500", "b500")}}, func(i int) bool { return i == 500 }},
		"not in": {
			record.Filter{{Field: tagsField, NotIn: newKeywords("a500", "b500")}},
			func(i int) bool { return i%997 != 500 && i%991 != 500 },
		},
		"frequent":     {record.Filter{newInCondition(sizesField, "a3")}, func(i int) bool { return i%7 == 3 }},
		"not frequent": {record.Filter{{Field: sizesField, NotIn: newKeywords("a3")}}, func(i int) bool { return i%7 != 3 }},
		"exists":       {record.Filter{{Field: expiresField, HasExists: true, Exists: true}}, func(int) bool { return false }},
		"not category": {record.Filter{{Field: categoryField, NotIn: newKeywords("9")}}, func(i int) bool { return i < 180_000 }},
		"id": {
			record.Filter{{Field: record.KeyField, HasIn: true, In: keys}},
			func(i int) bool { return i == 160 || i == rowCount-1 },
		},
		"not id": {
			record.Filter{newInCondition(categoryField, "0"), {Field: record.KeyField, NotIn: keys}},
			func(i int) bool { return i != 160 && i < 20_000 },
		},
		"or": {
			record.Filter{newDisjunction(record.Filter{newInCondition(tagsField, "a500"), newInCondition(sizesField, "a3")},
				record.Filter{newRangeCondition(priceField, 199_000, rowCount)})},
			func(i int) bool { return i%997 == 500 && i%7 == 3 || i >= 199_000 },
		},
	} {
		sliceCount, matchCount := 0, 0
		for i := range rowCount {
			if test.isMatch(i) {
				matchCount++
			}
		}
		ctx, scope := editingContext{t.Context(), func() { sliceCount++ }}, newScope(test.filter...)
		count, err := x.Count(ctx, scope)
		require.NoError(t, err)
		require.Equal(t, matchCount, count, name)
		require.Equal(t, 1, sliceCount, name)
		for _, order := range []record.Order{{}, byPrice} {
			sliceCount = 0
			page, err := x.Query(ctx, QueryRequest{Scope: scope, Order: order, Limit: 50})
			require.NoError(t, err)
			require.Len(t, page, min(50, matchCount), name)
			require.Less(t, sliceCount, rowCount/rowtable.ScanRowsPerSlice, name)
		}
		require.Less(t, len(collectProposedKeys(t, x, test.filter)), (matchCount+rowCount/25)/16, name)
	}
	// An excluded seller's tag belongs to others too.
	var sellers []string
	for i := range 32 {
		sellers = append(sellers, strconv.Itoa(i))
	}
	proposed := collectProposedKeys(t, x, record.Filter{{Field: sellerField, NotIn: newKeywords(sellers...)}})
	require.Len(t, proposed, rowCount/16)
}

// Admission relies on both bounds, and on KeywordBytesAvailable.
func TestListsOfNewKeywordsStayWithinTheirCost(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const marginBytes = 256 << 10
	for _, length := range []int{1, 2, record.MaxListLength} {
		config := newListConfig(t, 2, 8<<20)
		x, rowCount := newIndex(t, config), 0
		initialKeywordBytes, _ := x.table.GetKeywordBytes()
		var totalCost, totalWeight int64
		for ; x.GetStats().KeywordBytesAvailable > marginBytes; rowCount++ {
			elements := make([]string, length)
			for i := range elements {
				elements[i] = strconv.FormatInt(int64(rowCount*length+i), 36)
			}
			list := record.NewKeywordList(elements...)
			require.NoError(t, x.Apply([]Change{
				{Key: getKey(rowCount), Version: 1, Fields: record.Fields{}.Append(tagsField, list)},
			}))
			totalCost, totalWeight = totalCost+int64(fieldindex.GetValueCost(list)), totalWeight+
				int64(admission.ComputeListWeight(length))
		}
		keywordBytes, _ := x.table.GetKeywordBytes()
		require.Greater(t, rowCount, 1000)
		require.InDelta(t, totalCost, keywordBytes-initialKeywordBytes, marginBytes)
		require.LessOrEqual(t, uint64(totalCost)/capacity.BytesPerWeight, uint64(totalWeight))
		for i := range rowCount - 1 {
			require.NoError(t, x.Apply([]Change{{Key: getKey(i), Deleted: true}}))
		}
		compactAndReclaim(t, x)
		requireValidStructure(t, x)
		keywordBytes, _ = x.table.GetKeywordBytes()
		require.InDelta(t, initialKeywordBytes, keywordBytes, marginBytes)
	}
}
