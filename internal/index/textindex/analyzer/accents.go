package analyzer

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/blevesearch/snowballstem/turkish"
)

// accentRestorers guess the accents of a folded word, as far as Snowball's rules depend on them. Stemming before the
// folding would not do, because "camion" must find "camión". See journal/words-in-the-text-index.md.
var accentRestorers = map[string]func(word string) string{
	"es": restoreSpanishAccents,
	"fr": restoreFrenchAccents,
	"it": newEndingRestorer("ività ilità icità"),
	"pt": restorePortugueseAccents,
	"sv": newEndingRestorer("lös löst iös vös behör"),
	"tr": restoreTurkishLetters,
}

// newEndingRestorer returns a function that replaces the longest matching one of the folded endings by its spelling.
// An ending without an accent is an exception to a shorter one.
func newEndingRestorer(endings string) func(word string) string {
	spellings := map[string]string{}
	for _, ending := range strings.Fields(endings) {
		spellings[foldStem(ending)] = ending
	}
	return func(word string) string {
		for start := range word {
			if spelling, isListed := spellings[word[start:]]; isListed {
				return word[:start] + spelling
			}
		}
		return word
	}
}

var restoreSpanishEnding = newEndingRestorer("ión ogía ogías ían íamos íais ábamos áramos iéramos ásemos iésemos " +
	"irá francés inglés japonés landés portugués escocés danés libanés marqués burgués interés alemán catalán " +
	"capitán musulmán guardián almacén")

// restoreSpanishAccents first forms the singular of "sartenes" or "divanes", which would be taken for a verb.
func restoreSpanishAccents(word string) string {
	if strings.HasSuffix(word, "anes") || strings.HasSuffix(word, "enes") || strings.HasSuffix(word, "eses") {
		word = strings.TrimSuffix(word, "es")
	}
	return restoreSpanishEnding(word)
}

var restoreFrenchEnding = newEndingRestorer("èrent fferent ère ères èrement ité ités aite aites oite oites uite uites " +
	"crite crites ifié ifiés yé yés aïque aïques oïque oïques")

// restoreFrenchAccents first forms the masculine of "mariée", because nothing tells "marié" from "marie".
func restoreFrenchAccents(word string) string {
	if singular := strings.TrimSuffix(word, "s"); strings.HasSuffix(singular, "ee") {
		word = singular[:len(singular)-1]
	}
	return restoreFrenchEnding(word)
}

var restorePortugueseEnding = newEndingRestorer("ão ãos ães ção ções ência ências ância ável áveis ível íveis íamos " +
	"ávamos ássemos êssemos íssemos aído aída aídos aídas aíram uído uída uídos uídas uíram guido guida guidos guidas " +
	"guiram francês inglês japonês chinês landês português escocês norueguês burguês freguês camponês")

// restorePortugueseAccents first forms the singular of "ambulâncias", because the stemmer removes only that ending.
func restorePortugueseAccents(word string) string {
	if strings.HasSuffix(word, "ancias") {
		word = strings.TrimSuffix(word, "s")
	}
	return restorePortugueseEnding(word)
}

// restoreTurkishLetters returns the singular of a plural, if the guessed vowels turn the end of that singular into a
// suffix, as in "lastık" for "lastik". Both then have one stem.
func restoreTurkishLetters(word string) string {
	computeStem := func(word string) string { return foldStem(stemFunction(turkish.Stem).computeRawStem(word)) }
	restored := applyVowelHarmony(word)
	stemBytes := min(len(word), len(computeStem(restored)))
	if suffixes := word[stemBytes:]; strings.HasPrefix(suffixes, "lar") || strings.HasPrefix(suffixes, "ler") {
		if singular := applyVowelHarmony(word[:stemBytes]); computeStem(singular) != computeStem(word[:stemBytes]) {
			return singular
		}
	}
	return restored
}

// applyVowelHarmony makes each vowel a front or a back vowel like the next "e" or "a", or else like the last. The
// stemmer checks that for each suffix. It also restores the consonants of suffixes.
func applyVowelHarmony(word string) string {
	last := strings.LastIndexAny(word, "ae")
	isFront, letters := last < 0 || word[last] == 'e', []rune(word)
	for i, letter := range slices.Backward(letters) {
		switch {
		case letter == 'a' || letter == 'e':
			isFront = letter == 'e'
		case letter == 'i' && !isFront:
			letters[i] = 'ı'
		case letter == 'u' && isFront:
			letters[i] = 'ü'
		case letter == 'o' && isFront:
			letters[i] = 'ö'
		case letter == 'g' && i > 0:
			letters[i] = 'ğ'
		case letter == 's' && i > 2 && letters[i-2] == 'm' && (letters[i-1] == 'i' || letters[i-1] == 'u'):
			letters[i] = 'ş'
		}
	}
	return string(letters)
}

var stemFolder = strings.NewReplacer("á", "a", "â", "a", "à", "a", "ã", "a", "ç", "c", "é", "e", "è", "e", "ê", "e",
	"ğ", "g", "í", "i", "ï", "i", "ı", "i", "ó", "o", "õ", "o", "ö", "o", "ş", "s", "ü", "u")

// foldStem removes the accents that a restorer or a stemmer has added.
func foldStem(stem string) string {
	if utf8.RuneCountInString(stem) == len(stem) {
		return stem
	}
	return stemFolder.Replace(stem)
}
