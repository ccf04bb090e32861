package rowtable

import (
	"slices"

	"github.com/lagbound/lagbound/internal/base/boost"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
)

const (
	boostBatchSize = 128
	// boostNanoseconds is the cost of one boost for one row, apart from its filter.
	boostNanoseconds = 4
)

// Booster evaluates Scope.Boosts on the columns. Its methods run within a slice of its Reader.
type Booster struct {
	Boosts boost.List
	// Each boost has either a matcher or a column.
	matchers [boost.MaxCount]*fieldindex.Matcher
	columns  [boost.MaxCount]fieldindex.IntegerReader

	matches      [boostBatchSize]uint32
	values       [boostBatchSize]int64
	valueFactors [boostBatchSize]float64
	isPresent    [boostBatchSize]bool
}

// openBooster runs in Begin.
func (r *Reader) openBooster(boosts boost.List) (err error) {
	if len(boosts) == 0 {
		return nil
	}
	b := &Booster{Boosts: boosts}
	for i := range boosts {
		if boosts[i].Kind == boost.Filter {
			b.matchers[i], err = r.table.Columns.NewMatcher([]record.Range{record.FullRange}, boosts[i].Filter)
		} else {
			b.columns[i], err = r.Matcher.NewIntegerReader(boosts[i].Field)
		}
		if err != nil {
			return err
		}
		if r.AddRowCost(boostNanoseconds); b.matchers[i] != nil {
			r.AddRowCost(b.matchers[i].EstimateRowNanoseconds())
		}
	}
	r.Booster = b
	return nil
}

// refreshMatchers does nothing if b is nil.
func (b *Booster) refreshMatchers() error {
	for i := 0; b != nil && i < len(b.Boosts); i++ {
		if b.matchers[i] != nil {
			if err := b.matchers[i].Refresh(); err != nil {
				return err
			}
		}
	}
	return nil
}

// ComputeFactors sets the factor of each of rows, which are live.
func (b *Booster) ComputeFactors(rows []uint32, factors []float64) {
	for i := range rows {
		factors[i] = 1
	}
	for i := range b.Boosts {
		b.ApplyBoost(i, rows, factors)
	}
}

// ApplyBoost multiplies the factor of each of rows by that of Boosts[index].
func (b *Booster) ApplyBoost(index int, rows []uint32, factors []float64) {
	for start := 0; start < len(rows); start += boostBatchSize {
		end := min(len(rows), start+boostBatchSize)
		if b.matchers[index] != nil {
			b.applyFilter(index, rows[start:end], factors[start:end])
		} else {
			b.applyValues(index, rows[start:end], factors[start:end])
		}
	}
}

// ReadValues reads the column of Boosts[index], or sets isPresent for the matches of its filter.
func (b *Booster) ReadValues(index int, rows []uint32, values []int64, isPresent []bool) {
	if b.matchers[index] == nil {
		b.columns[index].GatherValues(rows, values, isPresent)
		return
	}
	matches := b.matchers[index].Filter(slices.Clone(rows))
	for i, row := range rows {
		if isPresent[i] = len(matches) > 0 && matches[0] == row; isPresent[i] {
			matches = matches[1:]
		}
	}
}

func (b *Booster) applyFilter(index int, rows []uint32, factors []float64) {
	factor, i := b.Boosts[index].ComputeMatchFactor(), 0
	for _, match := range b.matchers[index].Filter(append(b.matches[:0], rows...)) {
		for rows[i] != match {
			i++
		}
		factors[i] *= factor
		i++
	}
}

func (b *Booster) applyValues(index int, rows []uint32, factors []float64) {
	b.columns[index].GatherValues(rows, b.values[:], b.isPresent[:])
	b.Boosts[index].ComputeValueFactors(b.values[:len(rows)], b.valueFactors[:])
	for i := range rows {
		if b.isPresent[i] {
			factors[i] *= b.valueFactors[i]
		}
	}
}
