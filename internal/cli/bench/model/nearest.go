package model

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"slices"
	"sort"
	"sync"

	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

// Neighbor is a listing and its distance from a query.
type Neighbor struct {
	Listing  workload.Listing
	Distance float32
}

// GroundTruth holds, for each filter class and query, the nearest listings in order.
type GroundTruth struct {
	Neighbors   [][][]Neighbor
	MatchCounts []int64
	// LowestPrices holds, for each class, the k lowest prices in order.
	LowestPrices [][]int64
}

func newGroundTruth(classCount, queryCount int) *GroundTruth {
	truth := &GroundTruth{Neighbors: make([][][]Neighbor, classCount), MatchCounts: make([]int64, classCount), LowestPrices: make([][]int64, classCount)}
	for class := range truth.Neighbors {
		truth.Neighbors[class] = make([][]Neighbor, queryCount)
	}
	return truth
}

// ComputeGroundTruth finds the k nearest listings by brute force, on all cores.
// No write may be in flight. It ranks by Euclidean distance, so a metric other
// than l2 requires unit embeddings.
func (m *Model) ComputeGroundTruth(ctx context.Context, classes []workload.FilterClass, queries [][]float32, k int) (*GroundTruth, error) {
	parts := make([]*GroundTruth, runtime.GOMAXPROCS(0))
	var workers sync.WaitGroup
	for i := range parts {
		parts[i] = newGroundTruth(len(classes), len(queries))
		first, end := int(m.GetSlotCount())*i/len(parts), int(m.GetSlotCount())*(i+1)/len(parts)
		workers.Go(func() { m.scanSlots(ctx, parts[i], uint32(first), uint32(end), classes, queries, k) })
	}
	workers.Wait()

	truth := newGroundTruth(len(classes), len(queries))
	for class := range classes {
		for _, part := range parts {
			truth.MatchCounts[class] += part.MatchCounts[class]
			for _, price := range part.LowestPrices[class] {
				truth.LowestPrices[class] = insertPrice(truth.LowestPrices[class], price, k)
			}
		}
		for queryIndex, query := range queries {
			var nearest []Neighbor
			for _, part := range parts {
				for _, neighbor := range part.Neighbors[class][queryIndex] {
					nearest = insertNeighbor(nearest, neighbor, k)
				}
			}
			for i := range nearest {
				nearest[i].Distance = vector.ComputeDistance(m.metric, query, m.generator.ComputeEmbedding(nearest[i].Listing))
			}
			slices.SortFunc(nearest, func(a, b Neighbor) int { return cmp.Compare(a.Distance, b.Distance) })
			truth.Neighbors[class][queryIndex] = nearest
		}
	}
	return truth, context.Cause(ctx)
}

// scanSlots fills part with squared Euclidean distances.
func (m *Model) scanSlots(ctx context.Context, part *GroundTruth, first, end uint32, classes []workload.FilterClass, queries [][]float32, k int) {
	embedding := make([]float32, m.generator.GetDimensions())
	var matchingClasses []int
	for slot := first; slot < end && ctx.Err() == nil; slot++ {
		listing, exists := m.GetListing(slot)
		if !exists {
			continue
		}
		fields := m.generator.ComputeFields(listing)
		matchingClasses = matchingClasses[:0]
		for class := range classes {
			if classes[class].Filter.Matches(fields) {
				matchingClasses = append(matchingClasses, class)
				part.MatchCounts[class]++
				part.LowestPrices[class] = insertPrice(part.LowestPrices[class], fields.Price, k)
			}
		}
		m.generator.FillEmbedding(embedding, listing)
		for queryIndex, query := range queries {
			var limit float32
			for _, class := range matchingClasses {
				limit = max(limit, getDistanceLimit(part.Neighbors[class][queryIndex], k))
			}
			if distance := computeSquaredDistance(query, embedding, limit); distance < limit {
				for _, class := range matchingClasses {
					nearest := &part.Neighbors[class][queryIndex]
					*nearest = insertNeighbor(*nearest, Neighbor{listing, distance}, k)
				}
			}
		}
	}
}

func getDistanceLimit(nearest []Neighbor, k int) float32 {
	if len(nearest) < k {
		return math.MaxFloat32
	}
	return nearest[k-1].Distance
}

func insertNeighbor(nearest []Neighbor, neighbor Neighbor, k int) []Neighbor {
	if neighbor.Distance >= getDistanceLimit(nearest, k) {
		return nearest
	}
	index := sort.Search(len(nearest), func(i int) bool { return nearest[i].Distance > neighbor.Distance })
	return slices.Insert(nearest[:min(len(nearest), k-1)], index, neighbor)
}

func insertPrice(prices []int64, price int64, k int) []int64 {
	index, _ := slices.BinarySearch(prices, price+1)
	if index == k {
		return prices
	}
	return slices.Insert(prices[:min(len(prices), k-1)], index, price)
}

// computeSquaredDistance may return early, with any value of at least limit.
func computeSquaredDistance(a, b []float32, limit float32) float32 {
	var sum float32
	for len(a) >= 8 && len(b) >= 8 {
		d0, d1, d2, d3 := a[0]-b[0], a[1]-b[1], a[2]-b[2], a[3]-b[3]
		d4, d5, d6, d7 := a[4]-b[4], a[5]-b[5], a[6]-b[6], a[7]-b[7]
		if sum += (d0*d0 + d1*d1 + d2*d2 + d3*d3) + (d4*d4 + d5*d5 + d6*d6 + d7*d7); sum >= limit {
			return sum
		}
		a, b = a[8:], b[8:]
	}
	for i := range a {
		sum += (a[i] - b[i]) * (a[i] - b[i])
	}
	return sum
}
