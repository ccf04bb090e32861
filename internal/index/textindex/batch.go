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
			summary := documentSummary{x.computeFingerprint(document), uint16(postingCount)}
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

// Publish assigns the documents from firstIndex on to rows, in place of their previous ones. Each document is
// published at most once. It cannot fail, and requires the exclusive lock.
func (p *Prepared) Publish(firstIndex int, rows []uint32) {
	x := p.index
	var changed *segment
	for i, row := range rows {
		document := &p.documents[firstIndex+i]
		if !document.isPresent {
			x.RemoveDocument(row)
			continue
		}
		// An unchanged text keeps its document, so that a replay leaves no garbage in the large segments.
		if entry := &x.rows.Items[row]; entry.slot != 0 && entry.documentSummary == document.summary {
			continue
		}
		if owner := p.segments[document.segmentIndex]; owner != changed {
			changed = owner
			x.beginPublishing(owner)
		}
		x.replaceDocument(row, changed, int(document.number), document.summary)
	}
}

func (x *Index) beginPublishing(changed *segment) {
	if changed.slot == 0 {
		changed.referenceCount.Add(1)
		x.appendSegment(changed)
	}
	x.raiseVersion(changed)
	changed.ranges.columns = nil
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
