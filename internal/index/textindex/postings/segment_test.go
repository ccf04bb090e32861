package postings

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/safefile"
)

func TestNoTermHasTheEndKey(t *testing.T) {
	assert.Greater(t, (&Entry{key: endKey}).GetTermID(), uint32(MaxTermID))
	assert.EqualValues(t, MaxTermID, (&Entry{key: ComputeTermKey(MaxTermID)}).GetTermID())
}

func TestSegmentSurvivesWritingAndReading(t *testing.T) {
	random, pool := rand.New(rand.NewPCG(1, 1)), newTestPool(t, 1<<30, 0)
	for _, documentCount := range []int{1, 2, 512, 513, MaxDocuments} {
		model := generateModel(random, documentCount)
		var file bytes.Buffer
		require.NoError(t, buildSegment(t, pool, model, 0).WriteLists(&file))
		_, err := ReadSegment(pool, bytes.NewReader(file.Bytes()[:file.Len()-1]))
		require.Error(t, err)
		loaded, err := ReadSegment(pool, &file)
		require.NoError(t, err)
		requireContent(t, model, loaded)
		assert.Zero(t, loaded.GetLiveCount())
		loaded.Close()
	}
	_, err := ReadSegment(pool, bytes.NewReader(bytes.Repeat([]byte{0xff}, 100)))
	assert.ErrorIs(t, err, safefile.ErrCorrupt)
}

func TestInvalidListsAreCounted(t *testing.T) {
	segment := buildSegment(t, newTestPool(t, 1<<30, 0), []modelDocument{{1, 2}, {3, 4}}, 0)
	segment.FindEntry(0).maxImpact--
	slices.Reverse(segment.decodeList(segment.FindEntry(1)).documents)
	assert.Equal(t, 2, countInvalidLists(segment))
}

func TestMergeAppliesConcurrentDeletesAndMoves(t *testing.T) {
	random, pool := rand.New(rand.NewPCG(2, 2)), newTestPool(t, 1<<30, 0)
	var sources []*Segment
	var expected []modelDocument
	var origins [][2]int
	for i := range MaxMergeSources {
		model := generateModel(random, 1+random.IntN(1<<(i%13)))
		sources = append(sources, buildSegment(t, pool, model, i<<16))
		for document := range model {
			if random.IntN(4) == 0 || i == 20 {
				sources[i].SetRow(document, NoRow)
			} else {
				expected, origins = append(expected, model[document]), append(origins, [2]int{i, document})
			}
		}
	}
	merger, err := NewMerger(pool, sources, measureShape(expected))
	require.NoError(t, err)
	for !merger.MergeLists(1) {
		origin := origins[random.IntN(len(origins))]
		sources[origin[0]].SetRow(origin[1], []uint32{NoRow, 7}[random.IntN(2)])
	}
	merged := merger.Finish()
	defer merged.Close()
	merger.CopyRows(merged)
	requireContent(t, expected, merged)
	var liveRows []uint32
	for document, origin := range origins {
		row := sources[origin[0]].GetRows()[origin[1]]
		require.Equal(t, row, merged.GetRows()[document])
		if row != NoRow {
			liveRows = append(liveRows, row)
		}
	}
	assert.Less(t, len(liveRows), len(origins))
	assert.Len(t, liveRows, merged.GetLiveCount())
	assert.Equal(t, liveRows, merged.AppendLiveRows(nil, merged.GetLiveBitmap()))
}

func TestOnlyAMergeUsesTheSpareBytes(t *testing.T) {
	pool, model := newTestPool(t, 8<<20, 1<<20), generateModel(rand.New(rand.NewPCG(3, 3)), 50000)
	source := buildSegment(t, pool, model, 0)
	otherBytes := pool.budget.Limit() - pool.budget.Used()
	require.NoError(t, pool.budget.TryReserve(otherBytes))
	defer pool.budget.Release(otherBytes)

	_, err := NewBuilder(pool, Shape{1, 1, 1})
	require.ErrorIs(t, err, memory.ErrExhausted)
	merger, err := NewMerger(pool, []*Segment{source}, measureShape(model))
	require.NoError(t, err)
	_, err = NewMerger(pool, []*Segment{source}, measureShape(model))
	require.ErrorIs(t, err, memory.ErrExhausted)
	merger.Abort()
	assert.Equal(t, 1<<20+source.region.chargedBytes, pool.budget.Used()-otherBytes)
}
