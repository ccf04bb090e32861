// Package termdict is the text index's mutable, ordered map between terms and their IDs.
//
// It is a B+ tree of two levels: off-heap pages of terms, and a directory of those pages on the Go heap, which takes
// 0.4% of their size. Each posting holds a reference to its term. A term keeps its ID until its last reference is
// released, and its memory is then reclaimed at once.
package termdict

import (
	"bytes"
	"math"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/lagbound/lagbound/internal/base/invariant"
	"github.com/lagbound/lagbound/internal/base/memory"
)

const (
	// termsPerLock bounds how long one call excludes others.
	termsPerLock = 128
	// minTermBytes is the memory of a term of one byte.
	minTermBytes = 15
	maxTermCount = math.MaxInt32
	// suspensionReference is added to the reference count of a term whose removal is suspended.
	suspensionReference = 1 << 31
)

// termState is indexed by ID.
type termState struct{ pageNumber, referenceCount uint32 }

// Dictionary is safe for concurrent use. A term has at most 100 bytes.
type Dictionary struct {
	mutex sync.RWMutex
	// waitTime holds the result of GetWaitTime.
	waitTime  atomic.Int64
	pages     *memory.Array[page]
	directory []pageReference
	terms     *memory.Array[termState]
	ids       memory.Allocator
	cache     idCache
	termCount int
	// entryBytes sums getEntryBytes over the terms.
	entryBytes int64
	histogram  Histogram
	// loadedSum keeps the compiler from removing loads that only fill the CPU cache.
	loadedSum uint32
	// suspendedTermCount counts the terms that have suspensionReference.
	suspensionCount, suspendedTermCount int
}

// New returns an empty dictionary whose memory is charged to budget.
func New(budget *memory.Budget) (*Dictionary, error) {
	capacity := int(min(budget.Limit()/minTermBytes+1, maxTermCount))
	terms, err := memory.NewArray[termState](budget, capacity)
	if err != nil {
		return nil, err
	}
	pages, err := memory.NewArray[page](budget, capacity*minTermBytes/pageBytes+1)
	if err != nil {
		terms.Close()
		return nil, err
	}
	return &Dictionary{pages: pages, terms: terms, cache: newIDCache(budget.Limit())}, nil
}

// Close releases the dictionary's memory.
func (d *Dictionary) Close() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.directory = nil
	d.pages.Close()
	d.terms.Close()
}

// GetStats returns the number of terms, and the bytes that the dictionary holds in its budget.
func (d *Dictionary) GetStats() (termCount int, chargedBytes int64) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.termCount, d.pages.ChargedBytes() + d.terms.ChargedBytes()
}

// EstimateRebuiltBytes returns the bytes of a dictionary that receives the present terms in a random order.
func (d *Dictionary) EstimateRebuiltBytes() int64 {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return memory.EstimateArrayBytes(d.entryBytes*pageBytes/minMeanPageBytes) +
		memory.EstimateArrayBytes(int64(d.termCount)*int64(unsafe.Sizeof(termState{})))
}

// GetIDLimit returns a number above every present ID.
func (d *Dictionary) GetIDLimit() int {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.ids.GetLimit()
}

// GetWaitTime returns the total time for which changes of references have waited for other calls.
func (d *Dictionary) GetWaitTime() time.Duration { return time.Duration(d.waitTime.Load()) }

// runLocked calls step for each index below count, until it fails. It returns the number of successful calls.
// It first calls load for a group of indexes, which reads what step will need, so that their cache misses overlap.
func (d *Dictionary) runLocked(count int, load func(start, end int), step func(index int) error) (doneCount int, err error) {
	runGroup := func(end int) {
		if !d.mutex.TryLock() {
			start := time.Now()
			d.mutex.Lock()
			d.waitTime.Add(int64(time.Since(start)))
		}
		defer d.mutex.Unlock()
		for load(doneCount, end); doneCount < end; doneCount++ {
			if err = step(doneCount); err != nil {
				return
			}
		}
	}
	for doneCount < count && err == nil {
		runGroup(min(count, doneCount+termsPerLock))
	}
	return doneCount, err
}

// getCount returns an element of counts, or 1 if counts is nil.
func getCount(counts []uint32, index int) uint32 {
	if counts == nil {
		return 1
	}
	return counts[index]
}

// changeStates calls change for each of ids, with its element of counts.
func (d *Dictionary) changeStates(ids, counts []uint32, change func(id, count uint32)) {
	loadStates := func(start, end int) {
		var sum uint32
		for _, id := range ids[start:end] {
			sum += d.terms.Items[id].referenceCount
		}
		d.loadedSum = sum
	}
	_, _ = d.runLocked(len(ids), loadStates, func(i int) error {
		change(ids[i], getCount(counts, i))
		return nil
	})
}

// AcquireTerms takes a reference to getTerm(i) for each element of ids, and stores its ID there. It adds the absent
// terms. After memory.ErrExhausted it has taken none.
func (d *Dictionary) AcquireTerms(getTerm func(index int) []byte, ids []uint32) error {
	return d.AcquireCountedTerms(getTerm, ids, nil)
}

