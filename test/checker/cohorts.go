package checker

import (
	"math"
	"slices"
	"time"
)

// cohort is a set of ids that every filter of the history matches alike, at all times that a query
// covers. The checks of queries evaluate the first, and so handle millions of records.
type cohort struct {
	*keyHistory
	members []*keyHistory
	// unitVectors has the normalized embeddings of the members, concatenated, if there are several.
	unitVectors []float32
}

// cohortKey is equal for ids whose only write is a put, with the same fields and times.
type cohortKey struct {
	fields     Content
	start, end time.Duration
}

func (f *Filter) collectIDs(ids map[string]bool) {
	for _, id := range slices.Concat(f.IDs, f.ExcludedIDs) {
		ids[id] = true
	}
	for i := range f.Alternatives {
		f.Alternatives[i].collectIDs(ids)
	}
}

func (a *analysis) buildCohorts() {
	// No query or purge distinguishes the times up to horizon.
	horizon, filteredIDs := never, map[string]bool{}
	for i := range a.history.Queries {
		query := &a.history.Queries[i]
		horizon = min(horizon, query.Pages[0].Start-a.history.LagBound-1)
		query.Filter.collectIDs(filteredIDs)
		filteredIDs[query.LikeID] = true
	}
	for _, purge := range a.history.Purges {
		horizon = min(horizon, purge.Start-1)
		purge.Filter.collectIDs(filteredIDs)
	}
	indexes := map[cohortKey]int{}
	for _, key := range a.sortedKeys {
		if put := key.getOnlyPut(); put != nil && !filteredIDs[key.id] {
			common := cohortKey{put.Content, max(put.getEarliestEffect(), horizon), max(put.GetAcknowledgment().End, horizon)}
			common.fields.Embedding, common.fields.Payload = min(put.Content.Embedding, 1), ""
			if index, exists := indexes[common]; exists {
				a.cohorts[index].members = append(a.cohorts[index].members, key)
				continue
			}
			indexes[common] = len(a.cohorts)
		}
		a.cohorts = append(a.cohorts, cohort{keyHistory: key, members: []*keyHistory{key}})
	}
	a.checkInParallel(len(a.cohorts), func(_ *analysis, index int) { a.cohorts[index].storeUnitVectors() })
}

// getOnlyPut returns the id's write if it is the only one and an acknowledged put, or nil.
func (k *keyHistory) getOnlyPut() *Write {
	if len(k.writes) != 1 || k.writes[0].Kind != Put || k.writes[0].SourceVersion != 0 ||
		k.writes[0].GetAcknowledgment() == nil {
		return nil
	}
	return k.writes[0]
}

func (c *cohort) storeUnitVectors() {
	if len(c.members) == 1 {
		return
	}
	for _, member := range c.members {
		c.unitVectors = append(c.unitVectors, member.writes[0].Content.Embedding.generateUnitVector()...)
	}
}

func (e Embedding) generateUnitVector() []float32 {
	vector, squaredNorm := e.GenerateVector(), float32(0)
	for _, component := range vector {
		squaredNorm += component * component
	}
	norm := float32(math.Sqrt(float64(squaredNorm)))
	for i := range vector {
		vector[i] /= norm
	}
	return vector
}

// selectNearMembers returns at least the members within maxDistance of unitVector, up to float32 rounding.
func (c *cohort) selectNearMembers(unitVector []float32, maxDistance float64) (members []*keyHistory) {
	if len(c.unitVectors) == 0 {
		return c.members
	}
	// For unit vectors, the squared Euclidean distance is 2 * (1 - cos).
	limit := float32(2 * maxDistance)
	for index, member := range c.members {
		other, sum := c.unitVectors[index*len(unitVector):][:len(unitVector)], float32(0)
		for i := 0; i < len(other) && sum <= limit; i++ {
			sum += (other[i] - unitVector[i]) * (other[i] - unitVector[i])
		}
		if sum <= limit {
			members = append(members, member)
		}
	}
	return members
}
