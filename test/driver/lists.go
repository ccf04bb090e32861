package driver

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/lagbound/lagbound/test/checker"
)

const (
	// Most lists have only the common sizes. The rare ones enter and leave the index's dictionary.
	commonSizeCount, rareSizeCount = 12, 600
	maxListLength                  = 64
)

// NewGenerator returns a generator of the requests that the cluster supports now.
func (d *Driver[N]) NewGenerator(random *rand.Rand) Generator {
	return Generator{
		Rand: random, recordDivisor: d.RecordDivisor, usesLists: d.UsesLists.Load(), usesText: d.UsesText.Load(),
	}
}

// GenerateSizes returns count elements of the field sizes, which may repeat.
func (g Generator) GenerateSizes(count int) []string {
	sizes := make([]string, count)
	for i := range sizes {
		sizeCount := commonSizeCount
		if g.IsChosen(10) || i >= commonSizeCount {
			sizeCount = g.scaleCount(rareSizeCount)
		}
		sizes[i] = fmt.Sprint("z", g.IntN(sizeCount))
	}
	return sizes
}

func (g Generator) generateList() checker.List {
	switch choice := g.IntN(100); {
	case choice < 10:
		return ""
	case choice < 12:
		return checker.NewList(g.GenerateSizes(maxListLength - g.IntN(2)*g.IntN(maxListLength))...)
	default:
		return checker.NewList(g.GenerateSizes(g.IntN(6))...)
	}
}

// generateBrowseFilter returns a filter with a list, exists, $id or $or.
func (g Generator) generateBrowseFilter() checker.Filter {
	if g.IsChosen(15) {
		return g.generateNarrowAlternatives()
	}
	minPrice := 1 + g.Int64N(maxPrice)
	conjunctions := []checker.Filter{
		{AnySizes: g.GenerateSizes(1)},
		{AllSizes: g.GenerateSizes(2)},
		{AnySizes: g.GenerateSizes(3), ExcludedSizes: g.GenerateSizes(2), Categories: []string{g.GenerateCategory()}},
		{ExcludedSizes: g.GenerateSizes(4), Seller: g.GenerateSeller()},
		{HasSizes: new(false)},
		{HasCategory: new(false), HasSizes: new(true)},
		{HasPrice: new(g.IsChosen(50)), ExcludedIDs: g.GenerateIDs(40)},
		{IDs: g.GenerateIDs(40)},
	}
	if g.IsChosen(60) {
		return conjunctions[g.IntN(len(conjunctions))]
	}
	conjunctions = append(conjunctions,
		checker.Filter{Seller: g.GenerateSeller()},
		checker.Filter{MinPrice: minPrice, PriceBelow: minPrice + 60},
		checker.Filter{Categories: []string{g.GenerateCategory()}, Alternatives: []checker.Filter{
			{PriceBelow: minPrice}, {AnySizes: g.GenerateSizes(1)},
		}})
	var filter checker.Filter
	for range 1 + g.IntN(4) {
		filter.Alternatives = append(filter.Alternatives, conjunctions[g.IntN(len(conjunctions))])
	}
	if g.IsChosen(50) {
		filter.MinPrice = minPrice
	}
	return filter
}

// generateNarrowAlternatives returns an $or whose alternatives overlap, and have so few matches that a node
// walks their indexes even in a small cluster. It scans its rows for most other filters.
func (g Generator) generateNarrowAlternatives() checker.Filter {
	price := 1 + g.Int64N(maxPrice)
	return checker.Filter{Alternatives: []checker.Filter{
		{MinPrice: price, PriceBelow: price + 3},
		{MinPrice: price + 1, PriceBelow: price + 4, HasCategory: new(true)},
		{AnySizes: []string{fmt.Sprint("z", g.IntN(g.scaleCount(rareSizeCount)))}},
	}}
}

// generatePurgeFilter matches the expiring ids of one group. With lists, every other purge spares some of them.
func (g Generator) generatePurgeFilter(group int) checker.Filter {
	filter := checker.Filter{ExpiresAt: int64(group + 1)}
	if g.usesLists && group%2 == 1 {
		filter.ExcludedIDs = []string{fmt.Sprint("expiring-", group)}
		filter.Alternatives = []checker.Filter{
			{AnySizes: g.GenerateSizes(6)}, {HasSizes: new(false)}, {IDs: []string{fmt.Sprint("expiring-", group+PurgeGroupCount)}},
		}
	}
	return filter
}

// countBrowseMatches counts the matches of each common size, and of some other filters, through node.
func (d *Driver[N]) countBrowseMatches(node N) {
	random := d.NewGenerator(rand.New(rand.NewPCG(d.Seed, 0)))
	for size := range commonSizeCount {
		bySize := checker.Filter{AnySizes: []string{fmt.Sprint("z", size)}}
		for _, filter := range []checker.Filter{bySize, random.generateBrowseFilter(), random.generateNarrowAlternatives()} {
			d.Query(node, checker.QueryRequest{Kind: checker.Count, IsStrong: true, Filter: filter})
		}
	}
}

// SendLargeRecords creates, edits and deletes records in one batch, which is too large for one log entry to apply.
func (w *Workload[N]) SendLargeRecords(ctx context.Context, random Generator, node N) {
	if !random.usesLists {
		return
	}
	writes := Batch{Key: GenerateToken()}
	sizes := checker.NewList(slices.Repeat([]string{strings.Repeat("z", 256)}, maxListLength)...)
	for _, kind := range []checker.WriteKind{checker.Put, checker.Patch, checker.Patch, checker.Delete} {
		for i := range 7 {
			write := &checker.Write{Kind: kind, ID: fmt.Sprintf("large-%s-%d", writes.Key, i)}
			switch kind {
			case checker.Put:
				write.Content = checker.Content{Sizes: sizes, Payload: GenerateToken()}
			case checker.Patch:
				write.Content, write.Parts = checker.Content{Payload: GenerateToken()}, checker.PayloadPart
			}
			writes.Writes = append(writes.Writes, write)
		}
	}
	w.SendBatch(ctx, random, node, writes)
}
