package analyzer

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"unicode"
	"unicode/utf8"

	"github.com/clipperhouse/uax29/v2/words"
	"golang.org/x/text/cases"
)

// TokenKind says how a token relates to the words of its text.
type TokenKind uint8

const (
	// Primary is a word, or a bigram in a script without spaces. Only these count toward the length of a field.
	Primary TokenKind = iota
	// Compound joins the two preceding Primary tokens, as "tshirt" does for "T-shirt" and "hm" for "H&M".
	Compound
	// Unigram is one Han character of a longer run. It is indexed so that a query of one character matches.
	Unigram
	// ListElement is one number of the preceding Primary token, if that is a list with a comma, such as "38,39,40".
	ListElement
	// DottedElement is a ListElement of a list with only periods. Such a list is usually a version, a date or a model
	// number, so a query for it must not match its numbers in another order.
	DottedElement
)

// Token is one occurrence of a term. Its slices are read-only, and valid only during the call that receives it.
type Token struct {
	// Word is folded, and Term is also stemmed. Each has 1 to MaxTermBytes bytes of valid UTF-8.
	Word, Term []byte
	Kind       TokenKind
	// ListLength is the number of elements in the list of a ListElement or a DottedElement, and otherwise 0.
	ListLength int
}

// Tokenizer holds the buffers for analyzing one text at a time. It is not safe for concurrent use.
type Tokenizer struct {
	analyzer   *Analyzer
	normalizer normalizer
	visit      func(Token)
	initials   *Initials
	// skippedCount Primary tokens of the last text were not visited, because of initials.
	skippedCount int
	// previous is the last word, if nothing but a connector has followed it. isConnected says that one has.
	previous       []byte
	isConnected    bool
	word, compound []byte
	// listSeparators has the offsets in word of the periods between the elements of a list, whose kind is elementKind.
	listSeparators []int
	elementKind    TokenKind
	stem           [MaxTermBytes]byte
}

// NewTokenizer returns a tokenizer with the analyzer's rules.
func (a *Analyzer) NewTokenizer() *Tokenizer {
	return &Tokenizer{analyzer: a, normalizer: normalizer{version: a.version, caser: cases.Fold()}}
}

// FoldText returns text with its case, accents and width folded.
func (t *Tokenizer) FoldText(text string) string {
	folded, _ := t.normalizer.foldText([]byte(text))
	return string(folded)
}

// VisitTokens calls visit for each token of text, in order. Invalid UTF-8 separates words.
func (t *Tokenizer) VisitTokens(text []byte, visit func(Token)) {
	t.visit, t.skippedCount = visit, 0
	folded, isASCII := t.normalizer.foldText(text)
	if isASCII {
		t.splitSpacedRun(folded)
		return
	}
	for len(folded) > 0 {
		var spaced, unspaced []byte
		spaced, folded = cutBeforeUnspaced(folded)
		unspaced, folded = cutBefore(folded, func(character rune) bool { return !isUnspaced(character) })
		t.splitSpacedRun(spaced)
		t.splitUnspacedRun(unspaced)
	}
}

// cutBeforeUnspaced is cutBefore for isUnspaced, and decodes only the characters beyond ASCII.
func cutBeforeUnspaced(text []byte) (before, rest []byte) {
	for index := findNonASCII(text); index < len(text); index += findNonASCII(text[index:]) {
		character, size := utf8.DecodeRune(text[index:])
		if isUnspaced(character) {
			return text[:index], text[index:]
		}
		index += size
	}
	return text, nil
}

func cutBefore(text []byte, isEnd func(rune) bool) (before, rest []byte) {
	if index := bytes.IndexFunc(text, isEnd); index >= 0 {
		return text[:index], text[index:]
	}
	return text, nil
}

var unspacedScripts = []*unicode.RangeTable{
	unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Hangul,
	unicode.Thai, unicode.Lao, unicode.Khmer, unicode.Myanmar,
}

// isUnspaced reports whether character belongs to a script whose words only a dictionary could separate.
func isUnspaced(character rune) bool {
	const firstThai, prolongedSoundMark = '\u0e00', 'ー'
	return character >= firstThai && IsWordCharacter(character) &&
		(character == prolongedSoundMark || unicode.In(character, unspacedScripts...))
}

// IsWordCharacter reports whether character is a letter, a number or a mark.
func IsWordCharacter(character rune) bool {
	return unicode.IsLetter(character) || unicode.IsNumber(character) ||
		character >= utf8.RuneSelf && unicode.IsMark(character)
}

// splitUnspacedRun emits overlapping bigrams, or the run itself if it has one character.
func (t *Tokenizer) splitUnspacedRun(run []byte) {
	previousStart := 0
	for start, character := range string(run) {
		end := start + utf8.RuneLen(character)
		if start > 0 || end == len(run) {
			t.emitToken(run[previousStart:end], Primary)
		}
		if end-start < len(run) && unicode.Is(unicode.Han, character) {
			t.emitToken(run[start:end], Unigram)
		}
		previousStart = start
	}
}

// splitSpacedRun needs UAX #29 only for the parts between spaces that are not plain.
func (t *Tokenizer) splitSpacedRun(run []byte) {
	for len(run) > 0 {
		end := countAlphanumerics(run)
		switch {
		case end < len(run) && run[end] != ' ':
			var isPlain bool
			if end, isPlain = findPartEnd(run, end); isPlain {
				t.splitPlainPart(run[:end])
			} else {
				t.splitPart(run[:end])
			}
		case end > 0 && t.isSelected(run):
			t.visitToken(run[:end], Primary)
		case end > 0:
			t.skippedCount++
		}
		run = run[min(end+1, len(run)):]
	}
}

