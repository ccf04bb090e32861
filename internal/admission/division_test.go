package admission

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/capacity"
)

func newMemoryPolicy(limits capacity.ShardLimits) *Policy {
	return newController(Report{Serving: true, Memory: limits, DiskWindow: 1 << 20}).GetPolicy()
}

func countAdmissible(policy *Policy, replicaCount int, operations ...Cost) int {
	var write Cost
	for _, operation := range operations {
		write = write.Add(operation)
	}
	return policy.CountAdmissible(write, replicaCount, func() []Cost { return operations })
}

func TestWriteIsDividedIfItsPartsFit(t *testing.T) {
	policy := newMemoryPolicy(capacity.ShardLimits{KeywordWindow: 1000, KeywordBytes: 10_000})
	for name, test := range map[string]struct {
		request  Cost
		expected bool
	}{
		"half of the weight":   {Cost{Weight: 500, MemoryBytes: 1 << 20}, false},
		"half of the bytes":    {Cost{Weight: 1 << 20, MemoryBytes: 5000}, false},
		"few parts by weight":  {Cost{Weight: 10_000, MemoryBytes: 1 << 20}, true},
		"few parts by bytes":   {Cost{Weight: 1 << 20, MemoryBytes: 5001}, true},
		"many parts":           {Cost{Weight: 1 << 20, MemoryBytes: 1 << 20}, true},
		"larger than the disk": {Cost{Weight: 10_000, MemoryBytes: 1 << 20, DiskBytes: 2 << 20}, false},
	} {
		require.Equal(t, test.expected, countAdmissible(policy, 1, test.request) > 0, name)
	}
	full := newMemoryPolicy(capacity.ShardLimits{KeywordWindow: 10, KeywordBytes: 1000})
	require.Positive(t, countAdmissible(full, 1, Cost{Weight: 1000, MemoryBytes: 10_000}), "few small parts")
	require.Zero(t, countAdmissible(full, 1, Cost{Weight: 1000, MemoryBytes: 100_000}), "many small parts")
}

func TestFirstPartSeparatesOperationsThatCannotFit(t *testing.T) {
	policy := newMemoryPolicy(capacity.ShardLimits{KeywordBytes: 1000})
	for _, test := range []struct {
		keywordBytes  []uint64
		expectedCount int
	}{
		{[]uint64{200, 0, 300, 1}, 3}, {[]uint64{900, 900}, 1}, {[]uint64{2000, 2000, 10}, 2}, {[]uint64{10, 2000}, 1},
	} {
		var operations []Cost
		for _, size := range test.keywordBytes {
			operations = append(operations, Cost{Weight: 10, MemoryBytes: size})
		}
		require.Equal(t, test.expectedCount, countAdmissible(policy, 1, operations...), "%v", test.keywordBytes)
	}
}

func TestPartFillsAQuarterOfTheWorkWindowsOfTheNode(t *testing.T) {
	policy := newController(newWorkReport(0, Work{GraphWork: 1024})).GetPolicy()
	operations := slices.Repeat([]Cost{{Weight: 1, Work: Work{GraphWork: 8}}}, 300)
	for replicaCount, expected := range map[int]int{1: 32, 4: 128, 16: 0} {
		require.Equal(t, expected, countAdmissible(policy, replicaCount, operations...), "%d replicas", replicaCount)
	}
	require.Equal(t, 1, countAdmissible(policy, 1, Cost{Work: Work{GraphWork: 5000}}, operations[0]))
}
