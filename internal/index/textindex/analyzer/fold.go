package analyzer

import (
	"slices"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"
)

const (
	zeroWidthSpace     = '\u200b'
	combiningDiaeresis = '\u0308'
	cyrillicSmallIe    = '\u0435'
)

// baseLetters maps the lower-case Latin letters that have no decomposition to what people type for them.
var baseLetters = map[rune]string{
	'æ': "ae", 'ð': "d", 'đ': "d", 'ħ': "h", 'ı': "i", 'ł': "l", 'ø': "o", 'œ': "oe", 'þ': "th", 'ŧ': "t",
}

var foldedASCII = func() (table [256]byte) {
	for character := range rune(utf8.RuneSelf) {
		table[character] = byte(unicode.ToLower(character))
	}
	table['`'] = '\''
	return table
}()

// normalizer folds case, accents and width. It reuses its buffers.
type normalizer struct {
	caser           cases.Caser
	output, scratch []byte
}

// foldText returns valid UTF-8, which the next call overwrites.
func (n *normalizer) foldText(text []byte) (folded []byte, isASCII bool) {
	output := slices.Grow(n.output[:0], len(text))[:len(text)]
	var allBits byte
	for i, character := range text {
		output[i] = foldedASCII[character]
		allBits |= character
	}
	n.output = output
	if allBits < utf8.RuneSelf {
		return output, true
	}
	return n.foldUnicode(text), false
}

func (n *normalizer) foldUnicode(text []byte) []byte {
	n.output = appendWithPlainPunctuation(n.output[:0], text)
	n.scratch = norm.NFKD.Append(n.scratch[:0], n.output...)
	// Case folding fails only for a short buffer, which Append handles.
	n.output, _, _ = transform.Append(n.caser, n.output[:0], n.scratch)
	n.scratch = appendWithoutAccents(n.scratch[:0], n.output)
	n.output = norm.NFC.Append(n.output[:0], n.scratch...)
	return n.output
}

// appendWithPlainPunctuation unifies apostrophes and removes invisible characters. It also separates the characters
// whose decomposition would become a part of the preceding word, as in "Nike™" and "10½".
func appendWithPlainPunctuation(output, text []byte) []byte {
	for _, character := range string(text) {
		switch {
		case character < utf8.RuneSelf:
			output = append(output, foldedASCII[character])
		case isApostrophe(character):
			output = append(output, '\'')
		case character == zeroWidthSpace || unicode.Is(unicode.So, character):
			output = append(output, ' ')
		case isFraction(character):
			output = append(utf8.AppendRune(append(output, ' '), character), ' ')
		case !unicode.In(character, unicode.Cf, unicode.Variation_Selector):
			output = utf8.AppendRune(output, character)
		}
	}
	return output
}

func isApostrophe(character rune) bool {
	switch character {
	case '‘', '’', '‛', 'ʼ', 'ʻ', '´', '′', '｀':
		return true
	}
	return false
}

func isFraction(character rune) bool {
	return character >= '¼' && character <= '¾' || character >= '⅐' && character <= '⅟'
}

// appendWithoutAccents takes decomposed, lower-case text.
func appendWithoutAccents(output, text []byte) []byte {
	base := ' '
	for _, character := range string(text) {
		switch {
		case character < utf8.RuneSelf:
			base, output = character, append(output, byte(character))
		case unicode.IsMark(character):
			if !isAccent(base, character) {
				output = utf8.AppendRune(output, character)
			}
		case baseLetters[character] != "":
			base, output = character, append(output, baseLetters[character]...)
		default:
			base, output = character, utf8.AppendRune(output, character)
		}
	}
	return output
}

// isAccent reports whether people omit mark after base. In other scripts it makes a different letter: バッグ is not ハック.
func isAccent(base, mark rune) bool {
	return !unicode.IsLetter(base) || unicode.In(base, unicode.Latin, unicode.Greek) ||
		base == cyrillicSmallIe && mark == combiningDiaeresis
}
