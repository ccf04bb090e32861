package textindex

import (
	"bytes"
	"flag"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/index/rowtable"
	"github.com/lagbound/lagbound/internal/index/textindex/expansion"
	"github.com/lagbound/lagbound/internal/index/textindex/textquery"
)

var readPattern = flag.String("text.reads", "", "regular expression that selects the reads to measure")

// resolveQueries keeps the queries of up to 4 terms, and adds the last word of each that has two words.
func (l *lifecycle) resolveQueries(records []dataRecord) (queries []textquery.Query) {
	start := getThreadTime()
	statistics, _, err := l.index.BuildStatistics(l.table.newSource(), memory.NewBudget("scratch", 1<<30), 1<<30)
	require.NoError(l.t, err)
	fmt.Printf("statistics: %v, %d bytes\n", getThreadTime()-start, len(statistics.GetEncoding()))
	for _, record := range records {
		texts := []string{record.Text}
		if words := strings.Fields(record.Text); len(words) == 2 {
			texts = append(texts, words[1])
		}
		for _, text := range texts {
			for attempt := range l.parseQuery(text).IterateAttempts(statistics, expansion.Options{}) {
				queries = append(queries, attempt.Query)
			}
		}
	}
	return slices.DeleteFunc(queries, func(query textquery.Query) bool { return len(query.Clauses) > 4 })
}

// measureBandwidth returns the bytes per microsecond that one thread reads from memory.
func (l *lifecycle) measureBandwidth() float64 {
	array, err := memory.NewScratchArray[byte](1 << 30)
	require.NoError(l.t, err)
	defer array.Close()
	clear(array.Items)
	start := getThreadTime()
	require.Negative(l.t, bytes.IndexByte(array.Items, 1))
	return float64(len(array.Items)) / float64((getThreadTime() - start).Microseconds())
}

// sumListBytes returns the size of the query's lists in the segments whose bound reaches its 20th score.
func (l *lifecycle) sumListBytes(reader *Reader) (size int) {
	collector := &testCollector{table: l.table, limit: 20}
	require.NoError(l.t, reader.Search(l.table.newSource(), nil, collector))
	for _, current := range reader.planSegments(l.index.segments...) {
		for _, entry := range current.entries {
			if entry != nil && current.bound >= collector.GetMinScore() {
				size += current.GetListBytes(entry)
			}
		}
	}
	return size
}

// timeQueries returns the ascending CPU times of queries in microseconds. Each is the median of three passes.
func (l *lifecycle) timeQueries(queries []textquery.Query, requiresAll bool, read func(*Reader) error) (times []float64) {
	passTimes := make([][]float64, len(queries))
	for range 3 {
		for i, query := range queries {
			query.RequiresAll = requiresAll
			start := getThreadTime()
			reader, err := l.index.OpenReader(query)
			require.NoError(l.t, err)
			require.NoError(l.t, read(reader))
			reader.Close()
			passTimes[i] = append(passTimes[i], 1e6*(getThreadTime()-start).Seconds())
		}
	}
	for _, passes := range passTimes {
		times = append(times, slices.Sorted(slices.Values(passes))[1])
	}
	return slices.Sorted(slices.Values(times))
}

// newRecencyBooster has factors from 0.5 to 1, and a half-life of a quarter of the mean lifetime.
func (l *lifecycle) newRecencyBooster() Booster {
	return newValueBooster(l.table, l.clock, func(value int64) float64 {
		return 0.5 + 0.5*math.Exp2(4*float64(value-l.clock)/float64(*listingCount))
	})
}

// getSignals promotes 2% of the listings, and gives them ages that are unrelated to the order of the writes.
func (l *lifecycle) getSignals(row uint32) (isPromoted bool, age int64) {
	hash := uint64(l.table.ids[row]) * 0x9e3779b97f4a7c15
	hash = (hash ^ hash>>32) * 0xd6e8feb86659fd93
	return hash>>32%50 == 0, int64(hash >> 12 % maxTestAge)
}

func (l *lifecycle) measureQueries(records []dataRecord) {
	queries, plain := l.resolveQueries(records), l.table.newSource()
	filtered := rowtable.Source{RunSlice: l.table.runSlice, Filter: filterFunc(func(rows []uint32) []uint32 {
		count := 0
		for _, row := range rows {
			if rows[count] = row; l.table.values[row]%5 == 0 {
				count++
			}
		}
		return rows[:count]
	})}
	newSearch := func(scope rowtable.Source, booster Booster) func(*Reader) error {
		return func(r *Reader) error { return r.Search(scope, booster, &testCollector{table: l.table, limit: 20}) }
	}
	for _, requiresAll := range []bool{true, false} {
		totalBytes, bandwidth := 0, l.measureBandwidth()
		l.timeQueries(queries, requiresAll, func(r *Reader) error { totalBytes += l.sumListBytes(r); return nil })
		meanBytes := float64(totalBytes) / float64(3*len(queries))
		fmt.Printf("%d queries, all terms=%v: lists of a top 20 take %.0f kB, or %.1f us at %.1f GB/s\n",
			len(queries), requiresAll, meanBytes/1e3, meanBytes/bandwidth, bandwidth/1e3)
		printTimes := func(name string, read func(*Reader) error) {
			if !regexp.MustCompile(*readPattern).MatchString(name) {
				return
			}
			times, sum := l.timeQueries(queries, requiresAll, read), 0.0
			for _, microseconds := range times {
				sum += microseconds
			}
			fmt.Printf("  %-18s us: mean=%.0f p99=%.0f\n", name, sum/float64(len(times)), times[len(times)*99/100])
		}
		printTimes("top 20", newSearch(plain, nil))
		printTimes("top 20, 20% filter", newSearch(filtered, nil))
		printTimes("top 20, recency", newSearch(plain, l.newRecencyBooster()))
		printTimes("top 20, two boosts", newSearch(plain, pageBooster(l.getSignals)))
		printTimes("count", func(r *Reader) error { _, err := r.CountMatches(plain); return err })
	}
}
