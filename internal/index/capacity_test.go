package index

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/capacity"
	"github.com/lagbound/lagbound/internal/storage/keydir"
	"github.com/lagbound/lagbound/test/testtier"
)

// The expected capacities are those that an empty node of release 0.3.0 reports.
func TestRestoreHasTheCapacityOfRelease030(t *testing.T) {
	for _, test := range []struct{ limitMebibytes, dimensions, expectedCapacity int }{
		{128, 64, 103_357}, {128, 768, 26_078}, {256, 64, 568_463}, {256, 768, 145_863}, {512, 64, 1_521_644},
		{512, 768, 390_459}, {2048, 64, 5_725_727}, {2048, 768, 1_863_297}, {8192, 64, 23_718_519}, {8192, 768, 7_257_958},
		{32768, 64, 95_404_032}, {32768, 768, 29_278_208},
	} {
		plan, err := memory.NewPlan(int64(test.limitMebibytes) << 20)
		require.NoError(t, err)
		config := newConfig(t, test.dimensions, plan.Records)
		config.Schema.Metric, config.ReservedBytesPerRecord = vector.Cosine, keydir.BytesPerEntry
		// int8 codes have the lowest capacity.
		config.PostponesConversion = newPostponement()
		x := newIndex(t, config)
		require.Less(t, x.GetStats().RecordCapacity, test.expectedCapacity, "%+v", test)
		require.GreaterOrEqual(t, x.GetRestoreStats(0).RecordCapacity, test.expectedCapacity, "%+v", test)
	}
}

func TestMeanRecordSizePredictsTheFinalCapacity(t *testing.T) {
	testtier.RequireIntegration(t)
	testtier.SkipUnderRaceDetector(t)
	t.Parallel()
	x, c := newIndex(t, newConfig(t, 16, 28<<20)), newCatalog(1000, 16)
	expectedCount := 0
	for stats := x.GetStats(); stats.RowCount < stats.RecordCapacity; stats = x.GetStats() {
		if stats.RowCount == 1000 {
			freeBytes := int64(stats.RecordCapacity-1000) * stats.RowBytes
			expectedCount = 1000 + int(freeBytes/(stats.RowBytes+stats.UsedKeywordBytes/1000))
		}
		var changes []Change
		for number := stats.RowCount; number < stats.RowCount+50; number++ {
			change := c.generateListing(number, true)
			change.Fields = record.Fields{}.Append(sellerField, record.NewKeyword(fmt.Sprintf("%250d", number)))
			changes = append(changes, change)
		}
		require.NoError(t, x.Apply(changes))
	}
	require.InEpsilon(t, expectedCount, x.GetStats().RowCount, 0.02)
}

func TestIndexThatKeywordsFillOffersNoMissingMemoryAndHasACapacity(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	config := newConfig(t, 64, 28<<20)
	var err error
	config.Schema, err = record.NewSchema(64, vector.Cosine, map[string]string{"tags": "keyword_list"})
	require.NoError(t, err)
	x := newIndex(t, config)
	for number := 0; x.GetRestoreStats(0).KeywordBytesAvailable >= 128<<10; number++ {
		var keywords []string
		for i := range record.MaxListLength {
			keywords = append(keywords, fmt.Sprintf("%200d %d", number, i))
		}
		change := Change{
			Key: record.NewKey(fmt.Sprint(number)), Version: 1, Fields: record.Fields{}.Append(0, record.NewKeywordList(keywords...)),
		}
		require.NoError(t, x.Apply([]Change{change}), "row %d", number)
	}
	_, freeBytes := x.table.GetKeywordBytes()
	require.Positive(t, freeBytes+x.getMemoryModel().ComputeUnassignedBytes(capacity.NoCaches),
		"the loan exceeds the tombstone slots of so few rows")
	require.Positive(t, x.GetStats().RecordCapacity)
	require.Less(t, x.GetStats().RecordCapacity, x.GetStats().RowCount)
}

// The arrays of many fields grow at the same row count, so the rows up to that step need no further memory.
func TestRowBytesOfManyListFieldsDoNotOverstateTheFreeMemory(t *testing.T) {
	t.Parallel()
	config, fieldTypes := newConfig(t, 64, 28<<20), map[string]string{}
	for i := range 60 {
		fieldTypes[fmt.Sprint("list", i)] = "keyword_list"
	}
	var err error
	config.Schema, err = record.NewSchema(64, vector.Cosine, fieldTypes)
	require.NoError(t, err)
	var fields record.Fields
	for id := range record.FieldID(len(fieldTypes)) {
		fields = fields.Append(id, record.NewKeywordList("a"))
	}
	const sampleCount = 400
	x, expectedCount := newIndex(t, config), 0
	for stats := x.GetStats(); stats.RowCount < stats.RecordCapacity; stats = x.GetStats() {
		if stats.RowCount == sampleCount {
			freeBytes := int64(stats.RecordCapacity-sampleCount) * stats.RowBytes
			expectedCount = sampleCount + int(freeBytes/(stats.RowBytes+stats.UsedKeywordBytes/sampleCount))
		}
		require.NoError(t, x.Apply([]Change{{Key: record.NewKey(fmt.Sprint(stats.RowCount)), Version: 1, Fields: fields}}))
	}
	require.InEpsilon(t, x.GetStats().RowCount, expectedCount, 0.15)
}
