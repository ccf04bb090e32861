package features_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

// edgeLocations holds locations at the antimeridian and a pole, as the cluster returns them.
var edgeLocations = map[string]string{
	"a": `{"lat":-16.8,"lon":-179.99}`, "b": `{"lat":-16.8,"lon":179.9}`, "c": `{"lat":-16.8,"lon":-179.8}`,
	"d": `{"lat":89.9,"lon":-80.0}`, "e": `{"lat":0.0,"lon":180.0}`, "f": `{"lat":0.0,"lon":-180.0}`,
}

func startGeoCluster(t *testing.T, nodeCount int) *testCluster {
	c := startCluster(t, localcluster.Config{NodeCount: nodeCount}, 3)
	c.requireSuccess("index add location geo_point")
	return c
}

func (c *testCluster) putEdgeLocations() {
	for id, location := range edgeLocations {
		c.requireHTTP("PUT", "/v1/records/"+id, `{"fields": {"location": `+location+`}}`)
	}
	c.requireHTTP("PUT", "/v1/records/g", `{"fields": {"price": 1}}`)
}

func formatCircle(latitude, longitude, radiusMeters float64) string {
	return fmt.Sprintf(`{"location":{"within":{"lat":%v,"lon":%v,"radius_meters":%v}}}`, latitude, longitude, radiusMeters)
}

func (c *testCluster) listSortedMatches(filter string) string {
	return strings.Join(slices.Sorted(strings.FieldsSeq(c.listMatches("/v1/query", `"filter": `+filter))), " ")
}

func (c *testCluster) requireEdgeLocations() {
	for id, location := range edgeLocations {
		require.Contains(c.t, c.requireHTTP("GET", "/v1/records/"+id, ""), `"location":`+location)
	}
	for filter, expected := range map[string]string{
		formatCircle(-16.8, 179.99, 15_000): "a b", formatCircle(89.9, 100, 25_000): "d", formatCircle(89.9, 100, 22_000): "",
		formatCircle(0, 180, 1): "e f", formatCircle(0, -180, 0): "e f", formatCircle(0, 0, 1000): "",
		formatCircle(0, 0, 21_000_000): "a b c d e f", `{"location": {"exists": false}}`: "g",
	} {
		require.Equal(c.t, expected, c.listSortedMatches(filter), filter)
	}
}

func TestGeoPointsSurviveExportAndBackup(t *testing.T) {
	t.Parallel()
	c, directory := startGeoCluster(t, 1), t.TempDir()
	start, err := c.client.ReadChanges(t.Context(), &lagboundv1.ReadChangesRequest{})
	require.NoError(t, err)
	c.putEdgeLocations()
	c.requireEdgeLocations()
	require.Contains(t, c.requireHTTP("POST", "/v1/changes", `{"cursor": "`+start.Cursor+`"}`), edgeLocations["d"])
	for _, extension := range []string{"jsonl", "csv", "parquet"} {
		path := filepath.Join(directory, "listings."+extension)
		c.requireSuccess("export " + path)
		for id := range edgeLocations {
			c.requireSuccess("delete " + id)
		}
		c.requireSuccess("import --checkpoint " + path + ".checkpoint " + path)
		c.requireEdgeLocations()
	}
	path := filepath.Join(directory, "pairs.csv")
	require.NoError(t, os.WriteFile(path, []byte("id,location\nd,\"89.9000004, -80\"\n"), 0o600))
	c.requireSuccess("delete d")
	c.requireSuccess("import " + path)
	c.requireSuccess("backup " + filepath.Join(directory, "backup"))
	restored := startNodes(t, localcluster.Config{NodeCount: 1})
	restored.requireSuccess("restore --replicas 1 " + filepath.Join(directory, "backup"))
	restored.requireEdgeLocations()
}

