package features_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

var (
	boostRecordCount = flag.Int("boost-records", 0, "run TestCostOfBoosts with this many listings")
	boostDimensions  = flag.Int("boost-dimensions", 128, "dimensions of the embeddings of TestCostOfBoosts")
)

// readCPUTime sums the user and system time of the nodes.
func (c *testCluster) readCPUTime() (total time.Duration) {
	for _, node := range c.GetNodes() {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", node.GetPID()))
		require.NoError(c.t, err)
		_, counters, _ := strings.Cut(string(stat), ") ")
		for _, text := range strings.Fields(counters)[11:13] {
			ticks, err := strconv.Atoi(text)
			require.NoError(c.t, err)
			total += time.Duration(ticks) * 10 * time.Millisecond
		}
	}
	return total
}

// putBoostedListings promotes 2% of the listings, and spreads their ages over 30 days.
func (c *testCluster) putBoostedListings(generator *workload.Generator) {
	schema := &lagboundv1.Schema{Dimensions: uint32(*boostDimensions), Fields: map[string]string{
		"seller": "keyword", "category": "keyword", "price": "int64", "expires_at": "int64",
		"promoted": "bool", "listed_at": "timestamp", "favorites": "int64",
	}}
	workload.AddTextFields(schema)
	_, err := c.Init(c.t.Context(), &lagboundv1.InitRequest{Schema: schema, Shards: 3, Replicas: 1})
	require.NoError(c.t, err)
	random := rand.New(rand.NewPCG(1, 1))
	var operations []*lagboundv1.Operation
	for i := range *boostRecordCount {
		listing := workload.Listing{Identity: workload.Identity{Slot: uint32(i)}}
		fields, text := generator.ComputeFields(listing).ToProto(), generator.ComputeText(listing)
		fields[workload.TitleField] = client.Text(workload.FormatWords(text.Title))
		fields[workload.DescriptionField] = client.Text(workload.FormatWords(text.Description))
		fields["promoted"], fields["favorites"] = client.Bool(random.IntN(50) == 0), client.Int64(int64(3/(1-random.Float64())-3))
		fields["listed_at"] = client.Timestamp(boostOrigin.Add(-time.Duration(random.Int64N(30*86400)) * time.Second))
		operations = append(operations, &lagboundv1.Operation{
			Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: listing.FormatID(), Fields: fields,
			Embedding: generator.ComputeEmbedding(listing),
		})
		if len(operations) == 1000 || i == *boostRecordCount-1 {
			c.write(operations)
			operations = nil
		}
	}
	time.Sleep(10 * time.Second) // The cells and the term statistics follow the load.
}

// measureSearches returns the nodes' CPU time for each request, and the ids that each has found.
func (c *testCluster) measureSearches(
	requests []*lagboundv1.SearchRequest, options *lagboundv1.SearchRequest,
) (time.Duration, [][]string) {
	start, ids := c.readCPUTime(), make([][]string, len(requests))
	for i, request := range requests {
		request = proto.CloneOf(request)
		proto.Merge(request, options)
		response, err := c.client.Search(c.t.Context(), request)
		require.NoError(c.t, err)
		for _, found := range response.Records {
			ids[i] = append(ids[i], found.Id)
		}
	}
	return (c.readCPUTime() - start) / time.Duration(len(requests)), ids
}

type searchVariant struct {
	name    string
	options *lagboundv1.SearchRequest
}

// compareSearches alternates between variants, and logs their times relative to the first.
func (c *testCluster) compareSearches(title string, requests []*lagboundv1.SearchRequest, variants []searchVariant) {
	durations := make([][]time.Duration, len(variants))
	for range 3 {
		for i, variant := range variants {
			duration, _ := c.measureSearches(requests, variant.options)
			durations[i] = append(durations[i], duration)
		}
	}
	getMedian := func(i int) float64 { return slices.Sorted(slices.Values(durations[i]))[1].Seconds() }
	for i, variant := range variants {
		c.t.Logf("%s, %s: CPU time %v, median %.2fx", title, variant.name, durations[i], getMedian(i)/getMedian(0))
	}
}