// AcquireCountedTerms is AcquireTerms with the number of references to each term. In this and the following methods,
// a nil counts stands for one reference to each.
func (d *Dictionary) AcquireCountedTerms(getTerm func(index int) []byte, ids, counts []uint32) error {
	findGroup := func(start, end int) {
		d.findIDs(func(index int) []byte { return getTerm(start + index) }, ids[start:end])
	}
	acquiredCount, err := d.runLocked(len(ids), findGroup, func(i int) (err error) {
		if ids[i] == noID {
			ids[i], err = d.findOrAddTerm(getTerm(i))
		}
		if err == nil {
			d.addReferences(&d.terms.Items[ids[i]], getCount(counts, i))
		}
		return err
	})
	if err != nil {
		d.ReleaseIDs(ids[:acquiredCount], counts)
	}
	return err
}

func (d *Dictionary) findOrAddTerm(term []byte) (id uint32, err error) {
	at, isPresent := d.findPosition(term)
	if isPresent {
		return d.getID(at), nil
	}
	id = d.ids.Allocate()
	if err = d.insertTerm(at, term, id); err != nil {
		d.freeID(id)
		return 0, err
	}
	return id, nil
}

func (d *Dictionary) addReferences(state *termState, count uint32) {
	d.setReferenceCount(state, state.referenceCount+count)
}

// RetainIDs takes further references to each of the terms.
func (d *Dictionary) RetainIDs(ids, counts []uint32) {
	d.changeStates(ids, counts, func(id, count uint32) { d.addReferences(d.getState(id), count) })
}

// ReleaseIDs drops references to each of the terms, and removes those that have no other. It needs no memory.
func (d *Dictionary) ReleaseIDs(ids, counts []uint32) {
	d.changeStates(ids, counts, d.releaseReference)
}

func (d *Dictionary) getState(id uint32) *termState {
	state := &d.terms.Items[id]
	if state.referenceCount == 0 {
		invariant.Failf("term ID %d has no reference", id)
	}
	return state
}

func (d *Dictionary) releaseReference(id, reference uint32) {
	state := d.getState(id)
	switch d.setReferenceCount(state, state.referenceCount-reference); {
	case state.referenceCount > 0:
	case d.suspensionCount > 0:
		state.referenceCount = suspensionReference
		d.suspendedTermCount++
	default:
		d.removeTerm(id)
		d.freeID(id)
	}
}

func (d *Dictionary) freeID(id uint32) {
	d.ids.Release(id)
	d.ids.Trim()
	d.terms.Shrink(d.ids.GetLimit())
}

// SuspendRemovals keeps every term and its ID until the call of resume, also without references.
func (d *Dictionary) SuspendRemovals() (resume func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.suspensionCount++
	return d.resumeRemovals
}

func (d *Dictionary) resumeRemovals() {
	d.mutex.Lock()
	idLimit := 0
	if d.suspensionCount--; d.suspendedTermCount > 0 {
		idLimit = d.ids.GetLimit()
	}
	d.mutex.Unlock()
	_, _ = d.runLocked(idLimit, func(int, int) {}, func(id int) error {
		if id < d.ids.GetLimit() && d.terms.Items[id].referenceCount >= suspensionReference {
			d.suspendedTermCount--
			d.releaseReference(uint32(id), suspensionReference)
		}
		return nil
	})
}

// FindID returns the present ID of term.
func (d *Dictionary) FindID(term string) (id uint32, isPresent bool) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if at, isPresent := d.findPosition([]byte(term)); isPresent {
		return d.getID(at), true
	}
	return 0, false
}

// CountReferences returns the present number of references to term. It may overlap or follow Close.
func (d *Dictionary) CountReferences(term string) int {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if at, isPresent := d.findPosition([]byte(term)); isPresent {
		return int(d.terms.Items[d.getID(at)].referenceCount &^ suspensionReference)
	}
	return 0
}

// AppendTerm appends the term of id, to which the caller holds a reference.
func (d *Dictionary) AppendTerm(buffer []byte, id uint32) []byte {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	current := &d.pages.Items[d.getState(id).pageNumber]
	return append(buffer, current.getTerm(current.findID(id))...)
}

// Term is an entry of the dictionary. Text is valid only during the call that receives it.
type Term struct {
	Text               []byte
	ID, ReferenceCount uint32
}

// VisitTerms passes the terms that begin with prefix to visit, in ascending order, until it returns false. It locks one
// page at a time, and so may omit a term that is added meanwhile. visit must not use the dictionary.
func (d *Dictionary) VisitTerms(prefix string, visit func(Term) bool) {
	for start := []byte(prefix); start != nil; {
		start = d.visitPage([]byte(prefix), start, visit)
	}
}

// visitPage returns the first term of the next page, or nil at the end.
func (d *Dictionary) visitPage(prefix, start []byte, visit func(Term) bool) (next []byte) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if len(d.directory) == 0 {
		return nil
	}
	at, _ := d.findPosition(start)
	current := d.getPage(at.pageIndex)
	for i := at.entryIndex; i < current.getCount(); i++ {
		text, id := current.getTerm(i), current.getID(i)
		if !bytes.HasPrefix(text, prefix) || !visit(Term{text, id, d.terms.Items[id].referenceCount % suspensionReference}) {
			return nil
		}
	}
	if at.pageIndex+1 == len(d.directory) {
		return nil
	}
	return append(start[:0], d.getPage(at.pageIndex+1).getTerm(0)...)
}
