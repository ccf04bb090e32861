package termdict

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/safefile"
)

// loadedPageBytes is about what inserts leave in a page, so that a dictionary needs no more memory after a load.
const loadedPageBytes = pageCapacity * 7 / 8

type loadedTerm struct {
	prefix uint64
	// offset locates the term's length and its bytes in Loader.texts, in units of textAlignment.
	offset, id uint32
}

const textAlignment = 4

// Loader fills an empty dictionary with terms that were saved with their IDs. It sorts them once, which is several
// times faster than inserting each. Meanwhile it holds them outside the budget, as memory.NewScratchArray describes.
type Loader struct {
	dictionary           *Dictionary
	terms                *memory.Array[loadedTerm]
	texts                *memory.Array[byte]
	termCount, textBytes int
}

// NewLoader begins a load. Until Finish has succeeded, the dictionary may only be closed.
func (d *Dictionary) NewLoader() (l *Loader, err error) {
	l = &Loader{dictionary: d}
	if l.terms, err = memory.NewScratchArray[loadedTerm](len(d.terms.Items)); err != nil {
		return nil, err
	}
	if l.texts, err = memory.NewScratchArray[byte](min(len(d.pages.Items)*pageBytes, textAlignment<<32)); err != nil {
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

// AddTerms takes a reference to each of the distinct terms, which has the ID at the same index.
// It is safe for concurrent use.
func (l *Loader) AddTerms(terms [][]byte, ids []uint32) error {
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
	for _, id := range ids {
		d.terms.Items[id].referenceCount++
	}
	for i, id := range ids {
		if d.terms.Items[id].referenceCount == 1 {
			if err := l.appendTerm(terms[i], id); err != nil {
				return err
			}
		}
	}
	return nil
}

func (l *Loader) appendTerm(term []byte, id uint32) error {
	end := l.textBytes + (len(term)/textAlignment+1)*textAlignment
	if err := l.texts.Grow(end); err != nil {
		return err
	}
	l.texts.Items[l.textBytes] = byte(copy(l.texts.Items[l.textBytes+1:], term))
	l.terms.Items[l.termCount] = loadedTerm{getPrefix(term), uint32(l.textBytes / textAlignment), id}
	l.termCount, l.textBytes = l.termCount+1, end
	return nil
}

func (l *Loader) getText(term loadedTerm) []byte {
	text := l.texts.Items[int(term.offset)*textAlignment:]
	return text[1:][:text[0]]
}

// Finish builds the pages, and frees the IDs that no term has.
func (l *Loader) Finish() error {
	d, terms := l.dictionary, l.terms.Items[:l.termCount]
	slices.SortFunc(terms, func(a, b loadedTerm) int {
		if a.prefix != b.prefix {
			return cmp.Compare(a.prefix, b.prefix)
		}
		return bytes.Compare(l.getText(a), l.getText(b))
	})
	var previous []byte
	for group := range slices.Chunk(terms, termsPerLock) {
		for _, term := range group {
			d.loadedSum += uint32(len(l.getText(term))) + d.terms.Items[term.id].pageNumber
		}
		for _, term := range group {
			text := l.getText(term)
			if previous != nil && bytes.Equal(text, previous) {
				return fmt.Errorf("%w: term %q has two IDs", safefile.ErrMixedFiles, text)
			}
			if err := d.appendLastTerm(text, term.id); err != nil {
				return err
			}
			previous = text
		}
	}
	for id := range uint32(d.ids.GetLimit()) {
		if d.terms.Items[id].referenceCount == 0 {
			d.ids.Release(id)
		}
	}
	return nil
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
	return nil
}