func TestGeoPointEditsPurgesAndInvalidRequests(t *testing.T) {
	t.Parallel()
	c := startGeoCluster(t, 3)
	c.putEdgeLocations()
	for _, step := range []struct{ commandLine, expected string }{
		{"put m -f location=52.52,13.405", "m/"},
		{"patch m -f price=2", "m/"},
		{`patch m -f location={"lon":11.575,"lat":48.137}`, "/m"},
		{`patch m {"fields":{"location":null}}`, "/"},
	} {
		c.requireSuccess(step.commandLine)
		require.Equal(t, step.expected,
			c.listSortedMatches(formatCircle(52.52, 13.405, 10_000))+"/"+c.listSortedMatches(formatCircle(48.137, 11.575, 10_000)))
	}
	require.Regexp(t, `(?s)\nb .*\na .*\nc .*\nd .*\nm .*\ng `,
		c.requireSuccess("query --order-by location@-16.8,179.9 --then-by price:desc"))

	for body, expectedMessage := range map[string]string{
		`{"filter": ` + formatCircle(91, 0, 1) +
			`}`: "filter.location.within.lat is 91, expected -90 to 90",
		`{"filter": ` + formatCircle(0, 0, -1) +
			`}`: "filter.location.within.radius_meters is -1",
		`{"filter": {"location": {"within": {"lat": 1, "lon": 1}}}}`:                     "filter.location.within is an object without radius_meters",
		`{"filter": {"location": {"gt": 1}}}`:                                            "which geo_point does not support",
		strings.Replace(`{"filter": `+formatCircle(0, 0, 1)+`}`, "location", "price", 1): "which int64 does not support",
		`{"facets": {"location": {}}}`:                                                   "facets.location names a geo_point field",
		`{"order_by": {"field": "location"}}`:                                            "order_by.near is missing",
		`{"order_by": {"field": "price", "near": {"lat": 1, "lon": 1}}}`:                 "expected a geo_point field",
		`{"order_by": [{"field": "price"}, {"field": "absent"}]}`:                        "order_by[1].field names the undeclared field",
		`{"order_by": [{}, {}, {}, {}]}`:                                                 "more than the limit of 3 elements",
	} {
		status, response := c.sendHTTP("POST", "/v1/query", body)
		require.Equal(t, http.StatusBadRequest, status, body)
		require.Contains(t, response, expectedMessage)
	}
	c.requireFailure("patch a -f location=1,180.1", "fields.location.lon is 180.1, expected -180 to 180")
	c.requireFailure("patch a -f location=[13.4,52.5]", "expected a geo_point")
	c.requireFailure(`patch a {"fields":{"location":{"lat":1}}}`, "fields.location is an object without lon")
	c.requireFailure(`patch a {"fields":{"location":1}}`, "expected a geo_point")
	c.requireEdgeLocationsAfterPurge()
	c.requireConsistent()
}

func (c *testCluster) requireEdgeLocationsAfterPurge() {
	filter := formatCircle(0, 180, 1)
	var job struct {
		PurgeID string `json:"purge_id"`
	}
	require.NoError(c.t, json.Unmarshal([]byte(c.requireHTTP("POST", "/v1/purges", `{"filter": `+filter+`}`)), &job))
	require.Contains(c.t, c.requireHTTP("GET", "/v1/purges/"+job.PurgeID, ""), filter)
	c.waitUntil("the purge has deleted e and f", func() bool {
		return c.listSortedMatches(`{"location": {"exists": true}}`) == "a b c d"
	})
}

// These are the center of the circles, orders and decay that are compared with the model.
const centerLatitude, centerLongitude = 60.5, 179.9

// measureMeters returns the distance from the center by the haversine formula. It returns +Inf for an absent location.
func measureMeters(fields client.Fields) float64 {
	point := fields["location"].GetGeoPoint()
	if point == nil {
		return math.Inf(1)
	}
	const radians = math.Pi / 180
	haversine := math.Pow(math.Sin((point.Lat-centerLatitude)*radians/2), 2) +
		math.Cos(point.Lat*radians)*math.Cos(centerLatitude*radians)*math.Pow(math.Sin((point.Lon-centerLongitude)*radians/2), 2)
	return 2 * 6_371_008.8 * math.Asin(math.Sqrt(haversine))
}

