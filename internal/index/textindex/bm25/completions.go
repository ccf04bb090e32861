package bm25

import "bytes"

// SelectPrefix makes AddDocument find the completions of prefix, unless that is empty.
func (b *Batch) SelectPrefix(prefix string) { b.prefix = append(b.prefix[:0], prefix...) }

// recordCompletion takes a token of the last document, and the index of its posting there.
func (b *Batch) recordCompletion(word, stem []byte, stemIndex uint32) {
	if bytes.HasPrefix(word, b.prefix) || bytes.HasPrefix(stem, b.prefix) {
		b.completions = append(b.completions, stemIndex)
	}
}

// GetCompletionImpact returns the highest impact in the last document of a word that begins with the selected prefix,
// or whose stem does. It is 0 if there is none.
func (b *Batch) GetCompletionImpact() (impact uint8) {
	for _, stemIndex := range b.completions {
		impact = max(impact, b.postings[b.documentStart+int(stemIndex)].Impact)
	}
	return impact
}
