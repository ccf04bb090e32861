package model

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

func newSignalsFixture(t *testing.T, listingCount int) (*fixture, []*lagboundv1.Record) {
	generator := workload.NewGenerator(workload.Config{
		Dataset: workload.NewClusteredDataset(1, 20), PartitionCount: 1, HasSignals: true,
	})
	f := &fixture{Model: New(generator, vector.Cosine, 0), t: t}
	f.acknowledgeBatch(f.PlanCreates(listingCount))
	var records []*lagboundv1.Record
	for slot := range uint32(listingCount) {
		records = append(records, f.getRecord(slot))
	}
	return f, records
}

func TestWrongOrdersOfPagesAreViolations(t *testing.T) {
	const listingCount, limit = 300, 10
	f, records := newSignalsFixture(t, listingCount)
	origin := workload.DecodeFields(records[0].Fields).Signals.Location
	request := &Request{Limit: limit, Ranking: workload.Ranking{
		Order: []workload.OrderKey{workload.PromotedFirst, workload.NearestFirst}, Origin: origin,
	}}
	slices.SortFunc(records, func(a, b *lagboundv1.Record) int {
		return request.Ranking.ComputeSortKey(workload.DecodeFields(a.Fields)).Compare(
			request.Ranking.ComputeSortKey(workload.DecodeFields(b.Fields)))
	})
	require.True(t, records[0].Fields[workload.PromotedField].GetBool())
	answers, err := f.FindPageAnswers(t.Context(), TextScorer{}, []*Request{request})
	require.NoError(t, err)
	checkPage := func(records []*lagboundv1.Record) error {
		response := &lagboundv1.QueryResponse{Count: new(uint64(listingCount)), Records: records}
		return cmp.Or(f.BeginRead().CheckResults(request, records), f.CheckPageAnswer(TextScorer{}, request, &answers[0], response))
	}
	require.NoError(t, checkPage(records[:limit]))
	require.ErrorContains(t, checkPage(records[1:limit+1]), "wrong ranking")
	require.ErrorContains(t, checkPage([]*lagboundv1.Record{records[1], records[0]}), "wrong order")
	request.Filter.Circle = workload.Circle{Center: origin, RadiusMeters: 1}
	require.ErrorContains(t, checkPage(records[:limit]), "filter mismatch")
}

func TestWrongBoostedScoreIsViolation(t *testing.T) {
	f, records := newSignalsFixture(t, 1)
	request := &Request{Limit: 1, Embedding: records[0].Embedding, Ranking: workload.Ranking{
		Boosts: []workload.Boost{workload.ProximityBoost},
	}}
	request.Ranking.Origin = workload.DecodeFields(records[0].Fields).Signals.Location
	records[0].Distance, records[0].Score = new(float32(0)), new(2.0)
	require.NoError(t, f.BeginRead().CheckResults(request, records))
	records[0].Score = new(1.0)
	require.ErrorContains(t, f.BeginRead().CheckResults(request, records), "wrong score")
}

func TestEstimatesMustBeNearTheirCounts(t *testing.T) {
	const weight sampleWeight = 100
	require.True(t, weight.isEstimateOf(110_000, 100_000))
	require.False(t, weight.isEstimateOf(130_000, 100_000))
	require.False(t, sampleWeight(0).isEstimateOf(1001, 1000))
}