// putRandomLocations writes records around the antimeridian, each of whose fields may be absent.
func (c *testCluster) putRandomLocations(count int) map[string]client.Fields {
	random, fieldsByID := rand.New(rand.NewPCG(1, 2)), map[string]client.Fields{}
	var operations []*lagboundv1.Operation
	for i := range count {
		fields := client.Fields{
			"price": client.Int64(random.Int64N(3)), "seller": client.Keyword(fmt.Sprint("s", random.IntN(3))),
			"location": client.GeoPoint(60+float64(random.IntN(1e6))/1e6, math.Remainder(179+float64(random.IntN(2e6))/1e6, 360)),
		}
		for _, name := range []string{"price", "seller", "location"} {
			if random.IntN(8) == 0 {
				delete(fields, name)
			}
		}
		fieldsByID[fmt.Sprint("m", i)] = fields
		operations = append(operations, &lagboundv1.Operation{
			Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: fmt.Sprint("m", i), Fields: fields, Embedding: []float32{1, 0, 0, 0},
		})
	}
	c.write(operations)
	return fieldsByID
}

func TestOrderListsCirclesAndDecayMatchABruteForceModel(t *testing.T) {
	t.Parallel()
	c := startGeoCluster(t, 3)
	fieldsByID := c.putRandomLocations(400)
	compareFields := func(key *lagboundv1.OrderBy, a, b client.Fields) int {
		first, second := a[key.Field], b[key.Field]
		if first == nil || second == nil {
			return cmp.Compare(len(second.GetTypeName()), len(first.GetTypeName()))
		}
		order := cmp.Or(cmp.Compare(first.GetInt64(), second.GetInt64()), cmp.Compare(first.GetKeyword(), second.GetKeyword()))
		if key.Near != nil {
			order = cmp.Compare(measureMeters(a), measureMeters(b))
		}
		if key.Descending {
			return -order
		}
		return order
	}
	nearest := client.OrderByDistance("location", centerLatitude, centerLongitude)
	farthest := client.OrderByDistance("location", centerLatitude, centerLongitude)
	farthest.Descending = true
	byPrice, bySeller := &lagboundv1.OrderBy{Field: "price", Descending: true}, &lagboundv1.OrderBy{Field: "seller"}
	for i, keys := range [][]*lagboundv1.OrderBy{
		{nearest}, {nearest}, {farthest, bySeller}, {byPrice, nearest}, {bySeller, byPrice, farthest}, {byPrice, bySeller},
	} {
		request := &lagboundv1.QueryRequest{OrderBy: keys[0], ThenBy: keys[1:], Limit: new(uint32(23))}
		radiusMeters := math.Inf(1)
		if i%2 == 1 {
			radiusMeters = 40_000
			request.Filter = client.Filter{"location": client.Within(centerLatitude, centerLongitude, radiusMeters)}
		}
		var expectedIDs, actualIDs []string
		for id, fields := range fieldsByID {
			if measureMeters(fields) <= radiusMeters {
				expectedIDs = append(expectedIDs, id)
			}
		}
		for hasNextPage := true; hasNextPage; hasNextPage = request.Cursor != "" {
			page, err := c.client.Query(t.Context(), request)
			require.NoError(t, err)
			for _, match := range page.Records {
				actualIDs = append(actualIDs, match.Id)
			}
			request.Cursor = page.NextCursor
		}
		require.ElementsMatch(t, expectedIDs, actualIDs)
		require.True(t, slices.IsSortedFunc(actualIDs, func(a, b string) (order int) {
			for _, key := range keys {
				order = cmp.Or(order, compareFields(key, fieldsByID[a], fieldsByID[b]))
			}
			return order
		}), "order %v", keys)
	}

	request := &lagboundv1.QueryRequest{OrderBy: byPrice, ThenBy: []*lagboundv1.OrderBy{nearest}}
	page, err := c.client.Query(t.Context(), request)
	require.NoError(t, err)
	request.Cursor, request.ThenBy[0] = page.NextCursor, farthest
	_, err = c.client.Query(t.Context(), request)
	require.ErrorContains(t, err, "belongs to another filter, order_by or cluster")

	var expectedScores []float64
	for _, fields := range fieldsByID {
		expectedScores = append(expectedScores, 1+2*math.Exp2(-measureMeters(fields)/5000))
	}
	slices.SortFunc(expectedScores, func(a, b float64) int { return cmp.Compare(b, a) })
	var results struct{ Records []struct{ Score float64 } }
	require.NoError(t, json.Unmarshal([]byte(c.requireHTTP("POST", "/v1/search", `{"embedding": [1,0,0,0], "k": 20,
		"consistency": "strong", "boosts": [{"weight": 2,
		"decay": {"field": "location", "origin": {"lat": 60.5, "lon": 179.9}, "half_life": 5000}}]}`)), &results))
	require.Len(t, results.Records, 20)
	for i, match := range results.Records {
		require.InEpsilon(t, expectedScores[i], match.Score, 1e-4)
	}
}

