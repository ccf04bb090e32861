package slotcodes

import (
	"math/rand/v2"
	"slices"

	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/base/vector/shortcode"
)

const (
	// minShortDimensions is the length from which 4-bit codes save over 100 bytes a slot.
	minShortDimensions = 256
	// A table is compressed if the bounds make a search for resultCount records read at most maxReadCount on average.
	resultCount, maxReadCount = 10, 40
	// Anchors and queries have int8 components, so 4-bit codes may not resolve a group that needs extended codes.
	// A search then reads all of the group, which grows with the table.
	maxExtendedPercent = 10
)

// Compress converts the codes of slots, which are in ascending order, to 4 bits, and discards all others. slotCount
// slots stay accessible. It keeps the int8 codes, and reports false, if searches for queries would have to read too
// many records. It needs memory for both formats, and must not overlap any other use of the table.
func (t *Table) Compress(slots []uint32, slotCount int, queries [][]float32) (isCompressed bool, err error) {
	if t.short != nil || t.dimensions < minShortDimensions || len(slots) <= maxReadCount || len(queries) == 0 {
		return t.short != nil, nil
	}
	if 100*t.int8Codes.CountExtendedCodes(slots) > maxExtendedPercent*len(slots) {
		return false, nil
	}
	short, err := t.newShortTable()
	if err != nil {
		return false, err
	}
	if err = t.convertSlots(short, slots, slotCount); err == nil {
		isCompressed, err = t.areBoundsSelective(short, slots, queries)
	}
	if !isCompressed {
		short.close()
		return false, err
	}
	t.short = short
	t.int8Codes.Shrink(0)
	return true, nil
}

func (t *Table) convertSlots(short *shortTable, slots []uint32, slotCount int) error {
	anchorCount := shortcode.ChooseAnchorCount(len(slots))
	sample, values := make([]shortcode.Point, shortcode.SamplesPerAnchor*anchorCount), make([]float32, t.dimensions)
	random := rand.New(rand.NewPCG(1, 2))
	for i := range sample {
		multiplier := t.int8Codes.DecodeCode(new(t.int8Codes.GetCode(slots[random.IntN(len(slots))])), values)
		short.SetRoundedPoint(&sample[i], values, multiplier)
	}
	if err := short.TrainAnchors(sample, anchorCount); err != nil {
		return err
	}
	if err := short.growSlots(slotCount); err != nil {
		return err
	}
	var code Code
	for _, slot := range slots {
		t.convertCode(short, &code, new(t.int8Codes.GetCode(slot)))
		short.storeCode(slot, &code)
	}
	return nil
}

func (t *Table) setRoundedPoint(short *shortTable, buffers *scratch, source *vector.Code) {
	short.SetRoundedPoint(&buffers.point, buffers.values, t.int8Codes.DecodeCode(source, buffers.values))
}

// convertCode keeps the hash of source, so that an index of the hashes stays valid.
func (t *Table) convertCode(short *shortTable, code *Code, source *vector.Code) {
	buffers := t.getScratch(code)
	t.setRoundedPoint(short, buffers, source)
	short.Encode(&code.short, &buffers.point, short.FindAnchor(&buffers.point))
	code.shortHash = t.int8Codes.ComputeHash(source)
}

// areBoundsSelective counts the slots whose bounds do not exclude them from the results of the int8 codes.
func (t *Table) areBoundsSelective(short *shortTable, slots []uint32, queries [][]float32) (bool, error) {
	var (
		int8Query vector.Query
		query     shortcode.Query
	)
	distances, bounds, readCount := make([]float32, len(slots)), make([]float64, len(slots)), 0
	for _, embedding := range queries {
		if err := t.int8Codes.EncodeQuery(&int8Query, embedding); err != nil {
			return false, err
		}
		if err := short.EncodeQuery(&query, embedding); err != nil {
			return false, err
		}
		t.int8Codes.ComputeDistances(&int8Query, slots, distances)
		slices.Sort(distances)
		short.EstimateDistances(&query, slots, shortcode.BoundErrors, bounds)
		for _, bound := range bounds {
			if vector.RoundDistance(bound) <= distances[resultCount-1] {
				readCount++
			}
		}
	}
	return readCount <= maxReadCount*len(queries), nil
}
