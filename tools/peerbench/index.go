package main

import (
	"cmp"
	"context"
	"encoding/binary"
	"runtime"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/process"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/cli/workload"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/component"
)

// The fields of record.DefaultFieldTypes, in the order of their names.
const (
	categoryField record.FieldID = iota
	expiresField
	priceField
	sellerField
)

// candidateCount is what a coordinator asks of a single node for resultCount results.
const candidateCount = 14

// indexLibrary is Lagbound's index in this process. Like the other libraries, it rescores candidates from memory.
type indexLibrary struct {
	index      *index.Index
	embeddings [][]float32
}

func computeEmbeddings(generator *workload.Generator, rowCount int) [][]float32 {
	embeddings := make([][]float32, rowCount)
	concurrent.RunParts(rowCount, runtime.GOMAXPROCS(0), func(_, start, end int) {
		for row := start; row < end; row++ {
			embeddings[row] = generator.ComputeEmbedding(getListing(row))
		}
	})
	return embeddings
}

// encodeKey returns a key whose halves are both random, as the index expects, and from which decodeKey gets row.
func encodeKey(row int) record.Key {
	key := record.NewKey(getListing(row).FormatID())
	binary.BigEndian.PutUint64(key[8:], key.Hash()^uint64(row))
	return key
}

func decodeKey(key record.Key) (row int) { return int(key.Hash() ^ binary.BigEndian.Uint64(key[8:])) }

// buildIndex reserves half of the index's memory, so that it has the 4-bit codes of a full node.
func buildIndex(generator *workload.Generator, embeddings [][]float32) (*indexLibrary, error) {
	dimensions := generator.GetDimensions()
	schema, err := record.NewSchema(dimensions, vector.Cosine, record.DefaultFieldTypes)
	if err != nil {
		return nil, err
	}
	freeBytes := int64(len(embeddings)*(2*dimensions+600) + 64<<20)
	budget := memory.NewBudget("index", 2*freeBytes)
	if err := budget.TryReserve(freeBytes); err != nil {
		return nil, err
	}
	x, err := index.New(index.Config{
		Schema: schema, Budget: budget, ScanBudget: memory.NewBudget("scan memory", 1<<30),
		Workers: min(8, runtime.GOMAXPROCS(0)),
	})
	const batchSize = 4000
	for first := 0; first < len(embeddings) && err == nil; first += batchSize {
		changes := make([]index.Change, min(batchSize, len(embeddings)-first))
		for i := range changes {
			change, fields := &changes[i], generator.ComputeFields(getListing(first+i))
			change.Key, change.Version, change.EmbeddingChanged = encodeKey(first+i), 1, true
			change.Embedding = change.Embedding.AppendValues(embeddings[first+i])
			change.Fields = change.Fields.Append(categoryField, record.NewKeyword(fields.Category)).
				Append(expiresField, record.NewInt64(fields.ExpiresAt)).
				Append(priceField, record.NewInt64(fields.Price)).Append(sellerField, record.NewKeyword(fields.Seller))
		}
		err = x.Apply(changes)
	}
	for hasWorked := true; hasWorked && err == nil; {
		hasWorked, err = x.RunTask(component.FillCache)
	}
	return &indexLibrary{x, embeddings}, err
}

func convertFilter(filter workload.Filter) index.Scope {
	scope := index.Scope{Ranges: []record.Range{record.FullRange}}
	addKeywords := func(field record.FieldID, keywords ...string) {
		condition := record.Condition{Field: field, HasIn: true}
		for _, keyword := range keywords {
			condition.In = append(condition.In, record.NewKeyword(keyword))
		}
		scope.Filter = append(scope.Filter, condition)
	}
	if len(filter.Categories) > 0 {
		addKeywords(categoryField, filter.Categories...)
	}
	if filter.Price != (workload.Range{}) {
		scope.Filter = append(scope.Filter, record.Condition{
			Field: priceField, Lower: record.Bound{Value: record.NewInt64(filter.Price.Min), Inclusive: true},
			Upper: record.Bound{Value: record.NewInt64(filter.Price.End)},
		})
	}
	if filter.Seller != "" {
		addKeywords(sellerField, filter.Seller)
	}
	return scope
}

func (*indexLibrary) listMethods() [][]setting { return lagboundMethods }

func (l *indexLibrary) rescoreCandidates(query []float32, candidates []index.Candidate) []index.Candidate {
	for i := range candidates {
		candidates[i].Distance = vector.ComputeDistance(vector.Cosine, query, l.embeddings[decodeKey(candidates[i].Key)])
	}
	slices.SortFunc(candidates, func(a, b index.Candidate) int { return cmp.Compare(a.Distance, b.Distance) })
	return candidates[:min(resultCount, len(candidates))]
}

// runSearches takes the CPU time of the process, because a search may use several goroutines.
// While the contenders are tuned, that includes the checks of other contenders' answers.
func (l *indexLibrary) runSearches(
	ctx context.Context, set *searchSet, class int, s setting,
) ([][]string, time.Duration, error) {
	// A collection of the checker's garbage would count as the index's time.
	runtime.GC()
	start := process.GetCPUTime()
	results := make([][]string, set.queryCount)
	for i, search := range set.getSearches(class) {
		candidates, err := l.index.Search(ctx, index.SearchRequest{
			Scope: convertFilter(search.Filter), Embedding: search.Embedding, Limit: candidateCount, Ef: s.effort,
		})
		if err != nil {
			return nil, 0, err
		}
		for _, candidate := range l.rescoreCandidates(search.Embedding, candidates) {
			results[i] = append(results[i], getListing(decodeKey(candidate.Key)).FormatID())
		}
	}
	return results, (process.GetCPUTime() - start) / time.Duration(set.queryCount), nil
}
