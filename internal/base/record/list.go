package record

import (
	"bytes"
	"iter"

	"github.com/lagbound/lagbound/internal/base/wire"
)

// NewKeywordList returns a KeywordList value, which keeps the order and the duplicates of elements.
func NewKeywordList(elements ...string) Value {
	list := Value{Type: KeywordList}
	for _, element := range elements {
		list.Keyword = wire.AppendBytes(list.Keyword, element)
	}
	return list
}

// Keywords iterates over the elements of a KeywordList, or yields a Keyword once. The results alias v.
func (v Value) Keywords() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if v.Type == Keyword {
			yield(v.Keyword)
			return
		}
		for decoder := wire.NewDecoder(v.Keyword); decoder.HasMore(); {
			if element := decoder.ReadBytes(); decoder.Err() != nil || !yield(element) {
				return
			}
		}
	}
}

// CountElements returns the length of a KeywordList, and 0 for other types.
func (v Value) CountElements() (count int) {
	if v.Type == KeywordList {
		for range v.Keywords() {
			count++
		}
	}
	return count
}

// ContainsKeyword reports whether keyword is among the Keywords of v.
func (v Value) ContainsKeyword(keyword []byte) bool {
	for element := range v.Keywords() {
		if bytes.Equal(element, keyword) {
			return true
		}
	}
	return false
}

// IsAbsent reports whether v is Null or an empty list, which filters do not distinguish.
func (v Value) IsAbsent() bool { return v.Type == Null || v.Type == KeywordList && len(v.Keyword) == 0 }
