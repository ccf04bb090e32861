package cli

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
)

// pageFlags are the flags that add to the records of a query or search, or remove from them.
type pageFlags struct {
	facetFlags
	Count       *bool   `help:"Also count all matches."`
	WithFields  *string `once:"one list of fields" placeholder:"FIELD,..." help:"Return only these fields, or none if the list is empty."`
	WithPayload *bool   `negatable:"" help:"Return payloads (default)."`
	Profile     *bool   `help:"Show each node's plan, work and times."`
}

// overridePage applies the flags to the members of a request.
func (f *pageFlags) overridePage(
	count, profile *bool, facets *map[string]*lagboundv1.Facet, withFields **lagboundv1.KeywordList, withPayload **bool,
) error {
	*count, *profile = getOrDefault(f.Count, *count), getOrDefault(f.Profile, *profile)
	overrideWith(withPayload, f.WithPayload)
	if f.WithFields != nil {
		isSeparator := func(character rune) bool { return character == ',' || character == ' ' }
		*withFields = client.SelectFields(strings.FieldsFunc(*f.WithFields, isSeparator)...)
	}
	return f.overrideFacets(facets)
}

// pageResponse is a QueryResponse or a SearchResponse.
type pageResponse interface {
	summaryResponse
	jsonapi.FacetedResponse
	GetRecords() []*lagboundv1.Record
	GetNextCursor() string
	GetProfile() *lagboundv1.Profile
}

func formatPage(response pageResponse, hasCount bool) string {
	sections := []string{formatRecords(response.GetRecords())}
	if hasCount {
		sections = append(sections, formatMatchCount(response))
	}
	if len(response.GetFacets()) > 0 {
		sections = append(sections, formatFacets(response))
	}
	if response.GetProfile() != nil {
		sections = append(sections, formatProfile(response.GetProfile()))
	}
	if cursor := response.GetNextCursor(); cursor != "" {
		sections = append(sections, fmt.Sprintf("Next page: --cursor %s\n", escapeText(formatCommand(cursor))))
	}
	return strings.Join(sections, "\n")
}

func formatProfile(profile *lagboundv1.Profile) string {
	formatDuration := func(microseconds uint64) any { return time.Duration(microseconds) * time.Microsecond }
	formatEntries := func(entries map[string]uint64, formatAmount func(uint64) any) string {
		var texts []string
		for _, name := range slices.Sorted(maps.Keys(entries)) {
			texts = append(texts, fmt.Sprint(name, " ", formatAmount(entries[name])))
		}
		return strings.Join(texts, ", ")
	}
	var rows table
	for _, node := range profile.GetNodes() {
		rows.addRow(node.GetNode(), "plan", node.GetPlan())
		rows.addRow("", "work", formatEntries(node.GetWork(), func(amount uint64) any { return amount }))
		rows.addRow("", "time", formatEntries(node.GetStageUs(), formatDuration))
	}
	return fmt.Sprintf("Total time: %s\n%s", formatDuration(profile.GetTotalUs()), rows)
}

// summaryResponse is the response of a query, count, facets request or search.
type summaryResponse interface {
	jsonapi.PartialResponse
	jsonapi.TextResponse
	GetCount() uint64
	GetEstimated() bool
}

func formatMatchCount(response summaryResponse) string {
	return fmt.Sprintf("Matches: %d\n", response.GetCount())
}

// reportQualifications tells the user how the result differs from what the request literally asked for.
func (s *streams) reportQualifications(response summaryResponse) {
	s.warnIfPartial(response)
	var notes []string
	for _, typed := range slices.Sorted(maps.Keys(response.GetCorrections())) {
		notes = append(notes,
			fmt.Sprintf("%q also matches %s", typed, strings.Join(response.GetCorrections()[typed].GetKeywords(), ", ")))
	}
	if response.GetTextMatch() == lagboundv1.TextMatch_TEXT_MATCH_ANY {
		notes = append(notes, "a record needs only one of the terms")
	}
	if response.GetIncompleteTerms() {
		notes = append(notes, "a limit on completions or corrections may have cut the matches")
	}
	if response.GetEstimated() {
		notes = append(notes, "the counts are estimated from a sample")
	}
	if faceted, hasFacets := response.(jsonapi.FacetedResponse); hasFacets {
		for _, name := range faceted.GetIncompleteFacets() {
			notes = append(notes, fmt.Sprintf("the facet %q is incomplete: an omitted value may rank higher", name))
		}
	}
	for _, note := range notes {
		fmt.Fprintln(s.stderr, "lagbound:", escapeText(note))
	}
}
