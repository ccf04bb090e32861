package features_test

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
)

// editedCount records of each scenario change during its requests, and belong in the result in every version.
const editedCount = 4

// readDuringEdits calls read readCount times, while the records i from 0 to recordCount-1 get versions from newVersion.
func (c *searchCluster) readDuringEdits(
	recordCount, readCount int, newVersion func(random *rand.Rand, i int) object, read func(consistency string),
) {
	random := rand.New(rand.NewPCG(1, 2))
	listVersions := func() (operations []object) {
		for i := range recordCount {
			operations = append(operations, newVersion(random, i))
		}
		return operations
	}
	c.writeOperations(listVersions()...)
	// A bounded read may ask any replica, and a verification waits for the indexes of all.
	_, err := c.client.Verify(c.t.Context(), &lagboundv1.VerifyRequest{})
	require.NoError(c.t, err)
	ctx, cancel := context.WithCancel(c.t.Context())
	done := make(chan struct{})
	defer func() { cancel(); <-done }()
	go func() {
		defer close(done)
		for ctx.Err() == nil {
			text, err := json.Marshal(object{"operations": listVersions()})
			assert.NoError(c.t, err)
			request, _, err := jsonapi.DecodeWriteRequest(jsonapi.NewInput(text))
			assert.NoError(c.t, err)
			// A canceled write could be applied during the next scenario.
			_, err = c.client.Write(c.t.Context(), request)
			assert.NoError(c.t, err)
		}
	}()
	for i := range readCount {
		read([]string{"strong", "bounded"}[i%2])
	}
}

func listEditedIDs(prefix string) (ids []string) {
	for i := range editedCount {
		ids = append(ids, fmt.Sprint(prefix, i))
	}
	return ids
}

// A record that matches before and after an edit is returned, at the rank of the version returned.
func TestReadsKeepRecordsThatAreEditedMeanwhile(t *testing.T) {
	t.Parallel()
	for _, replicaCount := range []int{1, 3} {
		t.Run(fmt.Sprint(replicaCount, " replicas"), func(t *testing.T) {
			c := startSearchCluster(t, 3, replicaCount)
			var operations []object
			for i := range 2000 {
				fields := object{"title": "leather boots", "seller": "dominant", "price": 10 + i}
				operations = append(operations, newPut(fmt.Sprint("m", i), fields, float64(10+i), 0))
			}
			c.writeOperations(operations...)
			for _, check := range []func(*searchCluster){
				checkEditsBetweenRankings, checkSalesInGroups, checkEditsBetweenBoosts, checkEditsOfCompletions,
			} {
				check(c)
			}
		})
	}
}

// checkEditsBetweenRankings has records that match the text, are near, or both. Their price is their distance.
func checkEditsBetweenRankings(c *searchCluster) {
	newVersion := func(random *rand.Rand, i int) object {
		// The title's length sets the text rank.
		id, title, distance := fmt.Sprint("e", i), "rain jacket"+strings.Repeat(" x", 3*i), 1+i+random.IntN(2)*editedCount
		switch random.IntN(5) {
		case 0, 1:
			title = "anorak"
		case 2:
			distance = 9000
		case 3:
			return newPut(id, object{"title": title, "price": 9000})
		}
		return newPut(id, object{"title": title, "price": distance}, float64(distance), 0)
	}
	searchCount := 0
	c.readDuringEdits(editedCount, 400, newVersion, func(consistency string) {
		searchCount++
		body := object{"text": "rain jacket", "embedding": []int{0, 0}, "k": 20, "consistency": consistency}
		if body["exact"] = searchCount%3 == 0; searchCount%5 == 0 {
			body["max_distance"] = 50
		}
		page := c.requireResponse("POST", "/v1/search", body)
		require.Subset(c.t, page.listIDs(), listEditedIDs("e"), "%v", body)
		requireFusedScores(c.t, page.Records)
	})
	for _, id := range listEditedIDs("e") {
		c.writeOperations(object{"op": "delete", "id": id})
	}
}

// requireFusedScores derives both rankings from the returned versions, which include the first records of each.
func requireFusedScores(t *testing.T, records []foundRecord) {
	getPrice := func(found foundRecord) float64 { return found.Fields["price"].(float64) }
	textIDs, expectedScores := []string{}, map[string]float64{}
	for index, found := range slices.SortedFunc(slices.Values(records), func(a, b foundRecord) int {
		return cmp.Compare(getPrice(a), getPrice(b))
	}) {
		if getPrice(found) < 9000 {
			require.Equal(t, new(getPrice(found)), found.Distance, "%+v", found)
			expectedScores[found.ID] = 1 / float64(61+index)
		} else {
			require.Nil(t, found.Distance, "%+v", found)
		}
		if strings.HasPrefix(found.Fields["title"].(string), "rain") {
			textIDs = append(textIDs, found.ID)
		}
	}
	for index, id := range slices.Sorted(slices.Values(textIDs)) {
		expectedScores[id] += 1 / float64(61+index)
	}
	for _, found := range records {
		require.InEpsilon(t, expectedScores[found.ID], found.Score, 1e-9, "%s in %+v", found.ID, records)
	}
}

