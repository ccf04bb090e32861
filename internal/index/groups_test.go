package index

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/test/testtier"
)

func newGrouping(field record.FieldID, limit, spareLimit int) *Grouping {
	return &Grouping{Grouping: record.Grouping{Field: field, Limit: limit}, SpareLimit: spareLimit, MaxCandidateCount: 1 << 15}
}

// selectByGroup is the reference implementation of a Grouping. It also returns the results that are not spares.
func selectByGroup(candidates []Candidate, request SearchRequest) (selected, counted []Candidate) {
	counts, grouping := map[record.Group]int{}, request.Grouping
	for _, candidate := range candidates {
		if len(counted) == request.Limit {
			break
		}
		counts[candidate.Group]++
		counts[record.NoGroup] = 1
		if counts[candidate.Group] <= grouping.Limit {
			counted = append(counted, candidate)
		}
		if counts[candidate.Group] <= grouping.Limit+grouping.SpareLimit {
			selected = append(selected, candidate)
		}
	}
	return selected, counted
}

// requireSameGroups checks an exact search against the reference, and that an approximate one is not short.
func (m *model) requireSameGroups(t *testing.T, x *Index, scope Scope, matches []Change) {
	request := SearchRequest{Scope: scope, Embedding: m.generateVector(), Limit: 1 + len(matches), Exact: true}
	all, err := x.Search(t.Context(), request)
	require.NoError(t, err)
	request.Limit, request.Grouping = 1+m.IntN(40), newGrouping(record.FieldID(m.IntN(int(sellerField)+1)),
		1+m.IntN(3), m.IntN(3))
	for i := range all {
		all[i].Group = request.Grouping.FindGroup(m.rows[all[i].Key].Fields)
	}
	expected, expectedCounted := selectByGroup(all, request)
	exact, err := x.Search(m.getReadContext(t), request)
	require.NoError(t, err)
	require.True(t, slices.Equal(expected, exact), "grouping %+v", request.Grouping)
	request.Exact = false
	approximate, err := x.Search(m.getReadContext(t), request)
	require.NoError(t, err)
	selected, counted := selectByGroup(approximate, request)
	require.Len(t, selected, len(approximate))
	require.Len(t, counted, len(expectedCounted))
}

func TestGroupsKeepRecallWhereFewSellersOwnTheNeighborhood(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const rowCount, dimensions, resultCount = 40000, 64, 10
	x, c := newIndex(t, newConfig(t, dimensions, 64<<20)), newCatalog(rowCount, dimensions)
	var changes []Change
	for _, i := range c.Perm(rowCount) {
		change := c.generateListing(i, true)
		// Three sellers own all of an even cluster, and 99.5% of an odd one.
		if cluster := c.getCluster(i); cluster%2 == 0 || c.IntN(200) > 0 {
			seller := record.Fields{}.Append(sellerField, record.NewKeyword(fmt.Sprint("owner", cluster, "-", i%3)))
			change.Fields = record.Fields{}.AppendPatched(change.Fields, seller)
		}
		changes = append(changes, change)
	}
	for batch := range slices.Chunk(changes, 2000) {
		require.NoError(t, x.Apply(batch))
	}
	fillCells(t, x)
	const queryCount = 60
	foundCounts := map[string]int{}
	for i := range queryCount {
		request := SearchRequest{
			Scope: fullScope, Embedding: c.generateVector(i % 20),
			Limit: 14, Grouping: newGrouping(sellerField, 1+i%3/2, 2),
		}
		_, expected := selectByGroup(scanAllMatches(t, x, request), request)
		planned, err := x.Search(t.Context(), request)
		require.NoError(t, err)
		fromCells := searchWithCells(editingContext{t.Context(), func() {}}, t, x, request)
		for method, found := range map[string][]Candidate{"planned": planned, "cells": fromCells} {
			for _, candidate := range expected[:resultCount] {
				if slices.ContainsFunc(found, func(other Candidate) bool { return other.Key == candidate.Key }) {
					foundCounts[method]++
				}
			}
		}
	}
	t.Log(foundCounts)
	require.GreaterOrEqual(t, float64(min(foundCounts["planned"], foundCounts["cells"]))/(queryCount*resultCount), 0.95)
}

func TestAGroupThatAppearsDuringASearchHidesNoOther(t *testing.T) {
	t.Parallel()
	const rowCount = 10000
	x := newIndex(t, newConfig(t, 2, 64<<20))
	newChange := func(number int, category string, offset float32) Change {
		return Change{
			Key: getKey(number), Version: 1, Fields: record.Fields{}.Append(categoryField, record.NewKeyword(category)),
			EmbeddingChanged: true, Embedding: record.Embedding{}.AppendValues([]float32{1, offset}),
		}
	}
	changes := []Change{newChange(0, "far", 9)}
	for i := 1; i <= rowCount; i++ {
		changes = append(changes, newChange(i, "near", 0))
	}
	require.NoError(t, x.Apply(changes))
	sliceCount := 0
	ctx := editingContext{t.Context(), func() {
		sliceCount++
		if sliceCount == 3 {
			require.NoError(t, x.Apply([]Change{newChange(rowCount, "new", 0)}))
		}
	}}
	found, err := x.Search(ctx, SearchRequest{
		Scope: fullScope, Embedding: []float32{1, 0}, Limit: 10, Exact: true, Grouping: newGrouping(categoryField, 1, 0),
	})
	require.NoError(t, err)
	require.Len(t, found, 3)
	require.Equal(t, getKey(0), found[2].Key)
}
