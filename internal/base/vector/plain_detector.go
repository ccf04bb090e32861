package vector

import "sync"

const (
	// detectorHistoryLength exceeds sampleCount, so an embedding that would vote for a center is not plain.
	detectorHistoryLength = 32
	// At least one in minLargeComponentDivisor components of a plain embedding exceeds an eighth of the largest.
	// That is twice as many as an extended code can hold as outliers.
	minLargeComponentDivisor = 4
)

// PlainDetector predicts whether an index can compare an embedding without decoding its code. That requires an
// embedding without outliers, and outside any dense group. Its zero value is ready for concurrent use.
type PlainDetector struct {
	mutex sync.Mutex
	// history is a ring buffer of int8 codes, whose next element is at addedCount modulo its length.
	history      []byte
	squaredNorms [detectorHistoryLength]int32
	addedCount   int
}

// IsPlain compares embedding with the arguments of the previous calls. It errs toward false.
func (d *PlainDetector) IsPlain(embedding []float32) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	stride := getStride(len(embedding))
	if len(d.history) != stride*detectorHistoryLength {
		d.history, d.addedCount = make([]byte, stride*detectorHistoryLength), 0
	}
	index := d.addedCount % detectorHistoryLength
	code := d.history[index*stride:][:stride]
	clear(code)
	Quantize(embedding, code[:len(embedding)])
	d.addedCount++

	var (
		rows     [detectorHistoryLength]uint32
		products [detectorHistoryLength]int32
	)
	for i := range rows {
		rows[i] = uint32(i)
	}
	MultiplyComponents(code, d.history, rows[:], products[:])
	d.squaredNorms[index] = products[index]
	// The distance is that within which findCenter accepts a center.
	minSquaredDistance := int32(4 * minResolvedSteps * minResolvedSteps * len(embedding))
	for i, product := range products {
		if i != index && d.squaredNorms[index]+d.squaredNorms[i]-2*product < minSquaredDistance {
			return false
		}
	}
	return d.addedCount >= detectorHistoryLength && len(embedding) > maxDenseDimensions &&
		minLargeComponentDivisor*countLargeComponents(code, len(embedding)/minLargeComponentDivisor) >= len(embedding)
}
