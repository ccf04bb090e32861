package postings

import "math"

// maxEntryBytes is an entry with its share of the buckets.
const maxEntryBytes = entryBytes + 1

// EstimateListBytes returns the memory that a term takes in each of several segments of documentCount documents, over
// which its postings are spread with a mean of postingCount. That may be below 1. An even spread takes the most.
func EstimateListBytes(postingCount float64, documentCount int) float64 {
	const headerBytes = float64(maxEntryBytes + listHeaderBytes + 1)
	wordCount := countBitmapWords(documentCount)
	documentBytes := min(2*postingCount, float64(bytesPerBitmapWord*wordCount))
	// The Elias-Fano code is smaller than the forms of both shorter and longer lists, so nearly all lists must use it.
	deviation := 2 * math.Sqrt(postingCount)
	if postingCount-deviation >= minEliasFanoPostings && !usesBitmap(int(postingCount+deviation), wordCount) {
		documentBytes = postingCount + 1 + float64(8*countHighWords(int(postingCount), wordCount))
	}
	return min(float64(maxEntryBytes)*postingCount, headerBytes+postingCount+documentBytes)
}

// EstimateBytesBesideLists returns the memory of a segment apart from EstimateListBytes. totalBytes includes both.
func EstimateBytesBesideLists(documentCount, totalBytes int) int {
	return layout{documentCount: documentCount}.getEndOffset() + paddingBytes + getRegionUnitBytes(totalBytes)
}
