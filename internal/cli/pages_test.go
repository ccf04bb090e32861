package cli

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/bench"
	"github.com/lagbound/lagbound/test/testtier"
)

func TestFacetsArePrintedAsEscapedText(t *testing.T) {
	startFakeNode(t,
		&lagboundv1.FacetsResponse{Count: 6, IncompleteFacets: []string{"seller"}, Facets: map[string]*lagboundv1.FacetBuckets{
			"seller": {Buckets: []*lagboundv1.FacetBucket{{Value: new("a\nb"), Count: 4}}},
			"price": {Buckets: []*lagboundv1.FacetBucket{
				{Lt: new(int64(0)), Count: 1}, {Gte: new(int64(0)), Lt: new(int64(9)), Count: 2}, {Gte: new(int64(9)), Count: 3},
			}},
		}}, nil)
	result := runCommand("", "facets", "--values", "seller", "--ranges", "price=0,9")
	require.Equal(t, `Matches: 6 FIELD VALUE COUNT price < 0 1 price >= 0, < 9 2 price >= 9 3 seller a\nb 4`,
		strings.Join(strings.Fields(result.stdout), " "))
	require.Contains(t, result.stderr, `"seller" is incomplete`)
}

func TestBenchChecksPagesGroupsAndFacets(t *testing.T) {
	testtier.RequireIntegration(t)
	result := runCommand("", strings.Fields("bench --nodes 1 --records 15000 --mix churn --rate 500 --duration 0 "+
		"--search-only-duration 0 --recall-queries 4 --pages-duration 100ms --json")...)
	require.Zero(t, result.status, result.stderr)
	var report bench.Report
	require.NoError(t, json.Unmarshal([]byte(result.stdout), &report))
	require.Len(t, report.Pages.Rows, 17)
	for _, row := range report.Pages.Rows {
		require.Positive(t, row.Requests.Succeeded, row.Name)
		require.Equal(t, strings.HasSuffix(row.Name, "facets"), (row.Recall == nil || *row.Recall < 0.5), "%+v", row)
	}
}
