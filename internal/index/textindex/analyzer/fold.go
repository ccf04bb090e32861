package analyzer

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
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
	arabicAlef         = '\u0627'
	arabicTatweel      = '\u0640'
	arabicAlefWasla    = '\u0671'
)

// SpareBytes is the capacity that most words of a Token have beyond their length, so that a reader can load whole
// machine words.
const SpareBytes = 16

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
	version               Version
	caser                 cases.Caser
	output, first, second []byte
}

// foldText returns valid UTF-8, which the next call overwrites. No rule reaches across a space, so only the words with
// a character beyond ASCII are normalized.
func (n *normalizer) foldText(text []byte) (folded []byte, isASCII bool) {
	output, isASCII := n.output[:0], true
	for {
		asciiEnd := findNonASCII(text)
		if asciiEnd == len(text) {
			n.output = appendFoldedASCII(output, text)
			return n.output, isASCII
		}
		start, end := bytes.LastIndexByte(text[:asciiEnd], ' ')+1, asciiEnd
		for end < len(text) && (text[end] != ' ' || end+1 < len(text) && text[end+1] >= utf8.RuneSelf) {
			end++
		}
		words := n.foldUnicode(text[start:end])
		output, text = append(appendFoldedASCII(output, text[:start]), words...), text[end:]
		isASCII = isASCII && findNonASCII(words) == len(words)
	}
}

// findNonASCII returns the length of the text's longest ASCII prefix.
func findNonASCII(text []byte) (index int) {
	for index+8 <= len(text) && binary.LittleEndian.Uint64(text[index:])&0x8080808080808080 == 0 {
		index += 8
	}
	for index < len(text) && text[index] < utf8.RuneSelf {
		index++
	}
	return index
}

func appendFoldedASCII(output, text []byte) []byte {
	output = append(slices.Grow(output, len(text)+SpareBytes), text...)
	added := output[len(output)-len(text):]
	// Adding to 8 bytes below 0x80 at once sets the high bit of each that has at least a certain value.
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	for ; len(added) >= 8; added = added[8:] {
		word := binary.LittleEndian.Uint64(added)
		isUpper := (word + (0x80-'A')*ones) &^ (word + (0x80-'Z'-1)*ones) & highBits
		isBacktick := (word + (0x80-'`')*ones) &^ (word + (0x80-'`'-1)*ones) & highBits
		binary.LittleEndian.PutUint64(added, (word|isUpper>>2)^isBacktick>>7*('`'^'\''))
	}
	for i, character := range added {
		added[i] = foldedASCII[character]
	}
	return output
}

// foldUnicode ignores the errors of its transformers. They fail only for a short buffer, which Append handles.
func (n *normalizer) foldUnicode(text []byte) []byte {
	if n.version >= Version2 {
		n.second = appendWithSpelledSymbols(n.second[:0], text)
		text = n.second
	}
	n.first = appendWithPlainPunctuation(n.first[:0], text)
	n.second, _, _ = transform.Append(norm.NFKD, n.second[:0], n.first)
	n.first, _, _ = transform.Append(&n.caser, n.first[:0], n.second)
	n.second = n.appendWithoutAccents(n.second[:0], n.first)
	n.first, _, _ = transform.Append(norm.NFC, n.first[:0], n.second)
	return n.first
}

// replacements has the characters that Version2 does not treat as their decomposition or their category suggests.
var replacements = map[rune]string{
	// Trademark signs, the two ligatures of whole Arabic phrases, and a comma that is never a decimal separator.
	'™': " ", '℠': " ", '\ufdfa': " ", '\ufdfb': " ", '，': " ",
	// The Hebrew geresh and maqaf, and a letter that includes an apostrophe.
	'ŉ': "'n", '\u05f3': "'", '\u05be': "-",
}

// appendWithSpelledSymbols decomposes the symbols that stand for letters, such as "㎝" and "℃". A run of enclosed letters
// is a word of its own, because "Ⓡ" also serves as a trademark sign. Other symbols are joined to their neighbors by
// hyphens, so that both "25" and "25cm" find "25㎝".
func appendWithSpelledSymbols(output, text []byte) []byte {
	wasEnclosed := false
	for offset, character := range string(text) {
		var spelling []byte
		if character >= '℀' && unicode.Is(unicode.So, character) {
			spelling = norm.NFKD.Properties(text[offset:]).Decomposition()
		}
		isEnclosed := spelling != nil && (character >= '⒜' && character <= 'ⓩ' || character >= '🄐' && character <= '🆐')
		if isEnclosed != wasEnclosed {
			output, wasEnclosed = append(output, ' '), isEnclosed
		}
		if character < utf8.RuneSelf {
			output = append(output, byte(character))
			continue
		}
		switch replacement, isReplaced := replacements[character]; {
		case isReplaced:
			output = append(output, replacement...)
		case isEnclosed:
			output = append(output, spelling...)
		case spelling != nil:
			output = append(appendHyphenBetweenWords(output, spelling), spelling...)
			output = appendHyphenBetweenWords(output, text[offset+utf8.RuneLen(character):])
		case unicode.Is(unicode.Cherokee, character):
			// cases.Fold exchanges the cases of this script.
			output = utf8.AppendRune(output, unicode.ToLower(character))
		default:
			output = utf8.AppendRune(output, character)
		}
	}
	return output
}

// appendHyphenBetweenWords appends a hyphen if the last word of output would otherwise continue in next.
func appendHyphenBetweenWords(output, next []byte) []byte {
	last, _ := utf8.DecodeLastRune(output)
	first, _ := utf8.DecodeRune(next)
	if IsWordCharacter(last) && IsWordCharacter(first) && !isUnspaced(last) && !isUnspaced(first) {
		return append(output, '-')
	}
	return output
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
func (n *normalizer) appendWithoutAccents(output, text []byte) []byte {
	base := ' '
	for _, character := range string(text) {
		switch {
		case character < utf8.RuneSelf:
			base, output = character, append(output, byte(character))
		case unicode.IsMark(character):
			if !isAccent(base, character) && (n.version == Version1 || !isReadingAid(base, character)) {
				output = utf8.AppendRune(output, character)
			}
		case character == arabicTatweel && n.version >= Version2:
			// It only stretches a word.
		case character == arabicAlefWasla && n.version >= Version2:
			base, output = arabicAlef, utf8.AppendRune(output, arabicAlef)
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

// isReadingAid reports whether mark is an Arabic or Hebrew vowel mark, or a Cyrillic stress mark. Most texts omit those.
func isReadingAid(base, mark rune) bool {
	const combiningGrave, combiningAcute = '\u0300', '\u0301'
	return unicode.In(base, unicode.Arabic, unicode.Hebrew) ||
		(mark == combiningGrave || mark == combiningAcute) && strings.ContainsRune("аеиоуыэюяіє", base)
}

// CountAddedBytes returns by how much the decomposition of text exceeds it. The time of an analysis follows their sum.
func CountAddedBytes(text []byte) (count int) {
	for text = text[findNonASCII(text):]; len(text) > 0; text = text[findNonASCII(text):] {
		properties := norm.NFKD.Properties(text)
		size := max(1, properties.Size())
		count, text = count+max(0, len(properties.Decomposition())-size), text[size:]
	}
	return count
}