func TestTextSearchesUseCirclesDistanceOrdersAndDecay(t *testing.T) {
	t.Parallel()
	c := startGeoCluster(t, 1)
	c.requireSuccess("index add title text")
	for id, location := range edgeLocations {
		c.requireHTTP("PUT", "/v1/records/"+id, `{"fields": {"title": "coat", "location": `+location+`}}`)
	}
	const origin = `{"lat": -16.8, "lon": 179.99}`
	require.Equal(t, "a b c", c.listMatches("/v1/query",
		`"filter": {"$text": "coat"}, "limit": 3, "order_by": [{"field": "location", "near": `+origin+`}]`))
	formatBoosts := func(weight float64) string {
		return fmt.Sprintf(`"boosts": [{"weight": %v, "decay": {"field": "location", "origin": %s, "half_life": 10000}}]`,
			weight, origin)
	}
	// The shards' term statistics may differ until they are merged.
	c.waitUntil("equal texts are ranked by their distance", func() bool {
		return c.listMatches("/v1/search", `"text": "coat", "k": 3, `+formatBoosts(1)) == "a b c"
	})
	require.Equal(t, "b a",
		c.listMatches("/v1/search", `"text": "coat", "filter": `+formatCircle(-16.8, 179.99, 15_000)+`, `+formatBoosts(-0.9)))
}

// A read without strong consistency may meet an index that still has the old location.
func TestMovedLocationNeverMatchesItsOldCircleAlsoAfterRestarts(t *testing.T) {
	t.Parallel()
	c := startGeoCluster(t, 1)
	circles := []string{formatCircle(52.52, 13.405, 10_000), formatCircle(48.137, 11.575, 10_000)}
	for _, step := range []struct {
		commandLine string
		expected    []string
	}{
		{"put m -f location=52.52,13.405", []string{"m", ""}},
		{"patch m -f price=2", []string{"m", ""}},
		{"patch m -f location=48.137,11.575", []string{"", "m"}},
		{`patch m {"fields":{"location":null}}`, []string{"", ""}},
	} {
		c.requireSuccess(step.commandLine)
		oldCircle := circles[slices.Index(step.expected, "")]
		require.Contains(t, c.requireHTTP("POST", "/v1/query", `{"filter": `+oldCircle+`}`), `{"records":[]`)
		require.NoError(t, c.Stop(t.Context()))
		require.NoError(t, c.StartNodes())
		require.NoError(t, c.WaitUntilReady(t.Context()))
		require.Equal(t, step.expected, []string{c.listSortedMatches(circles[0]), c.listSortedMatches(circles[1])})
	}
}
