package index

import (
	"sync"

	"github.com/lagbound/lagbound/internal/index/fieldindex"
)

const (
	// A sieve fits in the second-level cache.
	sieveBits = 1 << 21
	// Reading a row from an ordered index, and marking or testing it in a sieve, costs this fraction of
	// testing one of its values.
	sieveCostDivisor = 6
)

// collectionPlan is the cheapest way to enumerate every match.
type collectionPlan struct {
	// walk is nil for a scan. If sieveWalk is not nil, only the rows that are in both are tested.
	walk, sieveWalk *fieldindex.Walk
	// cost is in rows of a walk.
	cost int
}

// planCollection runs under the lock, after the matcher's Estimate.
func (r *reader) planCollection() collectionPlan {
	best := collectionPlan{cost: r.matcher.EstimateScanNanoseconds() / walkRowNanoseconds}
	walk := r.matcher.NewCandidateWalk(nil)
	if walk == nil {
		return best
	}
	if walk.Length < best.cost {
		best = collectionPlan{walk: walk, cost: walk.Length}
	}
	// A short walk costs less than clearing the sieve.
	if other := r.matcher.NewCandidateWalk(walk); other != nil && r.conditionCount > 1 && walk.Length > walkRowsPerSlice {
		passedCount := walk.Length * min(other.Length, sieveBits) / min(sieveBits, r.rowLimit+1)
		if cost := (walk.Length+other.Length)/sieveCostDivisor + passedCount; cost < best.cost {
			best = collectionPlan{walk: walk, sieveWalk: other, cost: cost}
		}
	}
	return best
}

// collectRows passes on every match at least once.
func (r *reader) collectRows(plan collectionPlan, consume rowConsumer) error {
	if plan.sieveWalk != nil {
		r.sieve = sieves.Get().(*rowSieve)
		defer func() {
			sieves.Put(r.sieve)
			r.sieve = nil
		}()
		if err := r.fillSieve(plan.sieveWalk); err != nil {
			return err
		}
	}
	if plan.walk != nil {
		if complete, err := r.walkRows(plan.walk, r.rowLimit, r.maxMatchesPerSlice, consume); complete || err != nil {
			return err
		}
	}
	return r.scanRows(consume)
}

// rowSieve is a set of row numbers modulo sieveBits.
type rowSieve [sieveBits / 64]uint64

var sieves = sync.Pool{New: func() any { return new(rowSieve) }}

func (r *reader) fillSieve(walk *fieldindex.Walk) (err error) {
	sieve, sliceRowCount := r.sieve, r.limitSliceRows(sieveCostDivisor*walkRowsPerSlice)
	clear(sieve[:])
	for err == nil && !walk.IsDone() {
		err = r.runSlice(func() {
			for length := 0; length < sliceRowCount && !walk.IsDone(); {
				rows, readCount := walk.AppendLeaf((*r.rows)[:0], sliceRowCount)
				for _, row := range rows {
					sieve[row%sieveBits/64] |= 1 << (row % 64)
				}
				*r.rows, length = rows, length+readCount
			}
		})
	}
	return err
}

// filterRows compacts rows to those that may be in the set. A nil sieve keeps all.
func (s *rowSieve) filterRows(rows []uint32) []uint32 {
	if s == nil {
		return rows
	}
	count := 0
	for _, row := range rows {
		rows[count] = row
		count += int(s[row%sieveBits/64] >> (row % 64) & 1)
	}
	return rows[:count]
}
