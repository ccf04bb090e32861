package features_test

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
)

const (
	boostSchema = `{"schema": {"dimensions": 8, "metric": %q, "fields": {"title": "text", "description": "text", "seller": "keyword",
		"promoted": "bool", "listed_at": "timestamp", "likes": "int64", "rating": "float64", "unused": "int64"}},
		"shards": 3, "replicas": 1}`
	boostedListingCount = 9000
)

var boostOrigin = time.Date(2027, 1, 9, 12, 0, 0, 0, time.UTC)

// boostModel ranks listings by brute force, with its own implementation of the formula.
type boostModel struct {
	*searchCluster
	random     *rand.Rand
	metric     string
	fields     map[string]object
	embeddings map[string][]float64
}

func newDecay(field string, origin any, halfLife, weight float64) object {
	return object{"decay": object{"field": field, "origin": origin, "half_life": halfLife}, "weight": weight}
}

func newSaturate(field string, midpoint, weight float64) object {
	return object{"saturate": object{"field": field, "midpoint": midpoint}, "weight": weight}
}

func startBoostModel(t *testing.T, metric string) *boostModel {
	c := &searchCluster{testCluster: startNodes(t, localcluster.Config{NodeCount: 3})}
	request, err := jsonapi.DecodeInitRequest(jsonapi.NewInput(fmt.Appendf(nil, boostSchema, metric)))
	require.NoError(t, err)
	_, err = c.Init(t.Context(), request)
	require.NoError(t, err)
	m := &boostModel{c, rand.New(rand.NewPCG(1, 2)), metric, map[string]object{}, map[string][]float64{}}
	var operations []object
	for i := range boostedListingCount {
		id, age := fmt.Sprint("l", i), time.Duration(m.random.Int64N(30*24*3600)-3600)*time.Second
		m.fields[id], m.embeddings[id] = object{
			"title": []string{"coat", "wool coat", "hat"}[i%3] +
				strings.Repeat(" x", m.random.IntN(20)), "seller": fmt.Sprint("s", i%200),
			"promoted": m.random.IntN(50) == 0, "listed_at": boostOrigin.Add(-age), "likes": int(20 * m.random.NormFloat64()),
			"rating": 5 * m.random.Float64(),
		}, m.generateEmbedding()
		delete(m.fields[id], []string{"promoted", "listed_at", "likes", "rating", "", "", "", ""}[m.random.IntN(8)])
		operations = append(operations, newPut(id, m.fields[id], m.embeddings[id]...))
	}
	c.writeOperations(operations...)
	return m
}

func (m *boostModel) generateEmbedding() (values []float64) {
	for range 8 {
		values = append(values, float64(float32(m.random.NormFloat64())))
	}
	return values
}

func (m *boostModel) generateBoosts() (boosts []object) {
	for range 1 + m.random.IntN(3) {
		weight := []float64{-0.9, 0.05, 0.2, 1, 100}[m.random.IntN(5)]
		boosts = append(boosts, []object{
			{"filter": object{"promoted": true}, "weight": weight}, {"filter": object{"seller": "s7"}, "weight": weight},
			newDecay("listed_at", boostOrigin, 86400, weight), newDecay("rating", 2.5, 0.5, weight), newDecay("likes", -10, 3, weight),
			newSaturate("likes", 20, weight), newSaturate("rating", 1, weight), newSaturate("unused", 1, weight),
		}[m.random.IntN(8)])
	}
	return boosts
}

// convertNumber also takes the values of a decoded response.
func convertNumber(value any) float64 {
	switch value := value.(type) {
	case string:
		parsed, _ := time.Parse(time.RFC3339, value)
		return convertNumber(parsed)
	case time.Time:
		return float64(value.Unix())
	case int:
		return float64(value)
	default:
		return value.(float64)
	}
}

func computeBoostFactor(boosts []object, fields object) float64 {
	factor := 1.0
	for _, boost := range boosts {
		var f float64
		filter, _ := boost["filter"].(object)
		for name, value := range filter {
			if fields[name] == value {
				f = 1
			}
		}
		if decay, ok := boost["decay"].(object); ok && fields[decay["field"].(string)] != nil {
			distance := math.Abs(convertNumber(fields[decay["field"].(string)]) - convertNumber(decay["origin"]))
			f = math.Pow(2, -distance/decay["half_life"].(float64))
		}
		if saturate, ok := boost["saturate"].(object); ok && fields[saturate["field"].(string)] != nil {
			value := max(0, convertNumber(fields[saturate["field"].(string)]))
			f = value / (value + saturate["midpoint"].(float64))
		}
		factor *= 1 + boost["weight"].(float64)*f
	}
	return factor
}

