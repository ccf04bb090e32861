package model

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

func TestWrongTextAnswersAreViolations(t *testing.T) {
	const listingCount, limit, commonWord = 200, 5, 3
	generator := workload.NewGenerator(workload.Config{
		Dataset: workload.NewClusteredDataset(1, 20), PartitionCount: 1, HasText: true,
	})
	f := &fixture{Model: New(generator, vector.Cosine, 0), t: t}
	f.acknowledgeBatch(f.PlanCreates(listingCount))
	f.acknowledgeBatch(f.planChange(7, workload.TitleEdit))
	scorer := TextScorer{Title: TextField{3, 8}, Description: TextField{1, 40}}
	request := &Request{Text: &workload.TextQuery{Words: []workload.Word{commonWord}}, IsRankedByText: true, Limit: limit}
	var records []*lagboundv1.Record
	for slot := range uint32(listingCount) {
		listing, _ := f.GetListing(slot)
		record, text := f.getRecord(slot), generator.ComputeText(listing)
		record.Fields, record.Score =
			generator.BuildOperation(workload.Create, listing).Fields, new(scorer.computeImpact(&text, commonWord))
		records = append(records, record)
	}
	slices.SortFunc(records, func(a, b *lagboundv1.Record) int { return cmp.Compare(b.GetScore(), a.GetScore()) })
	matchCount := slices.IndexFunc(records, func(record *lagboundv1.Record) bool { return record.GetScore() == 0 })
	answers, err := f.FindPageAnswers(t.Context(), scorer, []*Request{request})
	require.NoError(t, err)
	checkAnswer := func(count int, records []*lagboundv1.Record) error {
		response := &lagboundv1.SearchResponse{Count: new(uint64(count)), Records: records}
		return cmp.Or(f.BeginRead().CheckResults(request, records), f.CheckPageAnswer(scorer, request, &answers[0], response))
	}

	require.NoError(t, checkAnswer(matchCount, records[:limit]))
	require.ErrorContains(t, checkAnswer(matchCount+1, records[:limit]), "wrong matches")
	require.ErrorContains(t, checkAnswer(matchCount, records[matchCount-limit:matchCount]), "wrong ranking")
	require.ErrorContains(t, checkAnswer(matchCount, records[matchCount:][:1]), "text mismatch")
	require.ErrorContains(t, checkAnswer(matchCount, []*lagboundv1.Record{records[matchCount-1], records[0]}), "wrong order")
	records[0].Fields[workload.TitleField] = client.Text("an earlier title")
	require.ErrorContains(t, checkAnswer(matchCount, records[:limit]), "wrong text:")
}
