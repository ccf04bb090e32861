package conformance_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// invalidCase is JSON text, with its HTTP status and parts of its error message.
type invalidCase struct {
	body      string
	status    int
	fragments []string
}

func newInvalidCase(body string, fragments ...string) invalidCase {
	return invalidCase{body, 400, fragments}
}

func (i invalidCase) getName() string { return fmt.Sprintf("%.40q", i.body) }

func nestArrays(depth int) string { return strings.Repeat("[", depth) + strings.Repeat("]", depth) }

func repeatElement(element string, count int) string {
	return "[" + strings.Join(slices.Repeat([]string{element}, count), ",") + "]"
}

func quoteText(length int) string { return `"` + strings.Repeat("x", length) + `"` }

// invalidOperations are keys of a put or a patch, in well-formed JSON.
var invalidOperations = []invalidCase{
	newInvalidCase(`"fields": {"color": "red"}`, "color"),
	newInvalidCase(`"fields": {"price": "12"}`, "price", "int64"),
	newInvalidCase(`"fields": {"price": 19.99}`, "price", "19.99"),
	newInvalidCase(`"fields": {"price": 1.0}`, "price", "1.0"),
	newInvalidCase(`"fields": {"price": 1e3}`, "price", "1e3"),
	newInvalidCase(`"fields": {"price": 9223372036854775808}`, "price", "9223372036854775808"),
	newInvalidCase(`"fields": {"price": -9223372036854775809}`, "price"),
	newInvalidCase(`"fields": {"price": true}`, "price"),
	newInvalidCase(`"fields": {"price": [1]}`, "price"),
	newInvalidCase(`"fields": {"seller": 7}`, "seller", "keyword"),
	{`"fields": {"seller": ` + quoteText(257) + `}`, 413, []string{"seller", "257", "256"}},
	newInvalidCase(`"fields": []`, "fields"),
	newInvalidCase(`"embedding": [1, 2, 3]`, "embedding", "3", "4"),
	newInvalidCase(`"embedding": [1, 2, 3, 4, 5]`, "embedding", "5", "4"),
	newInvalidCase(`"embedding": []`, "embedding"),
	newInvalidCase(`"embedding": [0, -0.0, 0, 0]`, "embedding", "zero"),
	newInvalidCase(`"embedding": [1e-60, 0, 0, 0]`, "embedding"),
	newInvalidCase(`"embedding": [1, 1e39, 0, 0]`, "embedding"),
	newInvalidCase(`"embedding": [1, "NaN", 0, 0]`, "embedding"),
	newInvalidCase(`"embedding": [1, null, 0, 0]`, "embedding"),
	newInvalidCase(`"embedding": "1,2,3,4"`, "embedding"),
	newInvalidCase(`"if_version": -1`, "if_version", "-1"),
	newInvalidCase(`"if_version": 1.5`, "if_version"),
	newInvalidCase(`"if_version": "1"`, "if_version"),
	newInvalidCase(`"feilds": {}`, "feilds"),
	newInvalidCase(`"Fields": {}`, "Fields"),
	newInvalidCase(`"payload": `+nestArrays(65), "64"),
	{`"payload": ` + quoteText(64<<10-1), 413, []string{"payload", "65537", "65536"}},
}

func TestInvalidOperationFailsAloneAndAppliesNothing(t *testing.T) {
	c := connectShared(t)
	c.requireSuccess("PUT /v1/records/invalid", `{"fields": {"price": 1}, "embedding": [1,2,3,4], "payload": 1}`)
	expected := c.requireSuccess("GET /v1/records/invalid", "").body
	for _, input := range invalidOperations {
		c.runSubtest(input.getName(), func(c *testClient) {
			for _, route := range []string{"PUT /v1/records/invalid", "PATCH /v1/records/invalid", "PUT /v1/records/invalid-absent"} {
				c.requireError(route, "{"+input.body+"}", input.status, input.fragments...)
			}
			reply := c.requireSuccess("POST /v1/write", `{"operations": [{`+input.body+`, "op": "put", "id": "invalid"},
				{"op": "put", "id": "invalid-other"}, {"op": "delete", "id": "invalid"}]}`)
			require.Equal(c.t, []string{"INVALID_ARGUMENT", "OK"}, reply.listCodes()[:2])
			require.NotNil(c.t, reply.Results[2].Error)
		})
	}
	require.Equal(t, expected, c.requireSuccess("GET /v1/records/invalid", "").body)
	c.requireError("GET /v1/records/invalid-absent", "", 404)
}

