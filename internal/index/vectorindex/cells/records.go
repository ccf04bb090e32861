package cells

import (
	"errors"
	"math"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/vector"
)

// A head has one of headDivisor bits of its code. Below minHeadBits it would reject too few rows, and has them all.
const headDivisor, minHeadBits = 3, 128

// recordTable holds a record per position. Most of a scan reads only the heads: a run of each code's bits, with
// its factors. The tails have the other bits.
type recordTable struct {
	heads, tails         *memory.Array[byte]
	headBytes, tailBytes int
	// headStart bytes of a code precede those of its head.
	headStart int
}

func computeRecordParts(dimensions int) (headBytes, tailBytes int) {
	length := vector.GetPaddedLength(dimensions)
	if length/headDivisor >= minHeadBits {
		tailBytes = (length - vector.GetPaddedLength(length/headDivisor)) / 8
	}
	return getRecordBytes(dimensions) - tailBytes, tailBytes
}

func estimateRecordTableBytes(dimensions, positionCount int) int64 {
	headBytes, tailBytes := computeRecordParts(dimensions)
	return memory.EstimateArrayBytes(int64(positionCount*headBytes)) +
		memory.EstimateArrayBytes(int64(positionCount*tailBytes))
}

func (t *recordTable) initialize(budget *memory.Budget, dimensions, maxPositions int) error {
	t.headBytes, t.tailBytes = computeRecordParts(dimensions)
	// The rotation spreads a vector evenly on each side of the end of its first window, but not between the sides.
	// So a head takes the same share of both.
	length := vector.GetPaddedLength(dimensions)
	t.headStart = t.tailBytes * vector.GetWindowLength(length) / length
	var headsErr, tailsErr error
	t.heads, headsErr = memory.NewArray[byte](budget, maxPositions*t.headBytes)
	t.tails, tailsErr = memory.NewArray[byte](budget, max(1, maxPositions*t.tailBytes))
	return errors.Join(headsErr, tailsErr)
}

func (t *recordTable) grow(positionCount int) error {
	return errors.Join(t.heads.Grow(positionCount*t.headBytes), t.tails.Grow(positionCount*t.tailBytes))
}

func (t *recordTable) shrink(positionCount int) {
	t.heads.Shrink(positionCount * t.headBytes)
	t.tails.Shrink(positionCount * t.tailBytes)
}

func (t *recordTable) close() {
	t.heads.Close()
	t.tails.Close()
}

func (t *recordTable) getHeadBits() int { return 8 * (t.headBytes - factorBytes) }

func (t *recordTable) getHead(position uint32) []byte {
	return t.heads.Items[int(position)*t.headBytes:][:t.headBytes]
}

func (t *recordTable) getTail(position uint32) []byte {
	return t.tails.Items[int(position)*t.tailBytes:][:t.tailBytes]
}

// getScale returns maxMagnitude for a row that is out of range, so that a search by dot product visits its cell first.
func (t *recordTable) getScale(position uint32) float32 {
	offset, scale := readFactors(t.getHead(position)[t.headBytes-factorBytes:])
	if math.IsInf(float64(offset), -1) {
		return maxMagnitude
	}
	return scale
}

func (t *recordTable) appendRecord(buffer []byte, position uint32) []byte {
	head, tail, codeBytes := t.getHead(position), t.getTail(position), t.headBytes-factorBytes
	buffer = append(append(buffer, tail[:t.headStart]...), head[:codeBytes]...)
	return append(append(buffer, tail[t.headStart:]...), head[codeBytes:][:factorBytes]...)
}

func (t *recordTable) setOffset(position uint32, offset float32) {
	factors := t.getHead(position)[t.headBytes-factorBytes:]
	_, scale := readFactors(factors)
	writeFactors(factors, offset, scale)
}

func (t *recordTable) setRecord(position uint32, record []byte) {
	head, tail, codeBytes := t.getHead(position), t.getTail(position), t.headBytes-factorBytes
	copy(tail, record[:t.headStart])
	copy(head, record[t.headStart:][:codeBytes])
	copy(tail[t.headStart:], record[t.headStart+codeBytes:])
	copy(head[codeBytes:], record[codeBytes+t.tailBytes:])
}

func (t *recordTable) copyRecord(from, to uint32) {
	copy(t.getHead(to), t.getHead(from))
	copy(t.getTail(to), t.getTail(from))
}

func (t *recordTable) prefetchRecords(positions []uint32) {
	vector.PrefetchRows(t.heads.Items, t.headBytes, positions)
	if t.tailBytes > 0 {
		vector.PrefetchRows(t.tails.Items, t.tailBytes, positions)
	}
}

// appendTailFirst appends the components that correspond to the bits of a tail, and then those of a head.
func (t *recordTable) appendTailFirst(buffer, components []byte) []byte {
	start, end := 8*t.headStart, 8*t.headStart+t.getHeadBits()
	return append(append(append(buffer, components[:start]...), components[end:]...), components[start:end]...)
}

// estimateScores reads whole records. query is a result of appendTailFirst.
func (t *recordTable) estimateScores(query []byte, positions []uint32, scores []float32, e estimator) {
	estimateSplitScores(query, t.heads.Items, t.tails.Items, t.tailBytes, positions, scores, e)
}
