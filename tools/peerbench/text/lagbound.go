package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"log"
	"strings"
	"time"
)

// statisticsDelay is the time after a write within which the node builds its term statistics.
const statisticsDelay = 30 * time.Second

const facetOptions = `,"count":true,"facets":{"category":{"limit":10},"seller":{"limit":10},
	"price":{"boundaries":[500,2000,10000,50000]}}`

type lagbound struct{}

func (lagbound) createIndex() {
	sendRequest("POST", "/v1/init", `{"replicas": 1, "schema": {"dimensions": 2, "text": {"language": "en"}, "fields": {
		"title": {"type": "text", "weight": 2, "mean_length": 8}, "description": {"type": "text", "mean_length": 40},
		"seller": "keyword", "category": "keyword", "price": "int64", "created_at": "int64"}}}`)
}

// sendChanges repeats the changes that are refused with OVERLOADED.
func (lagbound) sendChanges(changes []change) {
	for len(changes) > 0 {
		operations := make([]string, len(changes))
		for i, current := range changes {
			members := map[string]string{"put": `,"fields":`, "patch": `,"upsert":true,"fields":`}[current.operation]
			operations[i] = fmt.Sprintf(`{"op":%q,"id":%q%s%s}`, current.operation, current.id, members, current.fields)
		}
		var response struct {
			Results []struct {
				Error struct{ Code, Message string }
			}
		}
		checkError(json.Unmarshal(sendRequest("POST", "/v1/write", `{"operations":[`+strings.Join(operations, ",")+"]}"), &response))
		var refused []change
		for i, result := range response.Results {
			if result.Error.Code == "OVERLOADED" {
				refused = append(refused, changes[i])
			} else if result.Error.Code != "" {
				log.Fatalf("the write of %s failed: %+v", changes[i].id, result.Error)
			}
		}
		if changes = refused; len(changes) > 0 {
			time.Sleep(retryDelay)
		}
	}
}

func (lagbound) waitUntilSettled() { time.Sleep(statisticsDelay) }

func (lagbound) buildRequest(q query) (path, body string) {
	text := fmt.Sprintf(`{"query":%q,"match":%q,"typos":%t}`,
		strings.Join(q.words, " "), cmp.Or(map[string]string{"or": "any"}[q.operator], "all"), q.kind == "fuzzy")
	var options string
	switch q.kind {
	case "nofetch":
		options = `,"with_fields":[]`
	case "filter":
		options = fmt.Sprintf(`,"filter":{"category":"c%d","price":{"gte":%d,"lt":%d}}`,
			q.source.category, q.source.price/2, q.source.price*2)
	case "sort":
		return "/v1/query", `{"limit":10,"order_by":{"field":"price"},"filter":{"$text":` + text + "}}"
	case "facets":
		options = facetOptions
	case "page":
		// The seller s3 has 2% of the listings.
		options = facetOptions + fmt.Sprintf(`,"sample_size":1000,"filter":{"price":{"gte":1000}},"boosts":[
			{"filter":{"seller":"s3"},"weight":0.5},
			{"decay":{"field":"created_at","origin":%d000,"half_life":86400000},"weight":1}]`, nowSeconds)
	}
	return "/v1/search", `{"k":10,"text":` + text + options + "}"
}
