package analyzer

import (
	"bytes"
	"regexp"
	"unicode"
)

// groupedNumberPattern matches one number with separators of thousands. "98,104,110" could be such a number too, but
// is more likely a list of sizes.
var groupedNumberPattern = regexp.MustCompile(`^[1-9](\d{0,2}((,\d{3})+\.\d+|(\.\d{3})+,\d+)|(,\d{3})+|(\.\d{3})+|` +
	`\d{0,2}([.,]\d{2,3})*[.,]0\d\d([.,]\d+)*)$`)

// numberScanner decides which periods and commas between the digits of a segment separate the elements of a list.
type numberScanner struct {
	// end is the offset behind the last run of digits and separators that was scanned.
	end    int
	isList bool
}

// separatesTerms takes the offset of such a period or comma. The offsets of the calls must ascend.
func (s *numberScanner) separatesTerms(segment []byte, offset int) bool {
	if offset >= s.end {
		start, end := findRun(segment, offset)
		number := bytes.Trim(segment[start:end], ".,")
		s.end = end
		s.isList = bytes.Count(number, []byte{'.'})+bytes.Count(number, []byte{','}) > 1 && !groupedNumberPattern.Match(number)
	}
	if !s.isList || segment[offset] == ',' {
		return s.isList
	}
	// An element of a list may have one decimal point, as in "9.5,10".
	before := bytes.TrimRightFunc(segment[:offset], unicode.IsDigit)
	after := bytes.TrimLeftFunc(segment[offset+1:s.end], unicode.IsDigit)
	return bytes.HasPrefix(after, []byte{'.'}) ||
		bytes.HasSuffix(before, []byte{'.'}) && isBetweenDigits(before[:len(before)-1], segment[len(before):])
}

// findRun returns the bounds of the digits and separators around offset.
func findRun(segment []byte, offset int) (start, end int) {
	isInRun := func(character rune) bool { return character == '.' || character == ',' || unicode.IsDigit(character) }
	return len(bytes.TrimRightFunc(segment[:offset], isInRun)), len(segment) - len(bytes.TrimLeftFunc(segment[offset:], isInRun))
}

func (t *Tokenizer) addListSeparator(offset int, separator rune) {
	if separator == ',' {
		t.elementKind = ListElement
	} else if len(t.listSeparators) == 0 {
		t.elementKind = DottedElement
	}
	t.listSeparators = append(t.listSeparators, offset)
}

// emitListElements splits word at listSeparators, and clears those.
func (t *Tokenizer) emitListElements(word []byte) {
	start := 0
	for _, end := range t.listSeparators {
		t.emitToken(word[start:end], t.elementKind)
		start = end + 1
	}
	t.emitToken(word[start:], t.elementKind)
	t.listSeparators = t.listSeparators[:0]
}
