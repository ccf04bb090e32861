package rowtable

import "github.com/lagbound/lagbound/internal/index/fieldindex"

// Restriction is a condition of a Scope that a component evaluates, such as a text filter.
type Restriction interface {
	// EstimateScratchBytes returns the memory of one RestrictionReader. It needs no lock.
	EstimateScratchBytes() int
	// OpenReader runs under the lock.
	OpenReader() (RestrictionReader, error)
}

// RestrictionReader evaluates a Restriction for one Reader. Unlike the columns, it can enumerate its matches only
// in an order of its own.
type RestrictionReader interface {
	fieldindex.Restriction
	// EstimateCost returns the nanoseconds that VisitMatches takes before it has any row, and the most that
	// FilterRows adds for one row. It runs under the lock.
	EstimateCost() (setupNanoseconds, rowNanoseconds int)
	// VisitMatches passes on each row that matches throughout the call, and passes source.Filter, at least once.
	VisitMatches(source Source, consume RowConsumer) error
	// CountMatches counts each such row once.
	CountMatches(source Source) (int, error)
	// VisitSample passes on one of 2^sample such rows, each once. It has its own choice of rows.
	VisitSample(source Source, sample fieldindex.Sample, consume RowConsumer) error
	Close()
}

// Source says how a component's read takes the lock, and which rows it may return.
type Source struct {
	// RunSlice calls step under the shared lock, or returns an error that ends the read.
	RunSlice func(step func()) error
	// Filter may be nil.
	Filter RowFilter
	// MaxRowsPerSlice bounds the rows that one slice filters, boosts or passes on, and MaxMatchesPerSlice those that a
	// RowConsumer receives in it. Neither applies if it is 0.
	MaxRowsPerSlice, MaxMatchesPerSlice int
}

// RowFilter is a compiled filter, such as a fieldindex.Matcher. Its methods are called under the lock.
type RowFilter interface {
	// Filter compacts rows to those that pass, in their order.
	Filter(rows []uint32) []uint32
	MatchesAll() bool
}

// IsFiltered reports whether Filter may reject a row. It runs under the lock.
func (s Source) IsFiltered() bool { return s.Filter != nil && !s.Filter.MatchesAll() }

// openRestrictions runs under the lock.
func (r *Reader) openRestrictions(restrictions []Restriction) error {
	for _, restriction := range restrictions {
		opened, err := restriction.OpenReader()
		if err != nil {
			return err
		}
		r.restrictions = append(r.restrictions, opened)
		r.Matcher.AddRestriction(opened)
		_, rowNanoseconds := opened.EstimateCost()
		r.AddRowCost(rowNanoseconds)
	}
	return nil
}

func (r *Reader) closeRestrictions() {
	for _, opened := range r.restrictions {
		opened.Close()
	}
	r.restrictions = nil
}

// planRestrictedCollection returns the cheapest of best and the enumerations of the restrictions. Every other plan
// has their setup cost too, once it has tested a few rows of each part of the component.
func (r *Reader) planRestrictedCollection(best CollectionPlan) CollectionPlan {
	const rowsPerSetup = 1024
	setupCost := 0
	for _, opened := range r.restrictions {
		setupNanoseconds, _ := opened.EstimateCost()
		setupCost += setupNanoseconds / WalkRowNanoseconds
	}
	best.Cost += setupCost * min(best.Cost, rowsPerSetup) / rowsPerSetup
	for _, opened := range r.restrictions {
		if cost := setupCost + opened.EstimateMatches()>>r.getLeadSample(); cost < best.Cost {
			best = CollectionPlan{Lead: opened, Cost: cost}
		}
	}
	return best
}

// getLeadSample returns the sample that a lead draws by itself. It is 0 for a dense one or a costly filter, with
// which the sample of one part of the component, up to maxPartRows, is too much for a step of VisitSample.
func (r *Reader) getLeadSample() fieldindex.Sample {
	const minLeadSample, maxPartRows = 3, 1 << 16
	if rowCount := maxPartRows >> r.sample; r.sample < minLeadSample || r.LimitStepRows(rowCount) < rowCount {
		return 0
	}
	return r.sample
}

// sampleLead passes on the matches among the sample that lead draws.
func (r *Reader) sampleLead(lead RestrictionReader, consume RowConsumer) error {
	source := r.newSource(lead)
	source.Filter = r.Matcher.OmitRestriction(lead).OmitSample()
	return lead.VisitSample(source, r.sample, consume)
}

// newSource returns the argument with which lead enumerates the reader's matches.
func (r *Reader) newSource(lead RestrictionReader) Source {
	r.profile.AddPlan("text postings")
	source := r.NewSource()
	source.Filter = r.Matcher.OmitRestriction(lead)
	return source
}

// NewSource returns the argument with which a component reads the rows of the scope, in slices that fit their cost.
func (r *Reader) NewSource() Source {
	return Source{
		RunSlice: r.RunSlice, Filter: r.Matcher,
		MaxRowsPerSlice: r.LimitSliceRows(ScanRowsPerSlice), MaxMatchesPerSlice: r.maxMatchesPerSlice,
	}
}