// checkSalesInGroups has sellers behind all records of the rankings. Each keeps one record, and sells a nearer one.
func checkSalesInGroups(c *searchCluster) {
	const sellerCount = 12
	for i := range sellerCount {
		c.writeOperations(newPut(fmt.Sprint("kept", i), object{"seller": fmt.Sprint("s", i)}, float64(5000+i), 0))
	}
	newVersion := func(random *rand.Rand, i int) object {
		if random.IntN(2) == 0 {
			return object{"op": "delete", "id": fmt.Sprint("sold", i)}
		}
		return newPut(fmt.Sprint("sold", i), object{"seller": fmt.Sprint("s", i)}, float64(4000+i), 0)
	}
	c.readDuringEdits(sellerCount, 10, newVersion, func(consistency string) {
		for _, k := range []int{8, 20} {
			page := c.requireResponse("POST", "/v1/search", object{
				"text": "boots", "embedding": []int{0, 0}, "k": k, "group_by": object{"field": "seller"}, "consistency": consistency,
			})
			require.Len(c.t, limitGroups(page.Records, 1), min(k, 1+sellerCount))
			require.Equal(c.t, k == 8, page.NextCursor != "")
		}
	})
}

// checkEditsBetweenBoosts has records that are far and have long titles, and that always match one of the boosts.
func checkEditsBetweenBoosts(c *searchCluster) {
	plans, boosts := []string{"gold", "silver", "bronze"}, []object{}
	for _, plan := range plans {
		boosts = append(boosts, object{"filter": object{"brand": plan}, "weight": 100})
	}
	newVersion := func(random *rand.Rand, i int) object {
		fields := object{"title": "boots" + strings.Repeat(" x", 10+random.IntN(2)), "brand": plans[random.IntN(len(plans))]}
		return newPut(fmt.Sprint("b", i), fields, float64(400+i), 0)
	}
	c.readDuringEdits(editedCount, 100, newVersion, func(consistency string) {
		for _, body := range []object{{"text": "boots"}, {"embedding": []int{0, 0}}, {"text": "boots", "embedding": []int{0, 0}}} {
			body["boosts"], body["consistency"] = boosts, consistency
			require.Subset(c.t, c.requireResponse("POST", "/v1/search", body).listIDs(), listEditedIDs("b"), "%v", body)
		}
	})
}

// checkEditsOfCompletions gives each version a word that no other has had.
func checkEditsOfCompletions(c *searchCluster) {
	wordCount := 0
	newVersion := func(_ *rand.Rand, i int) object {
		wordCount++
		return newPut(fmt.Sprint("x", i), object{"title": fmt.Sprint("laptop xps", wordCount), "brand": "dell"}, 3000, 0)
	}
	text := object{"query": "laptop xps", "prefix": true}
	filter := object{"$text": text}
	c.readDuringEdits(editedCount, 60, newVersion, func(consistency string) {
		for _, request := range []struct {
			path string
			body object
		}{
			{"/v1/search", object{"text": text}}, {"/v1/search", object{"text": text, "embedding": []int{0, 0}}},
			{"/v1/search", object{"embedding": []int{0, 0}, "filter": filter}}, {"/v1/query", object{"filter": filter}},
		} {
			request.body["consistency"] = consistency
			require.Subset(c.t, c.requireResponse("POST", request.path, request.body).listIDs(), listEditedIDs("x"), "%v", request)
		}
		require.Equal(c.t, editedCount, *c.requireResponse("POST", "/v1/count", object{"filter": filter}).Count)
		facets := c.requireResponse("POST", "/v1/facets", object{"filter": filter, "facets": object{"brand": object{}}}).Facets
		require.Equal(c.t, []facetBucket{{"dell", editedCount}}, facets["brand"])
		require.ElementsMatch(c.t, listEditedIDs("x"), c.collectPages("/v1/query", object{"filter": filter, "limit": 1}, nil).listIDs())
	})
}

func TestExampleDoesNotPreventTheTextFallback(t *testing.T) {
	t.Parallel()
	c := startSearchCluster(t, 1, 1)
	const title = "green velvet jacket"
	c.writeOperations(newPut("example", object{"title": title}, 1, 0), newPut("unrelated", object{"title": "boots"}, 1, 0.1),
		newPut("similar", object{"title": "blue velvet jacket"}, 1, 1))
	for _, body := range []object{{"text": title}, {"filter": object{"$text": object{"query": title, "match": "auto"}}}} {
		body["like_id"] = "example"
		page := c.search(body)
		require.Equal(t, "any", page.TextMatch)
		require.Equal(t, "similar", page.listIDs()[0])
	}
}
