package conformance_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// writeResultsPage writes 60 listings in order of distance from [1, 0, 0, 0]. The nearest 40 have one seller,
// and the last has neither a seller nor a price. It returns their filter.
func (c *testClient) writeResultsPage(category string) object {
	var puts []object
	for i := range 60 {
		fields := object{"category": category, "seller": fmt.Sprint("pages-", max(i, 39)), "price": 100 * i}
		if i == 59 {
			fields = object{"category": category}
		}
		puts = append(puts, object{"op": "put", "id": fmt.Sprint(category, i), "fields": fields, "embedding": []int{30, i, 0, 0}})
	}
	c.write(puts...)
	return object{"category": category}
}

func TestFacetsCountCurrentRecords(t *testing.T) {
	c := connectShared(t)
	request := object{
		"filter": c.writeResultsPage("faceted"),
		"facets": object{"seller": object{"limit": 2}, "category": object{}, "price": object{"boundaries": []int{1000, 5000}}},
	}
	c.requireSuccess("DELETE /v1/records/faceted40", "")
	require.JSONEq(t, `{"count": 59, "incomplete_facets": [], "missing_shards": [], "facets": {
		"category": [{"value": "faceted", "count": 59}],
		"seller": [{"value": "pages-39", "count": 40}, {"value": "pages-41", "count": 1}],
		"price": [{"lt": 1000, "count": 10}, {"gte": 1000, "lt": 5000, "count": 39}, {"gte": 5000, "count": 9}]}}`,
		c.requireSuccess("POST /v1/facets", request).body)
	request["filter"] = object{"category": "faceted by nobody"}
	require.Contains(t, c.requireSuccess("POST /v1/facets", request).body, `{"gte":5000,"count":0}],"seller":[]`)
}

func TestSearchPagesRepeatNoRecordAtAnyNode(t *testing.T) {
	c := connectShared(t)
	request := object{"filter": c.writeResultsPage("paged"), "embedding": []int{1, 0, 0, 0}, "k": 7, "consistency": "strong"}
	var ids []string
	for request["cursor"] != "" {
		page := c.requireSuccess("POST /v1/search", request)
		ids, request["cursor"] = append(ids, page.listIDs()...), page.NextCursor
		c.requireSuccess("PATCH /v1/records/"+page.Records[0].ID, object{"embedding": []int{30, len(ids) + 2, 0, 0}})
	}
	require.Len(t, ids, 60)
	for i, id := range ids {
		require.Equal(t, fmt.Sprint("paged", i), id)
	}
}

func TestGroupLimitHoldsAcrossPages(t *testing.T) {
	c := connectShared(t)
	request := object{
		"filter": c.writeResultsPage("grouped"), "like_id": "grouped0", "k": 3, "consistency": "strong",
		"group_by": object{"field": "seller", "limit": 2},
	}
	first := c.requireSuccess("POST /v1/search", request)
	require.Equal(t, []string{"grouped1", "grouped2", "grouped40"}, first.listIDs())
	request["cursor"] = first.NextCursor
	require.Equal(t, []string{"grouped41", "grouped42", "grouped43"}, c.requireSuccess("POST /v1/search", request).listIDs())
	request["group_by"] = object{"field": "category"}
	c.requireError("POST /v1/search", request, 400, "cursor", "group_by")
	delete(request, "cursor")
	require.Equal(t, []string{"grouped1"}, c.requireSuccess("POST /v1/search", request).listIDs())
}

func TestInvalidFacetsAndGroupsAreRefused(t *testing.T) {
	c := connectShared(t)
	for facets, fragment := range map[string]string{
		`{}`:                                "facets is empty",
		`["seller"]`:                        "facets",
		`{"color": {}}`:                     "color",
		`{"seller": 5}`:                     "facets.seller",
		`{"seller": {"size": 5}}`:           "size",
		`{"seller": {"limit": 0}}`:          "facets.seller.limit is 0",
		`{"seller": {"limit": 1001}}`:       "1000",
		`{"seller": {"boundaries": [1]}}`:   "facets.seller has boundaries",
		`{"price": {"limit": 5}}`:           "facets.price has a limit",
		`{"price": {"boundaries": []}}`:     "facets.price.boundaries has 0",
		`{"price": {"boundaries": [5, 5]}}`: "boundaries[1] is 5",
		`{"price": {"boundaries": [1.5]}}`:  "1.5",
		`{"price": {"boundaries": ` + repeatElement("1", 101) + `}}`: "1 to 100",
	} {
		c.requireError("POST /v1/facets", `{"facets": `+facets+`}`, 400, fragment)
	}
	for keys, fragment := range map[string]string{
		`"group_by": "seller"`:                        "group_by",
		`"group_by": {}`:                              "group_by.field",
		`"group_by": {"field": "seller", "limit": 0}`: "group_by.limit is 0",
		`"cursor": "abc"`:                             "cursor",
	} {
		c.requireError("POST /v1/search", `{"embedding": [1, 0, 0, 0], `+keys+`}`, 400, fragment)
	}
}
