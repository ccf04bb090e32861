package main

import (
	"bytes"
	"fmt"
	"log"
	"strings"
	"time"
)

// openSearch copies both texts into one field, which is its faster mapping, and gives up the title's weight.
type openSearch struct{}

func (openSearch) createIndex() {
	sendRequest("PUT", "/listings", `{
		"settings": {"number_of_shards": 1, "number_of_replicas": 0, "refresh_interval": "3s",
			"translog.durability": "request", "requests.cache.enable": false},
		"mappings": {"dynamic": "strict", "properties": {
			"title": {"type": "text", "index": false, "copy_to": "text"},
			"description": {"type": "text", "index": false, "copy_to": "text"},
			"text": {"type": "text", "analyzer": "english"},
			"seller": {"type": "keyword", "eager_global_ordinals": true},
			"category": {"type": "keyword", "eager_global_ordinals": true},
			"price": {"type": "long"}, "created_at": {"type": "date", "format": "epoch_millis"}}}}`)
}

func (openSearch) sendChanges(changes []change) {
	var body strings.Builder
	for _, current := range changes {
		switch current.operation {
		case "put":
			fmt.Fprintf(&body, "{\"index\":{\"_id\":%q}}\n%s\n", current.id, current.fields)
		case "patch":
			fmt.Fprintf(&body, "{\"update\":{\"_id\":%q}}\n{\"doc\":%s,\"doc_as_upsert\":true}\n", current.id, current.fields)
		default:
			fmt.Fprintf(&body, "{\"delete\":{\"_id\":%q}}\n", current.id)
		}
	}
	response := sendRequest("POST", "/listings/_bulk?filter_path=errors,items.*.error", body.String())
	if bytes.Contains(response, []byte(`"errors":true`)) {
		log.Fatalf("a bulk request failed: %.600s", response)
	}
}

func (openSearch) waitUntilSettled() {
	sendRequest("POST", "/listings/_refresh", "")
	for range 2 {
		for string(bytes.TrimSpace(sendRequest("GET", "/_cat/indices/listings?h=merges.current", ""))) != "0" {
			time.Sleep(300 * time.Millisecond)
		}
		sendRequest("POST", "/listings/_flush", "")
	}
}

func (openSearch) buildRequest(q query) (path, body string) {
	match := fmt.Sprintf(`"query":%q,"operator":%q`, strings.Join(q.words, " "), q.operator)
	if q.kind == "fuzzy" {
		match += `,"fuzziness":"AUTO","prefix_length":1`
	}
	condition, options := `{"match":{"text":{`+match+`}}}`, `"track_total_hits":false`
	switch q.kind {
	case "nofetch":
		options += `,"stored_fields":"_none_"`
	case "filter":
		condition = fmt.Sprintf(`{"bool":{"must":%s,"filter":[{"term":{"category":"c%d"}},{"range":{"price":{"gte":%d,"lt":%d}}}]}}`,
			condition, q.source.category, q.source.price/2, q.source.price*2)
	case "sort":
		options += `,"sort":[{"price":"asc"}]`
	case "facets":
		options = `"track_total_hits":true,"aggs":{"category":{"terms":{"field":"category"}},"seller":{"terms":{"field":"seller"}},
			"price":{"range":{"field":"price","ranges":[{"to":500},{"from":500,"to":2000},{"from":2000,"to":10000},
			{"from":10000,"to":50000},{"from":50000}]}}}`
	}
	return "/listings/_search?request_cache=false", `{"size":10,"query":` + condition + "," + options + "}"
}
