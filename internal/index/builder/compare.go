package builder

import (
	"context"
	"math"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/storage/store"
)

const (
	// A part of a slice has room for at least minPartBytes, and a key range that is expected to use expectedPartFill
	// of its limits. That range grows by at most maxPartGrowth from one slice to the next.
	minPartBytes     = 512 << 10
	expectedPartFill = 0.75
	maxPartGrowth    = 16
)

// comparison is the result of comparing one slice of a range.
type comparison struct {
	// last is the last key compared, unless isFinal.
	last    record.Key
	isFinal bool
	// missing lists the keys in the batch that have no row.
	missing []record.Key
	// fill is the largest share of a limit that the comparison used.
	fill float64
}

// compareSlice adds to differences the changes that would make the index equal
// to the base store, for the keys above after. It compares up to limits.changeCount keys.
func (r *run) compareSlice(
	ctx context.Context, keyRange record.Range, after record.Key, limits batchLimits, differences *batch,
) (comparison, error) {
	keyCount := limits.changeCount
	rows, err := r.index.Query(ctx, index.QueryRequest{
		Scope: index.Scope{Ranges: []record.Range{keyRange}},
		After: &record.Position{Key: after}, Limit: keyCount, IsMaintenance: true,
	})
	if err != nil {
		return comparison{}, err
	}
	result := comparison{isFinal: len(rows) < keyCount}
	if !result.isFinal {
		result.last = rows[len(rows)-1].Key
	}
	recordCount, rowCount := 0, len(rows)
	comparer := recordComparer{index: r.index, reportDifference: func(repair index.Change, outcome index.Comparison) error {
		if differences.add(repair); outcome == index.Missing {
			result.missing = append(result.missing, repair.Key)
		}
		return nil
	}}
	visit := func(key record.Key, stored *record.Record, embedding record.Embedding) (_ bool, err error) {
		if !result.isFinal && key.Compare(result.last) > 0 {
			return false, nil
		}
		for ; len(rows) > 0 && rows[0].Key.Compare(key) < 0; rows = rows[1:] {
			differences.add(index.Change{Key: rows[0].Key, Deleted: true})
		}
		if len(rows) > 0 && rows[0].Key == key {
			rows, err = rows[1:], comparer.addRecord(key, stored, embedding)
		} else {
			result.missing = append(result.missing, key)
			differences.addRecord(key, stored, embedding)
		}
		if recordCount++; recordCount == keyCount || !differences.hasRoom(limits, 1, 1) {
			result.last, result.isFinal, rows = key, false, nil
			return false, err
		}
		return true, err
	}
	err = r.builder.config.Store.WithView(func(view *store.View) error {
		return view.ScanParts(keyRange, after, r.index.SelectIndexedPart, visit)
	})
	if err == nil {
		err = comparer.flush()
	}
	for _, row := range rows {
		differences.add(index.Change{Key: row.Key, Deleted: true})
	}
	result.fill = max(float64(max(recordCount, rowCount))/float64(keyCount),
		float64(len(differences.arena))/float64(limits.byteCount))
	return result, err
}

// compareInParallel is compareSlice for the keys of pass above after. It replaces differences.
// Each worker compares one key range, whose width follows from the previous call.
func (r *run) compareInParallel(
	pass *reconciliation, after record.Key, limits batchLimits, differences *batch,
) (comparison, error) {
	pool := r.index.GetWorkerPool()
	partCount := concurrent.CountParts(limits.byteCount, minPartBytes, pool.GetWorkerCount())
	ranges := pass.listPartRanges(after, partCount)
	results := make([]comparison, len(ranges))
	err := differences.readParts(pool, len(ranges), func(i int, part *batch) (err error) {
		results[i], err = r.compareSlice(r.ctx, ranges[i], after, limits.divide(partCount), part)
		return err
	})
	if err != nil {
		return comparison{}, err
	}
	pass.partWidth = results[0].estimatePartWidth(ranges[0])
	// The parts after an incomplete one are compared again.
	last := 0
	for results[last].isFinal && last+1 < len(results) {
		last++
		differences.appendPart(last)
	}
	result := results[last]
	if result.isFinal && ranges[last].Last < pass.keyRange.Last {
		result.last, result.isFinal = ranges[last].GetLastKey(), false
	}
	return result, nil
}

// listPartRanges returns up to maxCount consecutive ranges, from the hash of after on.
func (p *reconciliation) listPartRanges(after record.Key, maxCount int) (ranges []record.Range) {
	rest := record.Range{First: min(max(p.keyRange.First, after.Hash()), p.keyRange.Last), Last: p.keyRange.Last}
	for len(ranges) < maxCount {
		if p.partWidth == 0 || rest.Last-rest.First <= p.partWidth {
			return append(ranges, rest)
		}
		ranges = append(ranges, record.Range{First: rest.First, Last: rest.First + p.partWidth})
		rest.First += p.partWidth + 1
	}
	return ranges
}

// estimatePartWidth takes the range of the comparison. Its result is positive.
func (c *comparison) estimatePartWidth(keyRange record.Range) uint64 {
	if !c.isFinal {
		keyRange.Last = c.last.Hash()
	}
	width := (float64(keyRange.Last-keyRange.First) + 1) * min(maxPartGrowth, expectedPartFill/c.fill)
	return uint64(min(max(1, width), math.MaxInt64))
}