func TestMalformedJSONAppliesNothing(t *testing.T) {
	c := connectShared(t)
	for _, body := range []string{
		`{`, `[]`, `null`, `7`, `{} {}`, `{}x`, `{"payload": 1,}`, `{'payload': 1}`, `{"payload": 01}`, `{"payload": [1,]}`,
		`{"embedding": [NaN, 1, 1, 1]}`, `{"embedding": [Infinity, 1, 1, 1]}`, `{"payload": 1, "payload": 2}`,
		`{"fields": {"price": 1, "price": 2}}`, `{"fields": {"price": 1, "pric\u0065": 2}}`, "{\"payload\": \"\xff\"}",
		"{\"payload\": \"a\nb\"}", `{"fields": {"seller": "\ud800"}}`, `{"payload": ` + strings.Repeat("[", 1<<20),
	} {
		c.runSubtest(fmt.Sprintf("%.40q", body), func(c *testClient) { c.requireError("PUT /v1/records/malformed", body, 400) })
	}
	valid := `{"operations": [{"op": "put", "id": "malformed"}`
	for _, suffix := range []string{``, `]`, `,]}`, `]} x`, `], "unknown": 1}`, ", {\"op\": \"put\", \"id\": \xff}]}"} {
		c.requireError("POST /v1/write", valid+suffix, 400)
	}
	c.requireError("POST /v1/write", valid+`, {"op": "put", "id": "a", "payload": `+quoteText(3<<20)+`}]`, 400)
	c.requireError("POST /v1/write", valid+`, {"op": "put", "id": "a", "payload": `+strings.Repeat("1", 3<<20)+`.}]}`, 400)
	for _, suffix := range []string{`\x`, "\n"} {
		c.requireError("POST /v1/write",
			valid+`, {"op": "put", "id": "a", "payload": "`+strings.Repeat("x", 3<<20)+suffix+`"}]}`, 400)
	}
	c.requireError("POST /v1/write", valid+"]}"+strings.Repeat(" ", 16<<20), 413, "16")
	c.requireError("POST /v1/write", `{"operations": `+repeatElement(`{"op": "put", "id": "malformed"}`, 1001)+`}`,
		400, "operations", "1000")
	c.checkError(c.sendWithKey("PUT /v1/records/malformed", "{}", strings.Repeat("k", 257)), 413, "257", "256")
	c.requireError("GET /v1/records/malformed", "", 404)
}

func TestLongValueFailsAlone(t *testing.T) {
	c := connectShared(t)
	reply := c.requireSuccess("POST /v1/write",
		`{"operations": [{"op": "put", "payload": `+quoteText(3<<20)+
			`, "id": "long-value"}, {"op": "put", "id": "after-long-value"}]}`)
	require.Len(t, reply.Results, 2)
	require.Contains(t, reply.body, "operations[0].payload is longer than the limit")
	c.requireError("GET /v1/records/long-value", "", 404)
	c.requireSuccess("GET /v1/records/after-long-value", "")
}

func TestInvalidUTF8OrLongNumberFailsOnlyItsID(t *testing.T) {
	c := connectShared(t)
	for index, payload := range []string{"\"\xff\"", strings.Repeat("1", 3<<20)} {
		otherID := fmt.Sprint("after-undecodable-", index)
		c.requireSuccess("POST /v1/write", `{"operations": [{"op": "put", "payload": `+payload+`, "id": "undecodable"},
			{"op": "put", "id": "undecodable"}, {"op": "put", "id": "`+otherID+`"}]}`)
		c.requireError("GET /v1/records/undecodable", "", 404)
		c.requireSuccess("GET /v1/records/"+otherID, "")
	}
}

