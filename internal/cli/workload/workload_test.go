package workload

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/test/testtier"
)

func newTestGenerator(config Config, dimensions int) *Generator {
	config.Dataset, config.PartitionCount = NewClusteredDataset(config.Seed, dimensions), 2
	return NewGenerator(config)
}

func newListing(slot int) Listing { return Listing{Identity: Identity{Slot: uint32(slot)}} }

func TestParseID(t *testing.T) {
	expected := Identity{Partition: 3, Slot: 4_000_000_000, Generation: 7}
	actual, ok := ParseID(expected.FormatID())
	require.True(t, ok)
	require.Equal(t, expected, actual)
	for _, id := range []string{"", "b", "1-2-3", "b1-2", "b1-2-3-4", "b01-2-3", "b1-2-99999999999"} {
		_, ok := ParseID(id)
		require.False(t, ok, id)
	}
}

func TestContentsDependOnSeedAndRevision(t *testing.T) {
	for _, dimensions := range []int{3, 64, 769} {
		first, second := newTestGenerator(Config{Seed: 1}, dimensions), newTestGenerator(Config{Seed: 1}, dimensions)
		listing := newListing(5)
		embedding := first.ComputeEmbedding(listing)
		require.Equal(t, embedding, second.ComputeEmbedding(listing))
		require.Equal(t, first.ComputeFields(listing), second.ComputeFields(listing))
		require.InDelta(t, -1, vector.ComputeDistance(vector.Dot, embedding, embedding), 1e-5)
		require.NotEqual(t, embedding, newTestGenerator(Config{Seed: 2}, dimensions).ComputeEmbedding(listing))

		listing.PriceRevision++
		require.Equal(t, embedding, first.ComputeEmbedding(listing))
		require.NotEqual(t, first.ComputePrice(newListing(5)), first.ComputePrice(listing))
		listing.EmbeddingRevision++
		require.NotEqual(t, embedding, first.ComputeEmbedding(listing))
	}
}

func TestEmbeddingsHaveDuplicatesAndCorrelateWithCategory(t *testing.T) {
	generator := newTestGenerator(Config{Seed: 1}, 64)
	const listingCount = 20_000
	distinct, previousByCategory := map[string]bool{}, map[string][]float32{}
	var distanceSum float64
	for slot := range listingCount {
		embedding, category := generator.ComputeEmbedding(newListing(slot)), generator.ComputeFields(newListing(slot)).Category
		distinct[fmt.Sprint(embedding[:3])] = true
		if previous := previousByCategory[category]; previous != nil {
			distanceSum += float64(vector.ComputeDistance(vector.Cosine, previous, embedding))
		}
		previousByCategory[category] = embedding
	}
	require.InDelta(t, 0.99, float64(len(distinct))/listingCount, 0.007)
	require.Less(t, distanceSum/listingCount, 0.75, "independent embeddings have a mean distance of 1")
}

func TestFilterClassesHaveTheirSelectivity(t *testing.T) {
	testtier.RequireIntegration(t)
	generator := newTestGenerator(Config{Seed: 1}, 8)
	const listingCount = 1_000_000
	classes := generator.BuildFilterClasses(0.0001, 0.001, 0.01, 0.1, 0.5)
	matchCounts := make([]int, len(classes))
	for slot := range listingCount {
		fields := generator.ComputeFields(newListing(slot))
		for i := range classes {
			if classes[i].Filter.Matches(fields) {
				matchCounts[i]++
			}
		}
	}
	for i, class := range classes {
		require.InEpsilon(t, class.Selectivity*listingCount, matchCounts[i], 0.3, class.Name)
	}
}

func TestDrawnFiltersMatchTheirListing(t *testing.T) {
	generator, random := newTestGenerator(Config{Seed: 1}, 8), rand.New(rand.NewPCG(1, 1))
	for slot := range 1000 {
		fields := generator.ComputeFields(newListing(slot))
		searchFilter, queryFilter := generator.DrawMatchingSearch(random,
			DrawMixClass(random), fields).Filter, DrawQueryFilter(random, fields)
		require.True(t, searchFilter.Matches(fields) && queryFilter.Matches(fields))
	}
}

