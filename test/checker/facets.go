package checker

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// minIncompleteValueCount is the fewest distinct values for which a facet may be in incomplete_facets.
// docs/guides/results-pages.md allows that only for thousands of values, or for a limit of 1,000 on many nodes.
const minIncompleteValueCount = 1000

// Facet asks for the most frequent values of seller, category or sizes, or for ranges of price.
type Facet struct {
	Field             string
	Limit             int     `json:",omitempty"`
	Boundaries        []int64 `json:",omitempty"`
	ExcludesOwnFilter bool    `json:",omitempty"`
}

// FacetResult is the answer to one Facet.
type FacetResult struct {
	Buckets      []Bucket
	IsIncomplete bool `json:",omitempty"`
}

// Bucket is the count of a keyword, or of a range such as "[10, 50)".
type Bucket struct {
	Name  string
	Count int
}

func compareBuckets(a, b Bucket) int { return cmp.Or(b.Count-a.Count, cmp.Compare(a.Name, b.Name)) }

func formatRange(gte, lt *int64) string {
	formatBound := func(bound *int64) string {
		if bound == nil {
			return ""
		}
		return fmt.Sprint(*bound)
	}
	return "[" + formatBound(gte) + ", " + formatBound(lt) + ")"
}

func (f *Facet) listRangeNames() (names []string) {
	var gte *int64
	for i := range f.Boundaries {
		names, gte = append(names, formatRange(gte, &f.Boundaries[i])), &f.Boundaries[i]
	}
	return append(names, formatRange(gte, nil))
}

// listBucketNames returns the distinct buckets that count content.
func (f *Facet) listBucketNames(content *Content, rangeNames []string) []string {
	switch {
	case f.Field == "sizes":
		return slices.Compact(slices.Sorted(slices.Values(content.Sizes.listKeywords())))
	case f.Field == "price" && content.Price != 0:
		index, _ := slices.BinarySearch(f.Boundaries, content.Price+1)
		return []string{rangeNames[index]}
	case content.getValue(f.Field) != "":
		return []string{content.getValue(f.Field)}
	default:
		return nil
	}
}

func encodeFacets(facets []Facet) map[string]*lagboundv1.Facet {
	messages := map[string]*lagboundv1.Facet{}
	for _, facet := range facets {
		messages[facet.Field] = &lagboundv1.Facet{Boundaries: facet.Boundaries, ExcludeOwnFilter: facet.ExcludesOwnFilter}
		if facet.Limit > 0 {
			messages[facet.Field].Limit = new(uint32(facet.Limit))
		}
	}
	return messages
}

func (c *Client) countFacets(ctx context.Context, request *QueryRequest) Page {
	response, call := invoke(ctx, c, c.Service.Facets, &lagboundv1.FacetsRequest{
		Filter: request.Filter.encode(), Consistency: request.encodeConsistency(), AllowPartial: request.AllowsPartial,
		Facets: encodeFacets(request.Facets),
	})
	page := Page{
		Call: call, MissingShards: response.GetMissingShards(), IsUnconfirmed: response.GetMissingShardsUnconfirmed(),
		MissingRanges: convertRanges(response.GetMissingRanges()),
	}
	page.decodeSummary(request.Facets, response)
	return page
}

// decodeSummary stores the count of response, and its result for each of facets.
func (p *Page) decodeSummary(facets []Facet, response summary) {
	p.Count = int(response.GetCount())
	for _, field := range response.GetIncompleteFacets() {
		if !slices.ContainsFunc(facets, func(facet Facet) bool { return facet.Field == field }) {
			p.Code, p.Message = Malformed, fmt.Sprintf("incomplete_facets has %q, which was not requested", field)
		}
	}
	p.checkLength(len(response.GetFacets()), len(facets))
	for _, facet := range facets {
		result := FacetResult{IsIncomplete: slices.Contains(response.GetIncompleteFacets(), facet.Field)}
		for _, bucket := range response.GetFacets()[facet.Field].GetBuckets() {
			result.Buckets = append(result.Buckets, Bucket{
				cmp.Or(bucket.GetValue(), formatRange(bucket.Gte, bucket.Lt)), int(bucket.Count),
			})
		}
		p.Facets = append(p.Facets, result)
	}
}

// computeBucketBounds returns, by bucket, the records that were in it throughout, and those that can have been.
func (c *queryCheck) computeBucketBounds(facet *Facet) (minimums, maximums map[string]int) {
	minimums, maximums = map[string]int{}, map[string]int{}
	rangeNames, stateCounts, required := facet.listRangeNames(), map[string]int{}, map[string]requiredCounts{}
	for _, cohort := range c.cohorts {
		totalCount := 0
		countState := func(state *possibleState) bool {
			totalCount++
			if state.exists && c.matches(cohort.id, &state.content) {
				for _, name := range facet.listBucketNames(&state.content, rangeNames) {
					stateCounts[name]++
				}
			}
			return true
		}
		clear(stateCounts)
		cohort.visitStates(c.coveredUntil, c.end, countState)
		for name, count := range stateCounts {
			if count == totalCount {
				if required[name] == nil {
					required[name] = requiredCounts{}
				}
				c.addRequired(required[name], cohort.members)
			}
		}
		clear(stateCounts)
		cohort.visitStates(c.start, c.end, countState)
		for name := range stateCounts {
			maximums[name] += len(cohort.members)
		}
	}
	for name, counts := range required {
		minimums[name] = c.sumRequired(counts)
	}
	return minimums, maximums
}

func (c *queryCheck) checkFacet(facet *Facet, result *FacetResult) {
	minimums, maximums := c.computeBucketBounds(facet)
	if result.IsIncomplete && len(maximums) < minIncompleteValueCount {
		c.reportQuery(c.coverage, "%s is in incomplete_facets, although the matches had at most %d values",
			facet.Field, len(maximums))
	}
	for _, bucket := range result.Buckets {
		if bucket.Count < minimums[bucket.Name] {
			c.reportQuery(c.coverage, "%s has %+v, but %d records matched throughout", facet.Field, bucket, minimums[bucket.Name])
		} else if bucket.Count > maximums[bucket.Name] {
			c.reportQuery(P3, "%s has %+v, but at most %d further current records matched", facet.Field, bucket, maximums[bucket.Name])
		}
		delete(minimums, bucket.Name)
		delete(maximums, bucket.Name)
	}
	if facet.Limit == 0 {
		if !slices.EqualFunc(result.Buckets, facet.listRangeNames(), func(bucket Bucket, name string) bool {
			return bucket.Name == name
		}) {
			c.reportQuery(P3, "%s has the ranges %v", facet.Field, result.Buckets)
		}
		return
	}
	isSorted := slices.IsSortedFunc(result.Buckets, compareBuckets)
	length, last := len(result.Buckets), Bucket{}
	if !isSorted || length > facet.Limit || length > 0 && result.Buckets[length-1].Count == 0 {
		c.reportQuery(P3, "%s has the values %v, expected positive counts in order, up to the limit", facet.Field, result.Buckets)
	}
	if length == facet.Limit {
		last = result.Buckets[length-1]
	}
	for name, minimum := range minimums {
		if compareBuckets(Bucket{name, minimum}, last) < 0 && !result.IsIncomplete {
			c.reportQuery(c.coverage, "%s has the values %v, and omits %q, which %d records had throughout",
				facet.Field, result.Buckets, name, minimum)
			return
		}
	}
}
