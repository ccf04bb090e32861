package faults

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/test/checker"
	"github.com/lagbound/lagbound/test/clustertest"
)

// TestTextReadsIgnoreWhatOnlyAStaleIndexHas deletes and retitles the best matches while no index can learn of it.
func TestTextReadsIgnoreWhatOnlyAStaleIndexHas(t *testing.T) {
	// The long bound keeps the stale indexes in service.
	c, nodes := startScenario(t, clusterConfig{lagBound: time.Minute, usesText: true})
	retitle := func(id, title string) *checker.Write {
		return &checker.Write{Kind: checker.Patch, ID: id, Parts: checker.TitlePart, Content: checker.Content{Title: title}}
	}
	c.Write(nodes,
		newPut("sold", checker.Content{Title: "wool coat", Seller: "a", Embedding: 1}),
		newPut("retitled", checker.Content{Title: "wool coat", Seller: "a"}),
		newPut("lengthened", checker.Content{Title: "wool", Seller: "a"}),
		newPut("kept", checker.Content{Title: "wool scarf", Seller: "a", Embedding: 2}),
		newPut("corrected", checker.Content{Title: "wooly", Seller: "b"}),
		newPut("misspelled", checker.Content{Title: "woolly", Seller: "b"}))
	c.waitUntilIndexed()
	connection := c.newGoClient()
	suggest := func(prefix string) []string {
		response, err := connection.Suggest(t.Context(), &lagboundv1.SuggestRequest{Prefix: prefix})
		require.NoError(t, err)
		return response.Suggestions
	}
	for _, node := range nodes {
		direct := clustertest.NewClient(t, client.Config{Endpoints: []string{node.GRPCAddress}, DisableRouting: true})
		c.WaitUntil("the statistics have every word", func(ctx context.Context) error {
			for prefix, count := range map[string]int{"wool": 3, "coat": 1, "scarf": 1} {
				response, err := direct.Suggest(ctx, &lagboundv1.SuggestRequest{Prefix: prefix})
				if len(response.GetSuggestions()) != count {
					return fmt.Errorf("the suggestions for %q are %v, with the error %w", prefix, response, err)
				}
			}
			return nil
		})
	}
	c.pauseBuildersOf(nodes)
	c.Write(nodes, &checker.Write{Kind: checker.Delete, ID: "sold"}, &checker.Write{Kind: checker.Delete, ID: "misspelled"},
		retitle("retitled", "silk dress"), retitle("lengthened", "wool socks for long cold winter days"))

	listIDs := func(records []*lagboundv1.Record) (ids []string) {
		for _, found := range records {
			ids = append(ids, found.Id)
		}
		return ids
	}
	wool, embedding := client.NewTextQuery("wool"), checker.Embedding(1).GenerateVector()
	hasCoat := client.Filter{"$text": client.MatchText("coat")}
	for _, testCase := range []struct {
		request  *lagboundv1.SearchRequest
		expected []string
	}{
		{&lagboundv1.SearchRequest{Text: wool}, []string{"kept", "lengthened"}},
		{&lagboundv1.SearchRequest{Text: wool, K: new(uint32(1))}, []string{"kept"}},
		{&lagboundv1.SearchRequest{Text: wool, GroupBy: &lagboundv1.GroupBy{Field: "seller"}}, []string{"kept"}},
		// Stale matches prevent neither the fallback to any term nor a correction.
		{&lagboundv1.SearchRequest{Text: client.NewTextQuery("wool coat")}, []string{"kept", "lengthened"}},
		{&lagboundv1.SearchRequest{Text: client.NewTextQuery("woolly")}, []string{"corrected"}},
		{&lagboundv1.SearchRequest{Text: wool, Embedding: embedding}, []string{"kept", "lengthened"}},
		{&lagboundv1.SearchRequest{Text: wool, Filter: hasCoat}, nil},
		{&lagboundv1.SearchRequest{Embedding: embedding, Filter: hasCoat}, nil},
	} {
		response, err := connection.Search(t.Context(), testCase.request)
		require.NoError(t, err)
		require.Equal(t, testCase.expected, listIDs(response.Records), testCase.request.Text)
	}
	page, err := connection.Query(t.Context(), &lagboundv1.QueryRequest{Filter: hasCoat})
	require.NoError(t, err)
	require.Empty(t, page.Records)
	require.Empty(t, suggest("coa"))
	require.Equal(t, []string{"wool scarf"}, suggest("wool sc"))
	forEach(nodes, (*testNode).heal)
	c.Converge()
}
