package textcomponent

import (
	"errors"
	"time"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/index/component"
	"github.com/lagbound/lagbound/internal/index/textindex"
)

const (
	// A worker builds one segment from 128 listings in about 1 ms. Larger parts share more of their terms.
	minDocumentsPerPart, maxDocumentsPerPart = 128, 384
	// A byte of text pays for this many postings of merges. A posting takes about 8 bytes, and is copied 4 times on its
	// way to a full segment, and 20 times by the rewrites that reclaim the text which it replaces. The rest is slack.
	mergedPostingsPerByte = 16
	// Leaders charge a text by its bytes, but its time follows its postings, of which the densest texts have nearly one
	// per byte. So the meter counts a posting as a byte, and long or repeated words cannot raise the rate by much.
	maxBytesPerMeteredByte = 32
	// Up to maxDeferredGarbagePercent, a batch leaves its merges to the next.
	maxDeferredGarbagePercent = textindex.MaxGarbagePercent + 0.25
)

var errAnalysisPanicked = errors.New("the analysis of the batch's texts has panicked")

// part holds the segments that one worker has built, or err.
type part struct {
	prepared *textindex.Prepared
	err      error
	duration time.Duration
}

// writeState is what an update knows about one component.Write.
type writeState struct {
	// document is nil unless the write gives its row a text that the row does not have.
	document textindex.Document
	part     *part
	// index is that of document in part.
	index int
}

// update is a component.Update and a component.SideWorker.
type update struct {
	*Component
	batch *component.Batch
	// states is indexed by component.Write.Number. It is nil if no write has a document.
	states          []writeState
	textBytes       int
	initialWaitTime time.Duration
	// isAnalyzed is closed once parts, and the part of each state, are set.
	isAnalyzed chan struct{}
	parts      []part
	mergeErr   error
}

// BeginUpdate implements component.Component. It skips unchanged texts, so that a replay leaves no garbage.
func (c *Component) BeginUpdate(batch *component.Batch) (component.Update, error) {
	u := &update{Component: c, batch: batch, initialWaitTime: c.index.GetWaitTime()}
	var texts [][]byte
	for i := range batch.Writes {
		write := &batch.Writes[i]
		part := batch.GetPart(write)
		if len(part) == 0 {
			continue
		}
		texts = c.GetKind().AppendTexts(texts, part)
		document := texts[len(texts)-len(c.kind.Fields):]
		if !write.IsCreated && c.index.HasDocument(write.Row, document) {
			continue
		}
		if u.states == nil {
			u.states = make([]writeState, len(batch.Writes))
		}
		write.NeedsPrepare, u.states[i].document = true, document
		u.textBytes += len(part)
	}
	return u, nil
}

// getState returns nil if write has no new document.
func (u *update) getState(write *component.Write) *writeState {
	if u.states == nil || u.states[write.Number].document == nil {
		return nil
	}
	return &u.states[write.Number]
}

func (u *update) CountPreparable(writes []component.Write) (int, error) { return len(writes), nil }
func (u *update) Prefetch([]component.Write)                            {}
func (u *update) Reserve([]component.Write) error                       { return nil }
func (u *update) Flush() error                                          { return nil }

// ListSideTasks implements component.SideWorker. A batch merges the segments of its predecessors.
func (u *update) ListSideTasks() (tasks []func()) {
	if u.owedStepCount > 0 {
		tasks = append(tasks, func() { u.mergeErr = u.runOwedMergeSteps() })
	}
	if u.states != nil {
		u.isAnalyzed = make(chan struct{})
		tasks = append(tasks, u.analyzeDocuments)
	}
	return tasks
}

