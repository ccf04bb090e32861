package termdict

import "bytes"

// noID is above every ID.
const noID = ^uint32(0)

// pageSearch is a binary search for term among the entries of page from low up to high. index is that of its result.
type pageSearch struct {
	term             []byte
	page             *page
	low, high, index int
}

func (s *pageSearch) getMiddle() int { return (s.low + s.high) / 2 }

// findIDs stores the ID of getTerm(i), or noID, in each of up to termsPerLock ids. It requires the exclusive lock.
// Each stage handles all terms, so that their cache misses overlap.
func (d *Dictionary) findIDs(getTerm func(index int) []byte, ids []uint32) {
	var (
		entries [termsPerLock]*cacheEntry
		keys    [termsPerLock]cacheKey
		buffer  [termsPerLock]pageSearch
		sum     uint32
	)
	for i := range ids {
		entries[i], keys[i] = d.cache.locateEntry(getTerm(i))
	}
	for _, entry := range entries[:len(ids)] {
		sum += entry.id + uint32(entry.key[0])
	}
	searches := buffer[:0]
	for i := range ids {
		if ids[i] = noID; entries[i].key == keys[i] && keys[i] != (cacheKey{}) {
			ids[i] = entries[i].id
		} else if term := getTerm(i); len(d.directory) > 0 {
			searches = append(searches, pageSearch{term: term, page: d.getPage(d.findPage(term)), index: i})
		}
	}
	for i := range searches {
		searches[i].high = searches[i].page.getCount()
	}
	for len(searches) > 0 {
		for i := range searches {
			s := &searches[i]
			sum += uint32(s.page.data[s.page.getOffset(s.getMiddle())+idBytes])
		}
		remaining := searches[:0]
		for _, s := range searches {
			middle := s.getMiddle()
			switch order := bytes.Compare(s.page.getTerm(middle), s.term); {
			case order == 0:
				ids[s.index] = s.page.getID(middle)
				*entries[s.index] = cacheEntry{keys[s.index], ids[s.index]}
				continue
			case order < 0:
				s.low = middle + 1
			default:
				s.high = middle
			}
			if s.low < s.high {
				remaining = append(remaining, s)
			}
		}
		searches = remaining
	}
	for _, id := range ids {
		if id != noID {
			sum += d.terms.Items[id].referenceCount
		}
	}
	d.loadedSum = sum
}
