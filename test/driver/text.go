package driver

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/test/checker"
)

const (
	// Most words are common. The rare ones enter and leave the index's dictionary.
	commonWordCount, rareWordCount = 40, 2000
	// Timestamps are up to maxListedAt microseconds before or after 1970.
	maxListedAt = 1 << 55
)

func (g Generator) generateWords(count int) []string {
	words := make([]string, count)
	for i := range words {
		if words[i] = fmt.Sprint("w", g.IntN(1+g.IntN(commonWordCount))); g.IsChosen(15) {
			words[i] = fmt.Sprint("rare", g.IntN(g.scaleCount(rareWordCount)))
		}
	}
	return words
}

func (g Generator) generateRating() float64 { return float64(g.IntN(41)-20) / 4 }

func (g Generator) generateListedAt() int64 { return g.Int64N(2*maxListedAt) - maxListedAt }

// addTextAndTypedValues leaves out each field now and then. A few descriptions are too large to be stored inline.
func (g Generator) addTextAndTypedValues(content *checker.Content) {
	content.Title = strings.Join(g.generateWords(g.IntN(8)), " ")
	if g.IsChosen(2) {
		content.Description = strings.Join(g.generateWords(300), " ")
	} else if g.IsChosen(60) {
		content.Description = strings.Join(g.generateWords(g.IntN(12)), " ")
	}
	content.Typed = checker.TypedValues{Rating: g.generateRating(), Promoted: checker.Flag(g.IntN(3))}
	if g.IsChosen(90) {
		content.Typed.ListedAt, content.Typed.Location = g.generateListedAt(), g.generateLocation()
	}
}

func (g Generator) chooseTextParts() checker.Parts {
	return []checker.Parts{0, 0, 0, checker.TitlePart, checker.DescriptionPart, checker.TypedPart}[g.IntN(6)]
}

func (g Generator) generateTextQuery() *checker.TextQuery {
	return &checker.TextQuery{
		Words: g.generateWords(max(1, g.IntN(4))), MatchesAny: g.IsChosen(30), IsPrefix: g.IsChosen(15),
	}
}

// addTextConditions narrows some requests by text or typed values, and makes half of the searches rank by text.
func (g Generator) addTextConditions(request *checker.QueryRequest) {
	if g.IsChosen(40) {
		request.Filter.Text = g.generateTextQuery()
	}
	if g.IsChosen(25) {
		request.Filter.Typed = []checker.TypedFilter{
			{MinRating: g.generateRating()}, {MinRating: -1, RatingBelow: g.generateRating()},
			{Promoted: checker.True}, {Promoted: checker.False, ListedSince: g.generateListedAt()},
			{Center: g.generateLocation(), RadiusMeters: 8000}, {Center: g.generateLocation(), RadiusMeters: 60_000},
		}[g.IntN(6)]
	}
	if request.Kind == checker.Search && g.IsChosen(50) {
		request.Text, request.Embedding, request.IsExact = g.generateTextQuery(), 0, false
	}
	g.addRankingAndSummary(request)
}

// ChangeLanguage starts a rebuild of the text index, which changes no answer. It ignores refusals.
func (w *Workload[N]) ChangeLanguage(ctx context.Context, random Generator, node N) {
	settings := &lagboundv1.TextSettings{Language: []string{"", "en"}[random.IntN(2)]}
	_, _ = node.GetClient().Service.SetText(ctx, &lagboundv1.SetTextRequest{Text: settings})
}

// sendFinalTextQueries counts and ranks the matches of some words through node.
func (d *Driver[N]) sendFinalTextQueries(node N) {
	random := d.NewGenerator(rand.New(rand.NewPCG(d.Seed, 0)))
	for range 8 {
		query := random.generateTextQuery()
		d.Query(node, checker.QueryRequest{Kind: checker.Count, IsStrong: true, Filter: checker.Filter{Text: query}})
		d.Query(node, checker.QueryRequest{Kind: checker.Search, IsStrong: true, Text: query, Limit: 50})
		d.Query(node, checker.QueryRequest{
			Kind: checker.Search, IsStrong: true, Text: query, Limit: 20, Boosts: random.generateBoosts(),
			HasSummary: true, Facets: random.generateFacets(),
		})
	}
}