func (m *boostModel) measureEmbedding(query, embedding []float64) (distance, baseScore float64) {
	var product, queryNorm, norm float64
	for i, value := range embedding {
		product, queryNorm, norm = product+value*query[i], queryNorm+query[i]*query[i], norm+value*value
	}
	switch {
	case m.metric == "cosine":
		distance = 1 - product/math.Sqrt(queryNorm*norm)
		return distance, 1 - distance/2
	case m.metric == "l2":
		distance = math.Sqrt(queryNorm + norm - 2*product)
		return distance, 1 / (1 + distance)
	case product < 0:
		return -product, 1 / (1 - product)
	default:
		return -product, 1 + product
	}
}

// rankListings returns the listings of baseScores by descending boosted score.
func (m *boostModel) rankListings(baseScores map[string]float64, boosts []object) (ranked []foundRecord) {
	for id, score := range baseScores {
		ranked = append(ranked, foundRecord{ID: id, Fields: m.fields[id], Score: score * computeBoostFactor(boosts, m.fields[id])})
	}
	slices.SortFunc(ranked, func(a, b foundRecord) int { return cmp.Compare(b.Score, a.Score) })
	return ranked
}

// readTextScores returns the unboosted score of each match of "coat". It reads them by seller, because a search has
// at most 1,000 results.
func (m *boostModel) readTextScores() map[string]float64 {
	scores := map[string]float64{}
	for first := 0; first < 200; first += 25 {
		var sellers []string
		for i := range 25 {
			sellers = append(sellers, fmt.Sprint("s", first+i))
		}
		for _, found := range m.search(object{
			"text": "coat", "k": 1000, "filter": object{"seller": object{"in": sellers}},
		}).Records {
			scores[found.ID] = found.Score
		}
	}
	require.Len(m.t, scores, boostedListingCount*2/3)
	return scores
}

// readPages returns three pages of body, and the expected ones. It limits the groups of one in three.
func (m *boostModel) readPages(body object, ranked []foundRecord) (found, expected []foundRecord) {
	body = maps.Clone(body)
	body["k"] = []int{1, 10, 48}[m.random.IntN(3)]
	if m.random.IntN(3) == 0 {
		body["group_by"], ranked = object{"field": "seller", "limit": 2}, limitGroups(ranked, 2)
	}
	for range 3 {
		page := m.search(body)
		if found, body["cursor"] = append(found, page.Records...), page.NextCursor; page.NextCursor == "" {
			break
		}
	}
	expected = ranked[:min(len(ranked), 3*body["k"].(int))]
	require.Len(m.t, found, len(expected), "%v", body)
	require.Len(m.t, slices.Compact(slices.Sorted(slices.Values(pageResponse{Records: found}.listIDs()))), len(found))
	return found, expected
}

func (m *boostModel) requireExactPages(body object, ranked []foundRecord) {
	found, expected := m.readPages(body, ranked)
	for i := range expected {
		require.InEpsilon(m.t, expected[i].Score, found[i].Score, 1e-6, "rank %d of %v", i, body)
	}
}

func (m *boostModel) checkVectorSearches() {
	var foundCount, expectedCount float64
	for i := range 40 {
		query, boosts, baseScores := m.generateEmbedding(), m.generateBoosts(), map[string]float64{}
		body, maxDistance := object{"embedding": query, "boosts": boosts}, math.Inf(1)
		if i%4 == 0 {
			maxDistance = map[string]float64{"cosine": 0.3, "l2": 2.5, "dot": -4}[m.metric]
			body["max_distance"] = maxDistance
		}
		for id, embedding := range m.embeddings {
			if distance, score := m.measureEmbedding(query, embedding); distance <= maxDistance {
				baseScores[id] = score
			}
		}
		ranked := m.rankListings(baseScores, boosts)
		found, expected := m.readPages(body, ranked)
		for _, listing := range found {
			distance, _ := m.measureEmbedding(query, m.embeddings[listing.ID])
			require.InDelta(m.t, distance, *listing.Distance, 1e-4)
			require.InEpsilon(m.t, baseScores[listing.ID]*computeBoostFactor(boosts, m.fields[listing.ID]), listing.Score, 1e-6)
			if slices.ContainsFunc(expected, func(other foundRecord) bool { return other.ID == listing.ID }) {
				foundCount++
			}
		}
		expectedCount, body["exact"] = expectedCount+float64(len(expected)), true
		m.requireExactPages(body, ranked)
	}
	require.GreaterOrEqual(m.t, foundCount/expectedCount, 0.98)
}

