package conformance_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	v1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

// startListCluster returns a cluster with the records a to e.
func startListCluster(t *testing.T) *testClient {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3}, &v1.InitRequest{Schema: &v1.Schema{
		Dimensions: dimensions, Fields: map[string]string{"sizes": "keyword_list", "brand": "keyword", "expires_at": "int64"},
	}})
	for id, fields := range map[string]string{
		"a": `{"sizes": ["42", "41", "42"], "brand": "x", "expires_at": 0}`,
		"b": `{"sizes": ["42", "43"], "brand": "y", "expires_at": 20}`,
		"c": `{"sizes": [""], "brand": ""}`,
		"d": `{"sizes": [], "expires_at": 40}`,
		"e": `{}`,
	} {
		c.requireSuccess("PUT /v1/records/"+id, `{"embedding": [1, 2, 3, 4], "fields": `+fields+`}`)
		require.JSONEq(t, fields, encodeJSON(c.requireSuccess("GET /v1/records/"+id, "").Fields))
	}
	return c
}

// nestDisjunctions returns a filter with count alternatives that matches only the record a.
func nestDisjunctions(count int) string {
	return strings.Repeat(`{"$or": [`, count) + `{"$id": {"in": ["a"]}}` + strings.Repeat(`]}`, count)
}

func TestListsExistsIDsAndDisjunctionsSelectRecords(t *testing.T) {
	c := startListCluster(t)
	for _, test := range []struct{ filter, expectedIDs string }{
		{`{"sizes": "42"}`, "ab"},
		{`{"sizes": ""}`, "c"},
		{`{"sizes": {"in": ["41", "42", "99"]}}`, "ab"},
		{`{"sizes": {"in": []}}`, ""},
		{`{"sizes": {"all": ["42", "41", "41"]}}`, "a"},
		{`{"sizes": {"all": ["42", "99"]}}`, ""},
		{`{"sizes": {"all": []}}`, "abcde"},
		{`{"sizes": {"not_in": ["41", "99"]}}`, "bcde"},
		{`{"sizes": {"in": ["42"], "not_in": ["43"]}}`, "a"},
		{`{"sizes": {"exists": false}}`, "de"},
		{`{"brand": {"exists": true, "not_in": ["x"]}}`, "bc"},
		{`{"brand": {"exists": false, "in": ["x"]}}`, ""},
		{`{"expires_at": {"exists": true}}`, "abd"},
		{`{"$id": "b"}`, "b"},
		{`{"$id": {"in": ["a", "b", "absent"], "not_in": ["b"]}}`, "a"},
		{`{"$id": {"not_in": ["a"]}, "sizes": "42"}`, "b"},
		{`{"$or": [{"sizes": "42"}, {"brand": "x"}, {"$id": "e"}]}`, "abe"},
		{`{"$or": [{"sizes": "42"}, {"brand": {"exists": false}}], "expires_at": {"gt": 0}}`, "bd"},
		{`{"$or": [{"sizes": "99"}, {}]}`, "abcde"},
		{nestDisjunctions(16), "a"},
	} {
		options := `"consistency": "strong", "filter": ` + test.filter
		require.Equal(t, len(test.expectedIDs), c.requireSuccess("POST /v1/count", "{"+options+"}").Count, test.filter)
		for _, request := range [][2]string{
			{"query", `"limit": 9`}, {"query", `"order_by": {"field": "brand"}`}, {"search", `"embedding": [1, 2, 3, 4]`},
		} {
			ids := c.requireSuccess("POST /v1/"+request[0], fmt.Sprintf("{%s, %s}", options, request[1])).listIDs()
			slices.Sort(ids)
			require.Equal(t, test.expectedIDs, strings.Join(ids, ""), "%s with %s", request, test.filter)
		}
	}
}

