package hnsw

const (
	// Admission assumes that an insert computes about 3,000 distances at most, of which maxMeanVisits in its searches.
	maxMeanVisits = 2500
	// maxSavedVisits allows wider searches for a short run of slots that start new clusters.
	maxSavedVisits = 64 * maxMeanVisits
)

// visitBudget allows a worker's inserts to repeat their searches with wider beams
// only while their mean number of visits is below maxMeanVisits.
type visitBudget struct{ allowedCount, usedCount int }

func (b *visitBudget) addInsert() {
	b.allowedCount = min(max(b.allowedCount+maxMeanVisits, b.usedCount-maxSavedVisits), b.usedCount+maxSavedVisits)
}

func (b *visitBudget) chargeVisits(count int) { b.usedCount += count }

func (b *visitBudget) hasVisits() bool { return b.usedCount < b.allowedCount }
