//go:build sampledgraph

package index

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSampledGraphAnswersAfterChurn(t *testing.T) {
	config := newConfig(t, 8, 32<<20)
	x, m := newIndex(t, config), newModel(4, config.Schema, 12000)
	for range 10 {
		require.NoError(t, x.Apply(m.generateChanges(4000, 10)))
		reclaimAll(x)
		requireValidStructure(t, x)
	}
	m.requireSameRows(t, x)
	m.requireSameAnswers(t, x, 20)
}