func (c *testCluster) measureRecall(requests []*lagboundv1.SearchRequest, boosts []*lagboundv1.Boost) float64 {
	_, found := c.measureSearches(requests, &lagboundv1.SearchRequest{Boosts: boosts})
	_, expected := c.measureSearches(requests, &lagboundv1.SearchRequest{Boosts: boosts, Exact: true})
	foundCount := 0
	for i := range requests {
		foundCount += len(slices.DeleteFunc(found[i], func(id string) bool { return !slices.Contains(expected[i], id) }))
	}
	return float64(foundCount) / float64(len(slices.Concat(expected...)))
}

func TestCostOfBoosts(t *testing.T) {
	if *boostRecordCount == 0 {
		t.Skip("set -boost-records")
	}
	dataset := workload.NewClusteredDataset(1, *boostDimensions)
	generator := workload.NewGenerator(workload.Config{Seed: 1, PartitionCount: 1, Dataset: dataset, HasText: true})
	c := startNodes(t, localcluster.Config{NodeCount: 3, MemoryLimit: 2 << 30})
	c.putBoostedListings(generator)
	boosts := []*lagboundv1.Boost{
		client.NewFilterBoost(client.Filter{"promoted": client.Equal(true)}, 0.5),
		client.NewDecayBoost("listed_at", client.Timestamp(boostOrigin), 86400, 1), client.NewSaturateBoost("favorites", 20, 0.2),
	}
	random, vectorSearches, textSearches :=
		rand.New(rand.NewPCG(2, 1)), []*lagboundv1.SearchRequest{}, []*lagboundv1.SearchRequest{}
	for i := range 300 {
		title := generator.ComputeText(workload.Listing{
			Identity: workload.Identity{Slot: uint32(random.IntN(*boostRecordCount))},
		}).Title
		vectorSearches = append(vectorSearches, &lagboundv1.SearchRequest{Embedding: generator.ComputeQuery(uint64(i))})
		textSearches = append(textSearches, &lagboundv1.SearchRequest{
			Text: client.NewTextQuery(workload.FormatWords(title[:1+i%2])), K: new(uint32(20)),
		})
	}
	variants := []searchVariant{
		{"plain", &lagboundv1.SearchRequest{}},
		{"promoted", &lagboundv1.SearchRequest{Boosts: boosts[:1]}},
		{"fresh", &lagboundv1.SearchRequest{Boosts: boosts[1:2]}},
		{"popular", &lagboundv1.SearchRequest{Boosts: boosts[2:]}},
		{"two boosts", &lagboundv1.SearchRequest{Boosts: boosts[:2]}},
		{"three boosts", &lagboundv1.SearchRequest{Boosts: boosts}},
	}
	c.compareSearches("vector", vectorSearches, variants)
	for _, variant := range variants {
		recall := c.measureRecall(vectorSearches[:100], variant.options.Boosts)
		t.Logf("vector, %s: recall %.3f", variant.name, recall)
		require.GreaterOrEqual(t, recall, 0.95)
	}
	variants = []searchVariant{variants[0], variants[4], {"whole page", &lagboundv1.SearchRequest{
		Boosts: boosts[:2], Filter: client.Filter{"price": client.AtLeast(1000)}, Count: true, SampleSize: new(uint32(1000)),
		Facets: map[string]*lagboundv1.Facet{"category": {}, "promoted": {}, "price": {Boundaries: []int64{2000, 5000, 20_000}}},
	}}}
	c.compareSearches("text", textSearches, variants)
	for i, request := range textSearches {
		request.Text = client.NewTextQuery(workload.FormatWords([]workload.Word{workload.Word(i % 5)}))
	}
	c.compareSearches("the most frequent words", textSearches, variants)
}