func TestInvalidRequestsNameTheParameter(t *testing.T) {
	c := connectShared(t)
	c.requireSuccess("PUT /v1/records/kept", "{}")
	const vector = `"embedding": [1,0,0,0]`
	cases := map[string][]invalidCase{
		"PUT /v1/records/" + strings.Repeat("x", 257): {{`{}`, 413, []string{"id", "257", "256"}}},
		"PUT /v1/records/%FF":                         {newInvalidCase(`{}`, "id", "UTF-8")},
		"PUT /v1/records/kept?if_version=9":           {newInvalidCase(`{}`, "if_version")},
		"PATCH /v1/records/kept":                      {newInvalidCase(`{"fields": null}`, "fields")},
		"DELETE /v1/records/kept?if_version=x":        {newInvalidCase(``, "if_version")},
		"DELETE /v1/records/kept?if_version=":         {newInvalidCase(``, "if_version")},
		"DELETE /v1/records/kept?if_version=1;x":      {newInvalidCase(``)},
		"DELETE /v1/records/kept?ifversion=1":         {newInvalidCase(``, "ifversion")},
		"DELETE /v1/records/kept":                     {newInvalidCase(`{"if_version": 999999}`)},
		"POST /v1/records/kept":                       {{`{}`, 405, nil}},
		"GET /v1/query":                               {{``, 405, nil}},
		"GET /v1/unknown":                             {{``, 404, nil}},
		"POST /v1/read": {
			newInvalidCase(`{"ids": `+repeatElement(`"a"`, 1001)+`}`, "ids", "1000"), newInvalidCase(`{"ids": [""]}`, "id"),
			newInvalidCase(`{"ids": [1]}`, "ids"), newInvalidCase(`{"ids": ["a"], "with_embedding": 1}`, "with_embedding"),
		},
		"POST /v1/query": {
			newInvalidCase(`{"limit": 0}`, "limit", "0"), newInvalidCase(`{"limit": 1001}`, "limit", "1001", "1000"),
			newInvalidCase(`{"limit": -1}`, "limit"), newInvalidCase(`{"limit": 4294967297}`, "limit"),
			newInvalidCase(`{"cursor": "abc"}`, "cursor"), newInvalidCase(`{"order_by": {"field": "color"}}`, "color"),
			newInvalidCase(`{"order_by": {"descending": true}}`, "order_by"),
			newInvalidCase(`{"order_by": "price"}`, "order_by"),
			newInvalidCase(`{"consistency": "eventual"}`, "consistency", "eventual"),
		},
		"POST /v1/search": {
			newInvalidCase(`{}`, "embedding", "like_id"), newInvalidCase(`{`+vector+`, "like_id": "kept"}`, "embedding", "like_id"),
			newInvalidCase(`{`+vector+`, "k": 0}`, "k"), newInvalidCase(`{`+vector+`, "k": 1001}`, "k", "1001", "1000"),
			newInvalidCase(`{`+vector+`, "ef": -1}`, "ef"), newInvalidCase(`{"embedding": [1]}`, "embedding", "4"),
			newInvalidCase(`{"embedding": [0,0,0,0]}`, "zero"), newInvalidCase(`{"like_id": "kept"}`, "embedding"),
			{`{"like_id": "absent"}`, 404, []string{"absent"}},
		},
		"POST /v1/purges": {
			newInvalidCase(``, "filter"), newInvalidCase(`{"filter": {}}`, "filter"), newInvalidCase(`{"filter": null}`, "filter"),
			newInvalidCase(`{"filter": {"seller": {"not_in": []}}, "dry_run": "true"}`, "dry_run"),
		},
	}
	for _, filter := range []invalidCase{
		newInvalidCase(`{"color": "red"}`, "color"), newInvalidCase(`{"price": "1"}`, "price"),
		newInvalidCase(`{"price": {"like": 1}}`, "like"), newInvalidCase(`{"price": {}}`, "price"),
		newInvalidCase(`{"price": null}`, "price"), newInvalidCase(`{"price": {"lt": null}}`, "price"),
		newInvalidCase(`{"price": {"lt": 1.5}}`, "1.5"), newInvalidCase(`{"price": [1]}`, "price"),
		newInvalidCase(`{"price": {"in": 1}}`, "in"), newInvalidCase(`{"price": {"in": [1, "a"]}}`, "price"),
		newInvalidCase(`{"price": {"not_in": [null]}}`, "price"),
		newInvalidCase(`{"price": {"in": `+repeatElement("1", 1001)+`}}`, "1000"),
		{`{"seller": ` + quoteText(257) + `}`, 413, []string{"256"}},
	} {
		for route, keys := range map[string]string{
			"POST /v1/query": "", "POST /v1/count": "", "POST /v1/search": vector + ",", "POST /v1/purges": `"dry_run": true,`,
		} {
			cases[route] = append(cases[route], invalidCase{
				`{` + keys + `"filter": ` + filter.body + `}`, filter.status, filter.fragments,
			})
		}
	}
	for route, inputs := range cases {
		for _, input := range inputs {
			c.runSubtest(fmt.Sprintf("%.40s %.60s", route, input.body), func(c *testClient) {
				c.requireError(route, input.body, input.status, input.fragments...)
			})
		}
	}
	reply := c.sendBatch(object{"op": "upsert", "id": "a"}, object{"id": "b"}, object{"op": "put"},
		object{"op": "put", "id": ""}, object{"op": "delete", "id": "kept", "payload": 1})
	require.Equal(t, slices.Repeat([]string{"INVALID_ARGUMENT"}, 5), reply.listCodes())
	c.requireSuccess("GET /v1/records/kept", "")
}
