package index

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/process"
	"github.com/lagbound/lagbound/internal/cli/workload"
	"github.com/lagbound/lagbound/internal/index/vectorindex"
	"github.com/lagbound/lagbound/internal/index/vectorindex/planner"
)

var mixSearchCount = flag.Int("mix-searches", 2000, "number of timed searches in BenchmarkMix")

// BenchmarkMix times each search of the mix once, with the limit of one of 20 nodes, at several efforts. It measures
// the recall of -class-searches others. It takes the flags of BenchmarkClasses.
func BenchmarkMix(b *testing.B) {
	f := newWorkloadFixture(b)
	mix, shape := workload.SearchClass{Name: "mix", Draw: f.drawMixedSearch}, searchShapes[2]
	for _, isShifted := range []bool{false, true} {
		checked := f.drawCheckedSearches(b, mix, isShifted)
		for _, efforts := range []planner.Efforts{{Graph: 1, Cells: 1}, {Graph: 1, Cells: 0.5}, {Graph: 0.7, Cells: 0.5}} {
			b.Run(fmt.Sprintf("shifted=%v/graph=%v/cells=%v", isShifted, efforts.Graph, efforts.Cells), func(b *testing.B) {
				var work vectorindex.Work
				requests, random := make([]SearchRequest, *mixSearchCount), rand.New(rand.NewPCG(*classSeed, 4))
				for i := range requests {
					drawn := mix.Draw(random)
					if isShifted {
						f.generator.ShiftQuery(random, drawn.Embedding)
					}
					requests[i] = SearchRequest{Scope: convertFilter(drawn.Filter), Embedding: drawn.Embedding, Limit: shape.limit}
					requests[i].Efforts, requests[i].Work = efforts, &work
				}
				start := process.GetCPUTime()
				for _, request := range requests {
					_, err := f.index.Search(b.Context(), request)
					require.NoError(b, err)
				}
				b.ReportMetric((process.GetCPUTime()-start).Seconds()*1000/float64(len(requests)), "cpu-ms")
				b.ReportMetric(float64(work.CodeCount/len(requests)), "codes")
				b.ReportMetric(float64(work.BitCodeCount/len(requests)), "bit-codes")
				for i := range checked {
					checked[i].Efforts = efforts
				}
				b.ReportMetric(f.measureRecall(b, checked, shape), "recall")
			})
		}
	}
}
