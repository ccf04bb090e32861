package operations

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The command fails if any answer differs from its model.
func TestBenchChecksWholePages(t *testing.T) {
	output := requireSuccess(t, "bench", "--nodes", "1", "--data-dir", t.TempDir(), "--records", "8000", "--mix", "pages",
		"--duration", "2s", "--rate", "500", "--page-rate", "50", "--search-rate", "0", "--query-rate", "0", "--read-rate", "0",
		"--probe-rate", "0", "--recall-queries", "0", "--search-only-duration", "50ms")
	require.Contains(t, output, "category, promoted and newest first")
}
