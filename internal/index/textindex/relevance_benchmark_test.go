package textindex

import (
	"encoding/csv"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/index/textindex/analyzer"
	"github.com/lagbound/lagbound/internal/index/textindex/bm25"
	"github.com/lagbound/lagbound/internal/index/textindex/expansion"
	"github.com/lagbound/lagbound/internal/index/textindex/termstats"
)

// readJudgments maps a query's ID and a document's ID to a grade.
func readJudgments(b *testing.B) map[string]map[string]int {
	reader := csv.NewReader(openDataFile(b, "qrels.tsv.gz"))
	reader.Comma = '\t'
	rows, err := reader.ReadAll()
	require.NoError(b, err)
	judgments := map[string]map[string]int{}
	for _, row := range rows[1:] {
		if judgments[row[0]] == nil {
			judgments[row[0]] = map[string]int{}
		}
		judgments[row[0]][row[1]], err = strconv.Atoi(row[2])
		require.NoError(b, err)
	}
	return judgments
}

func computeMeanLengths(b *testing.B, records []dataRecord) (meanLengths [2]float64) {
	plain, err := analyzer.New("none@2")
	require.NoError(b, err)
	tokenizer := plain.NewTokenizer()
	for _, record := range records {
		for field, text := range []string{record.Title, record.Text} {
			tokenizer.VisitTokens([]byte(text), func(token analyzer.Token) {
				if token.Kind == analyzer.Primary {
					meanLengths[field] += 1 / float64(len(records))
				}
			})
		}
	}
	return meanLengths
}

func computeDCG(grades []int) (sum float64) {
	for rank, grade := range grades[:min(10, len(grades))] {
		sum += float64(grade) / math.Log2(float64(rank+2))
	}
	return sum
}

// indexRecords returns the statistics of their terms and words.
func (f *fixture) indexRecords(records []dataRecord) *termstats.Statistics {
	changes := make([]change, len(records))
	for id, record := range records {
		changes[id] = change{id: uint32(id), document: Document{[]byte(record.Title), []byte(record.Text)}}
	}
	require.NoError(f.t, f.applyChanges(changes))
	f.finishMerges()
	statistics, _, err := f.index.BuildStatistics(f.table.newSource(), memory.NewBudget("scratch", 1<<30), 1<<30)
	require.NoError(f.t, err)
	return statistics
}

func (f *fixture) parseQuery(text string) *expansion.ParsedQuery {
	parsed, err := expansion.NewParser(f.index.config.Analyzer, nil).ParseQuery(text)
	require.NoError(f.t, err)
	return parsed
}

func (f *fixture) findBestTen(text string, statistics *termstats.Statistics, options expansion.Options) []hit {
	for attempt := range f.parseQuery(text).IterateAttempts(statistics, options) {
		if hits := f.readAnswer(request{query: attempt.Query, limit: 10}).hits; len(hits) > 0 {
			return hits
		}
	}
	return nil
}

// BenchmarkRelevance reports nDCG@10 with linear gain, English stems and a title weight of 3:
//
//	go test ./internal/index/textindex -run - -bench Relevance -benchtime 1x -text.data DIRECTORY
func BenchmarkRelevance(b *testing.B) {
	records, queries, judgments := readDataRecords(b, "corpus.jsonl.gz"), readDataRecords(b, "queries.jsonl"), readJudgments(b)
	// A cluster breaks ties by a hash of the id, and not by the order of the file.
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(records), func(i, j int) { records[i], records[j] = records[j], records[i] })
	actualLengths, defaultLengths := computeMeanLengths(b, records), [2]float64{bm25.DefaultMeanLength, bm25.DefaultMeanLength}
	for _, variant := range []struct {
		name        string
		meanLengths [2]float64
		options     expansion.Options
	}{
		{"any", actualLengths, expansion.Options{Match: expansion.MatchAny}},
		{"any,typos", actualLengths, expansion.Options{Match: expansion.MatchAny, CorrectsTypos: true}},
		{"any,typos,default_lengths", defaultLengths, expansion.Options{Match: expansion.MatchAny, CorrectsTypos: true}},
		{"auto,typos", actualLengths, expansion.Options{Match: expansion.MatchAuto, CorrectsTypos: true}},
	} {
		b.Run(variant.name, func(b *testing.B) {
			f := newFixture(b, len(records), 1<<30, variant.meanLengths)
			statistics, sum := f.indexRecords(records), 0.0
			for _, query := range queries {
				var grades []int
				for _, found := range f.findBestTen(query.Text, statistics, variant.options) {
					grades = append(grades, judgments[query.ID][records[found.id].ID])
				}
				idealGrades := slices.SortedFunc(maps.Values(judgments[query.ID]), func(a, b int) int { return b - a })
				sum += computeDCG(grades) / max(1e-9, computeDCG(idealGrades))
			}
			b.ReportMetric(sum/float64(len(queries)), "nDCG@10")
		})
	}
}
