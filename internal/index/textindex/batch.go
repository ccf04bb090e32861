package textindex

// Prepared is a batch whose segments are built, and which no reader can see yet.
type Prepared struct {
	index     *Index
	segments  []*segment
	documents []preparedDocument
}

type preparedDocument struct {
	isPresent    bool
	segmentIndex int32
	number       uint16
	summary      documentSummary
}

// Prepare analyzes documents and builds their segments. It runs without the lock, and may overlap any other call.
// After memory.ErrExhausted nothing has changed. Empty documents need no memory.
func (x *Index) Prepare(documents []Document) (*Prepared, error) {
	prepared := &Prepared{index: x, documents: make([]preparedDocument, len(documents))}
	scratch := x.inverters.Get().(*inverter)
	defer x.inverters.Put(scratch)
	for i, document := range documents {
		if !document.isEmpty() {
			number, postingCount := scratch.addDocument(document)
			summary := documentSummary{x.computeFingerprint(document), uint16(postingCount), document.collectPresentFields()}
			prepared.documents[i] = preparedDocument{true, int32(len(prepared.segments)), uint16(number), summary}
		}
		if scratch.isFull() || i == len(documents)-1 && len(scratch.postingCounts) > 0 {
			built, err := scratch.buildSegment(x)
			if err != nil {
				prepared.Release()
				return nil, err
			}
			built.isPublishing.Store(true)
			prepared.segments = append(prepared.segments, built)
		}
	}
	return prepared, nil
}

// CountPostings returns the number of postings in all documents.
func (p *Prepared) CountPostings() (count int) {
	for i := range p.documents {
		count += int(p.documents[i].summary.postingCount)
	}
	return count
}

// Publish gives row the document at index, in place of its previous one. Each document is published at most once.
// It cannot fail, and requires the exclusive lock.
func (p *Prepared) Publish(index int, row uint32) {
	x, document := p.index, &p.documents[index]
	if !document.isPresent {
		x.RemoveDocument(row)
		return
	}
	owner := p.segments[document.segmentIndex]
	if owner.slot == 0 {
		owner.referenceCount.Add(1)
		x.appendSegment(owner)
	}
	x.raiseVersion(owner)
	owner.levels.sets = nil
	x.replaceDocument(row, owner, int(document.number), document.summary)
}

// Release must follow Prepare, after any calls of Publish. It frees the segments of which nothing was published, and
// lets the others merge. It runs without the lock.
func (p *Prepared) Release() {
	for _, built := range p.segments {
		built.isPublishing.Store(false)
		p.index.releaseSegment(built)
	}
	p.segments = nil
}