func TestEachPurgeMatchesItsFraction(t *testing.T) {
	for _, config := range []Config{{PurgeFraction: 0.08}, {PurgeFraction: 1}, {PurgeFraction: 0.08, PurgeNearest: true}} {
		generator := newTestGenerator(config, 16)
		const listingCount = 10_000
		for _, epoch := range []uint8{0, MaxPurgeCount - 1} {
			current, next, foreign :=
				generator.BuildPurgeFilter(0, epoch), generator.BuildPurgeFilter(0, epoch+1), generator.BuildPartitionFilter(1)
			matchCount := 0
			for slot := range listingCount {
				listing := newListing(slot)
				listing.Epoch = epoch
				fields := generator.ComputeFields(listing)
				require.False(t, current.Matches(fields) || foreign.Matches(fields))
				if next.Matches(fields) {
					matchCount++
				}
			}
			require.InDelta(t, config.PurgeFraction, float64(matchCount)/listingCount, 0.01)
		}
	}
}

func TestNearestPurgeMatchesTheNearestListings(t *testing.T) {
	generator := newTestGenerator(Config{PurgeFraction: 0.08, PurgeNearest: true}, 64)
	filter := generator.BuildPurgeFilter(0, 1)
	distancesByMatch := map[bool][]float32{}
	for slot := range 2000 {
		matches := filter.Matches(generator.ComputeFields(newListing(slot)))
		distancesByMatch[matches] = append(distancesByMatch[matches], generator.computeCenterDistance(newListing(slot).Identity))
	}
	require.Less(t, slices.Max(distancesByMatch[true]), 1.01*slices.Min(distancesByMatch[false]))
}

func TestMixSelectsKindsByWeight(t *testing.T) {
	for name, expected := range map[string][4]int{
		"marketplace": {480, 60, 30, 30}, "churn": {100, 100, 200, 200}, "create": {0, 0, 600, 0}, "price-edit": {600, 0, 0, 0},
	} {
		mix, err := FindMix(name)
		require.NoError(t, err)
		var actual [4]int
		for i := range 600 {
			actual[mix.SelectKind((float64(i)+0.5)/600)]++
		}
		require.Equal(t, expected, actual, name)
	}
	_, err := FindMix("other")
	require.ErrorContains(t, err, "marketplace, churn")
}

func writeIDXFile(t *testing.T, path string, shape []uint32, values []byte) {
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	require.NoError(t, binary.Write(writer, binary.BigEndian, append([]uint32{uint32(idxUnsignedByte + len(shape))}, shape...)))
	_, err := writer.Write(values)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	require.NoError(t, os.WriteFile(path, buffer.Bytes(), 0o600))
}

func TestLoadFashionMNIST(t *testing.T) {
	directory := t.TempDir()
	_, err := LoadFashionMNIST(directory)
	require.ErrorContains(t, err, "dataset-fashion-mnist")

	images := append(bytes.Repeat([]byte{1}, FashionMNISTDimensions), bytes.Repeat([]byte{2}, FashionMNISTDimensions)...)
	writeIDXFile(t, filepath.Join(directory, "train-images-idx3-ubyte.gz"), []uint32{2, 28, 28}, images)
	writeIDXFile(t, filepath.Join(directory, "t10k-images-idx3-ubyte.gz"), []uint32{1, 28, 28}, images[:FashionMNISTDimensions])
	labelPath := filepath.Join(directory, "train-labels-idx1-ubyte.gz")
	writeIDXFile(t, labelPath, []uint32{2}, []byte{4})
	_, err = LoadFashionMNIST(directory)
	require.ErrorContains(t, err, "1 bytes of values; expected 2")

	writeIDXFile(t, labelPath, []uint32{2}, []byte{4, 9})
	dataset, err := LoadFashionMNIST(directory)
	require.NoError(t, err)
	generator := NewGenerator(Config{Dataset: dataset, PartitionCount: 1})
	require.Equal(t, slices.Repeat([]float32{2}, FashionMNISTDimensions), generator.ComputeEmbedding(newListing(1)))
	require.Equal(t, "bench-c9", generator.ComputeFields(newListing(1)).Category)
	require.Equal(t, slices.Repeat([]float32{1}, FashionMNISTDimensions), generator.ComputeQuery(7))
}

func BenchmarkBuildCreate(b *testing.B) {
	for _, dimensions := range []int{64, 768} {
		b.Run(fmt.Sprint(dimensions), func(b *testing.B) {
			generator := newTestGenerator(Config{}, dimensions)
			for slot := 0; b.Loop(); slot++ {
				generator.BuildOperation(Create, newListing(slot))
			}
		})
	}
}