// countAlphanumerics returns the length of the prefix of folded text that has only ASCII letters and digits. It tests
// 8 bytes at once, which saves a mispredicted branch for most words.
func countAlphanumerics(text []byte) (count int) {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	for ; count+8 <= len(text); count += 8 {
		word := binary.LittleEndian.Uint64(text[count:])
		low := word &^ highBits
		isLetter := (low + (0x80-'a')*ones) &^ (low + (0x80-'z'-1)*ones)
		isDigit := (low + (0x80-'0')*ones) &^ (low + (0x80-'9'-1)*ones)
		if others := (word | ^(isLetter | isDigit)) & highBits; others != 0 {
			return count + bits.TrailingZeros64(others)/8
		}
	}
	for count < len(text) && (text[count]-'a' < 26 || text[count]-'0' < 10) {
		count++
	}
	return count
}

// findPartEnd returns the offset of the first space in run, which has only letters and digits before start. The part
// before it is plain if it is ASCII, and no punctuation can be inside one of its words.
func findPartEnd(run []byte, start int) (end int, isPlain bool) {
	isPlain = true
	for end = start; end < len(run) && run[end] != ' '; end++ {
		switch character := run[end]; {
		case character >= utf8.RuneSelf || character == '\'':
			isPlain = false
		case (character == '.' || character == ',') && end > 0 && end+1 < len(run) && run[end-1]-'0' < 10 && run[end+1]-'0' < 10:
			isPlain = false
		}
	}
	return end, isPlain
}

// splitPlainPart is splitPart for a part in which every character other than a letter or a digit is a separator.
func (t *Tokenizer) splitPlainPart(part []byte) {
	t.handleSeparator(' ')
	for len(part) > 0 {
		end := countAlphanumerics(part)
		if t.emitWord(part[:end]); end == len(part) {
			return
		}
		t.handleSeparator(rune(part[end]))
		part = part[end+1:]
	}
}

func (t *Tokenizer) splitPart(part []byte) {
	t.handleSeparator(' ')
	for segments := words.FromBytes(part); segments.Next(); {
		t.splitSegment(segments.Value())
	}
}

// splitSegment handles the punctuation that UAX #29 leaves inside a word: "size:m", "levi's" and "10,5".
func (t *Tokenizer) splitSegment(segment []byte) {
	word, numbers := t.word[:0], numberScanner{}
	for start, character := range string(segment) {
		rest := segment[start+utf8.RuneLen(character):]
		switch {
		case IsWordCharacter(character):
			word = utf8.AppendRune(word, character)
		case (character == '.' || character == ',') && isBetweenDigits(word, rest):
			if t.analyzer.version >= Version2 && numbers.separatesTerms(segment, start) {
				t.addListSeparator(len(word), character)
			}
			word = append(word, '.')
		case character == '\'' && len(word) > 0 && !isBetweenDigits(word, rest) && !isElision(word, rest):
			// The word continues without its apostrophe.
		default:
			t.emitWord(word)
			t.handleSeparator(character)
			word = word[:0]
		}
	}
	t.emitWord(word)
	t.word = word
}

func isBetweenDigits(before, after []byte) bool {
	last, _ := utf8.DecodeLastRune(before)
	next, _ := utf8.DecodeRune(after)
	return unicode.IsDigit(last) && unicode.IsDigit(next)
}

// isElision reports whether an apostrophe follows a French or Italian particle, as in "l'été" but not in "M&M's".
func isElision(before, after []byte) bool {
	switch string(before) {
	case "c", "d", "j", "l", "m", "n", "s", "t", "qu", "un", "all", "dall", "dell", "nell", "sull":
		return len(after) > 1
	}
	return false
}

func (t *Tokenizer) handleSeparator(separator rune) {
	const hyphen = '\u2010'
	isConnector := separator == '-' || separator == hyphen || separator == '&' || separator == '\''
	t.isConnected = isConnector && !t.isConnected && len(t.previous) > 0
	if !t.isConnected {
		t.previous = t.previous[:0]
	}
}

// emitWord emits word unless it is empty, its compound with the previous word, and its elements if it is a list.
// "10-5" does not become "105".
func (t *Tokenizer) emitWord(word []byte) {
	if len(word) == 0 {
		return
	}
	t.emitToken(word, Primary)
	if t.isConnected && !isBetweenDigits(t.previous, word) {
		t.compound = append(append(t.compound[:0], t.previous...), word...)
		t.emitToken(t.compound, Compound)
	}
	if len(t.listSeparators) > 0 {
		t.emitListElements(word)
	}
	t.previous, t.isConnected = append(t.previous[:0], word...), false
}

func (t *Tokenizer) emitToken(word []byte, kind TokenKind) {
	if t.isSelected(word) {
		t.visitToken(word, kind)
	} else if kind == Primary {
		t.skippedCount++
	}
}

func (t *Tokenizer) visitToken(word []byte, kind TokenKind) {
	if len(word) > MaxTermBytes {
		end := MaxTermBytes
		for !utf8.RuneStart(word[end]) {
			end--
		}
		word = word[:end]
	}
	token := Token{Word: word, Term: t.analyzer.StemWordInto(word, t.stem[:]), Kind: kind}
	if kind == ListElement || kind == DottedElement {
		token.ListLength = len(t.listSeparators) + 1
	}
	t.visit(token)
}
