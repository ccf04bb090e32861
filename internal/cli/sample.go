package cli

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
)

const (
	sampleListingCount = 5000
	sampleTitleField   = "title"
	sampleTitleLength  = 7.0
	// sampleText has a misspelled word.
	sampleText = "blue denim jakcet"
)

type sampleCategory struct {
	name string
	// typicalPrice is in minor units.
	typicalPrice       float64
	products, variants []string
}

var (
	sampleCategories = []sampleCategory{
		{
			"shoes", 4500, []string{"trail runners", "canvas sneakers", "leather loafers", "tennis shoes", "sandals"},
			[]string{"size 38", "size 40", "size 42", "size 44"},
		},
		{
			"boots", 7000, []string{"hiking boots", "Chelsea boots", "rain boots", "snow boots"},
			[]string{"size 38", "size 40", "size 42", "size 44"},
		},
		{
			"jackets", 6000, []string{"denim jacket", "down parka", "rain shell", "wool coat", "fleece jacket"},
			[]string{"size S", "size M", "size L", "size XL"},
		},
		{
			"bags", 3800, []string{"hiking backpack", "canvas tote", "messenger bag", "carry-on suitcase"},
			[]string{"small", "medium", "large"},
		},
		{
			"bikes", 32000, []string{"road bike", "mountain bike", "city bike", "gravel bike"},
			[]string{"52 cm frame", "54 cm frame", "56 cm frame"},
		},
		{"cameras", 24000, []string{"film camera", "mirrorless camera", "instant camera", "action camera"}, []string{
			"with case", "with strap", "in original box",
		}},
		{"audio", 9000, []string{"wireless headphones", "turntable", "bookshelf speakers", "guitar amplifier"}, []string{
			"with cables", "with manual", "in original box",
		}},
		{
			"furniture", 12000, []string{"armchair", "writing desk", "bookcase", "coffee table", "floor lamp"},
			[]string{"vintage", "mid-century", "modern"},
		},
	}
	sampleColors     = []string{"Black", "White", "Red", "Blue", "Green", "Gray", "Brown", "Yellow"}
	sampleConditions = []string{"like new", "good condition", "well used"}
)

type sampleListing struct {
	id, title string
	fields    client.Fields
	embedding []float32
}

// generateListings returns the first count listings of a fixed sequence. An
// embedding sums one random direction per attribute, weighted so that listings
// cluster by category, then product, then color, as a text embedding's would.
func generateListings(count, dimensions int, now time.Time) []sampleListing {
	random := rand.New(rand.NewPCG(1, 1))
	directions := map[string][]float64{}
	addAttribute := func(embedding []float32, attribute string, weight float64) {
		if directions[attribute] == nil {
			for range dimensions {
				directions[attribute] = append(directions[attribute], random.NormFloat64()/math.Sqrt(float64(dimensions)))
			}
		}
		for i, component := range directions[attribute] {
			embedding[i] += float32(weight * component)
		}
	}
	drawString := func(values []string) string { return values[random.IntN(len(values))] }
	listings := make([]sampleListing, count)
	for i := range listings {
		id, category := fmt.Sprintf("m%d", i+1), sampleCategories[i%len(sampleCategories)]
		product, variant := drawString(category.products), drawString(category.variants)
		color, condition := drawString(sampleColors), drawString(sampleConditions)
		embedding := make([]float32, dimensions)
		addAttribute(embedding, category.name, 0.65)
		addAttribute(embedding, product, 0.6)
		addAttribute(embedding, color, 0.3)
		addAttribute(embedding, variant, 0.15)
		addAttribute(embedding, condition, 0.1)
		addAttribute(embedding, id, 0.15)
		delete(directions, id)
		listings[i] = sampleListing{
			id: id, title: fmt.Sprintf("%s %s, %s, %s", color, product, variant, condition), embedding: embedding,
			fields: client.Fields{
				"seller":     client.Keyword(fmt.Sprintf("s%d", 1+int(40*random.ExpFloat64()))),
				"category":   client.Keyword(category.name),
				"price":      client.Int64(100 * int64(1+category.typicalPrice*math.Exp(random.NormFloat64()/2)/100)),
				"expires_at": client.Int64(now.Add(time.Duration(random.IntN(90*24)-7*24) * time.Hour).Unix()),
			},
		}
	}
	return listings
}

func hasSampleTitles(schema *lagboundv1.Schema) bool {
	return schema.GetFields()[sampleTitleField] == string(record.Text)
}

// addSampleTitles declares the titles, and returns when they are indexed.
func addSampleTitles(ctx context.Context, streams *streams, connection *client.Client) error {
	request := &lagboundv1.AddIndexRequest{
		Field: sampleTitleField, Type: string(record.Text), MeanLength: new(sampleTitleLength),
	}
	if _, err := connection.AddIndex(ctx, request); err != nil {
		return err
	}
	return (&indexAddCommand{Name: sampleTitleField}).waitUntilReady(ctx, streams, connection)
}

// loadSample creates the sample listings that are absent, with the fields that
// schema declares, and returns when they are searchable.
func loadSample(ctx context.Context, connection *client.Client, endpoints []string, schema *lagboundv1.Schema) error {
	request := &lagboundv1.WriteRequest{}
	for _, listing := range generateListings(sampleListingCount, int(schema.GetDimensions()), time.Now()) {
		maps.DeleteFunc(listing.fields, func(name string, _ *lagboundv1.Value) bool {
			return schema.GetFields()[name] != record.DefaultFieldTypes[name]
		})
		operation := &lagboundv1.Operation{
			Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: listing.id, IfVersion: new(uint64(0)),
			Fields: listing.fields, Embedding: listing.embedding,
		}
		if hasSampleTitles(schema) {
			operation.Fields[sampleTitleField] = client.Text(listing.title)
		} else {
			operation.Payload = fmt.Sprintf(`{"title":%q}`, listing.title)
		}
		request.Operations = append(request.Operations, operation)
	}
	response, err := connection.Write(ctx, request)
	if err != nil {
		return err
	}
	for _, result := range response.GetResults() {
		if err := client.GetResultError(result); err != nil && client.GetCode(err) != client.VersionConflict {
			return err
		}
	}
	for _, endpoint := range endpoints {
		if err := waitForIndexes(ctx, endpoint, hasSampleTitles(schema) && response.Results[0].Error == nil); err != nil {
			return err
		}
	}
	return nil
}

// waitForIndexes returns when the replicas that endpoint queries have indexed every acknowledged write.
// With awaitsStatistics, the node must also correct sampleText.
func waitForIndexes(ctx context.Context, endpoint string, awaitsStatistics bool) error {
	connection, err := client.New(client.Config{Endpoints: []string{endpoint}, DisableRouting: true})
	if err != nil {
		return err
	}
	defer connection.Close()
	request := &lagboundv1.CountRequest{Consistency: lagboundv1.Consistency_CONSISTENCY_STRONG}
	if awaitsStatistics {
		request.Filter = client.Filter{lagboundv1.TextKey: client.MatchText(sampleText)}
	}
	for {
		response, err := connection.Count(ctx, request)
		if err != nil || !awaitsStatistics || response.GetCount() > 0 {
			return err
		}
		if !concurrent.Sleep(ctx, indexPollInterval) {
			return ctx.Err()
		}
	}
}
