package index

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/record"
)

func TestCheapChangesDoNotAffectTheRatesOfCostlyWork(t *testing.T) {
	x, listing := newIndex(t, newConfig(t, 4, 16<<20)), newCatalog(100, 4).generateListing(0, true)
	initial := x.meters.GetRates()
	require.NoError(t, x.Apply([]Change{listing}))
	measured := x.meters.GetRates()

	require.NoError(t, x.Apply([]Change{listing}))
	require.NoError(t, x.Apply([]Change{{Key: listing.Key, Fields: listing.Fields}}))
	final := x.meters.GetRates()
	require.NotEqual(t, measured, final)
	for _, kind := range []int{admission.GraphWork, admission.ChangedEntryWork} {
		require.NotZero(t, measured[kind]-initial[kind], "kind %d", kind)
		require.Zero(t, final[kind]-measured[kind], "kind %d", kind)
	}
}

func TestLoadedIndexMeasuresGraphWorkOnRepeatedEmbeddings(t *testing.T) {
	x, catalog := newIndex(t, newConfig(t, 4, 16<<20)), newCatalog(100, 4)
	listings := make([]Change, 100)
	for i := range listings {
		listings[i] = catalog.generateListing(i, true)
	}
	require.NoError(t, x.Apply(listings))
	loaded := loadCheckpoint(t, newConfig(t, 4, 16<<20), writeCheckpoint(t, x, func() {}))
	initialRate := loaded.meters.GetRates()[admission.GraphWork]

	require.NoError(t, loaded.Apply(listings))
	sampledRate := loaded.meters.GetRates()[admission.GraphWork]
	require.NotZero(t, sampledRate-initialRate)
	require.NoError(t, loaded.Apply(listings))
	require.Zero(t, loaded.meters.GetRates()[admission.GraphWork]-sampledRate, "sampling ends after one search for each slot")
}

func TestCheapEmbeddingsCannotRaiseTheGraphRateBeyondTheSampledLimit(t *testing.T) {
	x := newIndex(t, newConfig(t, 4, 16<<20))
	x.meters[admission.GraphWork].Record(1<<60, time.Millisecond)
	initialRate := x.GetWorkRates()[admission.GraphWork]
	require.NoError(t, x.Apply([]Change{newCatalog(100, 4).generateListing(0, true)}))
	sampledRate := x.GetWorkRates()[admission.GraphWork]
	require.NotZero(t, sampledRate-initialRate)

	x.meters[admission.GraphWork].Record(1<<62, time.Millisecond)
	require.Zero(t, x.GetWorkRates()[admission.GraphWork]-sampledRate)
}

func TestMeasuredGraphRateIsReportedBelowTheSampledLimit(t *testing.T) {
	x := newIndex(t, newConfig(t, 4, 16<<20))
	inspect(x).DistanceMeter.Record(1<<60, time.Millisecond)
	require.NoError(t, x.Apply([]Change{newCatalog(100, 4).generateListing(0, true)}))
	require.Equal(t, x.meters.GetRates(), x.GetWorkRates())
}

func TestLoadedIndexMeasuresChangedScalars(t *testing.T) {
	x := newIndex(t, newConfig(t, 4, 16<<20))
	newChange := func(value int64) []Change {
		return []Change{{Key: record.NewKey("a"), Fields: record.Fields{}.Append(priceField, record.NewInt64(value))}}
	}
	require.NoError(t, x.Apply(newChange(1)))
	loaded := loadCheckpoint(t, newConfig(t, 4, 16<<20), writeCheckpoint(t, x, func() {}))
	initialRate := loaded.GetWorkRates()[admission.ChangedEntryWork]

	require.NoError(t, loaded.Apply(newChange(2)))
	require.NotZero(t, loaded.GetWorkRates()[admission.ChangedEntryWork]-initialRate)
}

func TestOnlyNewLongKeywordsMeasureTheirRate(t *testing.T) {
	x := newIndex(t, newConfig(t, 4, 16<<20))
	fields := record.Fields{}.Append(sellerField, record.NewKeyword(strings.Repeat("k", record.MaxKeywordBytes)))
	initialRate := x.GetWorkRates()[admission.LongKeywordWork]
	require.NoError(t, x.Apply([]Change{{Key: record.NewKey("a"), Fields: fields}}))
	measuredRate := x.GetWorkRates()[admission.LongKeywordWork]
	require.NotZero(t, measuredRate-initialRate)
	require.NoError(t, x.Apply([]Change{{Key: record.NewKey("b"), Fields: fields}}))
	require.Zero(t, x.GetWorkRates()[admission.LongKeywordWork]-measuredRate)

	require.True(t, loadCheckpoint(t, newConfig(t, 4, 16<<20), writeCheckpoint(t, x, func() {})).HasCostlyKeywords())
	require.NoError(t, x.Apply([]Change{{Key: record.NewKey("a"), Deleted: true}, {Key: record.NewKey("b"), Deleted: true}}))
	require.False(t, x.HasCostlyKeywords())
}

func TestRepeatedLongKeywordsReplaceTheInitialRateBySamples(t *testing.T) {
	x := newIndex(t, newConfig(t, 4, 16<<20))
	fields := record.Fields{}.Append(sellerField, record.NewKeyword(strings.Repeat("k", record.MaxKeywordBytes)))
	changes := make([]Change, sampleKeywordCount)
	for i := range changes {
		changes[i] = Change{Key: record.NewKey(strconv.Itoa(i)), Fields: fields}
	}
	initialRate := x.GetWorkRates()[admission.LongKeywordWork]
	require.NoError(t, x.Apply(changes))
	require.NotZero(t, x.GetWorkRates()[admission.LongKeywordWork]-initialRate)

	meteredBytes := x.keywordSampler.meteredBytes
	require.NoError(t, x.Apply([]Change{{Key: changes[0].Key, Deleted: true}}))
	require.Greater(t, x.keywordSampler.meteredBytes, meteredBytes)

	usedBytes := x.config.Budget.Used()
	for range 2 * minMeteredKeywordBytes / keywordSampleBytes {
		x.sampleKeywordWork(keywordSampleBytes)
	}
	require.Equal(t, minMeteredKeywordBytes, x.keywordSampler.meteredBytes)
	require.Equal(t, usedBytes, x.config.Budget.Used())
}
