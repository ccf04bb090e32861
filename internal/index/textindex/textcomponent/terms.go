package textcomponent

import (
	"context"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/index/rowtable"
	"github.com/lagbound/lagbound/internal/index/textindex/termstats"
)

// minStatisticsBytes holds the unstemmed words of a sample, and leaves room for terms that are added meanwhile.
const minStatisticsBytes = 8 << 20

// ListCompletions is that of textindex.Index. It considers every row, whether or not it is in scope.
func (c *Component) ListCompletions(ctx context.Context, scope rowtable.Scope, prefix string, limit int,
) (terms []string, err error) {
	err = c.readRows(ctx, scope, rowtable.ReaderBytes+c.index.EstimateCompletionBytes(limit), func(rows *rowtable.Reader) error {
		terms, err = c.index.ListCompletions(rows.RunSlice, prefix, limit)
		return err
	})
	return terms, err
}

func (c *Component) readRows(
	ctx context.Context, scope rowtable.Scope, scratchBytes int, read func(*rowtable.Reader) error,
) error {
	rows, err := c.environment.Rows.OpenReader(ctx, &scope, scratchBytes)
	if err != nil {
		return err
	}
	defer rows.Close()
	if err := rows.Begin(scope, func() error { return nil }); err != nil {
		return err
	}
	return read(rows)
}

// GetChangeCount returns a number that rises with each text that is added or removed, and the number of texts.
// It starts at a random value, so that no count of another component or process is taken for the same.
func (c *Component) GetChangeCount() (changeCount uint64, documentCount int) {
	stats := c.index.GetStats()
	return c.initialChangeCount + stats.ChangeCount, stats.DocumentCount
}

// BuildStatistics is textindex.Index.BuildStatistics for the rows of scope, which has no filter. The result has at
// most maxBytes. If the index has stems and no word terms, the unstemmed words come from records.
func (c *Component) BuildStatistics(ctx context.Context, scope rowtable.Scope, records RecordSource, maxBytes int,
) (statistics *termstats.Statistics, isExact bool, err error) {
	table := c.environment.Rows
	scratchBytes := min(c.index.EstimateStatisticsBytes()+minStatisticsBytes, int64(table.GetScanLimit()/4))
	scratch, err := table.ReserveScratch(ctx, &scope, int(scratchBytes))
	if err != nil {
		return nil, false, err
	}
	defer table.ReleaseScratch(scratch)
	budget := memory.NewBudget("scan memory for term statistics", max(scratchBytes, termstats.MinScratchBytes))
	err = c.readRows(ctx, scope, 0, func(rows *rowtable.Reader) (err error) {
		statistics, isExact, err = c.index.BuildStatistics(rows.NewSource(), budget, maxBytes)
		return err
	})
	if err == nil && c.kind.Analyzer.HasStemmer() && !c.kind.Analyzer.HasWordTerms() {
		statistics, err = c.addWords(ctx, scope, statistics, records, budget)
	}
	if err == nil {
		statistics, err = statistics.Truncate(maxBytes)
	}
	return statistics, isExact, err
}
