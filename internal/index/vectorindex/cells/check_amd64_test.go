package cells

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/vector"
)

// W201.
func TestRowsStayValidWithOtherKernels(t *testing.T) {
	requireAVX2(t)
	rows := make([]uint32, 30_000)
	for i := range rows {
		rows[i] = uint32(i)
	}
	budget := memory.NewBudget("cells", 64<<20)
	p, err := New(Config{Dimensions: 256, Metric: vector.L2, MaxRows: len(rows), Budget: budget, Host: randomHost{}}, rows[:99])
	require.NoError(t, err)
	defer p.Close()
	require.NoError(t, p.Assign(rows))

	encodeNative, estimateNative := encodeResidual, estimateScores
	defer func() { encodeResidual, estimateScores = encodeNative, estimateNative }()
	encodeResidual, estimateScores = encodeResidualPortable, estimateScoresPortable
	isValid := func(row uint32) bool { return p.IsRowValid(0, row, 0) }
	require.Empty(t, slices.DeleteFunc(slices.Clone(rows), isValid))

	for _, row := range rows[1000:1200] {
		position, _ := p.findPosition(row)
		original := p.records.appendRecord(nil, position)
		codeBytes := len(original) - factorBytes
		offset, scale := readFactors(original[codeBytes:])
		for name, corrupt := range map[string]func(record []byte){
			"code":     func(record []byte) { record[int(row)%codeBytes] ^= 3 },
			"scale":    func(record []byte) { writeFactors(record[codeBytes:], offset, roundFactor(1.03*scale)) },
			"offset":   func(record []byte) { writeFactors(record[codeBytes:], roundFactor(offset+16*scale*scale), scale) },
			"infinity": func(record []byte) { writeFactors(record[codeBytes:], float32(math.Inf(1)), scale) },
		} {
			corrupted := slices.Clone(original)
			corrupt(corrupted)
			p.records.setRecord(position, corrupted)
			require.False(t, isValid(row), "%s of row %d", name, row)
		}
	}
}
