package workload

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestBrowseClassesHaveTheSharesInTheirNames(t *testing.T) {
	const searchCount, listingCount = 20, 20_000
	dataset, err := NewSyntheticDataset("clustered", 1, 16)
	require.NoError(t, err)
	g := NewGenerator(Config{Seed: 1, Dataset: dataset, PartitionCount: 1, HasLists: true})
	listings := make([]Fields, listingCount)
	for i := range listings {
		listings[i] = g.ComputeFields(Listing{Identity: Identity{Slot: uint32(i)}})
		require.Equal(t, listings[i], DecodeFields(listings[i].ToProto()))
	}
	random := rand.New(rand.NewPCG(1, 1))
	for _, class := range g.listBrowseClasses() {
		matchCount := countMatches(class, random, searchCount, listings)
		percent, err := strconv.ParseFloat(class.Name[strings.LastIndex(class.Name, " ")+1:len(class.Name)-1], 64)
		require.NoError(t, err)
		assert.InEpsilon(t, percent, 100*float64(matchCount)/(searchCount*listingCount), 0.2, class.Name)
	}
}
