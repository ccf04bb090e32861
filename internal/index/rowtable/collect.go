package rowtable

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

// CollectionPlan is the cheapest way to enumerate every match.
type CollectionPlan struct {
	// Lead, if not nil, enumerates the rows.
	Lead RestrictionReader
	// Walk, if not nil, enumerates the rows. If SieveWalk is not nil, only the rows that are in both are tested.
	Walk, SieveWalk *fieldindex.Walk
	// ProbesSample enumerates the rows of Scope.Sample.
	ProbesSample bool
	// Cost is in rows of a walk.
	Cost int
}

// IsScan reports whether the plan tests all rows in their order.
func (p CollectionPlan) IsScan() bool { return p.Lead == nil && p.Walk == nil && !p.ProbesSample }

// PlanCollection runs under the lock, after the matcher's Estimate.
func (r *Reader) PlanCollection() CollectionPlan {
	return r.planRestrictedCollection(r.planSampledCollection(r.planColumnCollection()))
}

func (r *Reader) planColumnCollection() CollectionPlan {
	best := CollectionPlan{Cost: r.Matcher.EstimateScanNanoseconds() / WalkRowNanoseconds}
	walk := r.Matcher.NewCandidateWalk(nil)
	if walk == nil {
		return best
	}
	if walk.Length < best.Cost {
		best = CollectionPlan{Walk: walk, Cost: walk.Length}
	}
	// A short walk costs less than clearing the sieve.
	if other := r.Matcher.NewCandidateWalk(walk); other != nil && r.conditionCount > 1 && walk.Length > WalkRowsPerSlice {
		passedCount := walk.Length * min(other.Length, sieveBits) / min(sieveBits, r.rowLimit+1)
		if cost := (walk.Length+other.Length)/sieveCostDivisor + passedCount; cost < best.Cost {
			best = CollectionPlan{Walk: walk, SieveWalk: other, Cost: cost}
		}
	}
	return best
}

// CollectRows passes on every match at least once.
func (r *Reader) CollectRows(plan CollectionPlan, consume RowConsumer) error {
	if plan.Lead != nil {
		return plan.Lead.VisitMatches(r.newSource(plan.Lead), consume)
	}
	if plan.ProbesSample {
		return r.probeSample(consume)
	}
	if plan.SieveWalk != nil {
		r.sieve = sieves.Get().(*rowSieve)
		defer func() {
			sieves.Put(r.sieve)
			r.sieve = nil
		}()
		if err := r.fillSieve(plan.SieveWalk); err != nil {
			return err
		}
	}
	if plan.Walk != nil {
		if complete, err := r.WalkRows(plan.Walk, r.rowLimit, r.maxMatchesPerSlice, consume); complete || err != nil {
			return err
		}
	}
	return r.ScanRows(consume)
}

// rowSieve is a set of row numbers modulo sieveBits.
type rowSieve [sieveBits / 64]uint64

var sieves = sync.Pool{New: func() any { return new(rowSieve) }}

func (r *Reader) fillSieve(walk *fieldindex.Walk) (err error) {
	sieve, sliceRowCount := r.sieve, r.LimitSliceRows(sieveCostDivisor*WalkRowsPerSlice)
	clear(sieve[:])
	for err == nil && !walk.IsDone() {
		err = r.RunSlice(func() {
			for length := 0; length < sliceRowCount && !walk.IsDone(); {
				rows, readCount := walk.AppendLeaf((*r.Rows)[:0], sliceRowCount)
				for _, row := range rows {
					sieve[row%sieveBits/64] |= 1 << (row % 64)
				}
				*r.Rows, length = rows, length+readCount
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
