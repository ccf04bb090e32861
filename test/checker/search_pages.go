package checker

import (
	"context"
	"fmt"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// maxSearchDepth is the number of records after which a search has no next_cursor.
const maxSearchDepth = 1000

// getValue returns the text of seller, category or price. It is empty for an absent value, or any other field.
func (c *Content) getValue(field string) string {
	switch {
	case field == "seller":
		return c.Seller
	case field == "category":
		return c.Category
	case field == "price" && c.Price != 0:
		return fmt.Sprint(c.Price)
	default:
		return ""
	}
}

func (c *Client) searchPages(ctx context.Context, request *QueryRequest, getNextClient func() *Client) (pages []Page) {
	message := &lagboundv1.SearchRequest{
		Embedding: request.Embedding.GenerateVector(), K: new(uint32(request.Limit)), Exact: request.IsExact,
		Filter: request.Filter.encode(), Consistency: request.encodeConsistency(),
		WithEmbedding: true, AllowPartial: request.AllowsPartial, LikeId: request.LikeID, Text: request.Text.encode(),
		Count: request.HasSummary, Facets: encodeFacets(request.Facets),
	}
	for i := range request.Boosts {
		message.Boosts = append(message.Boosts, request.Boosts[i].encode())
	}
	if request.GroupField != "" {
		message.GroupBy = &lagboundv1.GroupBy{Field: request.GroupField, Limit: new(uint32(request.GroupLimit))}
	}
	for {
		response, call := invoke(ctx, c, c.Service.Search, message)
		message.Cursor = response.GetNextCursor()
		pages = append(pages, Page{
			Call: call, Records: decodeRecords(response.GetRecords()),
			HasCursor: message.Cursor != "", MissingShards: response.GetMissingShards(),
			IsUnconfirmed: response.GetMissingShardsUnconfirmed(),
			MissingRanges: convertRanges(response.GetMissingRanges()),
		})
		pages[len(pages)-1].decodeSummary(request.Facets, response)
		if message.Cursor == "" || len(pages) >= request.MaxPages {
			return pages
		}
		c = getNextClient()
	}
}

// SearchAcrossNodes is Query for a search whose later pages are read through getNextClient.
func (c *Client) SearchAcrossNodes(ctx context.Context, request QueryRequest, getNextClient func() *Client) {
	query := Query{QueryRequest: request, Pages: c.searchPages(ctx, &request, getNextClient)}
	c.recorder.update(func(h *History) { h.Queries = append(h.Queries, query) })
}

// searchProgress describes the pages of a search up to the one that is being checked.
type searchProgress struct {
	ids         map[string]bool
	groupCounts map[string]int
	// lastGroupRanks holds the rank of each group's last record on that page.
	lastGroupRanks map[string]float64
}

// checkSearch checks each page as a search of its own, among the records that the earlier ones leave.
func (a *analysis) checkSearch(query *Query, pages []Page) {
	progress := &searchProgress{ids: map[string]bool{}, groupCounts: map[string]int{}}
	for i, page := range pages {
		c := a.newQueryCheck(query, pages[i:i+1])
		c.search, progress.lastGroupRanks = progress, map[string]float64{}
		for _, record := range page.Records {
			if progress.ids[record.ID] {
				c.reportQuery(P3, "page %d repeats id %q", i, record.ID)
			}
			progress.ids[record.ID] = true
			group := record.Content.getValue(query.GroupField)
			progress.groupCounts[group]++
			if progress.lastGroupRanks[group] = record.Distance; query.Text != nil || query.Boosts != nil {
				progress.lastGroupRanks[group] = c.computeRank(record.ID, &record.Content)
			}
			if group != "" && progress.groupCounts[group] > query.GroupLimit {
				c.reportQuery(P3, "id %q on page %d exceeds the limit of the group %q", record.ID, i, group)
			}
		}
		if query.MaxPages > 1 && len(page.Records) == query.Limit && len(progress.ids) < maxSearchDepth && !page.HasCursor {
			c.reportQuery(c.coverage, "page %d is full, and has no next_cursor", i)
		}
		if query.Text != nil {
			c.checkScores(&page)
		}
		if query.LikeID != "" {
			c.checkExamplePage()
		} else {
			c.checkCoverage(c.checkRecords())
		}
	}
}

// hasRoomFor reports whether neither an earlier page nor a full group excuses the omission of a match.
func (c *queryCheck) hasRoomFor(id string, content *Content) bool {
	if c.search == nil {
		return true
	}
	if c.search.ids[id] {
		return false
	}
	group := content.getValue(c.query.GroupField)
	if group == "" || c.search.groupCounts[group] < c.query.GroupLimit {
		return true
	}
	lastRank, isOnPage := c.search.lastGroupRanks[group]
	return isOnPage && c.query.hasExactOrder() && c.computeRank(id, content) < lastRank-2*distanceTolerance
}
