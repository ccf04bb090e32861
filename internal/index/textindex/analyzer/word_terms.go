package analyzer

// An index whose analyzer HasWordTerms also has a word term for each word of a document that differs from its stem.
// No query of a buyer has a word term, and so it changes no score. A word that equals its stem, called the base word,
// needs none: a document has it exactly if it has the stem, and no replacing word term of that stem.
//
// A document that lacks the base word has one replacing word term for the stem, which is WordMarker and the word.
// Its other words of that stem, or all of them if it has the base word, have an additional word term, which ends in a
// second WordMarker. Both terms of a word are adjacent in the order of terms, and precede all stems.
const (
	WordMarker = "\x01"
	// maxStemmedWordBytes keeps a word term within MaxTermBytes.
	maxStemmedWordBytes = MaxTermBytes - 2*len(WordMarker)
)

// AppendWordTerm appends a word term of word to buffer.
func AppendWordTerm[Text string | []byte](buffer []byte, word Text, isReplacing bool) []byte {
	if buffer = append(append(buffer, WordMarker...), word...); isReplacing {
		return buffer
	}
	return append(buffer, WordMarker...)
}

// IsWordTerm takes a term that is not empty.
func IsWordTerm[Text string | []byte](term Text) bool { return term[0] == WordMarker[0] }

// ParseWordTerm takes a term for which IsWordTerm is true.
func ParseWordTerm[Text string | []byte](term Text) (word Text, isReplacing bool) {
	if term[len(term)-1] == WordMarker[0] {
		return term[1:max(1, len(term)-1)], false
	}
	return term[1:], true
}
