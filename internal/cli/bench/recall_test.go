package bench

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

func BenchmarkGroundTruth(b *testing.B) {
	for dimensions, listingCount := range map[int]int{64: 1_000_000, 768: 300_000} {
		b.Run(fmt.Sprint(dimensions), func(b *testing.B) {
			r := &runner{config: Config{Seed: 1, PartitionCount: 1, RecallQueryCount: 200}}
			r.createModel(workload.NewClusteredDataset(1, dimensions), vector.Cosine)
			results := slices.Repeat([]*lagboundv1.OperationResult{{Version: 1}}, listingCount)
			require.NoError(b, r.model.CompleteBatch(r.model.PlanCreates(listingCount), results))
			_, searches := r.drawRecallSearches()
			for b.Loop() {
				_, err := r.model.FindNearest(b.Context(), searches, recallK)
				require.NoError(b, err)
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*listingCount), "us/listing")
		})
	}
}
