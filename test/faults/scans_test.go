package faults

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lagbound/lagbound/test/checker"
	"github.com/lagbound/lagbound/test/driver"
)

const (
	// Relisted ids have consecutive prices, and moving ones random higher prices. The workload's are lower.
	relistedCount, firstRelistedPrice = 16, 20_000
	movingCount, firstMovingPrice     = 60, 30_000
	// fillerCount further records give a scan several slices.
	fillerCount = 4000
	// minScanAnswerCount answers to each query of listScanQueries are awaited before the faults, and after them.
	minScanAnswerCount = 10
)

// shortScanPatches let the builder run and compact within nearly every scan, and make most results need several scans.
var shortScanPatches = []patch{
	{"internal/index/rowtable/reader.go", "WalkRowsPerSlice = 4096", "WalkRowsPerSlice = 512"},
	{"internal/index/rowtable/reader.go", "ScanRowsPerSlice = 32768", "ScanRowsPerSlice = fieldindex.ScanBatchSize"},
	// A count without a filter outlasts a delete and a put. Only clients' reads have onLongRead.
	{"internal/index/rowtable/reader.go", "r.sliceCount++", `r.sliceCount++
		if r.onLongRead != nil { time.Sleep(time.Millisecond) }
		if r.skippedRows != nil && r.conditionCount == 0 { time.Sleep(80 * time.Millisecond) }`},
	{"internal/index/count.go", "maxCountWalkLength = 64 << 10", "maxCountWalkLength = 0"},
	// Compactions run in one second of four. In the others, creates reuse the rows of deletes.
	{"internal/index/maintenance.go", "(minGainEighths, 0)", "(time.Now().Unix()%4, 0)"},
	{"internal/coordinator/division.go", "peerpb.MaxCandidateCount)", "peerpb.MaxCandidateCount, 8+c.resultLimit/4)"},
}

func generateRelistedPuts(random driver.Generator) (writes []*checker.Write) {
	for _, i := range random.Perm(relistedCount) {
		writes = append(writes, newPut(fmt.Sprint("relisted-", i), checker.Content{Price: int64(firstRelistedPrice + i)}))
	}
	return writes
}

func generateMovingPuts(random driver.Generator) (writes []*checker.Write) {
	for _, i := range random.Perm(movingCount) {
		writes = append(writes, newPut(fmt.Sprint("moving-", i), checker.Content{
			Seller: "moving", Category: random.GenerateCategory(), Price: firstMovingPrice + random.Int64N(1000),
			Embedding: random.GenerateEmbedding(), Payload: driver.GenerateToken(),
		}))
	}
	return writes
}

// listScanQueries returns a facet with a bucket for each relisted id, and requests that need every moving id.
func listScanQueries() []checker.QueryRequest {
	facet := checker.Facet{Field: "price"}
	for i := range int64(relistedCount + 1) {
		facet.Boundaries = append(facet.Boundaries, firstRelistedPrice+i)
	}
	search := checker.QueryRequest{
		Kind: checker.Search, Filter: checker.Filter{Seller: "moving"}, Embedding: 1, Limit: movingCount + 1,
	}
	exact, grouped := search, search
	exact.IsExact = true
	grouped.GroupField, grouped.GroupLimit = "category", movingCount
	return []checker.QueryRequest{
		{Kind: checker.Count, Facets: []checker.Facet{facet}},
		{Kind: checker.FieldQuery, OrderByPrice: true, IsDescending: true, Limit: movingCount + 1, MaxPages: 1},
		search, exact, grouped,
	}
}

// startScanClients returns a function that waits for minScanAnswerCount further answers to each of their queries.
func (c *testCluster) startScanClients() (waitForAnswers func()) {
	w := c.Workload
	w.StartClient(nil, 20*time.Millisecond, func(ctx context.Context, random driver.Generator, node *testNode) {
		// The relisted ids exchange their rows with filler records, and so move throughout the table.
		firstFiller := checker.Embedding(1 + random.IntN(fillerCount-relistedCount))
		puts := slices.Concat(generateRelistedPuts(random)[:relistedCount/2], generatePuts(firstFiller, relistedCount/2))
		random.Shuffle(len(puts), func(i, j int) { puts[i], puts[j] = puts[j], puts[i] })
		for _, writes := range [][]*checker.Write{generateDeletes(listWriteIDs(puts)...), puts} {
			w.SendBatch(ctx, random, node, driver.Batch{Key: driver.GenerateToken(), Writes: writes})
		}
	})
	w.StartClient(nil, 20*time.Millisecond, func(ctx context.Context, random driver.Generator, node *testNode) {
		puts := generateMovingPuts(random)[:movingCount/4]
		w.SendBatch(ctx, random, node, driver.Batch{Key: driver.GenerateToken(), Writes: puts})
	})
	requests := listScanQueries()
	answerCounts := make([]atomic.Int64, len(requests))
	for i, request := range requests {
		w.StartClient(nil, 10*time.Millisecond, func(_ context.Context, _ driver.Generator, node *testNode) {
			driver.RunWithTimeout(recoveryTimeout, func(ctx context.Context) {
				if query := node.client.Query(ctx, request); query.GetLastPage().Code == "" {
					answerCounts[i].Add(1)
				}
			})
		})
	}
	return func() {
		for i := range requests {
			answerCounts[i].Store(0)
		}
		for count := range int64(minScanAnswerCount) {
			c.WaitUntil("each query has another answer", func(context.Context) error {
				for i, request := range requests {
					if answerCounts[i].Load() <= count {
						return fmt.Errorf("%+v has %d answers", request, count)
					}
				}
				return nil
			})
		}
	}
}

// TestScansThatOverlapTheBuilder has a fourth node, so that results merge the scans of several.
func TestScansThatOverlapTheBuilder(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterConfig{
		seed: 1, nodeCount: 4, lagBound: 2 * time.Second, binary: buildPatched(t, "short-scans", shortScanPatches),
	})
	random := c.NewGenerator(c.random)
	c.Write(c.getNodes(), generatePuts(1, fillerCount)...)
	c.Write(c.getNodes(), append(generateRelistedPuts(random), generateMovingPuts(random)...)...)
	c.StartWorkload()
	waitForAnswers := c.startScanClients()
	waitForAnswers()
	c.injectFaults([]fault{findFault(t, "pause-leader"), findFault(t, "kill-minority")})
	waitForAnswers()
	c.Converge()
}