func (m *boostModel) checkTextSearches() {
	m.waitForStatistics("loaded")
	baseScores := m.readTextScores()
	for i := range 40 {
		id, boosts := fmt.Sprint("l", 3*i), m.generateBoosts()
		m.fields[id]["likes"], m.fields[id]["listed_at"] = 1000*i, boostOrigin.Add(time.Duration(i)*time.Second)
		m.writeOperations(object{"op": "patch", "id": id, "fields": m.fields[id]})
		m.requireExactPages(object{"text": "coat", "boosts": boosts}, m.rankListings(baseScores, boosts))
	}
}

func (m *boostModel) checkHybridSearch() {
	boosts := []object{{"filter": object{"promoted": true}, "weight": 0.5}, newDecay("listed_at", boostOrigin, 86400, 1)}
	query, scores := m.generateEmbedding(), map[string]float64{}
	for _, body := range []object{{"text": "coat"}, {"embedding": query, "exact": true}} {
		body["k"], body["boosts"] = 100, boosts
		for i, id := range m.search(body).listIDs() {
			scores[id] += 1 / float64(61+i)
		}
	}
	body := object{"text": "coat", "embedding": query, "exact": true, "boosts": boosts, "k": 30, "count": true}
	fused, expected := m.search(body), m.rankListings(scores, nil)
	require.Equal(m.t, boostedListingCount*2/3, *fused.Count)
	require.Len(m.t, fused.Records, 30)
	for i, found := range fused.Records {
		require.InEpsilon(m.t, expected[i].Score, found.Score, 1e-9)
		require.InEpsilon(m.t, scores[found.ID], found.Score, 1e-9)
		if distance, _ := m.measureEmbedding(query, m.embeddings[found.ID]); found.Distance != nil {
			require.InDelta(m.t, distance, *found.Distance, 1e-4)
		}
	}
}

// checkExtremeValues has a decay that underflows, and likes at the ends of their range.
func (m *boostModel) checkExtremeValues() {
	for i, likes := range []any{math.MaxInt64, 100, 1, 0, math.MinInt64, nil} {
		listedAt := boostOrigin.AddDate(0, 0, -[]int{0, 7, 3650, 3650, 3650, 3650}[i])
		m.writeOperations(newPut(fmt.Sprint("e", i), object{"title": "drill", "likes": likes, "listed_at": listedAt}))
	}
	m.waitForStatistics("extreme")
	plain := m.search(object{"text": "drill"}).Records
	require.Equal(m.t, plain, m.search(object{"text": "drill", "boosts": []object{newSaturate("unused", 1, 1)}}).Records)
	for _, c := range []struct {
		boost   object
		factors []float64
	}{
		{newSaturate("likes", 1, 1), []float64{2, 1 + 100.0/101, 1.5, 1, 1, 1}},
		{newDecay("listed_at", boostOrigin, 86400, 1), []float64{2, 1 + 1.0/128, 1, 1, 1, 1}},
		{newDecay("likes", math.MaxInt64, 0x1p63, 1), []float64{2, 1.5, 1.5, 1.5, 1.25, 1}},
	} {
		found := m.search(object{"text": "drill", "boosts": []object{c.boost}}).Records
		require.Len(m.t, found, len(c.factors))
		for i, factor := range c.factors {
			require.InEpsilon(m.t, factor*plain[0].Score, found[i].Score, 1e-9, "rank %d of %v", i, c.boost)
		}
	}
}

func (m *boostModel) checkInvalidBoosts() {
	for message, boost := range map[string]object{
		"boosts[0] has none or several":         {"weight": 1},
		"expected exactly one":                  {"filter": object{}, "saturate": object{}, "weight": 1},
		"boosts[0].weight is missing":           {"filter": object{}},
		"boosts[0].weight is -1,":               newSaturate("likes", 1, -1),
		"boosts[0].weight is 100.5,":            newSaturate("likes", 1, 100.5),
		"boosts[0].filter has $text":            {"filter": object{"$text": "coat"}, "weight": 1},
		"boosts[0].filter.$or[0] has $text":     {"filter": object{"$or": []object{{"$text": "coat"}}}, "weight": 1},
		"boosts[0].filter names the undeclared": {"filter": object{"color": "red"}, "weight": 1},
		"boosts[0].decay.origin is missing":     newDecay("likes", nil, 1, 1),
		"boosts[0].decay.origin is the integer": newDecay("listed_at", 5, 1, 1),
		"boosts[0].decay.half_life is 0,":       newDecay("likes", 0, 0, 1),
		"decay.field names the bool":            newDecay("promoted", true, 1, 1),
		"decay.field names the keyword":         newDecay("seller", "s1", 1, 1),
		"boosts[0].saturate.midpoint is -2,":    newSaturate("likes", -2, 1),
		"saturate.field names the timestamp":    newSaturate("listed_at", 1, 1),
		"saturate.field names the text":         newSaturate("title", 1, 1),
	} {
		m.requireRefusal("/v1/search", object{"text": "coat", "boosts": []object{boost}}, message)
	}
	boosts := slices.Repeat([]object{newSaturate("likes", 1, 1)}, 9)
	m.requireRefusal("/v1/search", object{"text": "coat", "boosts": boosts}, "limit of 8")
	require.Len(m.t, m.search(object{"text": "coat", "boosts": boosts[:8]}).Records, 10)
}

