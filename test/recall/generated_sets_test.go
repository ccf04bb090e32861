package recall_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/cli/workload"
	"github.com/lagbound/lagbound/test/vectorsets"
)

type vectors = [][]float32

// addPrices gives each of embeddings its index modulo 100 as its price, and each kind of queries three filters.
func addPrices(embeddings vectors, queriesByKind map[string]vectors) (rows []row, classes []searchClass) {
	for i, embedding := range embeddings {
		rows = append(rows, row{embedding, workload.Fields{Price: int64(i % 100)}})
	}
	for kind, queries := range queriesByKind {
		for _, percent := range []int64{100, 50, 10} {
			class := searchClass{name: fmt.Sprintf("%s %d%%", kind, percent)}
			for _, query := range queries {
				search := workload.Search{Embedding: query}
				if percent < 100 {
					search.Filter.Price.End = percent
				}
				class.searches = append(class.searches, search)
			}
			classes = append(classes, class)
		}
	}
	return rows, classes
}

// listDistributionSets has the data of the conformance tests, which showed W7, W8, W19, W23, W50, W67, W68, W70 and K21.
// Each set has at least minDimensions.
func listDistributionSets(minDimensions int) (sets []dataSet) {
	const queryCount = 40
	cases := slices.Concat(vectorsets.ScaleCases, vectorsets.Float32Cases)
	for _, d := range vectorsets.Distributions {
		cases = append(cases, vectorsets.ScaleCase{Records: d, TransformQuery: d.Transform})
	}
	for _, test := range cases {
		test.Records.Dimensions = max(test.Records.Dimensions, minDimensions)
		records, queries := test.Records, test.Records
		queries.Transform = test.TransformQuery
		set := dataSet{
			name: fmt.Sprint(records.Name, "_", records.Dimensions), metric: records.Metric, rowCounts: [2]int{12_000, 60_000},
			// The conformance tests cover the small size in the integration tier.
			isLong: true,
			generate: func(_ *testing.T, random *rand.Rand, rowCount int) ([]row, []searchClass) {
				draw := func(d vectorsets.Distribution, count int) (drawn vectors) {
					for i := range count {
						drawn = append(drawn, d.GenerateEmbedding(random, float64(i)/float64(count)))
					}
					return drawn
				}
				return addPrices(draw(records, rowCount), map[string]vectors{"queries": draw(queries, queryCount)})
			},
		}
		if !slices.ContainsFunc(sets, func(other dataSet) bool { return other.name == set.name && other.metric == set.metric }) {
			sets = append(sets, set)
		}
	}
	return sets
}

// listWorkloadSets has the listings and searches of `lagbound bench`.
func listWorkloadSets() (sets []dataSet) {
	for _, name := range []string{"clustered", "hard", "isotropic"} {
		for dimensions, rowCounts := range map[int][2]int{64: {50_000, 400_000}, 384: {25_000, 200_000}} {
			sets = append(sets, dataSet{
				name: fmt.Sprint(name, "_", dimensions), metric: vector.Cosine, rowCounts: rowCounts,
				generate: func(t *testing.T, random *rand.Rand, rowCount int) ([]row, []searchClass) {
					source, err := workload.NewSyntheticDataset(name, 1, dimensions)
					require.NoError(t, err)
					return generateListings(source, random, rowCount)
				},
			})
		}
	}
	return sets
}

func generateListings(source workload.Dataset, random *rand.Rand, rowCount int) (rows []row, classes []searchClass) {
	const searchCount = 80
	generator := workload.NewGenerator(workload.Config{Seed: 1, PartitionCount: 1, Dataset: source})
	for slot := range uint32(rowCount) {
		listing := workload.Listing{Identity: workload.Identity{Slot: slot}}
		rows = append(rows, row{generator.ComputeEmbedding(listing), generator.ComputeFields(listing)})
	}
	for _, mixClass := range workload.MixClasses {
		plain, shifted := searchClass{name: mixClass.Name}, searchClass{name: "shifted " + mixClass.Name}
		for range searchCount {
			search := generator.DrawMatchingSearch(random, mixClass, rows[random.IntN(rowCount)].fields)
			plain.searches = append(plain.searches, search)
			search.Embedding = slices.Clone(search.Embedding)
			generator.ShiftQuery(random, search.Embedding)
			shifted.searches = append(shifted.searches, search)
		}
		classes = append(classes, plain, shifted)
	}
	return rows, classes
}
