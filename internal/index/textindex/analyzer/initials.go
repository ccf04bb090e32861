package analyzer

// Initials is a set of the first bytes of terms. A word has the same first byte as its term.
type Initials [4]uint64

// AddTerm adds the first byte of term, which is not empty.
func (s *Initials) AddTerm(term string) { s[term[0]/64] |= 1 << (term[0] % 64) }

func (t *Tokenizer) isSelected(word []byte) bool {
	return t.initials == nil || t.initials[word[0]/64]>>(word[0]%64)&1 != 0
}

// SelectInitials saves the stemming of the words that cannot be one of a few terms. From now on, VisitTokens skips a
// token whose first byte is not in initials. A nil initials selects all tokens.
func (t *Tokenizer) SelectInitials(initials *Initials) { t.initials = initials }

// GetSkippedCount returns the number of Primary tokens that the last VisitTokens has skipped.
func (t *Tokenizer) GetSkippedCount() int { return t.skippedCount }
