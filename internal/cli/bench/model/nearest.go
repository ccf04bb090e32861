package model

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"slices"
	"sort"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

// Neighbor is a listing and its distance from a query.
type Neighbor struct {
	Listing  workload.Listing
	Distance float32
}

// Search is an input of FindNearest.
type Search struct {
	workload.Search
	// UnchangedSince, unless it is zero, excludes the listings that were written later.
	UnchangedSince time.Time
}

// BuildSearches returns a search under filter for each embedding.
func BuildSearches(filter workload.Filter, embeddings [][]float32) []Search {
	searches := make([]Search, len(embeddings))
	for i, embedding := range embeddings {
		searches[i].Search = workload.Search{Embedding: embedding, Filter: filter}
	}
	return searches
}

// IsUnchangedSince reports whether id is a live listing of this partition that was last written before since.
func (m *Model) IsUnchangedSince(id string, since time.Time) bool {
	identity, isValid := workload.ParseID(id)
	if !isValid || identity.Slot >= m.slotCount.Load() {
		return false
	}
	acknowledged, written := m.getAcknowledgedWithTime(identity.Slot)
	return acknowledged.isLive && acknowledged.listing.Identity == identity && written.Before(since)
}

// getAcknowledgedWithTime rounds the time of the acknowledgement up.
func (m *Model) getAcknowledgedWithTime(slot uint32) (state, time.Time) {
	s := m.lockSlot(slot)
	defer s.unlock()
	return s.getAcknowledged(), m.origin.Add(time.Duration(s.acknowledgedMs+1) * time.Millisecond)
}

// FindLowestPrices returns the k lowest prices under filter, in order, and the number of matches.
func (m *Model) FindLowestPrices(filter workload.Filter, k int) (prices []int64, matchCount int64) {
	for slot := range m.slotCount.Load() {
		listing, exists := m.GetListing(slot)
		if fields := m.generator.ComputeFields(listing); exists && filter.Matches(fields) {
			matchCount++
			if index, _ := slices.BinarySearch(prices, fields.Price+1); index < k {
				prices = slices.Insert(prices[:min(len(prices), k-1)], index, fields.Price)
			}
		}
	}
	return prices, matchCount
}

// FindNearest returns the k nearest listings of each search, in order. It is exact, and scans the listings once, on
// all cores. No write may be in flight. It ranks by Euclidean distance, so another metric requires unit listings.
func (m *Model) FindNearest(ctx context.Context, searches []Search, k int) ([][]Neighbor, error) {
	table, slotCount := newSearchTable(searches, m.generator.GetDimensions()), int(m.GetSlotCount())
	scans := make([]*scan, runtime.GOMAXPROCS(0))
	concurrent.RunParallel(len(scans), func(i int) {
		scans[i] = newScan(m, table, k)
		for slot := slotCount * i / len(scans); slot < slotCount*(i+1)/len(scans) && ctx.Err() == nil; slot++ {
			scans[i].visitSlot(uint32(slot))
		}
	})
	results := make([][]Neighbor, len(searches))
	for index, search := range searches {
		var nearest []Neighbor
		for _, scan := range scans {
			for _, neighbor := range scan.nearest[index] {
				nearest = insertNeighbor(nearest, neighbor, k)
			}
		}
		for i := range nearest {
			embedding := m.generator.ComputeEmbedding(nearest[i].Listing)
			nearest[i].Distance = vector.ComputeDistance(m.metric, search.Embedding, embedding)
		}
		slices.SortFunc(nearest, func(a, b Neighbor) int { return cmp.Compare(a.Distance, b.Distance) })
		results[index] = nearest
	}
	return results, context.Cause(ctx)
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
