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
	minDocumentsPerWorker, maxDocumentsPerWorker = 128, 384
	// A byte of text pays for this many postings of merges. A posting takes about 8 bytes, and is copied 4 times on its
	// way to a full segment, and 20 times by the rewrites that reclaim the text which it replaces. The rest is slack.
	mergedPostingsPerByte = 16
	// Leaders charge a text by its bytes, but its time follows its postings, of which the densest texts have nearly one
	// per byte. So the meter counts a posting as a byte, and long or repeated words cannot raise the rate by much.
	maxBytesPerMeteredByte = 32
)

// writeState is what an update knows about one component.Write.
type writeState struct {
	// document is nil unless the write gives its row a text that the row does not have.
	document textindex.Document
	prepared *textindex.Prepared
	// index is that of document in prepared.
	index int
}

// update is a component.Update.
type update struct {
	*Component
	batch *component.Batch
	// states is indexed by component.Write.Number. It is nil if no write has a document.
	states      []writeState
	prepared    []*textindex.Prepared
	textBytes   int
	prepareTime time.Duration
}

// BeginUpdate implements component.Component. It skips unchanged texts, so that a replay leaves no garbage.
func (c *Component) BeginUpdate(batch *component.Batch) (component.Update, error) {
	u := &update{Component: c, batch: batch}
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

func (u *update) Prepare(writes []component.Write) error {
	defer func(start time.Time) { u.prepareTime += time.Since(start) }(time.Now())
	var states []*writeState
	var documents []textindex.Document
	for i := range writes {
		if state := u.getState(&writes[i]); state != nil {
			states, documents = append(states, state), append(documents, state.document)
		}
	}
	pool := u.environment.Rows.GetWorkerPool()
	documentsPerWorker := min(max(len(documents)/pool.GetWorkerCount()+1, minDocumentsPerWorker), maxDocumentsPerWorker)
	partCount := (len(documents) + documentsPerWorker - 1) / documentsPerWorker
	parts, errs := make([]*textindex.Prepared, partCount), make([]error, partCount)
	pool.Run(concurrent.Loop{Length: partCount}, func(_, start, end int) {
		for i := start; i < end; i++ {
			rest := documents[i*documentsPerWorker:]
			parts[i], errs[i] = u.index.Prepare(rest[:min(len(rest), documentsPerWorker)])
		}
	})
	for i, state := range states {
		state.prepared, state.index = parts[i/documentsPerWorker], i%documentsPerWorker
	}
	u.prepared = append(u.prepared, parts...)
	return errors.Join(errs...)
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
			state.prepared.Publish(state.index, write.Row)
			write.IsEdited = true
		case u.batch.IsPartChanged(write) && len(u.batch.GetPart(write)) == 0:
			u.index.RemoveDocument(write.Row)
			write.IsEdited = true
		case !write.IsCreated:
			u.index.MarkEdited(write.Row, write.ChangedFields)
		}
	}
}

// Finish merges in proportion to the batch's text, so that merges keep pace with writes and delay no batch for long.
func (u *update) Finish() error {
	start, postingCount := time.Now(), 0
	for _, prepared := range u.prepared {
		if prepared != nil {
			postingCount += prepared.CountPostings()
			prepared.Release()
		}
	}
	if u.textBytes == 0 {
		return nil
	}
	stepCount := u.textBytes * mergedPostingsPerByte / textindex.PostingsPerMergeStep
	_, err := u.runMergeSteps(textindex.MaxGarbagePercent, func() bool { stepCount--; return stepCount < 0 })
	meteredBytes := max(postingCount, u.textBytes/maxBytesPerMeteredByte)
	u.meter.Record(admission.ComputeTextWork(meteredBytes), u.prepareTime+time.Since(start))
	return ignoreExhaustion(err)
}
