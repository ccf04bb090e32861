package textindex

import "slices"

// matchLevel is the level of a filter's matches.
const matchLevel = absentLevel + 1

// jointList has the listed matches of a filter, grouped by their level in a column's set. A result usually needs high
// factors of both, and few documents have those. It is immutable. See journal/boosts.md.
type jointList struct {
	column *levelSet
	// editedCount is the sum of those of both sets when the list was built.
	editedCount int
	// The ascending documents of a level are from starts[level] up to starts[level+1].
	documents []uint16
	starts    [levelCount + 1]int
}

// getJointList builds the list again if an edit has changed either set. It requires the shared lock.
func (l *levelSet) getJointList(column *levelSet) *jointList {
	editedCount, matches := l.editedCount+column.editedCount, l.lists[matchLevel]
	if cached := l.joint.Load(); cached != nil && cached.column == column && cached.editedCount == editedCount {
		return cached
	}
	built := &jointList{column: column, editedCount: editedCount, documents: make([]uint16, len(matches))}
	for _, document := range matches {
		built.starts[column.getLevel(int(document))+1]++
	}
	for level := range levelCount {
		built.starts[level+1] += built.starts[level]
	}
	next := built.starts
	for _, document := range matches {
		level := column.getLevel(int(document))
		built.documents[next[level]] = document
		next[level]++
	}
	l.joint.Store(built)
	return built
}

func (j *jointList) getDocuments(level int) []uint16 {
	return j.documents[j.starts[level]:j.starts[level+1]]
}

// searchJointList offers the documents that match filter and can be results, if that costs less than maxCount listed
// documents and than all its matches. It reports whether it has.
func (s *search) searchJointList(current plannedSegment, textBound, maxCount int, filter *boundedInput) bool {
	// Each selected document is looked up, and the lookups of a segment have a fixed cost.
	const costPerDocument, fixedCost = 2, 16
	index := slices.IndexFunc(s.inputs, func(input boundedInput) bool { return !input.IsFilter && input.levels != nil })
	if index < 0 || maxCount <= fixedCost || !filter.levels.isListed[matchLevel] {
		return false
	}
	joint, shares := filter.levels.getJointList(s.inputs[index].levels), s.inputs[index].getShares()
	minShare, count := s.getMinBound()/float32(textBound), 0
	for level, share := range shares {
		count += len(joint.getDocuments(level)) * toInt(share >= minShare)
	}
	if costPerDocument*count > min(maxCount-fixedCost, len(joint.documents)) {
		return false
	}
	s.reader.sliceWork += costPerDocument * count
	for level, share := range shares {
		if share < minShare || len(joint.getDocuments(level)) == 0 {
			continue
		}
		s.leadDocuments = s.leadDocuments[:0]
		for _, document := range joint.getDocuments(level) {
			s.leadDocuments = append(s.leadDocuments, int32(document))
		}
		documents, scores := s.reader.evaluator.ScoreDocuments(current.Segment, current.entries, s.leadDocuments)
		keptCount, _ := retainScores(documents, scores, int32(minShare/share*float32(textBound)), len(documents))
		s.AddCandidates(documents[:keptCount], scores[:keptCount])
	}
	return true
}