// analyzeDocuments builds the segments of the whole batch, which so are fewer and share more of their terms.
func (u *update) analyzeDocuments() {
	defer close(u.isAnalyzed)
	var states []*writeState
	var documents []textindex.Document
	for i := range u.states {
		if state := &u.states[i]; state.document != nil {
			states, documents = append(states, state), append(documents, state.document)
		}
	}
	pool := u.environment.Rows.GetWorkerPool()
	partCount := max(
		concurrent.CountParts(len(documents), minDocumentsPerPart, pool.GetWorkerCount()),
		(len(documents)+maxDocumentsPerPart-1)/maxDocumentsPerPart)
	u.parts = make([]part, partCount)
	pool.Run(concurrent.Loop{Length: partCount, MaxWorkers: partCount, IsUrgent: true}, func(workerIndex, i, _ int) {
		// The caller of an urgent loop does not yield by itself.
		if workerIndex == 0 && i > 0 {
			pool.YieldIfDue(&u.analysisYielder)
		}
		start, end, built := i*len(documents)/partCount, (i+1)*len(documents)/partCount, &u.parts[i]
		startedAt := time.Now()
		built.prepared, built.err = u.index.Prepare(documents[start:end])
		built.duration = time.Since(startedAt)
		for j, state := range states[start:end] {
			state.part, state.index = built, j
		}
	})
}

// Prepare waits for analyzeDocuments.
func (u *update) Prepare(writes []component.Write) error {
	for i := range writes {
		if state := u.getState(&writes[i]); state != nil {
			if <-u.isAnalyzed; state.part == nil {
				return errAnalysisPanicked
			} else if state.part.err != nil {
				return state.part.err
			}
		}
	}
	return nil
}

func (u *update) Remove(writes []component.Write) {
	for i := range writes {
		u.index.RemoveDocument(writes[i].Row)
	}
}

func (u *update) Publish(writes []component.Write) {
	for i := range writes {
		write := &writes[i]
		switch state := u.getState(write); {
		case state != nil:
			state.part.prepared.Publish(state.index, write.Row)
			write.IsEdited = true
		case u.batch.IsPartChanged(write) && len(u.batch.GetPart(write)) == 0:
			u.index.RemoveDocument(write.Row)
			write.IsEdited = true
		case !write.IsCreated:
			u.index.MarkEdited(write.Row, write.ChangedFields)
		}
	}
}

// Finish makes the next batch merge in proportion to this one's text, so that merges keep pace with writes and delay
// no batch for long. It merges by itself if the garbage would exceed the memory that is set aside for it.
func (u *update) Finish() error {
	postingCount, busy := 0, time.Duration(0)
	for i := range u.parts {
		if busy += u.parts[i].duration; u.parts[i].prepared != nil {
			postingCount += u.parts[i].prepared.CountPostings()
			u.parts[i].prepared.Release()
		}
	}
	if u.textBytes == 0 {
		return u.mergeErr
	}
	u.hasMergeWork.Store(true)
	u.owedStepCount = 1 + u.textBytes*mergedPostingsPerByte/textindex.PostingsPerMergeStep
	if u.mergeErr == nil && u.index.GetStats().GetGarbagePercent() > maxDeferredGarbagePercent {
		u.mergeErr = u.runOwedMergeSteps()
	}
	// The meter gets the time that one goroutine would have taken, because the costliest texts have only new terms,
	// which the dictionary adds one at a time.
	busy, u.unmeteredMergeTime = busy+u.unmeteredMergeTime, 0
	busy = max(busy-(u.index.GetWaitTime()-u.initialWaitTime), busy/time.Duration(1+len(u.parts)))
	u.meter.Record(admission.ComputeTextWork(max(postingCount, u.textBytes/maxBytesPerMeteredByte)), busy)
	return u.mergeErr
}

func (c *Component) runOwedMergeSteps() error {
	pool := c.environment.Rows.GetWorkerPool()
	start := time.Now()
	_, err := c.runMergeSteps(textindex.MaxGarbagePercent, func() bool {
		pool.YieldIfDue(&c.mergeYielder)
		c.owedStepCount--
		return c.owedStepCount == 0
	})
	c.owedStepCount, c.unmeteredMergeTime = 0, c.unmeteredMergeTime+time.Since(start)
	return ignoreExhaustion(err)
}
