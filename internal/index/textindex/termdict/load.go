package termdict

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"unsafe"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/safefile"
)

// loadedPageBytes is about what inserts leave in a page, so that a dictionary needs no more memory after a load.
const loadedPageBytes = pageCapacity * 7 / 8

// A run of terms is held outside the budget, because what is loaded may need all of that. So it is limited to a small
// fraction of the budget. Its array of loadedTerm and its texts each get half.
const runsPerBudget, minRunBytes, maxRunBytes = 64, 64 << 10, 1 << 30

type loadedTerm struct {
	prefix uint64
	// offset locates the term's length and its bytes in Loader.texts.
	offset, id uint32
}

// Loader fills an empty dictionary with terms that were saved with their IDs. It sorts them in runs, of which there is
// usually one. That is several times faster than inserting each as it comes.
type Loader struct {
	dictionary           *Dictionary
	terms                *memory.Array[loadedTerm]
	texts                *memory.Array[byte]
	termCount, textBytes int
}

// NewLoader takes the limit of the dictionary's budget. Until Finish has succeeded, the dictionary may only be closed.
func (d *Dictionary) NewLoader(budgetBytes int64) (l *Loader, err error) {
	arrayBytes := int(min(maxRunBytes, max(minRunBytes, budgetBytes/runsPerBudget))) / 2
	l = &Loader{dictionary: d}
	if l.terms, err = memory.NewScratchArray[loadedTerm](arrayBytes / int(unsafe.Sizeof(loadedTerm{}))); err != nil {
		return nil, err
	}
	if l.texts, err = memory.NewScratchArray[byte](arrayBytes); err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
}

// Close releases the loader's memory.
func (l *Loader) Close() {
	l.terms.Close()
	l.texts.Close()
}

// AddTerms takes references to each of the distinct terms, which has the ID and the count at the same index.
// It is safe for concurrent use.
func (l *Loader) AddTerms(terms [][]byte, ids, counts []uint32) error {
	d := l.dictionary
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(ids) == 0 {
		return nil
	}
	idLimit := int(slices.Max(ids)) + 1
	if err := d.terms.Grow(idLimit); err != nil {
		return err
	}
	d.ids.Extend(max(0, idLimit-d.ids.GetLimit()))
	for i, id := range ids {
		d.addReferences(&d.terms.Items[id], getCount(counts, i))
	}
	for i, id := range ids {
		if d.terms.Items[id].referenceCount == getCount(counts, i) {
			if err := l.appendTerm(terms[i], id); err != nil {
				return err
			}
		}
	}
	return nil
}

func (l *Loader) appendTerm(term []byte, id uint32) error {
	if l.termCount == len(l.terms.Items) || l.textBytes+1+len(term) > len(l.texts.Items) {
		if err := l.flushRun(); err != nil {
			return err
		}
	}
	l.texts.Items[l.textBytes] = byte(copy(l.texts.Items[l.textBytes+1:], term))
	l.terms.Items[l.termCount] = loadedTerm{getPrefix(term), uint32(l.textBytes), id}
	l.termCount, l.textBytes = l.termCount+1, l.textBytes+1+len(term)
	return nil
}

func (l *Loader) getText(term loadedTerm) []byte {
	return l.texts.Items[term.offset+1:][:l.texts.Items[term.offset]]
}

func (l *Loader) flushRun() error {
	d, terms := l.dictionary, l.terms.Items[:l.termCount]
	l.termCount, l.textBytes = 0, 0
	slices.SortFunc(terms, func(a, b loadedTerm) int {
		if a.prefix != b.prefix {
			return cmp.Compare(a.prefix, b.prefix)
		}
		return bytes.Compare(l.getText(a), l.getText(b))
	})
	for group := range slices.Chunk(terms, termsPerLock) {
		for _, term := range group {
			d.loadedSum += uint32(len(l.getText(term))) + d.terms.Items[term.id].pageNumber
		}
		for _, term := range group {
			if err := d.insertLoadedTerm(l.getText(term), term.id); err != nil {
				return err
			}
		}
	}
	return nil
}

// Finish inserts the last run, and frees the IDs that no term has.
func (l *Loader) Finish() error {
	d := l.dictionary
	for id := range uint32(d.ids.GetLimit()) {
		if d.terms.Items[id].referenceCount == 0 {
			d.ids.Release(id)
		}
	}
	return l.flushRun()
}

func (d *Dictionary) insertLoadedTerm(term []byte, id uint32) error {
	if len(d.directory) == 0 {
		return d.appendLastTerm(term, id)
	}
	if last := d.getPage(len(d.directory) - 1); bytes.Compare(last.getTerm(last.getCount()-1), term) < 0 {
		return d.appendLastTerm(term, id)
	}
	at, isPresent := d.findPosition(term)
	if isPresent {
		return fmt.Errorf("%w: term %q has the IDs %d and %d", safefile.ErrMixedFiles, term, d.getID(at), id)
	}
	return d.insertTerm(at, term, id)
}

func (d *Dictionary) appendLastTerm(term []byte, id uint32) error {
	pageIndex := len(d.directory) - 1
	if pageIndex < 0 || d.getPage(pageIndex).getUsedBytes() >= loadedPageBytes {
		pageIndex++
		if err := d.insertPage(pageIndex); err != nil {
			return err
		}
		d.directory[pageIndex].firstPrefix = getPrefix(term)
	}
	last := d.getPage(pageIndex)
	last.insertEntry(last.getCount(), term, id)
	d.terms.Items[id].pageNumber = d.directory[pageIndex].number
	d.termCount++
	d.entryBytes += int64(getEntryBytes(term))
	return nil
}