// checkSearchesUnderWrites edits the boosted fields of the listings of ten sellers. Each score must describe the
// returned version, and the best unedited listings must stay in the result.
func (m *boostModel) checkSearchesUnderWrites() {
	ctx, cancel := context.WithCancel(m.t.Context())
	var writer sync.WaitGroup
	defer writer.Wait()
	defer cancel()
	writer.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			fields := client.Fields{"likes": client.Int64(int64(i % 7 * 500)), "promoted": client.Bool(i%3 == 0)}
			_, err := m.client.Patch(ctx, &lagboundv1.PatchRequest{Id: fmt.Sprint("l", i%5*200+i/5%10), Fields: fields})
			assert.True(m.t, err == nil || ctx.Err() != nil, "%v", err)
		}
	})
	boosts := []object{{"filter": object{"promoted": true}, "weight": 2.0}, newSaturate("likes", 20, 1)}
	missedCount := 0
	for i := range 60 {
		query, baseScores := m.generateEmbedding(), map[string]float64{}
		for id, embedding := range m.embeddings {
			_, baseScores[id] = m.measureEmbedding(query, embedding)
		}
		page := m.requireResponse("POST", "/v1/search", object{"embedding": query, "boosts": boosts, "k": 30, "exact": i%2 == 0})
		require.Len(m.t, page.Records, 30)
		require.True(m.t, slices.IsSortedFunc(page.Records, func(a, b foundRecord) int { return cmp.Compare(b.Score, a.Score) }))
		for _, found := range page.Records {
			require.InEpsilon(m.t, baseScores[found.ID]*computeBoostFactor(boosts, found.Fields), found.Score, 1e-6)
		}
		for _, listing := range m.rankListings(baseScores, boosts)[:30] {
			if isEdited := len(listing.Fields["seller"].(string)) == 2; !isEdited && listing.Score > page.Records[29].Score*(1+1e-6) {
				if !slices.Contains(page.listIDs(), listing.ID) {
					require.Equal(m.t, 1, i%2, "an exact search missed %s", listing.ID)
					missedCount++
				}
			}
		}
	}
	require.Less(m.t, missedCount, 30*30/50)
}

func (m *boostModel) checkGoClient() {
	response, err := m.client.Search(m.t.Context(),
		&lagboundv1.SearchRequest{Text: client.NewTextQuery("coat"), Boosts: []*lagboundv1.Boost{
			client.NewFilterBoost(client.Filter{"seller": client.Equal("s7")}, 0.5),
			client.NewDecayBoost("listed_at", client.Timestamp(boostOrigin), 86400, 1), client.NewSaturateBoost("likes", 20, 0.2),
		}})
	require.NoError(m.t, err)
	expected := m.search(object{"text": "coat", "boosts": []object{
		{"filter": object{"seller": "s7"}, "weight": 0.5}, newDecay("listed_at", boostOrigin, 86400, 1),
		newSaturate("likes", 20, 0.2),
	}}).Records
	require.Len(m.t, response.Records, 10)
	for i, found := range response.Records {
		require.Equal(m.t, []any{expected[i].ID, expected[i].Score}, []any{found.Id, found.GetScore()})
	}
}

func TestBoostsFollowTheFormula(t *testing.T) {
	t.Parallel()
	for _, metric := range []string{"cosine", "l2", "dot"} {
		t.Run(metric, func(t *testing.T) {
			t.Parallel()
			m := startBoostModel(t, metric)
			m.checkVectorSearches()
			if metric == "cosine" {
				m.checkTextSearches()
				m.checkHybridSearch()
				m.checkGoClient()
				m.checkExtremeValues()
				m.checkInvalidBoosts()
			}
			m.checkSearchesUnderWrites()
		})
	}
}