func TestInvalidListsAndFiltersNameTheirCause(t *testing.T) {
	c := startListCluster(t)
	for _, test := range []struct{ fields, expected string }{
		{`{"sizes": "41"}`, `fields.sizes is the string "41", expected a list`},
		{`{"sizes": ["41", 42]}`, `fields.sizes[1] is 42, expected a string`},
		{`{"sizes": [null]}`, `fields.sizes[0] is null`},
		{`{"sizes": ` + encodeJSON(make([]string, 65)) + `}`, `fields.sizes has more than the limit of 64`},
		{`{"brand": ["x"]}`, `fields.brand is an array, expected a keyword`},
	} {
		c.requireError("PATCH /v1/records/a", `{"fields": `+test.fields+`}`, 400, test.expected)
	}
	c.requireError("PUT /v1/records/a",
		object{"fields": object{"sizes": []string{"", strings.Repeat("x", 257)}}}, 413, "sizes[1] has 257")
	c.requireError("POST /v1/query", `{"order_by": {"field": "sizes"}}`, 400, `names the keyword_list "sizes"`)
	for _, test := range []struct{ filter, expected string }{
		{`{"sizes": ["41"]}`, `filter.sizes is an array`},
		{`{"sizes": 41}`, `filter.sizes is the integer 41`},
		{`{"sizes": {"gt": "41"}}`, `filter.sizes has gt, which keyword_list does not support`},
		{`{"brand": {"all": ["x"]}}`, `filter.brand has all, which keyword does not support`},
		{`{"brand": null}`, `{"exists": false}`},
		{`{"brand": {"exists": null}}`, `filter.brand.exists is null, expected true or false`},
		{`{"$id": {"lt": "c"}}`, `filter.$id has lt`},
		{`{"$id": {"in": ["a", ""]}}`, `filter.$id.in[1] is empty`},
		{`{"$or": []}`, `filter.$or has no alternative`},
		{`{"$or": {"brand": "x"}}`, `filter.$or is an object, expected an array of filters`},
		{`{"$or": [null]}`, `filter.$or[0] is null`},
		{`{"$or": [{"brand": "x"}, {"color": "x"}]}`, `filter.$or[1] names the undeclared field "color"`},
		{`{"$or": [` + strings.Repeat(`{"brand": "x"},`, 16) + `{"brand": "x"}]}`, `limit of 16`},
		{nestDisjunctions(17), `limit of 16`},
	} {
		c.requireError("POST /v1/count", `{"filter": `+test.filter+`}`, 400, test.expected)
		c.requireError("POST /v1/purges", `{"filter": `+test.filter+`}`, 400, test.expected)
	}
	for _, filter := range []string{
		`{"$id": {"not_in": []}}`, `{"sizes": {"all": []}}`, `{"$or": [{"brand": "x"}, {}]}`,
		`{"$or": [{"$or": [{"brand": {"not_in": []}}]}]}`, `{"$requires_release_0.4.0": 1}`,
	} {
		c.requireError("POST /v1/purges", `{"filter": `+filter+`}`, 400, "would purge every record")
	}
	c.requireConsistent(5)
}

func TestPurgeWithADisjunctionKeepsRecordsThatNeverExpire(t *testing.T) {
	c := startListCluster(t)
	const filter = `"filter": {"$or": [{"expires_at": {"lt": 30}}, {"sizes": {"exists": false}}], "$id": {"not_in": ["e"]}}`
	require.Equal(t, 2, c.requireSuccess("POST /v1/purges", `{"dry_run": true, `+filter+`}`).Count)
	purgeID := c.requireSuccess("POST /v1/purges", "{"+filter+"}").PurgeID
	c.waitUntil("the purge is done", func() bool { return c.requireSuccess("GET /v1/purges/"+purgeID, "").State == "done" })
	require.ElementsMatch(t, []string{"a", "c", "e"}, c.requireSuccess("POST /v1/query", `{"consistency": "strong"}`).listIDs())
	c.requireConsistent(3)
}
