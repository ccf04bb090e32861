package termdict

import "math/bits"

// Histogram groups the terms by their reference count, in two buckets for each power of two.
type Histogram [64]Bucket

// Bucket describes terms with similar reference counts. ReferenceCount is their sum.
type Bucket struct{ TermCount, ReferenceCount int64 }

// addTerm adds a term with referenceCount if sign is 1, and removes it if sign is -1.
func (h *Histogram) addTerm(referenceCount uint32, sign int64) {
	if referenceCount %= suspensionReference; referenceCount == 0 {
		return
	}
	exponent := bits.Len32(referenceCount) - 1
	bucket := &h[(2*exponent+int(referenceCount<<1>>exponent&1))%len(h)]
	bucket.TermCount += sign
	bucket.ReferenceCount += sign * int64(referenceCount)
}

// setReferenceCount keeps the histogram up to date.
func (d *Dictionary) setReferenceCount(state *termState, referenceCount uint32) {
	d.histogram.addTerm(state.referenceCount, -1)
	d.histogram.addTerm(referenceCount, 1)
	state.referenceCount = referenceCount
}

// GetHistogram returns the reference counts of the present terms.
func (d *Dictionary) GetHistogram() Histogram {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.histogram
}
